# A spare gives up after 30 s without its agent

A model saw it in a simulation, and another found what it takes: the agent is lost before the spare has had an answer in a further `run`.

**How it shows.** The spare raises `NoAgent` at the arrival timeout, though its launch lives. At other times it waits for `rejoin_timeout_s`. The members go on, with no spare.

**Cause.** `_persist` in `client/loop.py` tries again only once an answer has shown that the launch is running. Each `run` starts without that knowledge, and a spare with no agent asks nothing.

**Fix.** Open. None was tried.

**Test.** `test_a_spare_outlasts_45_s_without_its_agent`, of which one case is expected to fail.
