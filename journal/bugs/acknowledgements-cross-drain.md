# Behind ECMP, acknowledgements crossed a drained link

Found by the model that [moved the frames off it](ecmp-ignores-drain.md).

**Cause.** A strand's new port was traced only forwards, and its way back has another hash.

**Fix.** Once its frames are clear, a strand seeks a port whose way back is clear too, and asks its peer to trace that. If the peer does not say, the strand stays where it is.

**Measured.** On 8 hosts and 12 spines, the cable fell from 0.013 to 0.007 of another uplink's bytes, in one run each. I take the rest for probes and datagrams, but did not capture it.

**Cost.** One more connection for each strand, a few probes, and two new datagrams.

**Given up: probes and datagrams.** Only a packet that is sent can show a port's path, so no search for ports that avoid a link can itself avoid it. Datagrams hash apart from
connections, and would need a search of their own, with more such probes. That was not built. `test_no_probe_crosses_a_spared_cable` is expected to fail.
On 8 hosts and 8 spines, the drained cable carried 0.01 of another's bytes after 20 s. It was then cut, and no step failed or slowed in the next 30 s.

**Test.** `test_strands_leave_a_spared_cable_both_ways`.
