# A signal's handler saves the untrained model

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A spare ran a "checkpoint now" handler with the model as it was at `Job()`, and replaced the good checkpoint. A move made rank 0 do the same with an old signal.

**Cause.** With no worker the supervisor ran the handler itself, and a new worker let signals in before its load.

**Fix.** Handlers run only in a worker that has loaded its state. The supervisor remembers each signal's step, and a worker that repeats that step gets the signal there.

**Cost.** A handler no longer runs on a spare. `SIGTERM` ends such a spare with 0.

**Test.** `test_a_handler_runs_only_on_the_trained_state` in `tests/torch_backend/job/test_effects.py`.
