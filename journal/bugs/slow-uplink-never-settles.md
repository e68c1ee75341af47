# Beside a slow uplink, steps stay slow if routes cannot be chosen

Models measured it, [where no route is known](../fans.md) and where switches ignore ports. On 12 simulated hosts, steps that began six or more after the fault took up to 1.58 times the bound in the first case, and 2.19 in the second. The target is 1.3.

**Cause.** Not traced. In the slowest of those steps the controllers no longer rated any link slow.

**Fix.** Open. None was tried.

**Test.** `test_steps_settle_beside_a_slow_uplink_with_no_route_known` and `test_steps_settle_beside_a_slow_uplink_where_switches_ignore_ports`, which are expected to fail.
