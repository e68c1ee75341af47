# A handler runs before the loop has set its step, or before `restore`

Found by a tester, a model that had written none of the code. The second case is in release 0.7.0 too.

**How it showed.** A signal that a resume handled again saved step 8's weights as step 0. In a launch's first setup, a handler wrote the untrained model over the checkpoint that `restore` was about to load.

**Cause.** Waiting signals were raised before the loop gave its first step, and a launch's first worker kept none back.

**Fix.** Every worker keeps signals back during its setup, and handles them at the end of its first step.

**Cost.** A handler may run one step later. A first setup that goes on for 20 s after a `SIGTERM` is ended with no handler.

**Test.** `test_a_handler_runs_only_on_the_trained_state` and `test_a_handler_waits_for_the_checkpoint_that_a_launch_begins_with` in `tests/torch_backend/job/test_effects.py`.
