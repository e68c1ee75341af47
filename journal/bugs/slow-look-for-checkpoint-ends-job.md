# A slow look for a checkpoint ended a new job

Found by a tester, a model that had written none of the code.

**How it showed.** One rank took 35 s to find none, and all raised `StateError`.

**Cause.** The given arrays counted only in the first generation.

**Fix.** They count for as long as all ranks are those that began, and a rank remembers that it has looked.

**Test.** `test_a_new_job_starts_though_one_rank_is_slow_to_find_no_checkpoint` in `tests/client/simulation/test_custody.py`.
