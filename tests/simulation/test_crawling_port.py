"""A port so slow that the loop's own reports cannot cross it."""

from functools import cache

import pytest

from tests.client.ranks import star
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

BLOCK = 1 << 19  # float32 elements
CABLE = 4, 5  # h2's


@cache
def crawl(seed):
    """The ranks' errors, and what the controllers were told, once the cable is left with 0.5%."""
    topology = star(1, 1, 1).slowed(1000)
    workload = Workload(
        topology, "all-to-all", (0, 1, 2), (1, 1, 1), 12 * BLOCK, message_cost_s=1e-4
    )
    controller = Controller(Version(plan(workload)[0], "planned"))
    network = Network(topology, seed, controller)
    network.queue_bytes = 1 << 20
    job = Job(network, 10, lambda _: BLOCK)
    try:
        network.run(100, lambda: 1 in job.steps)
        network.run(network.now + 0.4 * network.random.random())
        for link in CABLE:
            network.factor[link] = 0.005
        network.run(200, lambda: not job.running)
    finally:
        network.close()
    return [client.failure for client in job.clients], [told for _, told in controller.reports]


@pytest.mark.parametrize("seed", range(3))
def test_every_error_names_it(seed):
    errors, _ = crawl(seed)
    assert all("too slow" in error and "h2->switch" in error for error in errors), errors


def test_the_controllers_never_hear_that_it_is_whole():
    reports = [told for seed in range(3) for told in crawl(seed)[1]]
    assert reports and all(told.get(link, 0) < 1 for told in reports for link in CABLE)
