# A shard's only copy stayed on its host

Found by a tester, a model that had written none of the code.

**How it showed.** The death of a host with three of five ranks lost the state.

**Cause.** Copies moved half way round a ring of processes, whatever their hosts.

**Fix.** Those that would stay go to other hosts in further rounds. A small host beside a large one so keeps several copies.

**Test.** `test_every_copy_leaves_its_host` in `tests/client/simulation/test_custody.py`.
