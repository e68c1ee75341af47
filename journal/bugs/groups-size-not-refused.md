# Too many hosts under `groups` got no answer

Found by a tester, a model that had written none of the code. 8,192 hosts were still being priced after 20 s.

**Cause.** Only a single call's planner checked the size, and from a table of all pairs.

**Fix.** Sends are counted without that table, first, for each group and for all together. That also ends the 19 s and 6 GB that refusing a large
dispatch took. A controller's hasty solves and fallbacks check too.

**Test.** `test_too_many_sends_are_refused_before_any_table_of_pairs_is_made` in `tests/plan/test_bounds_and_limits.py`.
