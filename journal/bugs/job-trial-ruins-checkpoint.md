# A `Job`'s trial ruins a confirmed checkpoint

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With no fault, `async_save` in the fifth step left a checkpoint that had its `.metadata` and could not be loaded.

**Cause.** The default trial made that step again after the real worker, opened the same files, and was killed in mid-write.

**Fix.** There is no trial by default, and one that is asked for is dead before the real step begins: see [the rules of a `Job`](../job-rules.md).

**Cost.** Unnamed state that only a repeat can show is found at the first failure.

**Test.** `test_with_no_fault_each_step_is_made_once` and `test_the_real_step_writes_after_its_trial` in `tests/torch_backend/job/test_effects.py`.
