"""One all-to-all, made with a group, serves short calls, and any call while no plan comes."""

from __future__ import annotations

from dataclasses import replace
from itertools import count
from random import Random

import numpy as np
import pytest

from tests.graphs import random_workload
from tests.simulation.experts import TokenJob
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish, star
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol.agree import limits

COLLECTIVES = ["all-to-all", "all-gather", "reduce-scatter"]
NAMES = (f"world/{number}" for number in count())


def launched(workload: Workload, seed: int = 1) -> Job:
    """An idle group that holds its direct schedule."""
    size = 4096 * sum(workload.ranks)
    even = replace(workload, collective="all-to-all", size=size, matrix=None, varying=True)
    controller = Controller(Version(plan(even)[0], "own"))
    controller.versions["direct"] = Version(controller.current.schedule, "direct")
    controller.direct = "direct"
    world = Job(Network(workload.topology, seed, controller), 0, None)
    world.network.run(15)
    return world


def on_a_star() -> Job:
    return launched(Workload(star(), "all-to-all", (0, 1, 2, 3), (1,) * 4, 64))


def subgroup(world, collective, steps, shape, positions=None, kind=Job) -> Job:
    whole = world.workload
    positions = positions or range(len(whole.hosts))
    hosts, ranks = (tuple(each[i] for i in positions) for each in (whole.hosts, whole.ranks))
    part = replace(whole, collective=collective, hosts=hosts, ranks=ranks, size=sum(ranks))
    return kind(world.network, steps, shape, group=next(NAMES), workload=part)


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("seed", range(15))
def test_short_calls_of_any_subgroup_need_no_controller(seed, collective):
    world, random = launched(random_workload(seed, max_hosts=7), seed), Random(seed)
    world.network.controller.is_down = True
    places = range(len(world.hosts))
    positions = random.sample(places, random.randint(1, len(places)))
    job = subgroup(world, collective, 4, lambda step: (0, 1, 37, 200)[step], positions)
    assert not any(finish(job))
    assert {step.version for step in job.steps.values()} == {"direct"}


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_first_short_call_waits_only_for_the_root(collective):
    world = on_a_star()
    world.network.controller.delay_s = 3
    job = subgroup(world, collective, 3, lambda step: 4**step, [2, 0])
    assert not any(finish(job))
    assert max(step.duration_s for step in job.steps.values()) < 0.01
    assert not any(step.fallback for step in job.steps.values())
    assert all(key.direct for key in world.network.controller.asked)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_long_call_borrows_it_while_the_controllers_are_down(collective):
    world = on_a_star()
    world.network.controller.is_down = True
    job = subgroup(world, collective, 2, lambda _: 1 << 16)
    assert not any(finish(job))
    assert [(step.version, step.fallback) for step in job.steps.values()] == [("direct", True)] * 2
    assert job.steps[1].duration_s < 1.3 * 3 * 4 * (1 << 16) / 1e6


def test_only_the_first_waits_for_them():
    world = on_a_star()
    world.network.controller.is_down = True
    job = subgroup(world, "all-gather", 3, lambda step: 1 << 15 + step)
    assert not any(finish(job))
    assert job.steps[0].duration_s > limits.BORROW_AFTER_S > job.steps[2].duration_s


def test_it_is_preferred_to_the_schedule_of_a_far_smaller_call():
    world = on_a_star()
    controller = world.network.controller
    controller.submitted = True
    controller.publish(controller.current)
    job = subgroup(
        world, "all-to-all", 1 << 30, lambda _: 1024 if not controller.is_down else 1 << 16
    )
    job.network.run(100, lambda: any(step.version == "own" for step in job.steps.values()))
    controller.is_down, job.step_count = True, len(job.steps) + 1
    assert not any(finish(job))
    assert job.steps[job.step_count - 1].version == "direct"


def test_tokens_borrow_it_too():
    world = on_a_star()
    world.network.controller.is_down = True
    job = subgroup(world, "all-to-all", 2, ("dispatch", "combine").__getitem__, kind=TokenJob)
    assert not any(finish(job))


def test_counts_that_outgrow_it_get_a_schedule():
    job = subgroup(on_a_star(), "all-to-all", 6, lambda step: np.full((4, 4), 8 << 14 * (step > 1)))
    assert not any(finish(job))
    assert (job.steps[1].version, job.steps[5].version) == ("direct", "own")


def test_so_does_a_short_call_that_is_repeated_for_long():
    job = subgroup(on_a_star(), "all-to-all", 30, lambda _: 4096)
    assert not any(finish(job))
    assert (job.steps[2].version, job.steps[29].version) == ("direct", "own")


def test_a_job_that_is_submitted_moves_to_its_own_schedule():
    job = subgroup(on_a_star(), "all-to-all", 40, lambda _: 1)
    controller, job.skew_s = job.network.controller, 0.05
    job.network.run(100, lambda: 5 in job.steps)
    controller.submitted = True
    controller.publish(controller.current)
    assert not any(finish(job))
    assert (job.steps[4].version, job.steps[39].version) == ("direct", "own")


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("loss", [0, 0.2])
def test_all_hosts_move_to_a_new_one_at_the_same_step(collective, loss):
    job = subgroup(on_a_star(), collective, 60, lambda step: 4 << step % 3)
    network, controller, job.skew_s = job.network, job.network.controller, 0.05
    network.loss = loss
    network.run(100, lambda: 5 in job.steps)
    controller.versions["next"], controller.direct = (
        Version(controller.current.schedule, "next"),
        "next",
    )
    controller.publish(controller.current)
    assert not any(finish(job))
    assert job.steps[59].version == "next"


@pytest.mark.parametrize("queued", [1, 3])
@pytest.mark.parametrize("short", [True, False])
def test_a_group_may_make_any_number_of_kinds_of_call(short, queued, monkeypatch):
    monkeypatch.setattr(limits, "MAX_KINDS", 4)
    world = on_a_star()
    world.network.controller.submitted = not short
    job = subgroup(world, "all-to-all", 40, lambda step: 4 << step % 8)
    job.queued, job.network.loss, job.lingers = queued, 0.05, True
    assert not any(finish(job))
    assert len(job.clients[0].member.table.active) <= 2 + limits.MAX_KINDS


def test_a_subgroup_goes_on_though_the_schedule_that_it_inherits_has_been_deleted():
    world = on_a_star()
    controller, fetch = world.network.controller, world.network.controller.fetch_slice
    controller.versions["newer"] = Version(controller.current.schedule, "newer")
    controller.direct = "newer"
    controller.fetch_slice = lambda host, version: version == "direct" or fetch(host, version)
    del world.hosts[2].node.site.slices["direct"]
    job = subgroup(world, "all-gather", 2, lambda _: 8, [0, 2])
    assert not any(finish(job))
    assert world.network.now < 15 + 2 * limits.BORROW_AFTER_S
