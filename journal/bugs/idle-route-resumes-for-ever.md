# After a restart, a listener's unused route failed the group

A tester, which was a model that had written none of the code, found it. It is no regression.

**How it showed.** A rank receives from any rank, and one rank never sends to it. After an agent's restart, 22 s with no controller failed all
messages. So did a cut of 6.5 s before the restart, 19 s after it had healed. A send or a receive that waited long for its other end did the same.

**Cause.** The silent rank had never made that route, so its resumption never ended. It was overdue once the controllers gave no news, or at
the deadline of a trouble from before the restart.

**Fix.** A group's resumption already lists the routes that some rank has begun. Now the other end makes each of those that names a restarted agent, and it resumes.

**Not built.** The listener could drop the route and make it afresh. But the sender may have made it too, or have stepped in it, and the two would then name different agents.

**Cost.** A thread and a socket for each such route.

**What is left.** A process with several ranks makes no routes. Nor does a group that cannot resume, since a rank has left it. Such a route still needs a controller until it is used.

**Test.** `test_a_listeners_unused_route_does_not_fail_the_group_after_a_restart` and the next in `tests/client/simulation/test_resuming.py`.

`test_no_unused_route_needs_a_controller_long_after_a_restart` in `tests/client/simulation/test_open_bugs.py` shows what is left, and is expected to fail.
