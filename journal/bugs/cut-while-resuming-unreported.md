# A host that was cut off while a resumption waited for a busy rank was not reported

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** The error came 72 s after the cut.

**Cause.** No agent watched the data links while a group resumed, and the controllers' sightings of the busy rank renewed the wait.

**Fix.** Once a resumption has waited for 1.5 s, every member's agent keeps trying to reach one of them, and says how that goes in its
reports of presence (`control/groups/membership/resumption_watch.py`). The agents do it, and not the ranks as in a reform, since the busy rank's own host may be
the one. The client keeps the clock, so a new leader does not start it again. On a testbed the error now comes after 24.5 s, and names the host.

**A failed try.** A new leader at first named whichever host had been the first to fail to reach a cut anchor. It now waits for all.

**Cost.** A ping from each host every second or two, while a resumption waits.

**Test.** `test_a_cut_is_reported_while_a_resumption_waits_for_a_busy_rank` in `tests/client/simulation/test_resuming.py`.
