# A long step lost the shards of busy ranks

Found by a tester, a model that had written none of the code.

**How it showed.** After one death, a survivor and a spare went on without two ranks that were still computing.

**Cause.** The reform waited for a living holder only until the arrival timeout.

**Fix.** It waits for a busy holder as for a silent one. See [custody](../custody.md).

**Test.** `test_a_holder_that_is_busy_past_the_arrival_timeout_is_waited_for` in `tests/client/simulation/test_custody.py`.
