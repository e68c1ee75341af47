# Two runs' functions were compared as objects

Found by a tester, a model that had written none of the code.

**How it showed.** By reading. Functions that were made anew for each epoch had a good checkpoint refused. One function whose variable had changed had a bad one accepted.

**Cause.** `Keeper.reopen` used `==`.

**Fix.** It compares their source, and the values of the variables that they name. A change inside an object needed [a further fix](checkpoint-skips-change-inside-object.md).

**Test.** `test_functions_are_judged_by_their_source_and_variables` in `tests/client/simulation/test_between_runs.py`.
