# An empty disk gave an ended generation its majority back

**Found by.** A model tester.

**How it showed.** Five controllers had founded a generation with three voters. Two of those were cut off, and the rest went on and acknowledged a schedule. One of the rest was replaced by an empty machine across the cut. That side acknowledged another schedule, which was gone when the cut healed.

**Cause.** The promise to join no earlier generation was kept only in memory. A restarted controller joined any generation that had a quorum in etcd's eyes, which can be one member.

**Fix.** See [the design](../ended-generations.md).

**Test.** `tests/storage/test_old_generations.py`.
