# A restore stopped a job whose root was added since the backup

A tester, which is a model, found it. Steps stopped within seconds of the restore, and the job ended unless the present topology was applied at once.

**Cause.** Agents took the restored topology for the newest, and sought the way to their root only in that.

**Fix.** Heartbeats, votes, knocks and trees use the newest fabric that has the hosts concerned. A fabric is kept for as long as a group needs it.

**Cost.** In an older fabric, the search for a way goes by its own losses, and not by the links that the newest is known to have lost.

**Test.** `test_a_group_goes_on_though_the_topology_has_lost_a_host`.
