# An exception with a call open hung the job

Found by a tester, a model that had written none of the code.

**How it showed.** A peer waited for a message from the rank that had raised, until the arrival timeout.

**Cause.** The fix for an early stop with a call in flight waited for that call with no limit.

**Fix.** It waits for 20 s. A rank that is slower than that to meet the same exception fails its step.

**Test.** `test_a_rank_that_raises_with_a_call_open_does_not_hang_a_peer_that_awaits_its_message` in `tests/client/simulation/test_missed_runs.py`.
