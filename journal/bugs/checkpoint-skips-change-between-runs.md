# A checkpoint skipped a change between two runs

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** The job ended with 30 for 2010.

**Cause.** An earlier checkpoint was refused only if the code differed.

**Fix.** It is refused if the digest of the state differs too. That costs a hash of the state between runs.

**Test.** `test_a_checkpoint_from_before_such_a_change_is_refused` in `tests/client/simulation/test_between_runs.py`.
