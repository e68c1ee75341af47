# A load wipes the flag that a signal has set

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A signal came during a recovery, and the job never saved. A signal in a step that a move repeated ended all ranks with `StateError`.

**Cause.** The new worker handled the signal before `steps` loaded the named flag.

**Fix.** The worker keeps signals back until its loop begins, and handles an old one again in the step in which it came. A signal excuses a difference in named dicts and lists, since nobody knows where in the step it came.

**Cost.** A handler waits for the setup.

**Test.** `test_a_signal_in_a_recovery_sets_its_flag_after_the_load` and `test_a_handler_runs_only_on_the_trained_state` in `tests/torch_backend/job/test_effects.py`.
