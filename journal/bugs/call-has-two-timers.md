# A short message or dispatch raised after 37 s

A tester, which was a model, showed it with a cable that came back for a moment. The header or the routing crossed, and the call's 29.25 s began again.

**Cause.** The timer went on only between the steps of one operation. A message and a dispatch are several. The simulated client did not even pass on that a step leads to another.

**Fix.** A routing step keeps the timer running, and so does a header once its receiver has seen that more follows. `tests/simulation/timed.py` now tells its `Deadline` what its calls tell the agent.

**Test.** `test_the_steps_of_one_call_share_its_thirty_seconds` in `tests/client/simulation/test_message_times.py`.
