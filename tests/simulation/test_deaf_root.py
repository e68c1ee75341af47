"""A host that sends but does not receive gets no healthy host blamed, even as a pair's root."""

from __future__ import annotations

from dataclasses import replace

import pytest

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_deadlines import cut_off, slow_down
from tests.simulation.test_promises import star
from timeweave.model.cause import Cause
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

FOR_EVER = 1 << 30


def pair_in_a_launch() -> tuple[Job, Job]:
    """The launch is idle, while h2 and h3 make calls in a subgroup."""
    whole = Workload(star(4), "all-to-all", (0, 1, 2, 3), (1,) * 4, size=64)
    two = replace(whole, hosts=(2, 3), ranks=(1, 1))
    network = Network(whole.topology, 1, Controller(Version(plan(two)[0], "planned")))
    launch = Job(network, 0, None, workload=whole)
    pair = Job(network, FOR_EVER, lambda _: 1, skew_s=0.5, name="other")
    network.run(10)
    return launch, pair


def deafen(job: Job, host: int) -> None:
    for link in job.network.fabric.table.links_in[host]:
        job.network.factor[link] = 0


def test_its_peer_names_it():
    launch, pair = pair_in_a_launch()
    deafen(launch, 2)
    pair.network.run(40)
    assert (pair.clients[1].cause.kind, pair.clients[1].cause.hosts) == ("silent", ("h2",))


def test_what_it_passes_on_is_not_believed():
    launch, _ = pair_in_a_launch()
    deafen(launch, 2)
    launch.network.run(30)
    deaf, cause = launch.clients[2], Cause("silent", (3,), ("h3",))
    deaf.host.after(0, lambda: deaf.group.leave(deaf, "aborted: h3 is silent", cause=cause))
    launch.network.run(35)
    assert [launch.clients[i].cause.hosts for i in (0, 1, 3)] == [("h2",)] * 3


@pytest.mark.parametrize("back_s", [20.5, 21, 22])
def test_a_peer_that_really_was_cut_off_accepts_the_blame(back_s):
    launch, pair = pair_in_a_launch()
    cut_off(launch, 3)
    pair.network.run(10 + back_s)
    slow_down(launch, 3, 1)
    pair.network.run(45)
    assert [client.cause.hosts for client in pair.clients] == [("h3",)] * 2
