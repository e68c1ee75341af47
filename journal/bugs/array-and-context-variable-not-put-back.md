# A module's `array.array` or `ContextVar` was not put back

**Found by** a model, as it worked on [weak tables](weak-table-not-put-back.md). A repeated step counted twice, with no error.

**Cause.** Their values are in no attribute.

**Open.** Two tries read and wrote both in place, and watched a large array that only a hook names. The first was undone [with others](filling-in-place-broke-ordinary-loops.md). A tester, a model that had written none of the code, broke the second on the testbed with programs that had been right, so it was undone too:

- After one lost host, three gave wrong weights with no error. An array was put back without the loop's variable that said what it held. A `ContextVar`'s object came back as a copy. A subclass of `array` lost its attributes.
- A spare was refused for an unchanged array that it had read or mapped from a cache file.
- With no fault, the `Job` refused a refilled array of 20 MB that a hook reads, and a file or an iterator in a module's `ContextVar`.
- An unchanged array of 64 MB on the model took that tester's measure from 0.07 s and 392 MB to 0.75 s and 859 MB.

**Limits of those tries.** Only the token of its first assignment can unset a `ContextVar`, and the program has that. So one with no default stayed set after a return to before then. The first try refused that return, which would end a job whose module sets the variable before each use.
One that only a hook names was not put back by the second. The first did that, but such a variable mostly labels a log, and would be [parted from the data that it guards](spare-trains-on-old-data-set.md).

**Tests.** `test_a_modules_array_or_context_variable_is_put_back` and `test_a_hooks_context_variable_without_a_default_is_unset_again`, in `tests/torch_backend/test_open_bugs.py`, are expected to fail. Any fix must still pass `test_context_variables_that_are_set_before_use_cost_nothing`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `array_and_context` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
