"""Named stories of resuming, admitting and interrupting, each with the bug that it would catch."""

from contextlib import contextmanager
from itertools import product
from math import inf
from unittest.mock import patch

import pytest

from tests.client.simulation.cluster import simulated
from tests.client.simulation.job import Job, Rank
from tests.client.simulation.kernel import OWNER
from tests.client.simulation.planting import (
    blocked_threads_wait,
    no_holdings,
    nothing,
    outsiders_oust_members,
    planting,
    together,
)
from tests.client.simulation.story import run_story
from tests.simulation.job import Violation, require
from timeweave.agent import clients, door, presence
from timeweave.client import group
from timeweave.client.messages import pairs
from timeweave.client.session import agent_socket, bell, channel, joining, ledger, resuming
from timeweave.client.subgroups import offspring
from timeweave.control.groups.liveness import attendance, deaths
from timeweave.control.groups.liveness.presence import Sightings
from timeweave.control.groups.membership import generations, rendezvous
from timeweave.control.groups.membership.resumption_watch import Vigil
from timeweave.remote.rendezvous import PresenceAnswer

LATE_S = 100


@contextmanager
def running(prelude="nothing", hosts=4, size=4, late=None, seed=0):
    """The rank `late` computes for long before step 3. Yields the job after step 0."""
    with simulated(seed, hosts) as cluster:
        job = Job(cluster, size, lambda step: (prelude, late, LATE_S * (step == 3)))
        job.make_steps(1)
        yield job


def restart(job, host):
    job.cluster.restart_agent(host, away_s=0.2)


def until(job, condition):
    require(job.run(200, condition), "it never came to that")


def a_restart_with_ids_dealt_in_turn():
    with running("fresh", hosts=2) as job:
        restart(job, "h1")
        job.make_steps(3)


def agents_restart_one_right_after_another():
    with running(hosts=5, size=5) as job:
        job.make_steps(1)
        for host, old in list(job.cluster.agents.items()):
            restart(job, host)
            until(job, lambda host=host, old=old: job.cluster.agents[host] is not old)
        require(job.ranks[0].step >= 6, "the restarts made one long pause")
        job.make_steps(1)


def a_rank_is_busy_through_a_restart(host="h1"):
    with running("half") as job:
        job.keep_busy(job.ranks[2], 40)
        restart(job, host)
        job.make_steps(3)


def a_rank_is_busy_while_its_own_agent_restarts():
    a_rank_is_busy_through_a_restart("h2")


def a_rank_is_busy_while_the_rest_reform():
    with running() as job:
        job.keep_busy(job.ranks[2], 40)
        job.kill("h3")
        job.make_steps(2)


def a_rank_turns_busy_inside_a_reform():
    """A reform that knew its lost host to be dead would be over by then."""
    with patch.object(attendance.Attendance, "are_dead", nothing), running(hosts=5, size=5) as job:
        job.kill("h3")
        turn_busy_inside_the_reform(job)


def so_it_does_after_a_cut():
    with running(hosts=5, size=5) as job:
        job.cut("h3")
        turn_busy_inside_the_reform(job)


def turn_busy_inside_the_reform(job):
    until(job, lambda: all(rank.doing == "reform" for rank in job.healthy))
    job.run(0.5)
    job.keep_busy(job.ranks[2], 40)
    job.make_steps(2)


def turn_busy_once_admitted(job, owner, entry):
    """Rank 2 holds Python's lock from just before it would attach."""

    def enter(*arguments):
        if OWNER.get() is rank and not rank.busy_until_s:
            job.keep_busy(rank, 40)
            job.kernel.block(0)
        real(*arguments)

    rank, real = job.ranks[2], getattr(owner, entry)
    with patch.object(owner, entry, enter):
        until(job, lambda: rank.busy_until_s)


def a_replacement_turns_busy_as_it_is_admitted():
    with running("admit") as job:
        job.end(job.ranks[2])
        job.make_steps(2)
        job.ranks[2], seen = Rank(job, 2), len(job.log)
        turn_busy_once_admitted(job, group.Group, "_enter")
        job.lost_s.clear()
        job.make_steps(2)
        require(all("Reformed" in str(event) for event in job.log[seen:]), "a call failed")


def a_death_is_reported_soon_while_a_group_resumes(strike, prelude="nothing"):
    for after_s in 0.01, 0.3, 1.02, 1.1, 1.4:  # the next agent starts at 1 s
        with running(prelude) as job:
            job.cluster.restart_agent("h1", away_s=1)
            job.run(after_s)
            strike(job)
            told = job.run(5, lambda: {r.id for r in job.healthy} <= {e[1] for e in job.log})
            require(told, f"no error in 5 s, after a death at {after_s} s")
            job.make_steps(2)


def a_host_dies_while_its_group_resumes():
    for prelude in "nothing", "fresh":
        a_death_is_reported_soon_while_a_group_resumes(lambda job: job.kill("h2"), prelude)


def a_rank_dies_while_its_group_resumes():
    for rank in 1, 2:
        a_death_is_reported_soon_while_a_group_resumes(lambda job, r=rank: job.end(job.ranks[r]))


def an_agent_is_away_for_long():
    with running() as job:
        job.cluster.restart_agent("h1", away_s=15)
        job.make_steps(3)


def an_agent_restarts_just_after_a_replacement_is_admitted():
    with running("admit") as job:
        job.end(job.ranks[2])
        job.ranks[2] = Rank(job, 2)
        until(job, lambda: job.ranks[2].step)
        seen = len(job.log)
        job.cluster.restart_agent("h2", away_s=1)
        job.make_steps(3)
        require(all("Reformed" in str(event) for event in job.log[seen:]), "a call failed")


def a_rank_turns_busy_as_it_connects(then=lambda job: None):
    with simulated(0, 4) as cluster:
        job = Job(cluster, 4, lambda _: ("nothing", None, 0))
        turn_busy_once_admitted(job, group.Group, "_enter")
        then(job)
        job.make_steps(2)


def that_busy_ranks_agent_restarts():
    a_rank_turns_busy_as_it_connects(lambda job: restart(job, "h2"))


def a_rank_turns_busy_as_it_resumes_and_its_agent_is_next():
    with running() as job:
        restart(job, "h1")
        turn_busy_once_admitted(job, channel.Channel, "_resume")
        restart(job, "h2")
        job.make_steps(2)


def an_agent_is_slow_to_stop_inside_a_reform():
    """A reform that knows its lost host to be dead is over sooner, so both kinds are played."""
    stop_slowly_inside_a_reform()
    with patch.object(attendance.Attendance, "are_dead", nothing):
        stop_slowly_inside_a_reform()


def stop_slowly_inside_a_reform():
    """It waits for a rank that froze while joining, and its other rank waits for it."""
    with running(hosts=5, size=7) as job:
        job.kill("h3")
        until(job, lambda: all(rank.doing == "reform" for rank in job.healthy))
        job.run(0.3)
        job.freeze([job.ranks[6]])
        job.cluster.restart_agent("h1", away_s=2.5)
        job.make_steps(2)


@contextmanager
def awaiting_a_late_rank(restart_first):
    """Only a subgroup that some rank has made before the restart has to resume."""
    with running("fresh", late=2) as job:
        if restart_first:
            restart(job, "h1")
        job.make_steps(2)
        if not restart_first:
            job.run(1)
            restart(job, "h1")
        job.run(5)
        yield job


def a_new_subgroup_awaits_a_late_rank_after_a_restart(then=lambda job: None):
    for restart_first in True, False:
        with awaiting_a_late_rank(restart_first) as job:
            then(job)
            job.make_steps(1, within_s=3 * LATE_S)


def that_late_rank_freezes():
    a_new_subgroup_awaits_a_late_rank_after_a_restart(lambda job: job.freeze(job.on("h2")))


def that_late_rank_loses_its_data_links():
    def cut(job):
        job.cut("h2")
        job.run(35)
        job.kill("h2")

    a_new_subgroup_awaits_a_late_rank_after_a_restart(cut)


def a_frozen_ranks_agent_restarts_too():
    with running() as job:
        job.freeze(job.on("h1"))
        restart(job, "h0")
        job.run(15)
        restart(job, "h1")
        job.make_steps(2)


def a_second_fault_strikes_while_a_newcomer_gets_the_state():
    with running("admit", hosts=5, size=5) as job:
        job.kill("h0", back_after_s=5)
        job.ranks[3].interrupt = "broadcast", 5
        job.run(5.1)
        job.make_steps(8)
        assert job.ranks[3].interrupt is None
        until(job, lambda: job.ranks[0].has_state)


def a_host_reboots_twice_before_it_is_admitted():
    """The request of the process between is still with the controller at the next reform."""
    for seed, lag_s in product(range(12), [0, 0.3]):  # about half of those with a lag come to that
        with running("admit", hosts=5, size=5, seed=seed) as job:
            job.kill("h3")
            for _ in range(2):
                job.kill("h4", back_after_s=0.2)
                job.run(0.6)
            job.ranks[4].lag_s = lag_s
            until(job, lambda: job.ranks[4].step)
            seen = len(job.log)
            job.make_steps(10, within_s=20)
            require(all("Reformed" in str(event) for event in job.log[seen:]), "a call failed")


def the_leader_is_deaf_during_a_reform(fault):
    with running(hosts=6, size=6) as job:
        job.kill("h5")
        slow = job.ranks[4]
        job.freeze([slow], for_s=2)
        until(job, lambda: all(r.doing == "reform" for r in job.healthy if r is not slow))
        job.run(0.2)
        fault(job.cluster)
        job.make_steps(2)


def the_leader_is_cut_off_during_a_reform():
    the_leader_is_deaf_during_a_reform(lambda cluster: cluster.cut_off_leader(3.0))


def the_leader_pauses_during_a_reform():
    the_leader_is_deaf_during_a_reform(lambda cluster: cluster.pause_leader(3.0))


def a_host_misses_a_death_while_the_root_is_frozen():
    """Nobody can tell it, so it learns from the root's silence, 6 s after the rest."""
    with running(hosts=7, size=7) as job:
        job.freeze([job.cluster.agents["h0"], *job.on("h0")])
        job.cluster.agents["h2"].cut_s = job.kernel.now()
        job.run(17)
        job.kill("h1")
        until(job, lambda: job.ranks[2].doing == "reform")
        job.cluster.agents["h2"].cut_s = inf
        job.make_steps(2)


def a_rank_is_interrupted_while_a_new_subgroup_resumes():
    for restart_first in True, False:
        with awaiting_a_late_rank(restart_first) as job:
            job.may_fail = True
            job.ranks[1].spawn(job.ranks[1].group._subgroups[-1].abort)
            job.run(3)
            require(job.ranks[3].doing == "reform", "a rank waits for one that has left")


def interrupts_at_every_point(call, prelude, seed=0):
    with running(prelude, hosts=2, size=2, seed=seed) as job:
        rank, point, misses = job.ranks[1], 0, 0
        while misses < 8:  # a call that polls less often than the last has fewer points
            seen, rank.interrupt = len(job.log), (call, point)
            until(job, lambda: rank.interrupt is None)
            job.make_steps(2)
            hit = any("KeyboardInterrupt" in str(event) for event in job.log[seen:])
            point, misses = point + hit, 0 if hit else misses + 1
        assert point > 15
        return job.log


def an_all_reduce_is_interrupted():
    for seed in range(3):  # whether an interrupted call still commits is left to chance
        interrupts_at_every_point("all_reduce", "nothing", seed)


def a_send_is_interrupted():
    interrupts_at_every_point("send", "message")


def a_receive_is_interrupted():
    interrupts_at_every_point("recv", "message")


def interrupts_as_a_reform_returns():
    """A reform's points vary in number, so a sweep meets its last ones only by chance."""

    def result(self, real=bell.Shielded.result):
        outcome = real(self)
        if OWNER.get() is job.ranks[1] and outcome not in seen:
            seen.append(outcome)
            raise KeyboardInterrupt
        return outcome

    with running("admit", hosts=2, size=2) as job, pytest.MonkeyPatch.context() as patch:
        seen, job.may_fail = [], True
        patch.setattr(bell.Shielded, "result", result)
        job.make_steps(4)
        assert seen
        return job.log


def a_reform_is_interrupted():
    for run in interrupts_as_a_reform_returns, lambda: interrupts_at_every_point("reform", "admit"):
        is_unseen = all(len(event) == 3 for event in run() if event[1] == 0)
        require(is_unseen, "the other rank saw an error")


def an_agent_dies_under_a_message():
    """Its ranks live, so both ends get to compare what they were told."""
    with running("message", hosts=2, size=2) as job:
        job.may_fail, cluster = True, job.cluster
        for _ in range(40):
            until(job, lambda: all(rank.doing == "computing" for rank in job.ranks))
            wake_s = max(rank.wakes_s for rank in job.ranks) - job.kernel.now()
            job.run(wake_s + job.kernel.random.random() * 0.03)
            cluster.agents["h1"].die()
            cluster.start_agent("h1")
            job.make_steps(2)
        raised = {event[2:4] for event in job.log if len(event) == 4}
    assert any(call == "recv" and "OutcomeUnknown" in error for call, error in raised)


def _renumber(monkeypatch):
    def next_generation(*arguments, real=generations._next, **keywords):
        record = real(*arguments, **keywords)
        members = tuple(sorted(record.membership.members, key=lambda member: member.ranks))
        replace = generations.msgspec.structs.replace
        return replace(record, membership=replace(record.membership, members=members))

    monkeypatch.setattr(generations, "_next", next_generation)
    monkeypatch.setattr(
        "timeweave.client.session.joining.Seat.resume_in",
        lambda seat, answer: setattr(seat, "membership", answer.membership),
    )


def _ignore_the_term(monkeypatch):
    def start(self, store, running, *_, real=rendezvous.Rendezvous.__init__):
        real(self, store, running)

    monkeypatch.setattr(rendezvous.Rendezvous, "__init__", start)
    monkeypatch.setattr(rendezvous.Rendezvous, "close", lambda _: None)
    monkeypatch.setattr(rendezvous, "READ_EVERY_S", inf)


def _ignore_farewells(monkeypatch):
    def hear(self, *line, real=deaths.Deaths.hear_agent):
        return real(self, *line[:-1], False)

    monkeypatch.setattr(deaths.Deaths, "hear_agent", hear)


def _replacements_have_the_state(monkeypatch):
    monkeypatch.setattr(group.Group, "_is_first", property(lambda _: True, nothing), raising=False)


no_reports = planting(rendezvous.Rendezvous, "note_presence", lambda *_: PresenceAnswer())
no_stand_in = planting(clients.Connection, "stand_in", nothing)
endless_patience = planting(Sightings, "silent_s", lambda *_: 0.0)
calls_never_start = planting(ledger.Ledger, "step_since", lambda *_: inf)
BUGS = {
    a_restart_with_ids_dealt_in_turn: _renumber,
    agents_restart_one_right_after_another: planting(door, "RECOVERY_S", 0),
    a_rank_is_busy_through_a_restart: no_reports,
    a_rank_is_busy_while_its_own_agent_restarts: planting(presence.Reporter, "bequeath", nothing),
    a_rank_is_busy_while_the_rest_reform: together(no_reports, no_holdings),
    a_rank_turns_busy_inside_a_reform: planting(clients.Connection, "_await_admission", nothing),
    so_it_does_after_a_cut: planting(clients.Connection, "_await_admission", nothing),
    a_rank_turns_busy_as_it_connects: planting(clients.Connection, "_await_admission", nothing),
    a_replacement_turns_busy_as_it_is_admitted: planting(clients.Connection, "_ask_later", nothing),
    a_host_dies_while_its_group_resumes: planting(deaths.Deaths, "note_closed", nothing),
    a_rank_dies_while_its_group_resumes: planting(deaths.Deaths, "note_exit", nothing),
    an_agent_is_away_for_long: _ignore_farewells,
    an_agent_restarts_just_after_a_replacement_is_admitted: planting(
        deaths.Deaths,
        "exits",
        lambda self, group, _, *rest, real=deaths.Deaths.exits: real(self, group, {}, *rest),
    ),
    that_busy_ranks_agent_restarts: no_stand_in,
    a_rank_turns_busy_as_it_resumes_and_its_agent_is_next: together(
        no_stand_in, planting(joining.Seat, "has_missed_a_restart", nothing)
    ),
    an_agent_is_slow_to_stop_inside_a_reform: together(
        planting(agent_socket.NoAgent, "stopping", property(lambda _: False, nothing)),
        planting(deaths.Deaths, "is_restarting", nothing),
    ),
    a_new_subgroup_awaits_a_late_rank_after_a_restart: no_reports,
    that_late_rank_freezes: endless_patience,
    that_late_rank_loses_its_data_links: together(
        planting(rendezvous.Rendezvous, "_cut_off_in_parents", lambda *_: []),
        planting(Vigil, "keep", nothing),
    ),
    a_frozen_ranks_agent_restarts_too: planting(presence.Heir, "silent_s", lambda _: 0.0),
    a_second_fault_strikes_while_a_newcomer_gets_the_state: _replacements_have_the_state,
    a_host_reboots_twice_before_it_is_admitted: together(
        planting(rendezvous.Meeting, "_forget_rivals", nothing),
        planting(attendance, "PAUSE_S", 0),
        planting(Sightings, "heard_s", lambda *_: inf),
        planting(attendance.Attendance, "_holders", lambda *_: ()),
        outsiders_oust_members,
    ),
    the_leader_is_cut_off_during_a_reform: _ignore_the_term,
    the_leader_pauses_during_a_reform: planting(rendezvous, "STALL_S", inf),
    a_host_misses_a_death_while_the_root_is_frozen: together(
        planting(attendance, "UNTOLD_S", 0), planting(presence.Reporter, "_tell", nothing)
    ),
    a_rank_is_interrupted_while_a_new_subgroup_resumes: together(
        planting(resuming.Resumption, "_depart", nothing),
        planting(offspring.Offspring, "waiting", lambda _: {}),
        blocked_threads_wait,
    ),
    an_all_reduce_is_interrupted: calls_never_start,
    a_send_is_interrupted: planting(pairs.Pairs, "verdict", lambda *_: False),
    a_receive_is_interrupted: planting(pairs.Pairs, "verdict", lambda *_: False),
    a_reform_is_interrupted: planting(group.Group, "_has_been_used", True),
    an_agent_dies_under_a_message: planting(pairs.Pairs, "doubt", nothing),
}


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_no_promise_breaks(scenario):
    scenario()


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_its_planted_bug_is_caught(scenario, monkeypatch):
    BUGS[scenario](monkeypatch)
    with pytest.raises(Violation):
        scenario()


@pytest.mark.parametrize("seed", [*range(12), 366])
def test_a_random_story_keeps_the_promises(seed):
    run_story(seed)


def test_a_seed_replays_exactly():
    assert run_story(2) == run_story(2)
