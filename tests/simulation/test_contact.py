"""A reform's test of contact reaches every healthy host in time, though a spine is dead."""

from random import Random

import pytest

from benchmarks import clusters
from tests.simulation.hashing import HashedHost
from tests.simulation.network import Network
from timeweave.protocol.liveness.contact import SEARCH_S

TOPOLOGY = clusters.hashed(clusters.leaf_spine(racks=2, servers=3, spines=2)).slowed(2000)


class IgnoredPorts(HashedHost):
    def datagram_route(self, lane):
        route = self.network.route(lane)
        ends = self.network.hosts[0].incarnation, route[0], route[-1]
        return self.any_route(route, Random(repr(ends)))


class HashedPorts(HashedHost):
    def datagram_route(self, lane):
        route = self.network.route(lane)
        flow = self.network.hosts[0].incarnation, route[0], route[-1], lane[-1] % 16
        return self.any_route(route, Random(repr(flow)))


def unreached(host_type, seed):
    network = Network(TOPOLOGY, seed, None, host_type)
    anchor, *others, dead = network.hosts
    dead.kill()
    for link in network.fabric.table.links_in[TOPOLOGY.index[f"spine{seed % 2}"]]:
        network.factor[link] = network.factor[link ^ 1] = 0
    agent, names = (anchor.name, anchor.incarnation), [host.name for host in (anchor, *others)]
    tests = [host.node.test_contact(agent, names) for host in others]
    network.run(SEARCH_S)
    network.close()
    return sum(not test.reached for test in tests)


@pytest.mark.parametrize("host_type", [HashedPorts, IgnoredPorts])
def test_every_survivor_reaches_the_anchor(host_type):
    assert sum(unreached(host_type, seed) for seed in range(100)) == 0
