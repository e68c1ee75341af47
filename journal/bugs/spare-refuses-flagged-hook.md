# A spare refused the hook of a trainer that keeps its batch

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** The digest covered the batch, and the flag began on the class.

**Fix.** See [the hook that ran twice](flagged-hook-runs-twice.md).

**Test.** `test_survivors_and_spares_agree` in `tests/torch_backend/test_reached_edges.py`.
