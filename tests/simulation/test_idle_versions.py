"""A group that makes no call still moves to new versions, and gets its direct schedule."""

from random import Random

import pytest

from tests.simulation.job import Job, Version
from tests.simulation.test_agreement import warm
from tests.simulation.test_direct import launched, on_a_star
from tests.simulation.test_promises import finish
from timeweave.protocol.agree import limits


def publish(network, name):
    network.controller.publish(Version(network.controller.current.schedule, name))


def idle():
    job = warm(5, 3)
    job.lingers = True
    assert not any(finish(job))
    return job


def call_again(job):
    job.step_count += 1
    for client in job.clients:
        job.running.add(client)
        client.thaw()
    assert not any(finish(job))
    return job.steps[job.step_count - 1].version


@pytest.mark.parametrize(("loss", "wait_s"), [(0, 3), (0.2, 120)])
def test_the_next_call_runs_on_the_new_version(loss, wait_s):
    network = (job := idle()).network
    network.loss = loss
    publish(network, "new")
    network.run(network.now + wait_s)
    assert call_again(job) == "new"


@pytest.mark.parametrize("loss", [0, 0.2])
def test_calls_that_race_with_the_change_run_on_one_version(loss):
    network, random = (job := idle()).network, Random(1)
    network.loss, job.skew_s, are_new = loss, 0.1, set()
    for number in range(150):
        publish(network, name := f"new{number}")
        network.run(network.now + limits.IDLE_S + random.uniform(-0.15, 0.15))
        are_new.add(call_again(job) == name)
    assert are_new == {False, True}


def test_a_new_subgroup_inherits_an_idle_groups_new_direct_schedule():
    network = on_a_star().network
    network.controller.direct = "new"
    publish(network, "new")
    network.run(network.now + 3)
    network.controller.is_down = True
    assert not any(finish(job := Job(network, 1, lambda _: 4, group="world/late")))
    assert job.steps[0].version == "new"


def test_a_large_launch_that_has_not_called_gets_its_direct_schedule(monkeypatch):
    workload = on_a_star().workload
    monkeypatch.setattr(limits, "CHEAP_PLAN_HOSTS", 2)
    network = launched(workload).network
    network.controller.is_down = True
    assert not any(finish(Job(network, 1, lambda _: 4, group="world/late")))


@pytest.mark.xfail(strict=True, reason="a step that one host has begun keeps its version")
def test_a_call_that_waits_for_a_late_rank_moves_to_the_new_version():
    network, early = (job := idle()).network, job.clients[0]
    job.step_count += 1
    job.running.add(early)
    early.thaw()
    network.run(network.now + 1)
    publish(network, "new")
    network.run(network.now + 10)
    job.step_count -= 1
    assert call_again(job) == "new"
