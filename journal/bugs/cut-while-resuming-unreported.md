# A host that is cut off while a resumption waits for a busy rank is not reported

**Open.** Found by a tester, a model that had written none of the code. The error came 72 s after the cut. 0.3.0 has it too.

**Cause.** No agent watches the data links while a group resumes, and the controllers' sightings of the busy rank renew the wait.

**To try.** No fix has been tried. Give a resumption that has waited for some seconds an anchor, as a reform has.

**Test.** `test_a_cut_is_reported_while_a_resumption_waits_for_a_busy_rank` in `tests/client/simulation/test_open_bugs.py`, which is
expected to fail.
