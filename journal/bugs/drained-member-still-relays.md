# A drained host relays for a job that has ranks on it (open)

Found by a tester, a model that had written none of the code. Every release has done so. Jobs with no ranks there stop at once.

**Cause.** A drain reaches the planner as closed links, and a member's links must stay open for its own data.

**Not fixed, for lack of time.** The solve needs such hosts in `no_relay`, and a plan's basis must record them, so that a drain and its undo each
replan. Pins, and the check that a drain disconnects no job, must then follow.

**Test.** `test_a_drained_host_relays_nothing_for_its_own_job`, which is expected to fail.
