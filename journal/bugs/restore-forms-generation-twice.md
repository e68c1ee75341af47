# After a restore, one generation was formed twice, and the two were merged

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** Half of a job was left out after a backup, and came back after its restore. It formed a second generation 1. The next reform joined the two with no
newcomers, or overwrote the newer state.

**Cause.** Only a request from a *later* generation showed that the record was behind. And a request from the same number was a member's, whatever its ranks.

**Fix.** Nothing is decided while a missing rank's agent lists a later generation, or a request has the record's number but other ranks. All are told to launch again.

If the ranks that went on were silent meanwhile, the others could still go on alone. [The store's epoch](../restores.md) ended that.

**Test.** `tests/client/simulation/test_lost_records.py`.
