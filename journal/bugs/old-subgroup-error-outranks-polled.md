# An old error in a subgroup answered for a fresh failure

A tester, which was a model that had written none of the code, found it by reading.

**Cause.** Whatever had raised on the thread that reforms came before what was polled, or had raised on another, however long ago.

**Fix.** A subgroup's error comes after those once it has reformed, or the parent has started a call.

**Test.** `test_an_old_error_in_a_subgroup_does_not_answer_for_a_failure_that_is_polled` in `tests/client/simulation/test_counted.py`.
