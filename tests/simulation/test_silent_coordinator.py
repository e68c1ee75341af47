"""A host's line to its coordinator."""

from __future__ import annotations

from benchmarks import clusters
from tests.simulation.hashing import HashedHost
from tests.simulation.network import Network
from timeweave.protocol import tuning


def test_many_small_groups_scout_for_a_silent_coordinator_no_more_than_one_large_group():
    topology = clusters.hashed(clusters.leaf_spine(racks=16, servers=16, spines=2))
    network = Network(topology, 1, None, HashedHost)
    host, volleys = network.hosts[-1], []
    line = host.node.site.steer.sender(topology.wiring).line
    for turn in range(8):
        before = host.datagrams_sent
        line.prepare(topology.names[:1], 32, {}, host.now() + turn / 5)
        volleys.append(host.datagrams_sent - before)
    network.close()
    assert 0 < max(volleys) * len(network.hosts) <= tuning.VOLLEYED_SCOUTS
