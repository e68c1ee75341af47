# A hook's queue, data set or installed object was neither put back nor refused

**Found by** a model, by reading the code.

**Cause.** The search passes over these, since most belong to the process.

**Fix.** `client/torch/unkept.py` wraps the methods of theirs that a hook names. It raises if a hook takes from a queue, or if its call changes the numbers of an object from which it also takes a value.

**Not built.** Comparing them after each step. The loop's own use of a data set or a logger would be refused.

**A failed try.** Data sets were searched deeply. With no fault, that refused one whose reader counts its reads, and it [was undone](filling-in-place-broke-ordinary-loops.md).

**Limits.** A change that C code makes, or that lies deeper than the object's attributes and their dicts, is not seen.

**Test.** `test_a_hook_may_not_depend_on_its_change_to_what_is_not_put_back` in `tests/torch_backend/test_repeats.py`.

`test_a_hooks_change_deep_inside_a_data_set_is_put_back` shows a change that lies too deep, and is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `deep_in_a_data_set` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
