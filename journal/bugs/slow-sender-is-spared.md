# A step behind one slow sender fails late, or passes its limit (partly open)

Found by a tester, a model that had written none of the code. A port fell to 2.4% as a call of 6 s began, and the error came after 46 to 66 s. Beside a restart it took 72 s.

**Cause.** The root judges a step by what its hosts have received. The healthy senders slow down too, and in three traces on real agents they were done only after 28 to 44 s.
So the step seemed set to finish, and was spared. [The rule for a second slowing](second-slowing-of-spared-step.md) then took the end of their traffic for a new fault.

**Fix.** That rule is undone, so the step finishes.

**Open.** It takes about twice its limit, where it should fail within 30 s. Our first guess was to judge by the host that has received least. But at 26 s each had half of its bytes,
as behind a harmless port at 8%. The root would have to learn how much each host has sent.

**A try that is not in the code.** Each host told what it had yet to deliver, and the largest debt had a forecast and a date of its own. With a margin of 1.2 the test passed, and two simulated errors
came after 25 s, not 63 and 78 s. Without it, steps at 0.85 of their limit failed. But two cases of `tests/simulation/test_one_deadline.py` failed, and the cause was not found.

**Tests.** `test_the_end_of_the_healthy_traffic_is_no_second_fault`, and `test_a_step_behind_a_slow_sender_ends_by_its_limit`, which is expected to fail.
