# Ranks that outlived their agents forgot their shards

Found by a tester, a model that had written none of the code.

**How it showed.** Two agents crashed for 3 s, and the job lost every step.

**Cause.** A host with a dead agent counted as dead, and a rank that missed a generation dropped its images.

**Fix.** A rank that says that it has outlived its agent is waited for, and keeps its images. See [custody](../custody.md).

**Test.** `test_a_reform_waits_for_the_last_holder` in `tests/client/simulation/test_custody.py`.
