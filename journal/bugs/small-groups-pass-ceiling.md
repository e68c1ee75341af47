# A hundred groups with small calls pass `max_gbps`

Found by a tester, a model that had written none of the code. With 64 KiB each, they used 1.2 to 1.3 times the ceiling after their first round.

**Cause.** It has not been traced.

**Fix.** **Open.** None has been tried.

**Test.** `test_a_hundred_groups_with_small_calls_keep_to_it`, which is expected to fail.
