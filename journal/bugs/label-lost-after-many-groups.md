# A fallback's label was lost once 32 groups had ended

A question from a reviewer, a model, which a test then confirmed.

**Cause.** Which direct schedules were made for a larger group was worked out from the last 32 ended groups, subgroups included.

**Fix.** Each ended group hands on what was outdated for it. Subgroups are remembered apart, so they push out no generation of the launch.

**Test.** `test_a_larger_groups_direct_schedule_stays_outdated_however_many_groups_end`.
