# `import` dropped a leaf as the management network

Found by a tester, a model that had written none of the code, by reading. It took one spine's `eth0` plugged into the leaf.

**Cause.** Serving one management port more than its neighbour was enough, whatever else a switch was cabled to.

**Fix.** Its trunks to the fabric, and the hosts that have no other switch, count against those ports. A note names each switch that is kept so.

**Test.** `test_a_switch_is_of_the_management_network_only_if_most_of_its_cables_are`.
