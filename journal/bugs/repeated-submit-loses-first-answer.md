# A further try of a submit that had succeeded was refused

Found by a tester, a model that had written none of the code. It took another submit of the job between the tries.

**Cause.** The receipt named the request, and each try judged that against the job as it was by then. A test expected the refusal.

**Fix.** Once a submit has its answer, that replaces the receipt.

**Test.** `test_a_further_try_gets_the_first_answer_though_the_job_has_changed` in `tests/control/test_whole_jobs.py`.
