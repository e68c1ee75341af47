# A rank that meets a run's last exception 25 s late fails the next run

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. With a call in flight, the two punctual ranks raised `StateError`. The late one raised only after its arrival timeout of 600 s.

**Cause.** Probably the punctual ranks stop waiting for that call, so that the step fails on the late one. That was not traced.

**Fix.** Open. None was tried.

**Test.** `test_a_run_may_end_with_a_call_in_flight_that_a_rank_makes_25_s_late`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
