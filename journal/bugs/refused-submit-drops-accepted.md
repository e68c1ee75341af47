# A refused submit dropped an accepted one

Found by a tester, a model that had written none of the code. A job that had been submitted with `--no-wait` was gone.

**Cause.** A job kept one request, and a refusal went back to its last plan.

**Fix.** It keeps its latest accepted requests until one is answered, and a refusal goes back to the one before.

**Test.** `test_a_refused_submit_leaves_the_request_that_was_accepted_before` in `tests/control/test_operator.py`.
