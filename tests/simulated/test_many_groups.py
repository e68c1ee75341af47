"""Calls that are open in many groups at once, which no one plan allows for."""

from itertools import product

import numpy as np
import pytest

from tests.simulated.contest import contest
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology

KIB, MIB = 1 << 10, 1 << 20


def racks(servers, spines, uplink_gbps, routing):
    """Two of them. Hosts are numbered rack by rack."""
    hosts = {f"r{rack}s{n}": f"leaf{rack}" for rack in range(2) for n in range(servers)}
    leaves, tops = ["leaf0", "leaf1"], [f"spine{n}" for n in range(spines)]
    links = [Link(host, leaf, 100, 2) for host, leaf in hosts.items()]
    links += [Link(leaf, top, uplink_gbps, 3) for leaf, top in product(leaves, tops)]
    switches = tuple(map(Switch, leaves + tops))
    return Topology(tuple(map(Host, hosts)), tuple(links), switches, routing)


def pairs(scene, count, hosts, block_bytes, job="job"):
    return [
        scene.group("all-to-all", hosts, len(hosts) * block_bytes, job=job) for _ in range(count)
    ]


def ready(scene):
    scene.simulation.sender.await_plans()
    scene.idle(2)
    scene.simulation.network.wires["bytes"] = 0
    return scene.simulation.network


def from_hosts(network):
    """The bytes that they have sent."""
    topology = network.topology
    return network.wires["bytes"][topology.tail < len(topology.hosts)].sum()


@pytest.mark.parametrize(("count", "block_bytes"), [(28, 240 * KIB), (50, 56 * KIB)])
def test_short_calls_do_not_drown_in_their_own_repeats(count, block_bytes):
    with contest(racks(1, 2, 10, "ecmp"), slowdown=2000) as scene:
        groups, network = pairs(scene, count, (0, 1), block_bytes), ready(scene)
        time_s = max(group.wait_s() for group in [group.start() for group in groups])
        assert from_hosts(network) < 1.5 * 2 * count * block_bytes
        assert time_s < 1.5 * count * block_bytes / (2 * 10e9 / 8 / 2000)


@pytest.mark.parametrize("hosts", [(1, 3), (0, 2)], ids=["other hosts", "the same hosts"])
@pytest.mark.parametrize("block_bytes", [32 * KIB, 2 * MIB], ids=["short", "long"])
def test_short_calls_leave_another_job_a_share(hosts, block_bytes):
    with contest(racks(2, 2, 10, "ecmp"), slowdown=2000) as scene:
        groups = pairs(scene, 32, (0, 2), 240 * KIB)
        (other,) = pairs(scene, 1, hosts, block_bytes, job="other")
        (alone_s,) = scene.alone_s(other)
        for group in groups:
            group.start(3)
        scene.idle(1)
        assert other.start().wait_s() < 3 * alone_s + 2


@pytest.mark.breaks("thrift", "ratings")
def test_short_calls_to_many_peers_do_not_drown_either():
    """Each pair of hosts has a window of its own."""
    with contest(racks(5, 2, 10, "ecmp"), slowdown=1000) as scene:
        ends = list(product(range(5), range(5, 10)))
        groups = [group for hosts in ends for group in pairs(scene, 2, hosts, 240 * KIB)]
        network, payload_bytes = ready(scene), len(groups) * 240 * KIB
        time_s = max(group.wait_s() for group in [group.start() for group in groups])
        assert time_s < 2.2 * payload_bytes / (2 * 10e9 / 8 / 1000)
        assert from_hosts(network) < 2.7 * 2 * payload_bytes  # with no windows, it is 3.6 times


@pytest.mark.breaks("thrift")  # it sends 1.6 times the payload
def test_short_calls_fill_a_long_link():
    """It holds half of their bytes, and a round trip takes 0.26 s."""
    links = Link("a", "s", 100, 65), Link("b", "s", 100, 65)
    topology = Topology((Host("a"), Host("b")), links, (Switch("s"),), "ecmp")
    with contest(topology, slowdown=1000) as scene:
        groups = pairs(scene, 32, (0, 1), 200 * KIB)
        for _ in range(2):
            ready(scene)
            time_s = max(group.wait_s() for group in [group.start() for group in groups])
        assert time_s < 1.65  # from a window of 256 KiB, it is 1.8 s


@pytest.mark.breaks("quiet")  # a few hundred bytes, while the cable still loses half
def test_short_calls_do_not_crawl_on_a_lossy_cable():
    loss = Fault("lossy-link", 0, tail="r1s0", head="leaf1", loss=0.5)
    with contest(racks(1, 2, 100, "ecmp"), slowdown=1000, faults=[loss], jitter_s=1e-3) as scene:
        groups = pairs(scene, 4, (0, 1), 200 * KIB)
        scene.alone_s(*groups)
        scene.begin_faults()
        for _ in range(3):
            time_s = max(group.wait_s() for group in [group.start() for group in groups])
            assert time_s < 6.5  # with a window of one datagram, it is 8 to 14 s


@pytest.mark.parametrize("job", ["job", "other"])
def test_a_slow_peer_does_not_hold_up_short_calls_that_lack_it(job):
    slow = Fault("degrade-link", 0, tail="r1s0", head="leaf1", factor=0.02)
    with contest(racks(2, 2, 100, "ecmp"), slowdown=1000, faults=[slow]) as scene:
        groups = pairs(scene, 16, (0, 2), 240 * KIB)
        (other,) = pairs(scene, 1, (0, 1), 240 * KIB, job=job)
        (alone_s,) = scene.alone_s(other)
        scene.begin_faults()
        for group in groups:
            group.start()
        assert max(scene.spaced_s(other, 5, 1)) < 3 * alone_s


def test_short_calls_of_many_groups_spread_over_the_spines():
    with contest(racks(1, 8, 10, "static"), slowdown=1000) as scene:
        groups, network = pairs(scene, 48, (0, 1), 200 * KIB), ready(scene)
        for group in [group.start() for group in groups]:
            group.wait_s()
        uplinks = network.wires["bytes"][network.topology.tail == network.topology.index["leaf0"]]
        assert np.sort(uplinks)[-2] < 48 * 200 * KIB / 3  # the fullest leads to its own host


@pytest.mark.parametrize("routing", ["static", "ecmp"])
@pytest.mark.parametrize(("count", "block_bytes"), [(6, 4 * MIB), (70, 200 * KIB)])
def test_a_late_rank_is_not_sent_the_same_frames_again_and_again(routing, count, block_bytes):
    """They are more than its agent keeps. The shorter steps get no go-ahead."""
    port_bytes_per_s, late_s = 100e9 / 8 / 500, 15
    with contest(racks(2, 2, 100, routing), slowdown=500) as scene:
        groups, network = pairs(scene, count, range(4), block_bytes), ready(scene)
        for group in groups:
            group.start(late_s=[0, 0, 0, late_s])
        scene.idle(8)
        before = from_hosts(network)
        scene.idle(6)
        assert from_hosts(network) - before < 0.1 * 6 * port_bytes_per_s
        assert max(group.wait_s() for group in groups) < late_s + 8
