# One job's slow fallback kept other running groups from any schedule

Found by a model that read the queue for [the request that got no plan](request-got-no-plan.md), and then shown on a controller with two workers.
A job with relay buffers of 4 KiB called for a sum of 4 GiB. Another job's call on two hosts waited 81 s for its plan, so a launch would have failed with `no schedule`.

**Cause.** The slow solve and its fallback took both workers, and only one fallback may run beyond those.

**Fix.** For a group with no schedule, a fallback holds that spare place for 4 s only. That call then waited 2 s.

**Not taken.** Ending the slow job's own solve would keep within `--workers`, but its fallback has the shorter limit, and may fail.

**Cost.** Up to as many more planners as there are workers. If those are all slow too, others wait as before.

**Test.** `test_nor_does_another_jobs_slow_fallback_keep_out_a_running_groups` in `tests/control/test_queue.py`.
