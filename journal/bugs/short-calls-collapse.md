# Short calls of many groups drowned in their own repeats

Found by a tester, a model that had written none of the code.

**How it showed.** 28 groups each started an all-to-all of 240 KiB a pair, which the links could carry in 11 s. The hosts sent 4.5 to 6 times the payload, and calls failed at 28 s.

**Cause.** Brief steps had no window, and their overdue bursts went again at once.

**Fix.** A job's groups with the same hosts share one window for their brief steps, and take turns in it. See [the decision](../every-byte-passes-a-window.md). The same calls now take 13 to 15 s, and 1.2 times the payload is sent.

**Cost.** A brief step may wait for others of its job. One that is alone leaves at once, as before.

**Test.** `test_short_calls_do_not_drown_in_their_own_repeats` in `tests/simulated/test_many_groups.py`.
