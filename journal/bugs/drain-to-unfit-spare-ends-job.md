# A drain to a spare that did not fit ended the job

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** The place stayed empty until `rejoin_timeout_s`.

**Cause.** A drained host took a place only if its state was needed.

**Fix.** While it holds the present state, it takes any place that nobody else can.

**Test.** `test_a_drained_host_keeps_its_ranks_if_the_spare_does_not_fit` in `tests/client/simulation/test_custody.py`.
