# One cut cable lost the shards of living ranks

Found by a tester, a model that had written none of the code.

**How it showed.** After a cut of 40 s between two halls, all ranks raised `StateError`.

**Cause.** The reform let a half without the state go on, and the other half dropped its shards for having missed a generation.

**Fix.** The reform waits, and nobody drops an image for being left out. See [custody](../custody.md).

**Test.** `test_a_reform_waits_for_the_last_holder` in `tests/client/simulation/test_custody.py`.
