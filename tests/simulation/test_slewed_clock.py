"""A clock that runs fast or slow is not taken for a queue."""

from __future__ import annotations

import pytest

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Host, Network
from tests.simulation.test_promises import finish
from timeweave.model.topology import Host as Server
from timeweave.model.topology import Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

STEPS, BLOCK_BYTES = 12, 1 << 20


def times_s(routing: str, slew: float) -> list[float]:
    """Of steps that are about 10 s apart, in which the clock of h1 gains so much a second."""

    class Slewed(Host):
        def start(self) -> None:
            self._drift = 1 + slew * (self.index == 1)
            super().start()

    servers = tuple(Server(f"h{number}") for number in range(3))
    links = tuple(Link(server.name, "s", 0.1, 100) for server in servers)
    topology = Topology(servers, links, (Switch("s"),), routing)
    workload = Workload(topology, "all-to-all", (0, 1, 2), (1, 1, 1), size=3 * BLOCK_BYTES)
    network = Network(topology, 1, Controller(Version(plan(workload)[0], "planned")), Slewed)
    job = Job(network, STEPS, lambda _: BLOCK_BYTES // 4)
    for client in job.clients:
        client._call_soon = lambda client=client: client.host.after(10, client._call)
    assert not any(finish(job))
    return [step.duration_s for step in job.steps.values()]


@pytest.mark.parametrize("slew", [5e-4, -5e-4, 9e-4])
@pytest.mark.parametrize("routing", ["static", "ecmp"])
def test_steps_keep_their_time(routing, slew):
    usual_s, slewed_s = (sum(times_s(routing, each)[-4:]) for each in (0, slew))
    assert slewed_s < 1.1 * usual_s
