# A kill during `restore` hung the job

Found by a tester, a model that had written none of the code. Release 0.5.0 did not have it.

**How it showed.** A host died in `restore`, after its last collective. The spare then waited in `dcp.load` for survivors that did not call it again.

**Cause.** A process keeps what `restore` has said through a reform, so that [a slow look](slow-look-for-checkpoint-ends-job.md) is not repeated for ever. Each decided alone whether to call it.

**Fix.** All call it again if any must. That costs one short call before each load.

**Test.** `test_all_ranks_call_restore_again_if_one_is_lost_in_it` in `tests/client/simulation/test_custody.py`.
