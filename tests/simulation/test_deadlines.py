"""The 30 seconds: from the first fault, for frozen ranks and trickles, and never for the living."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from math import inf

import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import Client, Job
from tests.simulation.test_promises import finish, star, start
from timeweave.model.topology import Link
from timeweave.protocol.agree.messages import Farewell

FAULT_S = 3.0
HALF_AN_HOUR_S = 1800.0


def stepping(block=64, steps=1 << 30):
    job = start(star(5), "all-to-all", block, steps)
    job.skew_s, job.arrival_timeout_s = 0.5, HALF_AN_HOUR_S
    for client in job.clients:
        client.set_timeouts()
    return job


def freeze_host(job, index):
    job.network.hosts[index].pause()
    job.running.discard(job.clients[index])


def freeze_rank(job, index):
    job.clients[index].frozen_s = job.network.now
    job.running.discard(job.clients[index])


def cut_off(job, index):
    job.network.factor[2 * index : 2 * index + 2] = 0, 0


def slow_down(job, index, factor=0.01):
    job.network.factor[2 * index : 2 * index + 2] = factor, factor


def choke(job, index):
    """Too slow for the step to finish."""
    slow_down(job, index, 0.003)


def drop_large_packets(job, index, outgoing=False):
    job.network.largest[2 * index + (not outgoing)] = 1500


@pytest.mark.parametrize("gap_s", [1, 10, 19, 22])
@pytest.mark.parametrize("second", [freeze_host, cut_off])
@pytest.mark.parametrize("victim", [0, 3], ids=["the root", "the same host"])
@pytest.mark.parametrize(
    "first", [freeze_host, freeze_rank, cut_off, slow_down, choke, drop_large_packets]
)
def test_a_second_fault_does_not_restart_the_clock(first, victim, second, gap_s):
    job = stepping(1 << 16)
    job.network.queue_bytes = 32 << 10
    job.network.at(FAULT_S, partial(first, job, 3))
    job.network.at(FAULT_S + gap_s, partial(second, job, victim))
    finish(job)
    for client in (job.clients[i] for i in (1, 2, 4)):
        # A step over a slow link may finish in time, and the next then has its own 30 s.
        began_s = max(FAULT_S, client.seen_s) if first is slow_down else FAULT_S
        assert began_s < FAULT_S + 30
        assert FAULT_S < client.failed_s < min(began_s, FAULT_S + gap_s) + 30


def test_a_rank_that_freezes_while_its_agent_is_paused_is_timed_from_before_that():
    job = stepping()
    network = job.network
    network.at(FAULT_S - 0.5, job.hosts[3].pause)
    network.at(FAULT_S, partial(freeze_rank, job, 3))
    network.at(FAULT_S + 10, job.hosts[3].resume)
    network.at(FAULT_S + 16, partial(freeze_host, job, 0))
    finish(job)
    assert all(job.clients[i].failed_s < FAULT_S + 30 for i in (1, 2, 4))


def stall(job, index, from_s, until_s):
    job.network.at(FAULT_S + from_s, job.hosts[index].pause)
    job.network.at(FAULT_S + until_s, job.hosts[index].resume)


@pytest.mark.parametrize("awake_s", [0.01, 0.6, 1.4, 2.5])
@pytest.mark.parametrize("stalled", [0, 3], ids=["the root", "the same host"])
@pytest.mark.parametrize("first", [freeze_rank, freeze_host, drop_large_packets])
def test_an_agent_that_wakes_does_not_deny_a_fault_by_being_alive(first, stalled, awake_s):
    job = stepping(1 << 12)
    job.network.at(FAULT_S, partial(first, job, 3))
    if (first, stalled) != (freeze_host, 3):
        stall(job, stalled, 1 if first is drop_large_packets else 0.2, 14.5)  # once frames meet it
    job.network.at(FAULT_S + 14.5 + awake_s, partial(freeze_host, job, 0))
    finish(job)
    assert all(job.clients[i].failed_s < FAULT_S + 30 for i in (1, 2, 4))


@pytest.mark.parametrize("late", [False, True], ids=["its group", "a subgroup that it lacks"])
@pytest.mark.parametrize("victim", [0, 3])
def test_a_rank_that_freezes_as_its_agent_stalls_is_timed_from_its_attaching(victim, late):
    job = parent = stepping(steps=0 if late else 1)
    if late:
        job = parent.subgroup(without=victim, arrival_timeout_s=600)
    freeze_rank(parent, victim)
    stall(parent, victim, -FAULT_S, 14.5 - FAULT_S)
    finish(job)
    assert job.network.now < 30


@pytest.mark.parametrize("second", [0, 3])
@pytest.mark.parametrize("first", [0, 3])
def test_two_long_pauses_half_a_second_apart_cost_only_time(first, second):
    job = stepping(steps=30)
    stall(job, first, 0, 14.5)
    stall(job, second, 15, 29.5)
    assert not any(finish(job))


def test_a_frozen_rank_fails_no_group_that_does_not_need_it():
    other = stepping()
    job = Job(other.network, 200, lambda _: 4, skew_s=0.5, name="other launch")
    job.network.at(FAULT_S, partial(freeze_rank, other, 3))
    stall(job, 0, 16, 30)
    assert not any(finish(job))


def test_a_client_knows_when_to_give_up_on_an_agent_that_freezes_second():
    job = stepping()
    job.network.at(FAULT_S, partial(freeze_host, job, 3))
    job.network.at(FAULT_S + 19, partial(freeze_host, job, 1))
    finish(job)
    assert FAULT_S + 25 < job.clients[1].gives_up_s < FAULT_S + 30


@pytest.mark.parametrize("victim", [0, 3])
def test_a_frozen_rank_is_named_whatever_the_arrival_timeout(victim):
    job = stepping()
    job.network.at(FAULT_S, partial(freeze_rank, job, victim))
    errors = finish(job)
    assert sum(f"rank {victim} on host h{victim} gave no sign" in e for e in errors) == 4
    assert FAULT_S + 15 < job.network.now < FAULT_S + 30


@pytest.mark.parametrize("fate", [freeze_rank, freeze_host])
@pytest.mark.parametrize("victim", [0, 3])
def test_a_fault_while_no_call_is_open_counts_from_then(fate, victim):
    job = stepping()
    for client in job.clients:
        client._call_soon = partial(client.host.after, 20, client._call)
    job.network.at(FAULT_S, partial(fate, job, victim))
    assert all(finish(job)[i] for i in (1, 2, 4))
    assert job.network.now < FAULT_S + 30


def test_a_rank_that_is_frozen_for_fifteen_seconds_costs_only_time():
    job = stepping(steps=1)
    job.clients[3].frozen_s = 0
    job.network.at(15, job.clients[3].thaw)
    assert not any(finish(job))


def late_subgroup(victim):
    """A second group of the launch, which the victim's rank has not made."""
    parent = stepping(steps=0)
    for client in parent.clients:
        client.tamper = lambda _: []
    return parent, parent.subgroup(without=victim, arrival_timeout_s=600)


@pytest.mark.parametrize("victim", [0, 3])
def test_a_rank_that_makes_a_subgroup_late_is_not_dead(victim):
    _, job = late_subgroup(victim)
    job.network.run(400)
    job.join(victim)
    assert not any(finish(job))
    assert len(job.steps[0].committed_s) == 5


@pytest.mark.parametrize("victim", [0, 3])
def test_a_late_rank_that_is_briefly_in_no_group_is_not_lost(victim):
    parent, job = late_subgroup(victim)
    job.network.run(100)
    parent.clients[victim].exit()
    job.network.run(110)
    job.join(victim)
    assert not any(finish(job))


@pytest.mark.parametrize("victim", [0, 3])
def test_a_rank_that_never_makes_a_subgroup_is_late(victim):
    _, job = late_subgroup(victim)
    errors = finish(job)
    assert all("late: " in error and f"rank {victim}" in error for error in errors)
    assert 595 < job.network.now <= 600


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("fate", [freeze_rank, freeze_host, Client.exit])
def test_a_rank_that_is_lost_before_it_makes_a_subgroup_is_named_in_time(fate, victim):
    parent, job = late_subgroup(victim)
    job.network.run(100)
    fate(parent.clients[victim]) if fate is Client.exit else fate(parent, victim)
    assert all(f"h{victim}" in error for error in finish(job))
    assert job.network.now < 130


@pytest.mark.parametrize("victim", [0, 3])
def test_a_frozen_rank_that_is_then_killed_counts_from_the_freeze(victim):
    parent, job = late_subgroup(victim)
    job.network.run(100)
    freeze_rank(parent, victim)
    job.network.run(118)
    parent.clients[victim].exit()
    assert all(f"h{victim}" in error for error in finish(job))
    assert job.network.now < 130


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("fate", [freeze_rank, freeze_host])
def test_a_fault_before_a_subgroup_is_made_counts_from_then(fate, victim):
    parent = stepping(steps=0)
    parent.network.run(FAULT_S)
    fate(parent, victim)
    parent.network.run(FAULT_S + 15)
    job = parent.subgroup(without=victim, arrival_timeout_s=600)
    assert all(f"h{victim}" in error for error in finish(job))
    assert job.network.now < FAULT_S + 30


@pytest.mark.parametrize("fate", [freeze_rank, freeze_host, cut_off])
def test_a_host_that_is_lost_while_the_roots_rank_is_late_is_named_in_time(fate):
    _, job = late_subgroup(0)
    job.network.run(100)
    job.clients.insert(0, None)
    fate(job, 3)
    del job.clients[0]
    assert all("h3" in error for i, error in enumerate(finish(job)) if i != 2)
    assert job.network.now < 130


@pytest.mark.parametrize("factor", [0.01, 0.03, 0.04, 0.043, 0.045, 0.047, 0.05, 0.06, 0.2])
@pytest.mark.parametrize("at_s", [0.5, 2.5])
def test_a_slowed_step_finishes_or_fails_within_thirty_seconds_of_slowing(factor, at_s):
    job = start(star(), "all-to-all", 1 << 18)  # planned for 3.2 s
    job.network.queue_bytes = 64 << 10
    job.network.at(at_s, partial(slow_down, job, 3, factor))
    errors = finish(job)
    assert not any(errors) or job.network.now < at_s + 30
    assert job.network.now < 130
    assert factor < 0.2 or not any(errors)


@also_at_the_default
def test_a_long_step_that_drops_to_a_trickle_fails_within_its_timeout():
    job = start(star().slowed(100), "all-to-all", 1 << 16)  # planned for 80 s
    job.allow(160).network.at(40, partial(slow_down, job, 3, 0.01))
    assert all("too slow" in error for error in finish(job))
    assert job.network.now < 160


@pytest.mark.parametrize("victim", [0, 3])
def test_a_host_that_drops_large_packets_is_blamed(victim):
    job = stepping(1 << 12)
    job.network.at(FAULT_S, partial(drop_large_packets, job, victim))
    finish(job)
    assert {client.blamed for client in job.clients} == {(f"h{victim}",)}
    assert job.network.now < FAULT_S + 30


@pytest.mark.parametrize("at_s", [0.0, 1.0, 1.3, 1.6, 1.9, 2.2])
@pytest.mark.parametrize("victim", [0, 3])
def test_an_agent_that_retires_ends_the_group_with_a_certain_verdict(victim, at_s):
    job = stepping(1 << 14)
    network, host = job.network, job.network.hosts[victim]
    network.run(at_s)
    host.node.retire("is restarting")
    network.run(at_s + 5, lambda: host.node.retired)
    assert host.node.retired
    host.kill()
    finish(job)
    assert {(c.certain, c.resumable, c.number) for c in job.clients} == {
        (True, True, job.clients[0].number)
    }


def test_a_restart_is_orderly_though_answers_are_lost_and_take_two_seconds():
    far = replace(star(2), links=tuple(Link(f"h{i}", "s", 1, 500_000) for i in range(2)))
    job = start(far, "all-to-all", 0, 1 << 30)
    network, until_s = job.network, inf
    network.drops = lambda host, message, _: (
        host.index and getattr(message, "step", 0) >= 3 and network.now < until_s
    )
    network.run(100, lambda: 3 in job.steps and len(job.steps[3].holders) == 2)
    until_s = network.now + 2.5
    job.hosts[0].node.retire("is restarting")
    finish(job)
    assert all(client.certain and client.resumable for client in job.clients)


def test_a_retiring_root_hears_from_members_that_have_closed():
    job = stepping()
    network, root = job.network, job.hosts[0]
    network.run(FAULT_S)
    network.drops = lambda _, message, __: type(message) is Farewell and network.now < FAULT_S + 6
    root.node.retire("is restarting")
    network.run(FAULT_S + 6)
    assert not root.node.retired and not any(host.node.groups for host in job.hosts[1:])
    network.run(FAULT_S + 8)
    assert root.node.retired


def test_the_root_reports_a_rank_that_is_always_late():
    job = stepping(steps=12)
    job.skew_s, late = 0, job.clients[2]
    late._call_soon = partial(late.host.after, 0.3, late._call)
    job.network.run(100, lambda: 11 in job.steps)
    (group,) = job.network.hosts[0].node.site.recent.counters.late.values()
    assert (group.hosts[0].host, group.hosts[0].rank) == ("h2", 2)
    assert group.hosts[0].late_s == pytest.approx(0.3, rel=0.15)
