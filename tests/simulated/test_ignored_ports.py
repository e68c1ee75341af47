"""Switches that hash addresses alone, where no new connection changes a route."""

from collections import Counter
from itertools import permutations, product
from statistics import median

import pytest

from benchmarks import clusters, switches
from benchmarks.simulated import Scene, hashing, simulate
from tests.simulation.job import Violation, require
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology

TOPOLOGY, STRUCK = switches.fabric(0), 10


def least_blind_s(network):
    """What the fullest link needs, if each pair's bytes take the route that they hash to."""
    table, pairs = network.fabric.table, permutations(range(len(TOPOLOGY.hosts)), 2)
    routes = (
        hashing.datagram_route(network, network.lane_of(next(table.routes(*p)))) for p in pairs
    )
    loads = Counter(link for route in routes for link in route)
    return max(switches.PAIR_BYTES * n / network.wires["rate"][k] for k, n in loads.items())


def healthy_share(seed):
    """Of the best blind sender's time. Beside a slow uplink, every seed must be well under it."""
    job = clusters.whole_cluster(TOPOLOGY, "all-to-all", switches.PAIR_BYTES * len(TOPOLOGY.hosts))
    faults, shares = switches.slow_uplink(TOPOLOGY, STRUCK), []
    scene = Scene(job, STRUCK + 7, faults, slowdown=1000, gap_s=0.05, ignores_ports=True, seed=seed)
    assert simulate(scene, lambda s, it: shares.append(s.time_s / least_blind_s(it.network))).ok
    assert median(shares[-3:]) < 0.9, f"seed {seed} was too slow beside the slow uplink"
    return median(shares[STRUCK - 3 : STRUCK])


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_steps_are_sooner_than_a_blind_senders_under_most_hashes(seed):
    assert healthy_share(seed) < 1


@pytest.mark.xfail(strict=True, raises=Violation, reason="some hashes' steps are no sooner")
def test_steps_are_sooner_than_any_blind_sender_could_be():
    require(all(healthy_share(seed) < 1 for seed in range(6, 30)), "healthy steps were no sooner")


@pytest.mark.parametrize("seed", range(1, 11))
def test_steps_go_round_a_dead_uplink(seed):
    """Each step but the first few is then about as quick as the other uplink allows."""
    job = clusters.whole_cluster(TOPOLOGY, "all-to-all", 30_000 * len(TOPOLOGY.hosts))
    link = TOPOLOGY.links[-1 - 6 * (seed % 2)]  # the root's rack's, or another's
    cut = Fault("cut-link", 3, tail=link.tail, head=link.head, expect="complete")
    result = simulate(
        Scene(job, 10, [cut], slowdown=500, gap_s=0.05, ignores_ports=True, seed=seed)
    )
    assert result.ok and min(step.time_s for step in result.steps[-3:]) < 3 * result.steps[2].time_s


@pytest.mark.breaks("thrift")  # it sends 1.6 to 1.7 times the payload
def test_steps_go_round_a_dead_uplink_by_the_only_pair_of_hosts_that_avoids_it():
    """Between the last rack and the rest, only one pair's addresses hash round it both ways."""

    def note_ways(_, simulation):
        network, dead = simulation.network, {len(topology.rate) - 2, len(topology.rate) - 1}

        def works(*pair):
            lane = network.lane_of(next(network.fabric.table.routes(*pair)))
            return dead.isdisjoint(hashing.datagram_route(network, lane))

        ways.update(it for it in product((14, 15), range(14)) if works(*it) and works(*it[::-1]))

    hosts = tuple(Host(f"r{rack}s{server}") for rack in range(8) for server in range(2))
    leaves, spines = [f"leaf{rack}" for rack in range(8)], ["spine0", "spine1"]
    links = [Link(host.name, leaves[n // 2], 100, 2) for n, host in enumerate(hosts)]
    links += [Link(leaf, spine, 25, 3) for leaf in leaves for spine in spines]
    topology = Topology(hosts, tuple(links), tuple(map(Switch, spines + leaves)), "ecmp")
    job = clusters.whole_cluster(topology, "all-to-all", 30_000 * len(hosts))
    cut = Fault("cut-link", 1, tail="leaf7", head="spine1", expect="complete")
    for seed in 646, 1046, 1389, 2609, 2823, 3355, 3373:
        ways = set()
        scene = Scene(job, 2, [cut], slowdown=500, gap_s=0.05, ignores_ports=True, seed=seed)
        result = simulate(scene, note_ways)
        assert len(ways) == 1 and result.steps[-1].time_s < 30
        require(not result.steps[-1].error, f"no way was found: {result.steps[-1].error}")
        assert result.ok
