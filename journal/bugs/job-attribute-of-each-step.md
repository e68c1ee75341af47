# An attribute that each step writes first stops a resume

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** A trainer set `self.step` in one method and compared it in another, or reset a meter at the top of each step. The first failure stopped the job.

**Cause.** Each function was read by itself, so a store in one never covered a load in another.

**Fix.** The search follows calls by name, and carries the stores along. A variable that passes only this way is still compared after the repeated step.

**Cost.** None in a step.

**Test.** `one_method_writes_what_another_reads` and `meter_that_is_seldom_reset` in `tests/torch_backend/job/test_variables.py`.
