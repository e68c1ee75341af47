# An `except` around a `Job` saves the untrained model

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A host was lost with no spare. The program saved on the `CollectiveError`, and wrote the untrained model over its checkpoint.

**Cause.** The worker had been killed, so the error came out of `Job()` in the supervisor. So did a spare's exit, through any `finally`.

**Fix.** The supervisor never returns to the program: it prints the error and exits. So does a new worker that has no state yet. To keep the old worker and raise there would let a rank that was cut off save an old step over a later one.

**Cost.** A program cannot catch that error, and the state in memory is not saved.

**Test.** `test_no_finally_runs_on_a_spare_or_after_the_worker_has_been_killed` in `tests/torch_backend/job/test_effects.py`.
