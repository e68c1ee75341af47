# A spare with one process for two ranks dropped a shard

Found by a tester, a model that had written none of the code.

**How it showed.** A sum over six shards came out as 110111, with no error. In the reverse layout the whole job raised, though every shard was held.

**Cause.** The needed shards were taken from the processes that were present.

**Fix.** The launch's record says which ranks began a process, and every admission carries that. A process that would change the shards is a misfit, as one with other shapes is.

**Cost.** One entry in the record and in each admission for each rank that is not its process's first.

**Test.** `test_a_spare_with_other_processes_changes_no_shard` in `tests/client/simulation/test_rank_and_state.py`.
