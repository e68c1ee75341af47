"""A step with counts is timed and labelled by what all hosts really send and receive."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Client, Controller, Job, Version, ample_s
from tests.simulation.network import Network
from tests.simulation.test_deadlines import slow_down
from tests.simulation.test_direct import on_a_star, subgroup
from tests.simulation.test_promises import GBPS, finish, star, start
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol.agree import limits


@pytest.mark.parametrize("seed", [None, 4, 14])
@also_at_the_default
def test_a_gather_at_its_ports_full_rate_is_not_too_slow(seed):
    counts = np.zeros((28, 28), np.int64)
    counts[:, 1] = 170_000  # 46 s in all
    job = start(star(28).slowed(10), "all-to-all", 1500, shape=lambda _: counts).allow(ample_s(46))
    if seed:
        job.network.random.seed(seed)
    assert not any(finish(job))
    assert job.network.now > 40


@also_at_the_default
def test_nor_are_counts_that_all_cross_one_slow_link():
    names = [f"h{i}" for i in range(27)]
    links = [Link(name, "ab"[i > 1], GBPS, 100) for i, name in enumerate(names)]
    links.append(Link("a", "b", GBPS / 5, 100))
    hosts = tuple(Host(name, 1) for name in names)
    counts = np.zeros((27, 27), np.int64)
    counts[2:, 1] = 360_000  # 45 s in all
    topology = Topology(hosts, tuple(links), (Switch("a"), Switch("b")))
    job = start(topology, "all-to-all", 1000, shape=lambda _: counts).allow(ample_s(45))
    assert not any(finish(job))
    assert job.network.now > 40


@pytest.mark.parametrize("slowed", [False, True])
def test_a_quiet_row_of_the_planned_matrix_does_not_lift_the_steps_limit(slowed):
    even = np.full((4, 4), 300_000) * (1 - np.eye(4, dtype=np.int64))
    workload = Workload(
        star(), "all-to-all", (0, 1, 2, 3), (1,) * 4, matrix=even // [[1], [1], [1], [3000]]
    )
    network = Network(star(), 1, Controller(Version(plan(workload)[0], "planned")))
    job = Job(network, 1, lambda _: even)
    network.queue_bytes = 64 << 10
    slow_down(job, 1, 0.01 if slowed else 1)
    assert ["too slow" in error for error in finish(job)] == [slowed] * 4
    assert network.now < (30 if slowed else 5)


@pytest.mark.parametrize("loss", [0, 0.2])
@pytest.mark.parametrize("can_reform", [True, False])
@pytest.mark.parametrize("busy", [(0, 1, 2, 3), (0, 1), (1, 3), (2, 3)])
def test_a_long_call_on_a_short_ones_schedule_is_a_fallback_on_every_rank(
    busy, can_reform, loss, monkeypatch
):
    labels, held = {}, Client.held

    def note(client, number, version, fallback):
        labels.setdefault(number, {})[client] = fallback
        return held(client, number, version, fallback)

    monkeypatch.setattr(Client, "held", note)
    monkeypatch.setattr(limits, "SHORTCUT_ROUND_TRIPS", 1e9)
    short, long = np.full((2, 4, 4), 8)
    long[np.ix_(busy, busy)] = 600_000
    world = on_a_star()
    world.network.controller.is_down, world.network.loss = True, loss
    kind = lambda *given, **more: Job(*given, can_reform=can_reform, **more)  # noqa: E731
    job = subgroup(world, "all-to-all", 4, (short, long, long, short).__getitem__, kind=kind)
    assert not any(finish(job))
    assert [set(labels[step].values()) for step in range(4)] == [{False}, {True}, {True}, {False}]


def test_so_is_one_far_larger_than_its_own_schedule():
    job = start(star(), "all-to-all", 2, 2, lambda step: np.full((4, 4), 8 << 15 * step))
    assert not any(finish(job))
    assert [step.fallback for step in job.steps.values()] == [False, True]


def test_a_short_call_of_a_submitted_job_needs_no_controller():
    world = on_a_star()
    controller = world.network.controller
    controller.submitted = True
    job = subgroup(world, "all-to-all", 2, lambda step: 1 << 10 * (1 - step))
    job.network.run(100, lambda: controller.asked and job.steps and job.steps[0].decided)
    controller.is_down = True
    assert not any(finish(job))
    step = job.steps[1]
    assert (step.version, step.fallback) == ("direct", False)
    assert step.duration_s < limits.SHORT_WAIT_S + 1


def test_a_new_subgroups_short_call_runs_though_one_host_can_fetch_nothing(monkeypatch):
    world = on_a_star()
    network, controller = world.network, world.network.controller
    controller.versions["its own"] = Version(controller.current.schedule, "its own")
    controller.direct, controller.delay_s = "its own", 0
    monkeypatch.setattr(world.hosts[2], "fetch_slice", lambda _: None)
    part = replace(world.workload, collective="all-gather")
    job = Job(network, 3, lambda _: 1, group="world/0.new", workload=part, without=2)
    network.run(network.now + 1)
    job.join(2)
    assert not any(finish(job))
