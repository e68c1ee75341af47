# A fetched schedule barred the links that were closed when it was planned

Found by a tester, a model that had written none of the code. Published again, it made them its job's `avoid_links`.

**Cause.** A file lists closed links among the avoided ones, and only the cutter told them apart.

**Fix.** A published file's demand leaves them out too.

**Test.** `test_a_fetched_version_does_not_bar_the_links_that_were_drained_then` in `tests/control/test_operator.py`.
