"""A step that waits for its part of a ceiling is not stuck, and hides no step that is."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from tests.open_bugs import still_open
from tests.simulation import experts
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Controller, Job, Version, ample_s, require
from tests.simulation.network import Network
from timeweave.model.experts import Experts
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback

CEILING = 16 << 10  # bytes a second, on the link of h0
SHAPES = {"both ways": CEILING // 4, "one way": np.array([[0, 0], [CEILING, 0]])}


def capped_pair(**options):
    links = Link("h0", "s", 0.1, 20, max_gbps=CEILING * 8e-9), Link("h1", "s", 0.1, 20)
    topology = Topology((Host("h0"), Host("h1")), links, (Switch("s"),))
    workload = replace(Workload(topology, "all-to-all", (0, 1), (1, 1), 2 * CEILING), **options)
    network = Network(topology, 1, Controller(Version(plan_fallback(workload)[0], "first")))
    network.factor[:2] = [float(topology.rate[2]) / CEILING] * 2  # the wire itself is fast
    return network


def crowd(count, shape):
    """Each group needs a second of the ceiling."""
    network = capped_pair()
    return [Job(network, 1, lambda _: SHAPES[shape], group=f"world/{n}") for n in range(count)]


def failures(jobs):
    network = jobs[0].network
    for job in jobs:
        network.run(400, lambda job=job: not job.running)
    assert not any(job.running for job in jobs)
    return {client.failure for job in jobs for client in job.clients}


@also_at_the_default
def test_a_pause_between_two_frames_only_slows_the_steps():
    jobs = [job.allow(ample_s(80)) for job in crowd(80, "one way")]
    network = jobs[0].network
    network.at(20, network.hosts[0].pause)
    network.at(34, network.hosts[0].resume)
    assert failures(jobs) == {""}


@also_at_the_default
def test_groups_that_need_under_20_s_for_a_frame_each_keep_to_the_ceiling():
    network = capped_pair()
    jobs = [Job(network, 2, lambda _: CEILING // 4, group=f"world/{n}") for n in range(72)]
    jobs = [job.allow(ample_s(len(jobs))) for job in jobs]
    assert failures(jobs) == {""}
    assert 0.8 < len(jobs) / max(job.steps[1].duration_s for job in jobs) < 1.15


@still_open("no step pays for its statuses", "times the ceiling")
def test_the_datagrams_of_many_small_dispatches_keep_to_the_ceiling_too(monkeypatch):
    def carry(links, size, *rest):
        carried.update(dict.fromkeys(links[:1], size))
        Network.carry(network, links, size, *rest)

    monkeypatch.setattr(experts, "EXPERTS", kind := Experts(2, 2, 4, 256))
    network, carried = capped_pair(size=kind.size(2), varying=True, experts=kind), Counter()
    network.carry, groups = carry, (f"world/{n}" for n in range(40))
    jobs = [experts.TokenJob(network, 3, lambda _: "dispatch", group=it) for it in groups]
    require(failures(jobs) == {""}, "a step failed")
    share = max(carried[0], carried[1]) / network.now / CEILING
    require(share < 1.15, f"they carried {share:.2f} times the ceiling")


@pytest.mark.parametrize(("count", "token_bytes"), [(60, 28 << 10), (12, 112 << 10)])
@also_at_the_default
def test_tokens_that_are_larger_than_a_frame_fail_no_step(monkeypatch, count, token_bytes):
    monkeypatch.setattr(experts, "EXPERTS", kind := Experts(2, 2, 1, token_bytes))
    network = capped_pair(size=kind.size(2), varying=True, experts=kind)
    groups = (f"world/{n}" for n in range(count))
    jobs = [experts.TokenJob(network, 1, lambda _: "dispatch", group=it) for it in groups]
    jobs = [job.allow(ample_s(count * token_bytes / CEILING)) for job in jobs]
    assert failures(jobs) == {""}


@pytest.mark.parametrize("shape", SHAPES)
def test_steps_fail_within_30_s_of_their_first_frame_that_is_lost(shape):
    network = (jobs := crowd(40, shape))[0].network
    network.run(12)
    jobs = [job for job in jobs if job.running]  # the first began alone
    network.largest[:2] = [1000] * 2  # votes and heartbeats still pass

    def is_in_flight():
        states = (run.progress() for host in network.hosts for run in host.pump.runs.values())
        return any(it.unacknowledged > it.unsent for it in states)

    network.run(40, is_in_flight)
    lost_s = network.now
    assert "" not in failures(jobs)
    assert network.now < lost_s + 30
