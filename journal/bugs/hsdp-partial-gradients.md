# A `Job` lost HSDP's half-reduced gradients

A tester, which was a model that had written none of the code, found it. After a host's loss, the optimizer stepped on a third of its batch.

**Cause.** Under `set_requires_all_reduce(False)`, FSDP keeps the sum in its parameter group. That was not saved, and FSDP was reset after the state had been loaded.

**Fix.** The sum and FSDP's settings are in the state, and the reset comes before the loading.

**Test.** `test_pipelines_and_fsdps_options_outlive_failed_steps_and_a_rank` in `tests/torch_backend/test_outliving.py`.
