# A launch went on twice when a host had missed its admission

Found by the model that wrote [the fix for snapshots](snapshot-goes-on-twice.md), in a test. Four hosts became two, one of which never heard of that, and then one. After a rollback the other three went on too.

**Cause.** After a rollback the rest wait only if the silent hosts are half of the recorded group. That assumes that half of the group knows of any later generation. Here a quarter did.

**Fix.** The reform that breaks the assumption waits, and not the one after the restart. A group that has shrunk goes on again only if half of its former ranks, or `min_size`, know that it has.
A host knows if it comes to the reform, if a step has committed since, or if its heartbeat shows a later position of the store. Agents now save each new position.

**Not taken.** A host could note that it had asked to reform, and then vouch for nothing. That ends a job whose controller dies during a reform that lacks one host.

**Test.** `test_nor_do_they_if_one_of_them_missed_its_admission_to_a_lost_generation`, and the two after it. Its first form was wrong: it sent no heartbeats, so its first side never went on, and it failed for no fault. It now demands that exactly one side goes on, and fails without the fix.

**Cost.** A host that is lost within 7 s of a reform, and before any step, counts as lost before that reform. So does one that is lost together with the leader, if the group has made no step since it shrank.
That stops a group only if it leaves fewer than half of the former ranks. An agent writes one small file after each heartbeat that finds the store changed, so at most every 3 s.
