# An agent that woke for a moment wiped its rank's deadline

Found by a tester, a model that had written none of the code. The error came after 38.5 s, or never while the agent kept stalling.

**Cause.** A woken agent told its clients that no time was running, and each stall began another 1.5 s in which it judged nobody.

**Fix.** Every beat tells what the agent knows. The client's clock (`client/session/deadline.py`) runs on between beats, and bad news leaves it at least 2.5 s
to be corrected. Each stall in a row halves the time for which the agent only listens, down to 0.1 s.

**Test.** `test_an_agent_that_keeps_stalling_does_not_put_off_the_error` in `tests/simulation/test_one_deadline.py`.
