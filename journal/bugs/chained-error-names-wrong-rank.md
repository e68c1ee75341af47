# A chained error named a healthy rank

Found by a tester, a model that had written none of the code. Rank 1 was killed, and the later call's error said rank 2.

**Cause.** The quoted error had global ranks already, and was renumbered as the second group's.

**Fix.** Renumbering stops at the quotation, on every rank.

**Test.** `test_a_chained_error_keeps_its_global_ranks` in `tests/torch_backend/test_queued.py`.
