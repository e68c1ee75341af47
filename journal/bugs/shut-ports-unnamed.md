# `status` did not always say that a firewall had shut the learned ports

Found by a model, when `test_steps_go_on_when_a_firewall_shuts_the_ports_that_were_learned` failed in 2 runs of 4 on busy cores. The steps were right.

**Cause,** by reading. Ports count as shut once a lane that connected from another port has failed to move back. A test of a dead link dials the lane
afresh, which cancelled that try and began no other.

**Fix.** A tested lane that is off its ports tries them again, as any other does.

**Test.** `tests/agent/test_dialer.py`.
