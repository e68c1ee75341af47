# A drained host relayed for a job that had ranks on it

Found by a tester, a model that had written none of the code. Every release had done so. Jobs with no ranks there stopped at once.

**Cause.** A drain reached the planner as closed links, and a member's links must stay open for its own data.

**Fix.** A solve has such hosts in `no_relay`, and a plan records who relays, gateways of tokens included. So the drain breaks a plan or sets a pin aside,
and the undo replans. Agents are told to spare the host in their own detours. A drain that would leave a job no other relay is refused.

**Not chosen.** Barring it whatever happens. After a later fault or topology, or an upgrade, that would end a job that ran before, so it relays if nothing else joins the job.

**Cost.** Such a drain may now be refused. A gather that an earlier release pinned has no record of its relays, and is set aside while any member is drained.

**Test.** `test_a_drained_host_relays_nothing_for_its_own_job`, and the first three in `tests/control/test_drains.py`.
