# A drained host that no spare fitted held up every other move

Found by a tester, a model that had written none of the code.

**How it showed.** A host of two ranks was drained, and rightly stayed. A host of one was then drained too, and stayed though the spare fitted it.

**Cause.** Only the first host that had to leave was tried.

**Fix.** The first that can move does.

**Cost.** None.

**Test.** `test_a_drained_host_that_no_spare_fits_holds_up_no_other_move` in `tests/client/simulation/test_who_goes_on.py`.
