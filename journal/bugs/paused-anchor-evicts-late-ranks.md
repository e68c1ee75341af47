# A pause of a reform's anchor threw out healthy hosts

A tester, which was a model that had written none of the code, found it in the first version of the test of which hosts reach each
other. 0.3.0 did not have it.

**How it showed.** Three hosts reached the anchor, which was then paused for 7 s. Two that came later could not, and were left
out.

**Cause.** Answers from different times were compared.

**Fix.** An anchor that stops asking is replaced. A host's failure stands only if the others still reach the anchor, promptly, in
a further round.

**Test.** `test_an_anchor_that_fails_midway_takes_no_late_host_with_it` in `tests/client/test_muster.py`.

**Cost.** One more request from each rank, in a reform that leaves a host out.
