# A small call is "planned" for less than its latency

**Found by.** A model tester.

**How it showed.** `why` and `job_planned_seconds_total` give tens of nanoseconds for a sum across 8 us of cable. Ratios to the plan are then in the tens of thousands.

**Cause.** A schedule's whole time is scaled with the call's bytes, latency included.

**Fix.** None yet. The same number chooses a step's pacing and threads, so the reports need one of their own, and a schedule's summary has no latency to build it from.

**Test.** `test_no_step_is_planned_for_less_than_its_latency`, which is expected to fail.
