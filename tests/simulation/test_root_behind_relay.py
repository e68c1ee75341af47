"""A large group's root can be reached only through the other hosts of its rack."""

from __future__ import annotations

from functools import cache

import pytest

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback

RACKS, SERVERS, SPINES = 6, 12, [f"spine{n}" for n in range(4)]


@cache
def version() -> Version:
    racks = {f"r{rack}s{n}": rack for rack in range(RACKS) for n in range(SERVERS)}
    leaves = [f"leaf{rack}{side}" for rack in range(RACKS) for side in "ab"]
    links = [Link(host, f"leaf{racks[host]}{side}", 1, 200) for host in racks for side in "ab"]
    links += [Link(leaf, spine, 1, 300) for leaf in leaves for spine in SPINES]
    topology = Topology(tuple(map(Host, racks)), tuple(links), tuple(map(Switch, SPINES + leaves)))
    hosts = tuple(range(len(racks)))
    workload = Workload(topology, "all-to-all", hosts, (1,) * len(hosts), 8 * len(hosts))
    return Version(plan_fallback(workload)[0], "planned")


def step_after_the_cuts(seed: int, healthy_steps: int = 1, skew_s: float = 0.3) -> Job:
    topology = version().schedule.workload.topology
    network = Network(topology, seed, Controller(version()))
    job = Job(network, healthy_steps + 1, lambda _: 2, skew_s=skew_s)
    cuts = {("r0s0", "leaf0a"), *(("leaf0b", spine) for spine in SPINES)}
    try:
        network.run(60, lambda: all(it.number >= healthy_steps for it in job.clients))
        for cable, link in enumerate(topology.links):
            if (link.tail, link.head) in cuts:
                network.factor[2 * cable : 2 * cable + 2] = 0, 0
        network.run(network.now + 60, lambda: not job.running)
    finally:
        network.close()
    return job


@pytest.mark.parametrize("seed", range(2))
def test_the_way_round_is_found_with_time_to_spare(seed):
    job = step_after_the_cuts(seed)
    assert not any(client.failure for client in job.clients)
    assert job.steps[1].duration_s < 10


def test_a_sender_that_keeps_trying_direct_paths_takes_the_way_of_its_scouts():
    job = step_after_the_cuts(0, healthy_steps=3, skew_s=1.0)
    assert not any(client.failure for client in job.clients)
