# An error said that a healthy rank had left, and did not name the killed host

Recorded runs under load showed it five times. A model then reproduced it in the simulator, though not from those records, so their cause may have been another.

**Cause.** A rank met the fault in one group, and closed or reformed another that was whole. Those who waited for it there heard only that it had left, or had no more messages.

**Fix.** Its farewell goes on with the latest error that its program has met, unless that group has reformed since.

**Test.** `test_a_rank_that_leaves_for_an_error_in_another_group_passes_on_its_cause` in `tests/client/simulation/test_lost_agent.py`.
