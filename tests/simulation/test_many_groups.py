"""A host's work for a call does not grow with the number of its groups."""

from __future__ import annotations

import sys
from collections import Counter

from tests.simulation.job import Controller, Job, Version
from tests.simulation.leases import under_spines
from tests.simulation.network import Network
from timeweave.plan.api import plan_fallback
from timeweave.protocol.agree.messages import Status, Summons


def groups_of(count: int) -> list[Job]:
    """Each has made one call, and makes the next when it is told to."""
    workload = under_spines("all-to-all", (1, 1, 1))
    network = Network(workload.topology, 1, Controller(Version(plan_fallback(workload)[0], "v")))
    jobs = [Job(network, 9, lambda _: 1, group=f"world/0.{number}") for number in range(count)]
    for client in (client for job in jobs for client in job.clients):
        client._call_soon = lambda: None
    network.run(3)
    assert all(job.steps[0].decided for job in jobs)
    return jobs


def call(jobs: list[Job], ranks: range) -> None:
    for job in jobs:
        for rank in ranks:
            job.clients[rank].host.after(0, job.clients[rank]._call)


def lines_for_a_call(groups: int) -> int:
    """Of the agents' Python, while all other groups wait for a late rank."""
    first, *others = groups_of(groups)
    network, lines = first.network, Counter[str]()
    call(others[: groups // 2], range(3))
    call(others[groups // 2 :], range(2))
    network.run(network.now + 0.5)

    def trace(frame, event, _):
        lines[event] += 1
        return trace if "/timeweave/" in frame.f_code.co_filename else None

    # The other groups stand still, so that only this call's own lines count.
    for timer in (it for job in others for c in job.clients for it in c.group.context._timers):
        timer.cancel()
    network.run(network.now + 0.1)
    call([first], range(3))
    sys.settrace(trace)
    try:
        network.run(network.now + 1, lambda: all(client.number == 2 for client in first.clients))
    finally:
        sys.settrace(None)
    assert first.steps[1].decided
    return lines["line"]


def test_a_call_takes_no_more_lines_of_python_among_more_groups():
    """Copies of its messages vary. A scan of all groups would double the lines."""
    assert lines_for_a_call(450) < 1.5 * lines_for_a_call(150)


def test_groups_that_wait_for_a_late_rank_ask_less_often_if_they_are_many():
    jobs, questions = groups_of(600), set[tuple]()
    network = jobs[0].network

    def note(host, message, _) -> None:
        if type(message) is Status and message.asks:
            questions.add((host, message.serial))
        elif type(message) is Summons:
            questions.add((message.group, message.position, message.asked_s))

    network.drops = note
    call(jobs, range(2))
    network.run(network.now + 2)
    assert len(questions) < 5 * len(jobs)  # alone, a group asks 8 times
    call(jobs, range(2, 3))
    network.run(network.now + 1)
    assert all(client.number == 2 for job in jobs for client in job.clients)
