"""Much of a torus is lost at once, and a group goes on, on a schedule that relays through it."""

import pytest

from benchmarks.clusters import torus
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback

TOPOLOGY = torus(6).slowed(1000)
SURVIVORS = """
######
.....#
######
#.....
#####.
......
"""


def errors(seed, hosts, frozen):
    workload = Workload(TOPOLOGY, "all-to-all", hosts, (1,) * len(hosts), len(hosts) << 12)
    network = Network(TOPOLOGY, seed, Controller(Version(plan_fallback(workload)[0], "planned")))
    job = Job(network, 3, lambda _: 1 << 10)
    try:
        network.run(60, lambda: 1 in job.steps)
        for host in frozen:
            network.hosts[host].pause()
        network.run(200, lambda: not job.running)
    finally:
        network.close()
    return {client.failure for client in job.clients} - {""}


def marked(picture, marks):
    return tuple(host for host, mark in enumerate("".join(picture.split())) if mark in marks)


@pytest.mark.parametrize("seed", range(8))
def test_its_steps_find_the_ways_that_are_left(seed):
    assert not errors(seed, marked(SURVIVORS, "#"), marked(SURVIVORS, "."))


def test_so_do_those_of_a_group_whose_only_way_winds_through_other_hosts():
    ends = 0, marked(SURVIVORS, "#")[-1]
    for seed in range(8):
        assert not errors(seed, ends, marked(SURVIVORS, "."))
