# A thread that could not start ended the agent

Found by a tester, a model that had written none of the code. It showed under a limit that left less than one stack.

**Cause.** Each request to the controllers started a thread, and the error reached the loop's handler. So did eight other places.

**Fix.** All go through `agent/threads.py`, which keeps four threads from the start. If it gets no further one, work takes its turn on those.
A survey's connection that gets none is dropped.

**Test.** `tests/agent/test_threads.py`.
