"""All of a large cluster's hosts may seek one host at once, and their scouts must not swamp it."""

from __future__ import annotations

from collections import Counter
from contextlib import closing

import pytest

from benchmarks import clusters
from tests.simulation.hashing import HashedHost
from tests.simulation.network import Network
from timeweave.protocol import tuning
from timeweave.protocol.advice import Scout

TOPOLOGY = clusters.hashed(clusters.leaf_spine(racks=16, servers=16, spines=2))


@pytest.fixture
def network():
    with closing(Network(TOPOLOGY, 1, None, HashedHost)) as network:
        yield network


def test_the_hosts_of_many_small_groups_seek_their_coordinator_with_small_volleys(network):
    host, volleys = network.hosts[-1], []
    line = host.node.site.steer.sender(TOPOLOGY.wiring).line
    for turn in range(8):
        before = host.datagrams_sent
        line.prepare(TOPOLOGY.names[:1], 32, {}, host.now() + turn / 5)
        volleys.append(host.datagrams_sent - before)
    assert 0 < max(volleys) * len(network.hosts) <= tuning.VOLLEYED_SCOUTS


def test_so_do_those_of_a_wide_reform_seek_its_anchor(network):
    """Such a reform does not name its hosts."""
    anchor, host, volleys = network.hosts[0], network.hosts[-1], Counter()

    def drops(sender, message, route):
        volleys[network.now] += isinstance(message, Scout)
        return True

    network.drops = drops
    host.node.test_contact((anchor.name, anchor.incarnation), ())
    network.run(4)
    assert 0 < max(volleys.values()) * len(network.hosts) <= tuning.VOLLEYED_SCOUTS
