"""Each promise of docs/guarantees.md that random histories do not pin down."""

from __future__ import annotations

import re
from dataclasses import replace

import numpy as np
import pytest

from tests.graphs import random_workload
from tests.simulation import network as simulated
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Controller, Job, Version, ample_s
from tests.simulation.network import Network
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol.agree.limits import BORROW_AFTER_S
from timeweave.pump.tables import RECEIVE

GBPS = 0.008  # a megabyte a second


def star(hosts=4):
    names = [f"h{i}" for i in range(hosts)]
    links = tuple(Link(name, "s", GBPS, 100) for name in names)
    return Topology(tuple(Host(name, 1) for name in names), links, (Switch("s"),))


def line(hosts, buffer_bytes):
    nodes = tuple(Host(f"h{i}", 1, relay_buffer_bytes=buffer_bytes) for i in range(hosts))
    return Topology(nodes, tuple(Link(f"h{i}", f"h{i + 1}", GBPS, 100) for i in range(hosts - 1)))


def start(topology, collective, block, steps=1, shape=None, hosts=None):
    """A job whose blocks are `block` float32 elements."""
    hosts = hosts or tuple(range(len(topology.hosts)))
    workload = Workload(topology, collective, hosts, (1,) * len(hosts), size=4 * block * len(hosts))
    network = Network(topology, 1, Controller(Version(plan(workload)[0], "planned")))
    return Job(network, steps, shape or (lambda _: block))


def finish(job, watch=lambda: None):
    """The ranks' errors."""
    job.network.run(2000, lambda: watch() or not job.running)
    assert not job.running
    return [client.failure for client in job.clients]


def sums_in_transit_bytes(job, host):
    """Those for other hosts' blocks. Every host of the job has one rank."""
    member = next((group.member for group in host.node.groups.values()), None)
    if not member or not member.step or not len(rows := member.step._run.kept()):
        return 0
    element = np.where(rows["kind"] == RECEIVE, rows["key"], rows["source"] // job.dtype.itemsize)
    return rows["length"][element // job._shape(member.number) != host.index].sum()


@pytest.mark.parametrize("slow_link", [0, 3, 4, 7])
@pytest.mark.parametrize("collective", ["reduce-scatter", "all-to-all"])
def test_what_a_host_holds_in_transit_never_passes_its_buffer(collective, slow_link, monkeypatch):
    monkeypatch.setattr(simulated, "SOCKET_BYTES", 0)  # or they would hide what relays hold
    room = 48 << 10
    job = start(line(5, room), collective, 1 << 15, steps=2)
    job.network.factor[slow_link], job.network.resets = 0.3, 0.01
    peak = 0

    def watch():
        nonlocal peak
        for host in job.network.hosts:
            peak = max(peak, sums_in_transit_bytes(job, host) + host.pump.relay_room())

    assert not any(finish(job, watch))
    assert room / 8 < peak <= room


@pytest.mark.parametrize("dtype", ["float32", "float16"])
@pytest.mark.parametrize("block", [1 << 8, 1 << 13])
def test_a_larger_reduction_needs_no_controller_and_stays_inside_the_buffers(block, dtype):
    room, large = 48 << 10, (1 << 16) + 1
    job = start(line(5, room), "reduce-scatter", block, 3, lambda step: large if step else block)
    job.dtype, job.network.factor[3], job.network.resets = np.dtype(dtype), 0.3, 0.01
    peak = 0

    def watch():
        nonlocal peak
        if job.steps and job.steps[0].version:
            job.network.controller.follow = lambda *_: None
        peak = max(peak, *(sums_in_transit_bytes(job, host) for host in job.hosts))

    assert not any(finish(job, watch))
    assert job.steps[1].duration_s > BORROW_AFTER_S
    assert [step.fallback for step in job.steps.values()] == [False, True, True]
    assert room / 8 < peak <= room


def test_a_stopped_relay_holds_up_only_what_crosses_it():
    topology = line(4, 32 << 10)
    job = start(topology, "all-to-all", 1 << 15, hosts=(0, 1, 3))
    network = job.network
    network.run(10, lambda: (step := job.clients[2].member.step) and step.progress > 0)
    network.hosts[2].pause()
    network.run(network.now + 3)
    data, out = (np.reshape(arrays, (3, 3, -1)) for arrays in (job.steps[0].data, job.steps[0].out))
    arrived = (out == data.transpose(1, 0, 2)).all(axis=2)
    assert arrived[:2, :2].all()
    assert not arrived[2, :2].any()
    network.hosts[2].resume()
    assert not any(finish(job))


def test_a_mismatched_call_is_named():
    job = start(star(), "all-gather", 64)
    job.clients[2].tamper = lambda calls: [replace(call, dtype="int32") for call in calls]
    assert all("calls do not match: rank 2 called all-gather (int32" in e for e in finish(job))
    assert job.network.now < 2


def test_mismatched_counts_are_named():
    job = start(star(), "all-to-all", 64, shape=lambda _: np.full((4, 4), 100))
    moved = np.array([0, 0, 0, 0, 0, 0, -10, 10])
    job.clients[1].tamper = lambda calls: [replace(c, counts=c.counts + moved) for c in calls]
    assert all("sends 100 bytes to rank 1, which expects" in error for error in finish(job))
    assert job.network.now < 2


def test_a_late_rank_is_named_within_the_arrival_timeout():
    job = start(star(), "all-gather", 64)
    job.clients[3].tamper = lambda calls: []
    assert all("late: rank 3 on host h3 did not call step 0" in error for error in finish(job))
    assert 29 < job.network.now <= 30


@pytest.mark.parametrize("victim", [0, 2])
def test_a_crash_is_named_within_five_seconds(victim):
    job = start(star(), "all-to-all", 1 << 16)
    job.network.run(0.5)
    job.network.hosts[victim].kill()
    job.running.remove(job.clients[victim])
    errors = finish(job)
    assert all(f"host h{victim} " in error for error in errors[:victim] + errors[victim + 1 :])
    assert job.network.now < 5.5


@pytest.mark.parametrize("victim", [0, 3, 6])
def test_a_crash_between_steps_is_named_within_five_seconds_by_hosts_far_from_it(victim):
    """No connection is open, and a dead host in the middle cuts the line in two."""
    job = start(line(7, 1 << 20), "all-gather", 64)
    for client in job.clients:
        client.tamper = lambda calls: []
    job.network.run(1)
    job.network.hosts[victim].kill()
    job.running.remove(job.clients[victim])
    errors = finish(job)
    del errors[victim]
    assert all(f"host h{victim} (rank {victim}) is dead" in error for error in errors)
    assert job.network.now < 6


@pytest.mark.parametrize("fate", ["kill", "pause"])
@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("ring", [7, 12])
def test_a_crash_behind_a_lost_relay_is_named_within_five_seconds(ring, victim, fate):
    """The one shortest way between h0, the root, and h2 is through h1, which is not in the job."""
    chain = line(ring, 1 << 20)
    topology = replace(chain, links=(*chain.links, Link(f"h{ring - 1}", "h0", GBPS, 100)))
    job = start(topology, "all-gather", 64, hosts=(0, 2))
    for client in job.clients:
        client.tamper = lambda calls: []
    job.network.run(1)
    getattr(job.network.hosts[1], fate)()
    job.network.hosts[victim].kill()
    job.running.remove(job.clients[victim // 2])
    assert f"host h{victim} (rank {victim // 2}) is dead" in finish(job)[1 - victim // 2]
    assert job.network.now < 6


@pytest.mark.parametrize("victim", [0, 2])
def test_a_pause_of_fifteen_seconds_costs_only_time(victim):
    job = start(star(), "reduce-scatter", 1 << 16, steps=2)
    job.network.at(0.5, job.network.hosts[victim].pause)
    job.network.at(15.5, job.network.hosts[victim].resume)
    assert not any(finish(job))


@pytest.mark.parametrize(
    ("measured", "queue_bytes", "cause"),
    [
        (False, 64 << 10, "too slow"),
        (True, np.inf, "too slow"),
        (False, np.inf, "too slow|no sign of life"),  # heartbeats wait behind 45 s of frames
    ],
)
def test_a_trickle_cannot_keep_a_step_alive(measured, queue_bytes, cause):
    job = start(star(), "all-to-all", 1 << 16)  # planned for 0.8 s
    job.network.factor[6:8] = 0.02, 0.02
    job.network.controller.factors = {6: 0.02, 7: 0.02} if measured else {}
    job.network.queue_bytes = queue_bytes
    assert all(re.search(cause, error) and "h3" in error for error in finish(job))
    assert max(client.failed_s for client in job.clients) < 33


@pytest.mark.parametrize("at_s", [0.1, 0.3, 0.5])
@pytest.mark.parametrize("factor", [0.002, 0.0005])
def test_a_link_too_slow_even_for_heartbeats_is_named_to_all(factor, at_s):
    job = start(star(), "all-to-all", 1 << 16)
    job.network.at(at_s, lambda: job.network.factor.__setitem__(slice(6, 8), [factor] * 2))
    errors = finish(job)
    assert all("too slow" in error and "h3->s" in error for error in errors), errors


@also_at_the_default
def test_a_slow_healthy_step_is_not_killed_and_sends_nothing_twice():
    job = start(star().slowed(100), "all-to-all", 1 << 16).allow(ample_s(80))
    assert not any(finish(job))
    assert job.steps[0].duration_s > 75
    assert [host.node.site.recent.counters.resends for host in job.hosts] == [0] * 4


@pytest.mark.parametrize("block", [0, 1, 3, 1 << 14])
@pytest.mark.parametrize("seed", range(12))
def test_a_schedule_serves_calls_far_from_its_planned_size(seed, block):
    workload = random_workload(1000 + seed, max_hosts=5, block_bytes=1 << 10)
    network = Network(workload.topology, seed, Controller(Version(plan(workload)[0], "planned")))
    assert not any(finish(Job(network, 2, lambda _: block)))
