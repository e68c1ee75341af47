"""Finding, leaving and measuring bad links, on simulated time."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import clusters
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.plan.api import bound_s, plan

BLOCK = 4096  # float32 elements


class Scene:
    """Sixteen hosts in four racks, whose controller replans for the rates that it is told."""

    def __init__(self, steps, topology=None, collective="all-to-all", block=BLOCK * 4):
        topology = (topology or clusters.leaf_spine(4, 4, 2)).slowed(1000)
        hosts = tuple(range(len(topology.hosts)))
        self.workload = replace(
            clusters.whole_cluster(topology, collective, 4 * block * len(hosts) * 8),
            ranks=(1,) * len(hosts),
            size=4 * block * len(hosts),
            message_cost_s=1e-4,
        )
        self.controller = Controller(self.replan({}), self.replan)
        self.network = Network(topology, 1, self.controller)
        self.network.queue_bytes, self.network.watches_links = 1 << 20, True
        self.job = Job(self.network, steps, lambda _: block)
        self.uplink = len(topology.rate) - 2

    def believing(self, factors):
        topology = self.workload.topology
        rate = topology.rate.copy()
        for link, factor in factors.items():
            rate[link] *= factor or 1
        dead = tuple(link for link, factor in factors.items() if not factor)
        return replace(self.workload, topology=topology.with_rates(rate), avoid_links=dead)

    def replan(self, factors):
        return Version(plan(self.believing(factors))[0], f"for {sorted(factors.items())}")

    def run_to(self, step, fraction=0.0):
        self.network.run(1e4, lambda: step in self.job.steps or not self.job.running)
        self.network.run(self.network.now + fraction * bound_s(self.workload))

    def set_rate(self, links, factor):
        for link in links:
            self.network.factor[link] = factor

    def stall(self, host, for_s):
        self.network.hosts[host].pause()
        self.network.at(self.network.now + for_s, self.network.hosts[host].resume)

    def ratios(self, factors):
        self.run_to(-1)
        assert [client.failure for client in self.job.clients if client.failure] == []
        least_s = bound_s(self.believing(factors)) / self.network.fabric.efficiency
        return np.array([step.duration_s / least_s for step in self.job.steps.values()])


@pytest.mark.parametrize("factor", [0.25, 0.0])
def test_a_bad_uplink_is_left_in_the_step_then_measured_and_planned_for(factor):
    scene = Scene(8, block=1 << 17)
    cable = [scene.uplink, scene.uplink + 1]
    scene.run_to(2, 0.3)
    scene.set_rate(cable, factor)
    ratios = scene.ratios(dict.fromkeys(cable, factor))
    assert ratios[2] < 1.6
    assert ratios[5:].max() < 1.1
    assert scene.controller.factors == pytest.approx(dict.fromkeys(cable, factor), abs=0.02)
    assert scene.job.steps[7].version != scene.job.steps[2].version


def test_a_recovered_link_is_used_again():
    scene = Scene(10, block=1 << 17)
    cable = [scene.uplink, scene.uplink + 1]
    scene.run_to(1, 0.3)
    scene.set_rate(cable, 0.25)
    scene.run_to(5, 0.3)
    scene.set_rate(cable, 1)
    assert scene.ratios({})[8:].max() < 1.1
    assert scene.controller.factors == {}
    told = [link for _, factors in scene.controller.reports for link in factors]
    assert sorted(told) == sorted(2 * cable)  # each direction down once, and up once


def test_a_slow_port_is_told_from_its_uplinks():
    scene = Scene(5, block=1 << 17)
    scene.run_to(1, 0.2)
    scene.set_rate([0, 1], 0.05)
    scene.ratios({})
    thousandths = {link: round(1000 * it) for link, it in scene.controller.factors.items()}
    assert thousandths == pytest.approx({0: 50, 1: 50}, abs=10)  # as they are told


def test_a_pause_and_a_late_rank_cause_no_replan():
    scene = Scene(5, block=1 << 17)
    scene.run_to(1, 0.3)
    scene.stall(5, 3)
    scene.job.skew_s = 4
    scene.ratios({})
    assert scene.controller.reports == []


def bridged(steps):
    """Four hosts of the old rack relay half of its traffic over spare cables."""
    racks = clusters.leaf_spine(4, 8, 2)
    return Scene(steps, clusters.with_bridges(racks, 8), block=1 << 16)


@pytest.mark.parametrize("host", ["r0s3", "r3s3", "r3s6"])
def test_a_host_that_stalls_has_no_link_shunned(host):
    scene = bridged(1)
    scene.run_to(0, 0.3)
    scene.stall(scene.network.topology.index[host], 0.3)
    scene.ratios({})
    assert scene.network.shunned == set()


@pytest.mark.parametrize("host", ["r0s3", "r3s3"])
def test_a_slow_relay_sends_its_own_frames_first_and_by_every_port(host):
    scene = bridged(2)
    scene.network.queue_bytes = 9 << 20  # as on a host's port
    topology = scene.network.topology
    ports = np.flatnonzero(topology.tail == topology.index[host]).tolist()
    scene.run_to(1, 0.3)
    scene.set_rate(ports, 0.1)
    assert scene.ratios(dict.fromkeys(ports, 0.1))[1] < 1.6


def test_a_member_leaves_a_dead_way_to_the_root_although_it_still_hears_the_root():
    """The root's own messages say nothing of the way to it."""
    scene = Scene(2)
    scene.job.skew_s = 25
    scene.run_to(0)
    network = scene.network
    network.run(network.now + 1)
    (group,), (far,) = (network.hosts[i].node.groups.values() for i in (0, 9))
    scene.set_rate([far.member._uplink.root.search.trip.links[0]], 0)

    def chatter():
        group.context.run(group.root._tell, range(16))
        network.hosts[0].after(0.1, chatter)

    chatter()
    network.run(network.now + 5)
    assert min(peer.heard_s for peer in group.root.roll._peers.values()) > group.context.now() - 2


@pytest.mark.parametrize("queue_s", [2.8, 11])  # the second outlasts any wait for an answer
def test_a_slow_hosts_long_queue_does_not_make_its_link_dead(queue_s):
    scene = Scene(4, block=1 << 17)
    network = scene.network
    network.queue_bytes = np.inf
    ports = np.flatnonzero(network.topology.tail == 5).tolist()
    scene.run_to(1, 0.3)
    scene.set_rate(ports, 0.1)
    network.run(network.now + 1)
    network.carry((ports[0],), int(queue_s * 0.1 * network.fabric.rate[ports[0]]), lambda: None)
    scene.ratios({})
    assert scene.controller.reports
    assert all(0 not in factors.values() for _, factors in scene.controller.reports)
