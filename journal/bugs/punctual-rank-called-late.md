# A rank that had called was named as late

Found by a tester, a model that had written none of the code. Its agent was paused over the end of the arrival timeout.

**Cause.** The root took every host whose call it had not heard for late.

**Fix.** A host is late once its own agent has said so twice as the timeout ends; an agent that has just woken may answer once before it reads the
call. A silent host is left to the rule for silence. If answers keep getting lost, `late` comes 4 s after all hosts are heard.

**Test.** `test_a_rank_that_called_in_time_behind_a_silent_agent_is_not_late` in `tests/simulation/test_one_deadline.py`.
