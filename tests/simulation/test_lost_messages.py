"""A lost call, vote or order costs a few round trips, and so does a cut on the way to the root."""

from __future__ import annotations

from collections import Counter
from dataclasses import replace

import pytest

from benchmarks.clusters import leaf_spine
from tests.simulation.hashing import HashedHost
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Host as SimulatedHost
from tests.simulation.network import Network
from tests.simulation.test_promises import finish
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Confirmation, Orders, Reminder, Status, Vote
from timeweave.protocol.exchange import compiled

HOSTS, ROUND_TRIP_S, STRUCK = 6, 0.0002, 3
FEW_ROUND_TRIPS_S = 2 * (limits.REMINDER_S + 2 * ROUND_TRIP_S)  # a tenth of a member's patience


def two_planes(block, **options):
    """Each host has a port on each of two switches."""
    hosts = tuple(Host(f"h{i}", 1) for i in range(HOSTS))
    links = tuple(Link(h.name, s, 100, ROUND_TRIP_S / 4 * 1e6) for h in hosts for s in "ab")
    return about_to_be_struck(Topology(hosts, links, (Switch("a"), Switch("b"))), block, **options)


def about_to_be_struck(topology, block, host_type=SimulatedHost, **options):
    """A job whose step STRUCK is about to be called."""
    workload = Workload(
        topology, "all-to-all", tuple(range(HOSTS)), (1,) * HOSTS, 4 * block * HOSTS
    )
    network = Network(
        topology, 1, Controller(Version(plan_fallback(workload)[0], "first")), host_type
    )
    job = Job(network, STRUCK, lambda _: block, **options)
    job.lingers = True
    finish(job)
    network.run(network.now + 0.1)
    job.step_count += 4
    job.running.update(job.clients)
    for client in job.clients:
        client.thaw()
    return job


def through_root(monkeypatch, **options):
    """As in a large group, whose steps wait for the go-ahead and whose votes go to the root."""
    monkeypatch.setattr(limits, "SHORTCUT_HOSTS", 0)
    monkeypatch.setattr(compiled, "UNCONFIRMED_BYTES", 1024)
    return two_planes(1024, **options)


def delays_s(job):
    assert not any(finish(job))
    usual_s = job.steps[STRUCK - 1].duration_s
    return [job.steps[step].duration_s - usual_s for step in range(STRUCK, job.step_count)]


def is_order(message, witnessed, committed):
    return type(message) is Orders and (message.witnessed, message.committed) == (
        witnessed,
        committed,
    )


LOSSES = {
    "call": lambda message: type(message) is Status and message.call,
    "go-ahead": lambda message: type(message) is Orders and message.go_ahead,
    "vote": lambda message: type(message) is Vote,
    "commit": lambda message: is_order(message, False, STRUCK),
    "confirmation": lambda message: type(message) is Confirmation,
    "release": lambda message: is_order(message, True, STRUCK),
}


def lose_once(job, lost, host):
    network, left = job.network, [1]

    def drops(sender, message, route):
        ends = sender.index, network.topology.head[route[-1]]
        return host in ends and left and LOSSES[lost](message) and left.pop()

    network.drops = drops
    return left


@pytest.mark.parametrize("lost", LOSSES)
def test_a_lost_message_of_a_long_step_costs_a_few_round_trips(lost, monkeypatch):
    job = through_root(monkeypatch)
    left = lose_once(job, lost, host=2)
    assert max(delays_s(job)) < FEW_ROUND_TRIPS_S
    assert not left


@pytest.mark.parametrize("host", [0, 2, 5])
@pytest.mark.parametrize(
    ("lost", "can_reform"), [("vote", True), ("confirmation", True), ("vote", False)]
)
def test_so_does_one_of_a_short_step(lost, can_reform, host):
    job = two_planes(4, can_reform=can_reform)
    left = lose_once(job, lost, host)
    assert max(delays_s(job)) < FEW_ROUND_TRIPS_S
    assert not left


def test_where_switches_hash_a_member_that_missed_its_release_asks_only_once(monkeypatch):
    """The release is lost with its copies, and so is the first datagram of each answer."""
    monkeypatch.setattr(limits, "SHORTCUT_HOSTS", 0)
    monkeypatch.setattr(compiled, "UNCONFIRMED_BYTES", 1024)
    job = about_to_be_struck(replace(leaf_spine(3, 2, 2), routing="ecmp"), 1024, HashedHost)
    network, answers = job.network, dict[int, int]()  # datagrams, by the question's serial

    def drops(sender, message, route):
        if sender.index == 2 and type(message) is Status and message.step == STRUCK:
            answers.update({message.serial: 0} if message.asks and message.vote else {})
        if not is_order(message, True, STRUCK) or network.topology.head[route[-1]] != 2:
            return False
        if message.answers in answers:
            answers[message.answers] += 1
        return not message.answers or answers.get(message.answers) == 1

    network.drops = drops
    assert not any(finish(job))
    assert len(answers) == 1


@pytest.mark.parametrize("can_reform", [True, False])
@pytest.mark.parametrize("port", range(4), ids=["root a", "root b", "member a", "member b"])
@pytest.mark.parametrize("flights", range(8))
def test_a_cut_on_the_way_to_the_root_costs_them_once(flights, port, can_reform, monkeypatch):
    """Only the agreement's messages meet it here."""
    job = through_root(monkeypatch, can_reform=can_reform)
    network, cut_s = job.network, job.network.now + (flights - 0.5) * ROUND_TRIP_S / 2
    network.drops = lambda _, __, route: network.now > cut_s and port in {k >> 1 for k in route}
    began_s, usual_s = network.now, job.steps[STRUCK - 1].duration_s
    assert not any(finish(job))
    assert network.now - began_s - 4 * usual_s < FEW_ROUND_TRIPS_S


def test_a_late_host_is_reminded_only_a_few_times(monkeypatch):
    job, sent = through_root(monkeypatch), Counter()
    job.clients[4].frozen_s = 0
    job.network.at(job.network.now + 0.2, job.clients[4].thaw)
    job.network.drops = lambda _, message, __: sent.update([getattr(message, "reminder", 0)])
    job.network.run(100, lambda: job.step(STRUCK).committed_s)
    assert 0 < sent[Reminder.LACKING] <= 2 * limits.REMINDERS


def test_a_bad_link_replaces_only_the_ways_of_votes_that_cross_it():
    network = two_planes(8).network
    peers, others = network.hosts[1].node.services.peers, ["h2", "h3", "h4", "h5"]
    before = peers.ways_to(others)
    peers.avoid(port := peers._direct["h2"][-1:])
    after = peers.ways_to(others)
    assert after[0] != before[0] and after[1:] == before[1:]
    assert port[0] not in peers._direct["h2"]
    network.close()
