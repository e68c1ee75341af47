# A relay's sockets hold data beyond `relay_buffer_bytes` (not changed)

A lead from a tester, a model that had written none of the code, which saw 1.6 MiB there.

**Cause,** by reading. The pump counts a frame until TCP has taken it. Senders count it until its receiver has answered, and keep to their shares, but each may always have one
frame in flight, and a tiny step has no windows. So the kernel can hold a frame for each sender of each group, within its own limits for sockets.

**Not chosen.** `TCP_NOTSENT_LOWAT` would keep those frames in the pump, which would then refuse them. Healthy steps would resend more, and each connection would still hold some.

The agent's own memory stays inside the buffer. Every simulated history checks that after each event.

**Test.** `test_a_relays_sockets_count_towards_its_buffer` is expected to fail. [The 3 MiB for each busy group](groups-on-same-hosts-overfill-relay.md) have no test: they show only in the resident size of a real agent under load, which varies with its allocator and its timing.
