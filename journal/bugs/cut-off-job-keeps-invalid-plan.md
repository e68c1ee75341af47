# A job that was cut off kept its plan on a new topology

Found by a tester, a model that had written none of the code. The job needed a relay whose agent had not started. After `topology apply` capped its links,
a submit was answered with the old schedule, at ten times the cap. 0.3.0 has it.

**Cause.** Such a job keeps its plan whatever is measured, as no replan could help. That rule also passed over a new topology with the same wiring.

**Fix.** It holds only for a plan that was verified on the present topology.

**Test.** `test_a_job_that_waits_for_a_silent_relay_is_replanned_for_a_new_topology` in `tests/control/test_operator.py`.
