# A checkpoint from after a change was refused a run later

Found by a tester, a model that had written none of the code.

**How it showed.** All hosts restarted two runs after the change, and the job ended.

**Cause.** Only the digests from the present run's start were known.

**Fix.** Each process also reports its digest from the last change. A process that has restarted or changed its rank since does not know it, so a sharded checkpoint is then still refused.

**Test.** `test_a_checkpoint_from_after_a_change_counts_until_the_next_change` in `tests/client/simulation/test_between_runs.py`.
