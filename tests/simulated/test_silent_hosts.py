"""Datagrams for a host that answers nothing for a while, or that relays over a bad cable."""

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from tests.simulated.test_many_groups import MIB, racks
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload


def test_frames_for_a_silent_host_do_not_all_leave_for_a_relay():
    """No relay reaches it either. Once it is back, they would all cross one relay's port."""
    topology = racks(2, 2, 100, "ecmp")
    job = clusters.whole_cluster(topology, "all-to-all", 48 * MIB)
    cut = Fault("cut-link", 0, 0.1, tail="r0s1", head="leaf0", duration_s=14, expect="complete")

    def check(step, simulation):
        network = simulation.network
        sent = network.wires["bytes"][network.topology.tail < 4] / (36 * MIB)
        assert step.warm_up or sent.max() < 1.35

    assert simulate(Scene(job, 1, [cut], slowdown=1000), check).ok


def test_steps_cross_a_relay_whose_cable_loses_a_fifth():
    hosts = "a0", "a1", "b0", "b1"
    links = [Link(host, f"l{host[0]}", 100) for host in hosts]
    links += [Link("x", leaf, 100) for leaf in ("la", "lb")]
    switches = Switch("la"), Switch("lb")
    topology = Topology(tuple(map(Host, (*hosts, "x"))), tuple(links), switches, "ecmp")
    job = Workload(topology, "all-to-all", (0, 1, 2, 3), (1,) * 4, 32 * MIB)
    loss = Fault("lossy-link", 0, tail="x", head="lb", loss=0.2, expect="complete")
    result = simulate(Scene(job, 1, [loss], slowdown=1000, jitter_s=1e-3))
    assert result.ok and result.steps[-1].ratio < 5.3  # with a window of one datagram, it is 6.5
