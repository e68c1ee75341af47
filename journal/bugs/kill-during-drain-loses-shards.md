# A death during a drain lost the state

Found by a tester, a model that had written none of the code.

**How it showed.** The drained process was alive, with both lost shards.

**Cause.** It was left out before its shard was copied, and nothing could bring it back.

**Fix.** It keeps its images, and takes its place back if they are needed. `status` lists it as a spare until the next commit. See [custody](../custody.md).

**Test.** `test_a_drained_host_is_listed_and_taken_back_until_its_shard_has_been_copied` in `tests/client/simulation/test_custody.py`.
