"""Hosts that have stopped cost the others few searches, and leave no healthy link in doubt."""

from __future__ import annotations

from collections import Counter
from functools import cache, partial

import pytest

from benchmarks.clusters import leaf_spine, whole_cluster
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.membership import Member, Membership
from timeweave.plan.api import plan
from timeweave.protocol.send.repair import Repair

RACK, BLOCK, SILENCE_S = 8, 16, 2
TOPOLOGY = leaf_spine(racks=2, servers=RACK, ranks=1)


@cache
def version() -> Version:
    return Version(plan(whole_cluster(TOPOLOGY, "all-to-all", 8 * BLOCK * RACK))[0], "planned")


def just_before_a_step(silence_s: float = SILENCE_S) -> Job:
    network = Network(TOPOLOGY, 1, Controller(version()))
    hosts = [network.hosts[index] for index in range(2 * RACK)]
    members = tuple(Member(host.name, host.incarnation, (host.index,)) for host in hosts)
    membership = Membership("job", "world", 0, members, silence_s=silence_s)
    job = Job(network, 2, lambda _: BLOCK, membership=membership)
    for client in job.clients:
        client._call_soon = partial(client.host.after, 0.5, client._call)
    network.run(5, lambda: all(client.number for client in job.clients))
    return job


def test_a_frozen_rack_costs_each_survivor_few_searches(monkeypatch):
    job, searches, search = just_before_a_step(), Counter(), Repair._way_round

    def counted(repair, *arguments, **options):
        searches[repair] += 1
        return search(repair, *arguments, **options)

    monkeypatch.setattr(Repair, "_way_round", counted)
    for host in job.hosts[RACK:]:
        host.pause()
    job.network.run(job.network.now + 0.7 * SILENCE_S)
    once_the_root_has_said_so = searches.total()
    job.network.run(job.network.now + 0.8 * SILENCE_S)
    assert all(client.failure for client in job.clients[:RACK])
    assert searches.total() == once_the_root_has_said_so
    assert 2 * RACK <= max(searches.values()) < 5 * RACK


@pytest.mark.parametrize("lost", [1, RACK])
def test_survivors_hold_nothing_against_the_links_that_led_to_the_lost(lost):
    job = just_before_a_step()
    for host in job.hosts[-lost:]:
        host.pause()
    senders = [host.node.site.steer.sender(TOPOLOGY.wiring) for host in job.hosts[:-lost]]
    job.network.run(job.network.now + 0.7)  # the step has begun, and no host has yet looked at it
    assert all(sender.paths.suspects.struck for sender in senders)
    job.network.run(job.network.now + SILENCE_S)
    assert not any(sender.paths.suspects.struck for sender in senders)


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_rack_that_is_back_in_time_finishes_its_step_soon(fault):
    job = just_before_a_step(silence_s=20)
    network, hosts = job.network, job.hosts[RACK:]
    ports = [link for host in hosts for link in network.fabric.table.links_in[host.index]]
    for factor, for_s in (0, 12), (1, 3):
        for host in hosts * (fault == "pause"):
            host.resume() if factor else host.pause()
        for link in ports * (fault == "cut"):
            network.factor[link] = network.factor[link ^ 1] = factor
        network.run(network.now + for_s)
    assert [(client.number, client.failure) for client in job.clients] == [(2, "")] * 2 * RACK
