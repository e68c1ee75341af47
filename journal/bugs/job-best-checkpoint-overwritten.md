# An unnamed best score lets a worse model overwrite the best checkpoint

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** `best = inf` stood before the loop. The trial, or one killed host, wrote a worse epoch over `best.pt`, with no error.

**Cause.** Nothing compared the program's variables, and the repeated step ran before any verdict.

**Fix.** The `Job` watches the variables that the loop reads. A resume that would lose a number which the loop adds to or ranks by stops before its step, and a healthy job is warned: see [the rules of a `Job`](../job-rules.md).

**Cost.** A job with an unnamed running loss now stops at its first failure, unless `unchecked` lists the variable.

**Test.** `test_a_resume_that_would_lose_the_best_score_stops_before_its_step` in `tests/torch_backend/job/test_effects.py`, and `tests/torch_backend/job/test_variables.py`.
