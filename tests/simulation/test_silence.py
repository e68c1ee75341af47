"""A short limit on silence: a loss is noticed soon after it, and nothing less is taken for one."""

from __future__ import annotations

from functools import cache
from random import Random

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine, whole_cluster
from tests.simulation.job import Client, Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.cause import Cause
from timeweave.model.membership import Member, Membership
from timeweave.plan.api import plan

BLOCK, HOSTS = 2048, 8
TOPOLOGY = leaf_spine(racks=2, servers=4, spines=2, ranks=1).slowed(100)


class Listener(Client):
    cause = Cause()

    def failed(self, reason, certain, unreachable, *rest) -> None:
        self.cause = rest[-1]
        super().failed(reason, certain, unreachable, *rest)


class Watchful(Job):
    def make_client(self, host, ranks) -> Client:
        return Listener(self, host, ranks)


@cache
def version() -> Version:
    return Version(plan(whole_cluster(TOPOLOGY, "all-to-all", 4 * BLOCK * HOSTS))[0], "planned")


def group_on(network: Network, silence_s: float, name: str = "job", **options) -> Job:
    hosts = [network.hosts[index] for index in range(HOSTS)]
    members = tuple(Member(host.name, host.incarnation, (host.index,)) for host in hosts)
    membership = Membership(name, "world", 0, members, silence_s=silence_s)
    return Watchful(network, 1 << 30, lambda _: BLOCK, skew_s=0.2, membership=membership, **options)


def stepping(seed: int, silence_s: float = 1.0) -> Job:
    network = Network(TOPOLOGY, seed, Controller(version()))
    job = group_on(network, silence_s)
    network.run(Random(seed).uniform(1, 2))
    return job


def cables_of(host: int) -> list[int]:
    return np.flatnonzero((TOPOLOGY.tail == host) | (TOPOLOGY.head == host)).tolist()


def cut(job: Job, links: list[int], factor: float = 0) -> None:
    for link in links:
        job.network.factor[link] = factor


def freeze_rank(job: Job, victim: int) -> None:
    job.clients[victim].frozen_s = job.network.now


LOSSES = {
    "frozen host": lambda job, victim: job.hosts[victim].pause(),
    "cut host": lambda job, victim: cut(job, cables_of(victim)),
    "frozen rank": freeze_rank,
}


def keeps_stepping(job: Job, for_s: float = 4) -> bool:
    job.network.run(job.network.now + for_s - 1)
    before = len(job.steps)
    job.network.run(job.network.now + 1)
    assert [client.failure for client in job.clients if client.failure] == []
    return len(job.steps) > before


@pytest.mark.parametrize("silence_s", [0.5, 1, 5])
@pytest.mark.parametrize("victim", [0, 5])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_loss_is_named_soon_after_the_limit(loss, victim, silence_s):
    job = stepping(victim, silence_s)
    start_s = job.network.now
    LOSSES[loss](job, victim)
    job.network.run(start_s + 1.25 * silence_s + 0.2)
    for client in (each for each in job.clients if each.ranks != (victim,)):
        assert client.failure and client.failed_s > start_s + 0.7 * silence_s
        cause = client.cause
        assert (cause.kind, cause.ranks, cause.hosts) == (
            "silent",
            (victim,),
            (job.hosts[victim].name,),
        )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("victim", [0, 5])
@pytest.mark.parametrize("fault", ["host", "rank", "port", "uplink", "slow uplink", "loss"])
def test_a_shorter_pause_or_a_link_with_a_way_round_is_no_loss(fault, victim, seed):
    job = stepping(seed)
    network, uplinks = (
        job.network,
        np.flatnonzero(np.minimum(TOPOLOGY.tail, TOPOLOGY.head) >= HOSTS),
    )
    if fault == "host":
        job.hosts[victim].pause()
        network.at(network.now + 0.7, job.hosts[victim].resume)
    elif fault == "rank":
        freeze_rank(job, victim)
        network.at(network.now + 0.6, job.clients[victim].thaw)
    elif fault == "loss":
        network.loss = 0.1
    else:
        link = Random(seed + victim).choice(cables_of(victim) if fault == "port" else list(uplinks))
        cut(job, [link, link ^ 1], 0.05 * (fault == "slow uplink"))
    assert keeps_stepping(job)


@pytest.mark.parametrize("seed", range(12))
def test_a_false_alarm_splits_no_verdict(seed):
    """The job checks each step's verdicts. The pause ends at about the limit."""
    job, random = stepping(seed), Random(seed)
    host = job.hosts[random.choice([0, 1, 7])]
    host.pause()
    job.network.at(job.network.now + random.uniform(0.9, 1.3), host.resume)
    job.network.run(job.network.now + 4)
    assert len({bool(client.failure) for client in job.clients}) == 1


def test_a_root_that_is_always_behind_still_notices_a_loss():
    job = stepping(1, 2)
    network, start_s = job.network, job.network.now
    job.hosts[5].pause()
    for turn in range(20):
        network.at(start_s + 0.4 * turn + 0.01, job.hosts[0].pause)
        network.at(start_s + 0.4 * (turn + 1), job.hosts[0].resume)
    network.run(start_s + 4)
    assert {job.clients[i].cause.ranks for i in (0, 1, 7)} == {(5,)}


def test_another_job_on_the_same_hosts_keeps_its_own_limit():
    hasty = stepping(1)
    network, patient = hasty.network, group_on(hasty.network, 20, "other")
    network.run(network.now + 1)
    hasty.hosts[5].pause()
    network.at(network.now + 15, hasty.hosts[5].resume)
    assert keeps_stepping(patient, 19)
    assert all(client.failure for client in hasty.clients)


def test_a_rank_that_is_slow_to_enter_its_group_is_not_lost():
    job = group_on(network := Network(TOPOLOGY, 1, Controller(version())), 1, without=5)
    network.at(3.5, lambda: job.join(5))
    assert keeps_stepping(job, 6)


def test_a_rank_that_is_only_late_is_named_at_the_arrival_timeout():
    job = group_on(Network(TOPOLOGY, 1, Controller(version())), 1, arrival_timeout_s=8)
    job.clients[5].tamper = lambda calls: []
    job.network.run(9)
    assert all(client.failed_s > 7 for client in job.clients)
    assert {client.cause for client in job.clients} == {Cause("late", (5,), ("r1s1",))}


@pytest.mark.parametrize(("silence_s", "waits"), [(1, False), (20, True)])
def test_a_stopping_agent_waits_for_a_silent_root_only_until_the_group_has_failed(silence_s, waits):
    job = stepping(0, silence_s)
    job.hosts[0].pause()
    job.hosts[3].node.retire("it is restarting")
    job.network.run(job.network.now + 3)
    assert job.clients[3].group.awaits_root == waits


@pytest.mark.parametrize("resumable", [False, True], ids=["aborted", "dismissed"])
@pytest.mark.parametrize("silence_s", [1, 4, 20])
def test_nor_past_the_limit_if_the_group_had_already_ended_on_its_host(silence_s, resumable):
    job = stepping(0, silence_s)
    client, since_s = job.clients[3], job.network.now
    job.hosts[0].pause()
    job.hosts[3].node.retire("it is restarting")
    client.group.leave(client, "must go", resumable)
    job.network.run(since_s + 0.8 * silence_s)
    assert client.group.is_root_worth_waiting_for
    job.network.run(since_s + 1.15 * silence_s + 1.5)
    assert not client.group.is_root_worth_waiting_for
