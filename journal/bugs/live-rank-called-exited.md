# A live rank was called exited if the leader was slow during its agent's restart

A tester, which was a model that had written none of the code, found it. It was a regression.

**How it showed.** The resumption failed, and the false exit then failed further restarts for 30 s.

**Cause.** The fix for [a restarting host's kill](kill-of-restarting-host.md) took a closed connection and 2.5 s of silence for an exit. A
live client closed it whenever a request took over 1 s, and hearing the rank again did not take the exit back.

**Fix.** Taking it back is not enough, since by then the calls have failed. So a live rank no longer closes such a connection, answered or
not, until its launch has a next generation. If something between them does, any later word of the rank takes the exit back.

**Cost.** Up to 32 open connections for a rank with no agent, while the leader does not answer.

**Test.** Both tests in `tests/control/test_deaths.py`.
