# A spare gives up after 30 s without its agent

A model saw it in a simulation, and another found what it takes: the agent is lost before the spare has had an answer in a further `run`.

**How it showed.** The spare raised `NoAgent` at the arrival timeout, though its launch lived. At other times it waits for `rejoin_timeout_s`. The members went on, with no spare.

**Cause.** `_persist` in `client/elastic/loop.py` tried again only once an answer had shown that the launch was running. Each `run` started without that knowledge, and a spare with no agent asks nothing.

**Fix.** A process that asks for a further run has heard of its launch already, so its time begins with the call.

**Test.** `test_a_spare_outlasts_45_s_without_its_agent`.
