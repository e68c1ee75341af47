# `--uplink-gbps` can take a switch's child for its parent (open)

Found by a tester, a model that had written none of the code. [An earlier fix](uplink-rate-per-cable.md) caused it, for fabrics whose names happened to sort by tier.

**How it shows.** In a dump of three tiers with a management node on the top switch, `--uplink-gbps pod1=100` is refused. If a leaf has no host up, the cable down to it gets that rate in silence.

**Cause.** `turn_upwards` orders switches by their hops to the nearest host.

**To try.** No fix has been tried. Order them by their mean distance to all hosts, and refuse where that does not decide.

**Test.** `test_an_odd_host_or_leaf_does_not_turn_a_switch_upside_down` in `tests/model/test_import.py`, which is expected to fail.
