# The hook that guards a copy of the model was exported with it

Found by a tester, a model that had written none of the code. Release 0.5.0 did not have it.

**How it showed.** One step made `best = deepcopy(model)`. In a later one `torch.jit.script(best)` raised an error about a hook of Timeweave's, and `torch.save(best)` wrote a file that needs Timeweave to load.

**Cause.** A spare would lack such a copy, so the `Job` gives it a hook that refuses to run it.

**Open.** A try hid the hook while `torch.jit.script` worked, so its result had no guard. A tester, a model that had written none of the code, then trained against that result on the testbed. After one lost host the spare lacked it, and the weights were wrong with no error. That is worse than the error, so the try was undone.

**Pickles.** A pickle of the whole copy names the hook. Its `state_dict()`, and a pickle after the loop, do not. Considered and not built: a guard in `_compiled_call_impl`, which pickles leave out. That is private, and a compiled caller may pass it by, which would bring back wrong weights.

**Tests.** `test_a_later_step_may_script_a_copy_of_the_model_but_still_not_run_it` and `test_a_copy_of_the_model_that_a_later_step_pickles_does_not_need_timeweave`, in `tests/torch_backend/test_beside_the_state.py`, are expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `copy_that_is_exported` in `tests/torch_backend/job/habits.py` gives the same bits.
