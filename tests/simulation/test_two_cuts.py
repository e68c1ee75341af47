"""Each short way between two hosts is cut, and the one that is left shares a part with both."""

import pytest

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback


def steps_after(cuts, members, seed):
    """Each member has a cable to each of two gateways. `cuts` has pairs of their numbers."""
    names = [f"h{number}" for number in range(members)]
    hosts = (*map(Host, names), Host("g0", ranks=0), Host("g1", ranks=0))
    links = tuple(Link(name, gate, 100.0, 2.0) for name in names for gate in ("g0", "g1"))
    topology = Topology(hosts, links).slowed(300)
    workload = Workload(topology, "all-to-all", (*range(members),), (1,) * members, members << 14)
    network = Network(topology, seed, Controller(Version(plan_fallback(workload)[0], "planned")))
    job = Job(network, 8, lambda _: 1 << 12, skew_s=0.05)
    try:
        network.run(60, lambda: 2 in job.steps)
        for member, gate in cuts:
            link = 2 * (2 * member + gate)
            network.factor[link] = network.factor[link + 1] = 0
        network.run(300, lambda: not job.running)
    finally:
        network.close()
    assert not any(client.failure for client in job.clients)
    return [step.duration_s for step in job.steps.values()]


@pytest.mark.parametrize("seed", range(4))
def test_a_member_finds_the_long_way_to_its_root(seed):
    steps_after([(0, 0), (1, 1)], 3, seed)


@pytest.mark.parametrize("seed", range(3))
def test_frames_find_the_long_way_and_keep_to_it(seed):
    assert max(steps_after([(1, 1), (3, 1), (4, 0), (5, 0)], 6, seed)[-3:]) < 3
