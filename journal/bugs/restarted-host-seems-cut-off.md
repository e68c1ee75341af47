# A reform took a restarted host for cut off

`test_survivors_of_a_dead_host_go_on_and_it_joins_again` in `tests/client/test_failures.py` found it, soon after reforms began to
test which hosts reach each other. 0.3.0 did not have it.

**Cause.** The host's new agent had another port. The agent that it was asked to reach still had the old one, and so its answers
were lost.

**Fix.** The question names the agents that are not in the old generation. Every host that is asked makes sure that it has their
addresses.

**Test.** That one, and `test_all_are_told_of_an_agent_whose_address_they_may_lack` in `tests/client/test_muster.py`.
