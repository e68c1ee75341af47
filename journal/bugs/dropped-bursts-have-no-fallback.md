# Steps crawled behind a filter that drops bursts

Found by a tester, a model that had written none of the code.

**How it showed.** One host's filter dropped UDP that was longer than the MTU before the kernel had cut it up. Steps of 0.3 s took 21 s, or failed.

**Cause.** An agent stopped using bursts only when the kernel returned an error.

**Fix.** A burst of scouts finds that out, and that peer then gets single datagrams. See [the decision](../paths-that-drop-payloads.md). Steps now take 0.5 to 1.4 s.

**Cost.** Single datagrams take more processor time.

**Test.** `test_a_filter_that_drops_bursts_is_found` in `tests/pump/test_narrow_paths.py`, and `test_steps_go_on_past_a_filter_of_bursts_with_few_ports_and_no_icmp` in `tests/agent/test_hashed_fabric.py`.
