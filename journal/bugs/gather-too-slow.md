# A healthy gather failed as too slow

Found by a tester, a model that had written none of the code. 28 hosts sent to one, whose port needed 45 s at its full rate.

**Cause.** Each host estimated the step by what it sent.

**Fix.** The root [adds up all hosts' loads](quiet-row-disarms-step-limit.md). Counting each host's own ports would have missed a slow link that many
share.

**Test.** `test_a_gather_at_its_ports_full_rate_is_not_too_slow` in `tests/simulation/test_real_counts.py`.
