# A restarted controller forgot which generation it had promised

**Found by.** A model tester.

**How it showed.** Two founders in turn paused just after founding, and the third controller restarted. It joined the first founder, and they acknowledged a schedule. When the second woke, both left for its generation, and the schedule was gone. No disk was lost.

**Cause.** The promise to join no earlier generation was kept only in memory. A restarted controller joined any generation that had a quorum in etcd's eyes, which can be one member.

**Fix.** See [the design](../ended-generations.md).

**Test.** `tests/storage/test_old_generations.py`.
