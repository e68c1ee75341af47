# After a restart, idle routes never resumed behind a receive from any rank

Found by a tester, a model that had written none of the code.

**Cause.** Routes that only listened kept their places in the queue for good, and the rest failed once no controller answered.

**Fix.** One that waits makes room. The cause was [the queue itself](many-subgroups-overwhelm-restart.md), whose entry has the tests and costs.
