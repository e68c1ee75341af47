# A last save that outlasts the timeout fails the job

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** Rank 0 was killed in its save after the loop, 20 times, and all ranks exited with 1.

**Cause.** The `Job`'s own closing barrier had the program's timeout.

**Fix.** Neither that barrier nor the supervisors time a rank once the others have made their last step.

**Cost.** A rank that hangs after the loop is not noticed, as on Gloo.

**Test.** `test_the_last_save_may_outlast_the_timeout` in `tests/torch_backend/job/test_effects.py`.
