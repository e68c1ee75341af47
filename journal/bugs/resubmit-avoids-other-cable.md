# Submitting the same folder again avoided another cable

Found by a tester, a model that had written none of the code. The folder had its own topology, and the cluster's parallel cables had moved since.

**Cause.** `job submit` named avoided cables by their places in the folder's topology, and the leader read those in the cluster's. An entry with no index
covered only as many cables as the folder had.

**Fix.** The command follows each cable into the cluster's topology, or refuses. An entry with no index is stored as every cable between its ends, now and later.

The tester also suspected, rightly, that a carried pin marked a new cable of such a pair as merely closed, which agents may take for a detour.

A solve that spanned a new topology stored the old names, and now stores nothing.

A job that was given a file by `publish` [forgot such entries](publish-forgets-avoided-pair.md).

**Cost.** A controller of 0.3.0 refuses such an entry from a newer command.

**Test.** The last four in `tests/control/test_recabling.py`.
