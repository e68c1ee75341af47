"""Clients with several calls in flight, whose next step starts while the last one commits."""

from __future__ import annotations

from functools import partialmethod

import pytest

from tests.simulation.history import SEEDS_A_WORKLOAD, run_history
from tests.simulation.job import Job, Version
from tests.simulation.test_first_steps import longest_queue_s, start
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member
from timeweave.protocol.agree.messages import Status, Vote

FLIGHT_S = 0.01  # between two of `start`'s hosts


@pytest.fixture(autouse=True)
def queuing_clients(monkeypatch):
    """They keep up to two calls queued behind the one that is running."""
    monkeypatch.setattr(Job, "__init__", partialmethod(Job.__init__, queued=3))


def period_s(block):
    job = start(8, block)
    longest_queue_s(job)
    return (max(job.steps[7].committed_s.values()) - max(job.steps[2].committed_s.values())) / 5


def test_the_links_work_while_a_step_commits(monkeypatch):
    overlapped_s = period_s(4096)
    monkeypatch.setattr(Member, "_run_ahead", lambda *_: None)
    assert overlapped_s < period_s(4096) - 2 * FLIGHT_S


def test_a_step_that_keeps_to_a_timetable_waits_for_the_commit():
    job = start(4, 1 << 16)
    members = [client.member for client in job.clients]
    job.network.run(100, lambda: not job.running or any(m.ahead for m in members))
    assert not job.running


def test_a_step_that_ran_ahead_begins_again_on_a_new_version(monkeypatch):
    monkeypatch.setattr(limits, "SHORTCUT_HOSTS", 0)  # a shared vote would put off the change
    job = start(3, 4096)
    network, controller = job.network, job.network.controller
    network.drops = lambda host, message, _: (  # so that step 1 stays open
        host.index == 5 and isinstance(message, Vote | Status) and message.step == 1
    )
    network.run(100, lambda: all(client.number == 1 for client in job.clients))
    network.run(network.now + 1)
    assert all(client.member.ahead for client in job.clients)
    controller.publish(Version(controller.current.schedule, "second"))
    network.run(network.now + 1)
    network.drops = None
    longest_queue_s(job)
    assert [step.version for step in job.steps.values()] == ["first", "first", "second"]


@pytest.mark.parametrize("workload", range(8))
def test_promises_hold_with_queued_calls(workload):
    first = workload * SEEDS_A_WORKLOAD
    assert "completed" in {run_history(seed) for seed in range(first, first + 25)}
