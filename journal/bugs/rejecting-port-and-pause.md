# A paused host with a rejecting port is called dead

Found by a tester, a model that had written none of the code. One port began to reject connections during a pause of 5 s.

**Cause.** A refusal proves a death unless a scout returns by another port within 0.24 s.

**Fix.** A paused agent's kernel still accepts connections. So the last hop of each scout's way is also dialled, and a connection that is accepted counts as the scout's return.
Waiting out a pause would have delayed the news of every real death. Waiting for a refusal on each port would let a cut cable hide one.

**Left.** A whole machine that stands still accepts nothing. If a firewall outside it rejects connections to one of its ports meanwhile, it is still called dead.
Its peers see just what they see of a dead agent whose other port is cut, and a test demands that such a death is noticed at once. An answer from the machine's kernel, as to an ICMP echo, might tell them apart. That was not tried.

**Test.** `test_a_paused_host_is_not_called_dead_for_a_port_that_rejects_connections`. `test_nor_is_a_whole_machine_that_stands_still` is expected to fail.
