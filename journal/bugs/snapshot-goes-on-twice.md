# After a rollback to a snapshot, a launch went on twice

Found by a tester, a model that had written none of the code. Both halves committed different sums for one step.

**Cause.** Only files beside the store told a restore from a restart, and a snapshot takes those back too.

**Fix.** Each agent remembers the store's latest position and the generations that its ranks entered, and testifies after any start of all
controllers (`witnesses.py`). If the store lacks any of it, a new epoch begins, as in [a restore](../restores.md). The hosts that know may be the silent ones,
so a launch from before the start does not go on while the unheard hosts could have formed a generation alone.

**Not taken.** Counting every start as a restore is simpler, but one host that dies during a restart would end its job, and every subgroup would be barred. A witness in
`/dev/shm` misses a controller that moved to another machine and back.

**Left.** A host asks to reform, and is cut off before it hears of its admission. The others of that generation go on without it, down to fewer than half of the first, and fall
silent. Then comes the rollback. If no host that is heard had any contact with the lost history, the rest go on too. To them this is just a controller that died in the middle of a reform
which lacks one host. Refusing there would end a job for two ordinary faults, so it was left, with a test that is expected to fail. Replacements on silent hosts whose agents first ran after the
snapshot are unseen for the same reason.

**Test.** `tests/control/test_snapshots.py`.

**Cost.** If half of a group, or `min_size` ranks, are lost with their agents while a lone controller restarts, the job waits until one of those agents is back. No design avoids
that, since the store and all messages are as after a rollback. Under `run`, a reform in the first 4 s after such a start may wait for their end. An agent writes one small file for each reform,
and the leader reads the store once more a second.
