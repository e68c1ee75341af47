# A killed rank made a reform wait 20 s for a frozen host

Found by a tester, a model that had written none of the code.

**How it showed.** With `silence_s=4`, the job went on after 20 s.

**Cause.** A departure was taken for a reform in which nothing had failed.

**Fix.** After a failure under `run`, which takes ranks back, the group's own limit on silence holds.

**Test.** `test_a_ranks_death_does_not_lengthen_the_wait_for_a_silent_host` in `tests/client/simulation/test_custody.py`.
