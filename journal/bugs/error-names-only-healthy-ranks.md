# A subgroup's error named only healthy ranks

A recorded run under load showed it five times, and a tester, which was a model, saw it after a cut.

**Cause.** Some ranks met a fault in the parent, and reformed that. Those who waited in a new subgroup were told only that they had.

**Fix.** The error goes on with why the parent had failed.

**Test.** `test_a_wait_in_a_subgroup_that_will_never_be_made_names_the_first_cause` in `tests/client/simulation/test_lost_agent.py`.
