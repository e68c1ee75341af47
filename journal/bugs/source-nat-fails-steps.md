# No data got through a gateway that masquerades

Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, the first step failed after 25 s.

**Cause.** Receipts went to the source address that the receiver saw, at the agents' port.

**Fix.** A scout carries its sender's own address, and the receiver keeps that for the channel. See [the decision](../paths-that-drop-payloads.md).

**Cost.** The first burst to each such peer may wait for one timeout.

**Test.** `test_replies_find_a_host_behind_a_gateway_that_masquerades` in `tests/pump/test_narrow_paths.py`.
