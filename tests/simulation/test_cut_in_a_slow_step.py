"""A slowed step with an ample timeout still fails in time for a cut with no way round."""

from itertools import combinations

import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Controller, Job, Version, ample_s
from tests.simulation.network import Network
from tests.simulation.test_promises import finish
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

HOSTS, BLOCK, CUT_S = 4, 1 << 19, 30
CABLES = list(combinations(range(HOSTS), 2))
SLOWED = (1, 2), (2, 3)


def scale(job: Job, cable: tuple[int, int], factor: float) -> None:
    link = 2 * CABLES.index(cable)
    job.network.factor[link] = job.network.factor[link + 1] = factor


def slowed_mesh() -> Job:
    """No host relays. The step is planned for about 5 s, and set to take over a minute."""
    links = tuple(Link(f"h{a}", f"h{b}", 0.0032, 100) for a, b in CABLES)
    topology, hosts = Topology(tuple(Host(f"h{i}") for i in range(HOSTS)), links), (0, 1, 2, 3)
    size = 4 * BLOCK * HOSTS
    workload = Workload(topology, "all-to-all", hosts, (1,) * HOSTS, size, no_relay=hosts)
    network = Network(topology, 1, Controller(Version(plan(workload)[0], "planned")))
    network.queue_bytes = 32 << 10
    job = Job(network, 1, lambda _: BLOCK).allow(ample_s(5))
    for cable in SLOWED:
        scale(job, cable, 0.09)
    network.run(CUT_S)
    return job


@pytest.mark.parametrize("cable", SLOWED, ids=str)
@also_at_the_default
def test_a_cut_is_reported_while_other_hosts_still_send(cable):
    scale(job := slowed_mesh(), cable, 0)
    for error in finish(job):
        assert all(f"host h{end}" in error for end in cable)
    assert CUT_S + 15 < job.network.now < CUT_S + 30


@also_at_the_default
def test_one_that_heals_costs_only_time():
    scale(job := slowed_mesh(), SLOWED[0], 0)
    job.network.run(CUT_S + 14)
    scale(job, SLOWED[0], 0.09)
    assert not any(finish(job))
