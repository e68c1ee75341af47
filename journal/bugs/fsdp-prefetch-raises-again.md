# FSDP's `unshard(async_op=True)` made every survivor raise

A tester, which was a model that had written none of the code, found it. The error left `with step:`, though a spare was there.

**Cause.** `reset_iter_state` waits for the all-gather that has failed.

**Fix.** The `Job` drops that all-gather first. Its call has already ended.

**Test.** `test_pipelines_and_fsdps_options_outlive_failed_steps_and_a_rank` in `tests/torch_backend/test_outliving.py`.
