# A step behind one slow sender fails late, or passes its limit

Found by a tester, a model that had written none of the code. A port fell to 2.4% as a call of 6 s began, and the error came after 46 to 66 s. Beside a restart it took 72 s.

**Cause.** The root judges a step by what its hosts have received. The healthy senders slow down too, and in three traces on real agents they were done only after 28 to 44 s.
So the step seemed set to finish, and was spared. [The rule for a second slowing](second-slowing-of-spared-step.md) then took the end of their traffic for a new fault.

**First fix.** That rule was undone. The step then finished, after about twice its limit. To judge by the host that has received least did not help: at 26 s each had half of its bytes,
as behind a harmless port at 8%.

**Fix.** Each host also tells the root what it has yet to deliver, by its timetable. The largest such debt has a forecast and a date of its own (`agree/laggard.py`). It counts only while that host owes
more than any other lacks, so a connection that starves at a slow receiver is not taken for a slow sender.

**A first try** had no margin. In 79 simulated slowings it newly failed three steps that ended at 0.83 to 0.88 of their limit, and two dips of 18 s. With a margin of 1.2, and no verdict while
the sender moves well, those five pass. Two errors that came after 63 and 78 s come after 25 s.

**A second try** let that date move on in a spared call. A burst then started it again, and one of 300 simulated slowings failed after 159 s. It now never passes the call's date.
The two tests that the first try broke had [causes](second-step-fails-late.md) of their [own](tight-step-by-chance.md).

**Result.** Of 300 simulated slowings of one port, those that passed their limits by a quarter with no error fell from 12 to 1. On real agents, a call of 4 s behind a sender at 2.4% failed after 26 s.

**Cost.** One of those steps, which ended at 0.99 of its limit, now fails in time. A step that is set to pass its limit by under a fifth may still finish. A status has up to 19 more bytes.

**Left.** A sender under `max_gbps`, or a call with tokens in several instalments, tells of no debt.

**Tests.** `test_the_end_of_the_healthy_traffic_is_no_second_fault` and `test_a_step_behind_a_slow_sender_ends_by_its_limit`.

Since calls have one deadline, both are `test_a_step_behind_a_slow_sender_has_all_of_its_timeout_and_no_more`.
