# After a restart, a listener's unused route fails the group

**Open.** A tester, which was a model that had written none of the code, found it. It is no regression, and no fix has been tried.

**How it shows.** A rank receives from any rank, and one rank never sends to it. After an agent's restart, 22 s with no controller fail all
messages. So does a cut of 6.5 s during the restart, 19 s after it has healed.

**Cause.** The silent rank has never made that route, so its resumption never ends. It is overdue once the controllers give no news, or at
the deadline of a trouble from before the restart.

**To try.** Drop such a route and make it afresh, or have the other end make it when its group resumes.

**Test.** `test_a_listeners_unused_route_does_not_fail_the_group_after_a_restart` in `tests/client/simulation/test_open_bugs.py`, which is expected to fail.
