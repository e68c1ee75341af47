"""A call's `timeout_s`: what is refused, and what a short or a long one does not change."""

import re
from dataclasses import replace
from functools import partial

import pytest

from tests.simulation.healing import BLOCK_S, LongCall
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_deadlines import cut_off, freeze_rank, slow_down
from tests.simulation.test_promises import finish, star, start
from tests.simulation.timed import FAULT_S, TimedJob, freeze_host, run_timed
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.protocol.agree.commit.callers import Timeouts


def planned_for(planned_s: float, steps: int = 1) -> Job:
    job = start(star(2).slowed(10), "all-to-all", int(planned_s * 24_000), steps)
    for client in job.clients:
        client.tamper = lambda calls: [setattr(c, "leads", c.step < steps - 1) or c for c in calls]
    return job


@pytest.mark.parametrize(("planned_s", "steps"), [(17, 1), (9, 2)])
def test_a_call_that_is_planned_for_too_long_is_refused_with_a_value_that_works(planned_s, steps):
    (error,) = set(finish(job := planned_for(planned_s, steps)))
    assert job.network.now < 1.5 and {client.cause.kind for client in job.clients} == {"slow"}
    enough_s = float(re.search(r"^too long: .* pass timeout_s=(\d+),", error)[1])
    assert not any(finish(planned_for(planned_s, steps).allow(enough_s)))


def test_one_that_is_planned_for_a_little_less_is_not():
    assert not any(finish(planned_for(14)))


@pytest.mark.parametrize("hurried", [0, 1])
def test_the_shortest_timeout_counts(hurried):
    client = (job := planned_for(17).allow(100)).clients[hurried]
    client.group.set_timeouts(client, Timeouts(30, 30))
    assert all(error.startswith("too long") for error in finish(job))


def test_a_plan_for_links_that_have_healed_gets_no_call_refused():
    workload = Workload(star(2).slowed(100), "all-to-all", (0, 1), (1, 1), 8 * 100_000)
    version = Version(plan(workload)[0], "slowed")  # for 40 s
    network = Network(star(2), 1, Controller(version))
    job = Job(network, 1, lambda _: 100_000, workload=replace(workload, topology=star(2)))
    network.run(2)
    assert job.steps[0].decided or job.clients[0].group.root.round.planned_s > 30
    assert not any(client.failure for client in job.clients)


@pytest.mark.parametrize("timeout_s", [3, 5, 14, 15, 600])
@pytest.mark.parametrize("late", [0, 4])
def test_no_timeout_fails_a_call_that_waits_for_a_late_rank(late, timeout_s):
    job = TimedJob().allow(timeout_s)
    job.network.at(2, partial(setattr, job.clients[late], "is_late", True))
    assert not job.run(50)


@pytest.mark.parametrize("timeout_s", [3, 10, 45])
def test_a_crawling_call_has_nearly_all_of_its_timeout_and_no_more(timeout_s):
    job = LongCall(timeout_s / 10, queue_kib=32).allow(timeout_s)
    job.at(0, slow_down, 3, 0.06)
    errors = job.errors()
    assert len(errors) == 5 and errors[0][0] > timeout_s - min(timeout_s / 4, 4.5)
    assert errors[-1][0] < timeout_s


@pytest.mark.parametrize("fault", [freeze_host, freeze_rank, cut_off])
@pytest.mark.parametrize("stalled", [0, 1])
def test_a_long_timeout_does_not_put_off_the_error_of_a_loss(stalled, fault):
    job = TimedJob(block=BLOCK_S).allow(3600)
    job.network.at(FAULT_S, partial(fault, job, 3))
    job.stall(stalled, FAULT_S + 2, 12, 0.7)
    failed = job.run(FAULT_S + 60)
    assert len(failed) >= 4 and max(client.failed_s for client in failed) < FAULT_S + 30


@pytest.mark.parametrize("seed", range(20))
def test_nor_does_it_among_stalls_and_restarts(seed):
    run_timed(seed, is_ample=True)
