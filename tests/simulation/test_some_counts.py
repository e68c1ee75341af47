"""An all-to-all in which the ranks whose blocks are equal give no counts."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback

RANKS = 1, 2, 1, 2, 1
SIZE = sum(RANKS)


def mixed(seed, block, steps=8, **options):
    """In each step two ranks swap blocks of another length, and a few others give counts too."""
    hosts = tuple(Host(f"h{i}", ranks) for i, ranks in enumerate(RANKS))
    links = tuple(Link(host.name, switch, 100, 50) for host in hosts for switch in "ab")
    topology = Topology(hosts, links, (Switch("a"), Switch("b")))
    workload = Workload(topology, "all-to-all", tuple(range(len(RANKS))), RANKS, 1024 * SIZE)
    network = Network(topology, seed, Controller(Version(plan_fallback(workload)[0], "first")))
    counted = {step: network.random.sample(range(SIZE), step % 4 + 2) for step in range(steps)}

    def shape(step):
        counts, (one, other, *_) = np.full((SIZE, SIZE), block), counted[step]
        counts[one, other], counts[other, one] = 0, 2 * block
        return counts

    job = Job(network, steps, shape, **options)
    with_counts = job.rank_call

    def rank_call(number, step, rank):
        call = with_counts(number, step, rank)
        return call if rank in counted[number] else replace(call, counts=None)

    job.rank_call = rank_call
    return job


@pytest.mark.parametrize("seed", range(12))
def test_it_is_exact(seed):
    options = {"queued": 1 + seed % 3, "can_reform": seed % 2 == 0, "skew_s": 0.01 * (seed // 6)}
    job = mixed(seed, 40_000 if seed % 4 == 3 else 8, **options)
    assert not any(finish(job))
    assert all(step.decided for step in job.steps.values())


@pytest.mark.parametrize("seed", range(6))
def test_it_is_exact_though_datagrams_are_lost(seed):
    job = mixed(seed, 8, queued=2, can_reform=False)
    job.network.loss = 0.2
    assert not any(finish(job))


def test_it_waits_for_a_late_rank():
    assert not any(finish(mixed(1, 8, steps=3, skew_s=20)))


@pytest.mark.parametrize(
    ("change", "error"),
    [
        (lambda call: replace(call, label="other"), "calls do not match"),
        (lambda call: replace(call, data=call.data[:SIZE], out=call.out[:SIZE]), "s do not match"),
        (lambda call: replace(call, data=call.data[:0], out=call.out[:0]), "s do not match"),
    ],
)
def test_calls_that_differ_otherwise_still_fail(change, error):
    job = mixed(1, 8)
    for client in job.clients:
        client.tamper = lambda calls: [change(it) if it.counts is None else it for it in calls]
    assert all(error in each for each in finish(job))
    assert not job.steps[0].decided and job.network.now < 10
