# Three small broken promises of a `Job`

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A header that was written before `Job()` came again in each worker. A named `np.random.RandomState` was refused. Under `check="once"`, the program's own `use_deterministic_algorithms(True, warn_only=True)` was turned off.

**Cause.** Only the standard streams were flushed before the fork. That kind of generator was missing. The `Job` took flags that equalled its own for its own.

**Fix.** All of Python's files are flushed, the generator is saved, and the `Job` notes the program's call itself.

**Cost.** None.

**Test.** `test_what_was_buffered_before_the_job_is_written_once` in `tests/torch_backend/job/test_forked.py`, the case `NamesASlicedArrayAndAnOldGenerator` in `tests/torch_backend/job/trainers.py`, and `test_the_programs_own_wish_for_determinism_outlasts_the_trial` in `tests/torch_backend/job/test_programs.py`.
