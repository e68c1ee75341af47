# `why` could list unexplained time above the late rank that it had found

**Found by.** A model tester.

**How it showed.** `test_a_job_that_opts_out_keeps_its_sick_host_and_the_operator_is_told` failed in a fresh clone, and passed alone.

**Cause.** Its rank is 10 ms late in each step, and a step has two commits. All of a commit's time counts as lost to no known cause, since [a small call is planned for almost nothing](planned-time-is-below-the-latency.md).
With six such jobs on three busy cores, that came to 32 to 45% of the late rank's cost. The failing run's output was not kept, so that it was the larger there is inferred.

**Fix.** Unexplained time is listed after the known causes. The test is unchanged.

**Test.** `test_time_that_nothing_explains_is_listed_after_the_causes_that_are_known`.
