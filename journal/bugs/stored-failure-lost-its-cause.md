# After an agent's restart, a message's error lacked the lost host in its fields

A tester, which was a model, saw it once, when a peer's agent restarted 15 s after a host's loss. It showed in 5 of 80 simulated runs. The words were right, but the kind was `other`, with no hosts.

**Cause.** The controllers stored why a group could not resume, but kept the fields only in memory. A route's meeting that nobody attended was dropped, and a rank that came later got only the words.

**Fix.** The fields are stored with the words, so they outlast a change of leader too.

**Cost.** A group's record has one more field, which is optional. It names at most 256 hosts.

**Test.** `test_a_messages_error_has_the_lost_host_though_an_agent_restarts_15_s_later`.
