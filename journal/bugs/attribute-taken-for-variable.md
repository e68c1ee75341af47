# An attribute was taken for a global

Found by a tester, a model that had written none of the code.

**How it showed.** `group.start` and a global `start` got a good checkpoint refused.

**Cause.** `co_names` lists attributes too.

**Fix.** Only names that the code loads as globals count.

**Test.** `test_a_globals_new_value_counts_only_where_it_is_read` in `tests/client/test_likeness.py`.
