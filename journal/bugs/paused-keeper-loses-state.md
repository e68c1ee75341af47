# A death beside a pause lost the state

Found by a tester, a model that had written none of the code.

**How it showed.** One host was killed while the host with its copy paused for 10 s.

**Cause.** The wait for a last copy was 20 s less the limit on silence, so by default none.

**Fix.** It has its own limit, `rejoin_timeout_s`. See [custody](../custody.md).

**Test.** `test_a_reform_waits_for_the_last_holder` in `tests/client/simulation/test_custody.py`.
