# A spare entered the wrong epoch

Found by a tester, a model that had written none of the code.

**How it showed.** Each epoch was a `run` with the same arguments that an exception ended. After a kill the spare was an epoch behind, and set the wrong rate. With no fault, a member that was busy between two such calls was left out after 20 s.

**Cause.** Such calls counted as tries at one run, so that a spare would not leave a loop of tries.

**Fix.** They are new runs, unless a failed call or `apply` raised. The spare's earlier calls raise an exception of the same class, which suits both kinds of loop.

**Test.** `test_a_spare_keeps_count_of_equal_calls_that_exceptions_end` in `tests/client/simulation/test_between_runs.py`.
