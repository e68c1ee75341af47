# An end that no controller heard failed the spare

Found by a tester, a model that had written none of the code.

**How it showed.** With the controller down for 20 s, the spare of a finished job raised.

**Cause.** The ranks tried for only 10 s to announce the end.

**Fix.** If anybody may be waiting, they try for `rejoin_timeout_s`. So `run` may return that much later.

**Test.** `test_a_spare_hears_of_an_end_that_fell_while_no_controller_answered` in `tests/client/simulation/test_custody.py`.
