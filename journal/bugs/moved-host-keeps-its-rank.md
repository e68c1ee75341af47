# A host whose rank had moved saved its old state over the job's last one

Found by a tester, a model that had written none of the code.

**How it showed.** A drained host waited as a spare. When the job failed, it raised last, still had `state.rank == 0`, and saved step 15 over step 116.

**Cause.** Nothing cleared the rank of a process that was left out.

**Fix.** [A rank means its state](../rank-and-state.md). A process that gives up with no word from a controller has no rank either.

**Cost.** If every controller is gone when a job fails, no process has a rank, and a program that asks for one saves nothing.

**Test.** `test_a_host_whose_rank_has_moved_has_none` and `test_nor_has_one_that_cannot_hear_whether_the_job_has_gone_on_without_it` in `tests/client/simulation/test_rank_and_state.py`.
