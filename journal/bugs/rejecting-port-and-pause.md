# A paused host with a rejecting port is called dead

Found by a tester, a model that had written none of the code. One port began to reject connections during a pause of 5 s.

**Cause.** A refusal proves a death unless a scout returns by another port within 0.24 s.

**Fix.** **Open.** Waiting out a pause would delay the news of every real death between hosts with several ports. A refusal on each port could tell the two apart, unless one is cut. That has not been built.

**Test.** `test_a_paused_host_is_not_called_dead_for_a_port_that_rejects_connections`, which is expected to fail.
