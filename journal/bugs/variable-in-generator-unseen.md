# A global in a generator expression or a method went unseen

Found by a tester, a model that had written none of the code.

**How it showed.** It changed between two runs, and the first run's checkpoint was accepted.

**Cause.** Only the names of the function's outermost code were looked up.

**Fix.** Inner code counts too, as do the program's own methods that a function names on its variables.

**Test.** `test_a_globals_new_value_counts_only_where_it_is_read` in `tests/client/test_likeness.py`.
