# With no controller, one group's start held up all others on its host

A lead of a tester, a model, by reading. A test of the errands confirmed it.

**Cause.** A group that named an unknown agent held a lock for the 15 s of its request. Others took that lock to see that they needed nothing.

**Fix.** They look first, and take the lock only if they need the controllers too.

**Test.** `test_a_group_of_known_agents_waits_for_no_other_groups_controller` in `tests/agent/test_refusals.py`.
