# `--uplink-gbps` took a switch's child for its parent

Found by a tester, a model that had written none of the code. [An earlier fix](uplink-rate-per-cable.md) caused it, for fabrics whose names happened to sort by tier.

**How it shows.** In a dump of three tiers with a management node on the top switch, `--uplink-gbps pod1=100` is refused. If a leaf has no host up, the cable down to it gets that rate in silence.

**Cause.** `turn_upwards` orders switches by their hops to the nearest host.

**Fix.** Heights count from the leaves. A switch with few hosts is no leaf if it lies on a shortest path between others. A dead end with no hosts is a leaf
if it is named like one, or if its neighbours have other parents. A switch that a flag names, and that has no parent, gets an oddly named leaf for one. Notes name the guesses.

**Not chosen.** The mean distance to all hosts. It turns round any subtree that has over half of them.

**Limit.** In one pod, an unused top switch and an empty leaf have the same cables. Only their names then decide.

**Test.** `test_an_odd_host_or_leaf_does_not_turn_a_switch_upside_down`, and the two after it.
