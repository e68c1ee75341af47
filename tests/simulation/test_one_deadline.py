"""A call's one deadline: no stall or restart extends it, and no trouble outlives its end."""

from __future__ import annotations

from functools import partial
from math import inf
from unittest.mock import Mock

import pytest

from tests.open_bugs import still_open
from tests.simulation.default_timeout import (
    also_at_the_default,
    require_a_timely_error,
    require_success,
)
from tests.simulation.healing import LongCall
from tests.simulation.job import Job, ample_s, require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_deadlines import FAULT_S as STEPPING_S
from tests.simulation.test_deadlines import (
    cut_off,
    drop_large_packets,
    freeze_rank,
    late_subgroup,
    slow_down,
    stall,
    stepping,
)
from tests.simulation.test_deadlines import freeze_host as freeze_whole_host
from tests.simulation.test_promises import GBPS, finish, star, start
from tests.simulation.timed import FAULT_S, TimedJob, freeze_host, run_timed
from timeweave.model.cause import Cause
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.agree.deadline.root_watch import Watch
from timeweave.protocol.agree.messages import Absence, Status
from timeweave.protocol.liveness.messages import Pong
from timeweave.protocol.liveness.processes import launch_of
from timeweave.protocol.liveness.trouble import Trouble


def last_failure_s(job: TimedJob) -> float:
    failed = job.run(FAULT_S + 100)
    assert not job.running
    return max(client.failed_s for client in failed) - FAULT_S


@pytest.mark.parametrize("seed", range(40))
def test_no_story_of_stalls_and_restarts_breaks_the_thirty_seconds(seed):
    run_timed(seed)


def test_nor_does_one_whose_rerun_starves_behind_a_crawling_port():
    run_timed(9180)


@pytest.mark.parametrize(("for_s", "awake_s"), [(12, 0.7), (3.5, 0.8), (1, 1), (0.9, 0.02)])
@pytest.mark.parametrize("stalled", [0, 1])
def test_an_agent_that_keeps_stalling_does_not_put_off_the_error(stalled, for_s, awake_s):
    job = TimedJob()
    job.network.at(FAULT_S, partial(freeze_host, job, 3))
    job.stall(stalled, FAULT_S + 6, for_s, awake_s)
    assert last_failure_s(job) < 30
    assert all("h3" in job.clients[i].failure for i in (0, 1, 2, 4))


@pytest.mark.parametrize(("for_s", "awake_s"), [(3.5, 0.8), (1, 1)])
@pytest.mark.parametrize("stalled", [0, 1])
def test_nor_does_it_fail_a_call_that_waits_for_a_late_rank(stalled, for_s, awake_s):
    job = TimedJob()
    job.network.at(FAULT_S, partial(setattr, job.clients[3], "is_late", True))
    job.stall(stalled, FAULT_S, for_s, awake_s)
    assert not job.run(FAULT_S + 100)


@pytest.mark.parametrize(("for_s", "awake_s"), [(3.5, 0.8), (1, 1)])
def test_a_root_that_keeps_stalling_says_who_is_late(for_s, awake_s):
    job = TimedJob(arrival_timeout_s=10)
    job.stall(0, FAULT_S - 10, for_s, awake_s)
    job.network.at(FAULT_S, partial(setattr, job.clients[2], "is_late", True))
    assert last_failure_s(job) < 10 + 3 * (for_s + awake_s)
    assert all(client.failure.startswith("late: rank 2 ") for client in job.clients)


@pytest.mark.parametrize("gap_s", [0.1, 4])
def test_restarts_do_not_start_the_arrival_timeout_again(gap_s):
    job = TimedJob(arrival_timeout_s=30)
    job.network.at(FAULT_S, partial(setattr, job.clients[4], "is_late", True))
    for index in range(3):
        job.restart(index, FAULT_S + 5 + 8 * index, gap_s)
    assert 29 < last_failure_s(job) < 31
    assert job.membership.generation == 3
    assert all(client.failure.startswith("late: rank 4 ") for client in job.clients)


@pytest.mark.parametrize("pause_s", [0, 8])
def test_restarts_in_a_row_fail_no_call_that_waits_for_a_late_rank(pause_s):
    job = TimedJob()
    job.network.at(FAULT_S - 9, partial(setattr, job.clients[4], "is_late", True))
    job.stall(0, FAULT_S - 7, pause_s)
    for turn in range(10):
        job.restart(1 + turn % 3, FAULT_S + 5 * turn, 2)
    assert not job.run(FAULT_S + 80)
    assert job.membership.generation == 10


def test_a_rank_that_calls_while_an_agent_restarts_is_not_late():
    job, late = (job := TimedJob(arrival_timeout_s=30)), job.clients[4]
    job.network.at(FAULT_S, partial(setattr, late, "is_late", True))
    job.restart(1, FAULT_S + 25, 10)
    job.network.at(FAULT_S + 28, partial(setattr, late, "is_late", False))
    assert not job.run(FAULT_S + 60)


@pytest.mark.parametrize("gap_s", [1, 12, 20])
@pytest.mark.parametrize("victim", [0, 4])
def test_a_host_that_is_cut_off_during_a_restart_is_timed_from_then(victim, gap_s):
    job = TimedJob()
    job.restart(3, FAULT_S - 1, gap_s)
    job.network.at(FAULT_S, partial(cut_off, job, victim))
    assert last_failure_s(job) < 30
    assert job.membership.generation == 1 and f"h{victim}" in job.clients[1].failure


@pytest.mark.parametrize("gap_s", [1, 12, 17])
def test_a_restart_does_not_give_a_slowed_step_more_time(gap_s):
    job = TimedJob(block=1 << 16)  # planned for 1 s
    job.network.run(FAULT_S - 1)
    job.network.run(FAULT_S + 1, lambda: any(c.member.step for c in job.clients[:1]))
    slow_down(job, 4, 0.01)
    slowed_s = job.network.now
    job.restart(2, slowed_s + 1, gap_s)
    assert FAULT_S + last_failure_s(job) < slowed_s + 30
    assert job.membership.generation == 1 and "too slow" in job.clients[1].failure


def test_a_rank_that_gives_up_early_to_mark_its_outputs_passes_on_the_lost_host():
    job, causes = TimedJob(), []
    job.clients[1].deadline.cleaning_s = 8
    job.clients[1].give_up = lambda _: job.hosts[1].post(leave, job.hosts[1].node)
    job.clients[2].failed = lambda *fields: causes.append(fields[-1])

    def leave():
        job.clients[1].group.leave(job.clients[1], "gave up", cause=Cause("slow"))

    job.network.at(FAULT_S, partial(freeze_host, job, 0))
    job.run(FAULT_S + 30)
    assert [(cause.kind, cause.hosts) for cause in causes] == [("silent", ("h0",))]


def test_a_rank_that_gives_up_early_to_mark_its_outputs_passes_on_the_culprit():
    job, causes = TimedJob(block=1 << 16), []
    job.clients[1].deadline.cleaning_s = 8
    job.clients[1].give_up = lambda _: job.hosts[1].post(leave, job.hosts[1].node)
    job.clients[2].failed = lambda *fields: causes.append(fields[-1])

    def leave():
        job.clients[1].group.leave(job.clients[1], "gave up", cause=job.clients[1].deadline.cause)

    job.network.at(FAULT_S, partial(drop_large_packets, job, 3))
    job.run(FAULT_S + 40)
    assert [(cause.kind, cause.hosts) for cause in causes] == [("slow", ("h3",))]


@pytest.mark.parametrize("pause_s", [8, 14])
def test_a_pause_that_is_over_is_no_deadline_after_a_restart(pause_s):
    job = TimedJob()
    job.network.at(FAULT_S - 2, partial(setattr, job.clients[4], "is_late", True))
    job.stall(0, FAULT_S, pause_s)
    job.restart(3, FAULT_S + 1, 1)
    assert not job.run(FAULT_S + 80)
    assert job.membership.generation == 1


@pytest.mark.parametrize("after_s", [0, 0.3, 1, 3])
@pytest.mark.parametrize("paused", [0, 4])
def test_a_pause_just_after_a_restart_costs_only_time(paused, after_s):
    job = TimedJob()
    job.restart(3, FAULT_S, 1)
    job.network.run(100, lambda: job.membership.generation)
    job.stall(paused, job.network.now + after_s, 14.5)
    assert not job.run(FAULT_S + 60)


@pytest.mark.parametrize(("first", "second"), [(3, 0), (0, 3), (3, 2)])
@pytest.mark.parametrize("offset_s", [0, 0.3, 0.6])
def test_two_pauses_that_overlap_cost_only_time(first, second, offset_s):
    job = TimedJob()
    job.stall(first, FAULT_S + offset_s, 14)
    job.stall(second, FAULT_S + offset_s + 13, 14)
    assert not job.run(FAULT_S + 60)


@pytest.mark.parametrize(("first", "second"), [(3, 0), (0, 3), (3, 2)])
@pytest.mark.parametrize("offset_s", [0, 0.3, 0.6])
@pytest.mark.parametrize(("for_s", "then_s"), [(14.9, 14.9), (14.9, 12.2), (12.2, 14.9)])
def test_they_may_last_27_seconds_in_all(first, second, offset_s, for_s, then_s):
    job = TimedJob()
    job.stall(first, FAULT_S + offset_s, for_s)
    job.stall(second, FAULT_S + offset_s + 27 - then_s, then_s)
    assert not job.run(FAULT_S + 60)


def errors_of_two_cuts(first: int, second: int, then_s: float, for_s: float) -> list[str]:
    job = TimedJob()
    for index, from_s in (first, FAULT_S), (second, FAULT_S + then_s):
        job.network.at(from_s, partial(cut_off, job, index))
        job.network.at(from_s + for_s, partial(slow_down, job, index, 1))
    return [client.failure for client in job.run(FAULT_S + 60)]


def test_two_members_short_cuts_that_overlap_cost_only_time():
    assert not errors_of_two_cuts(3, 2, 11, 12)


@pytest.mark.parametrize(("first", "second"), [(0, 2), (2, 0)])
def test_so_do_shorter_ones_of_a_member_and_the_root(first, second):
    assert not errors_of_two_cuts(first, second, 10, 11)


@pytest.mark.parametrize(("first", "second"), [(0, 2), (2, 0)])
def test_two_short_cuts_that_overlap_cost_only_time_too(first, second):
    require(not errors_of_two_cuts(first, second, 11, 12), "the call failed")


@pytest.mark.parametrize(("first", "second"), [(0, 2), (2, 0)])
def test_two_cuts_may_last_26_seconds_in_all(first, second):
    assert not errors_of_two_cuts(first, second, 11.5, 14.5)


@pytest.mark.parametrize("back_s", [5, 12, 19])
def test_a_members_own_cut_does_not_hide_that_the_root_is_lost(back_s):
    job = TimedJob().allow(300)
    job.network.at(FAULT_S, partial(freeze_host, job, 0))
    job.network.at(FAULT_S, partial(cut_off, job, 2))
    job.network.at(FAULT_S + back_s, partial(slow_down, job, 2, 1))
    assert last_failure_s(job) < 30
    assert all("h0" in client.failure for client in job.clients[1:])
    assert all(job.clients[i].failed_s < FAULT_S + 24 for i in (1, 3, 4))


def test_a_host_that_is_lost_while_the_root_is_cut_off_is_named_in_time():
    job = TimedJob()
    job.network.at(FAULT_S, partial(freeze_host, job, 2))
    job.network.at(FAULT_S, partial(cut_off, job, 0))
    job.network.at(FAULT_S + 14, partial(slow_down, job, 0, 1))
    assert last_failure_s(job) < 29
    assert all("h2" in job.clients[i].failure for i in (0, 1, 3, 4))


@pytest.mark.parametrize("at_s", [0.05, 0.3, 0.8])
@pytest.mark.parametrize("then_s", [14.9, 17.9])
def test_a_root_that_pauses_later_does_not_hide_the_host_that_froze(at_s, then_s):
    job = LongCall(1)
    job.at(at_s, freeze_host, 3)
    job.pause(0, at_s + then_s, 40)
    job.errors()
    assert all("h3" in job.clients[i].failure for i in (1, 2, 4))


def test_two_pauses_of_nearly_fifteen_seconds_each_fail_a_call_in_time():
    job = TimedJob()
    job.stall(3, FAULT_S, 14.9)
    job.stall(0, FAULT_S + 14.8, 14.9)
    require_a_timely_error(job, FAULT_S + 30.5)  # ranks call up to 0.5 s after a commit


@still_open(
    "until they end, they look like two hosts that are gone",
    "^the call failed.*h3.*gave no sign of life",
)
def test_two_pauses_of_nearly_fifteen_seconds_each():
    job = TimedJob().allow(60)
    job.stall(3, FAULT_S, 14.9)
    job.stall(0, FAULT_S + 14.8, 14.9)
    require_success(job, FAULT_S + 60)


@pytest.mark.parametrize("fault", ["stall", "cut"])
def test_a_rank_that_called_in_time_behind_a_silent_agent_is_not_late(fault):
    job, rank = (job := TimedJob(arrival_timeout_s=30)), job.clients[2]
    network = job.network
    network.at(FAULT_S, partial(setattr, rank, "is_late", True))
    network.at(FAULT_S + 20, partial(setattr, rank, "is_late", False))
    network.at(FAULT_S + 20, rank._call)
    if fault == "stall":
        job.stall(2, FAULT_S + 19, 13)
    else:
        network.at(FAULT_S + 19, partial(cut_off, job, 2))
        network.at(FAULT_S + 32, partial(slow_down, job, 2, 1))
    assert not job.run(FAULT_S + 60)


def test_a_late_rank_is_named_though_its_agents_answers_are_lost():
    job = TimedJob(arrival_timeout_s=10)
    job.network.drops = lambda _, message, __: type(message) is Absence
    job.network.at(FAULT_S, partial(setattr, job.clients[2], "is_late", True))
    assert last_failure_s(job) < 16
    assert all(client.failure.startswith("late: rank 2 ") for client in job.clients)


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("fate", ["dead", "frozen", "alive"])
def test_a_replacement_does_not_stand_in_for_a_rank_in_an_older_subgroup(fate, victim):
    parent, job = late_subgroup(victim)
    network, node, old = job.network, job.hosts[victim].node, parent.clients[victim]
    network.run(100)
    if fate == "dead":
        old.exit()
    elif fate == "frozen":
        freeze_rank(parent, victim)
    network.run(102)
    launch = launch_of(parent.membership)
    node.services.processes.replace(launch, [victim], 1)
    node.services.processes.attach(Mock(silent_s=lambda: 0.0), launch, [victim])
    errors = finish(job)
    assert all(f"rank {victim} on host h{victim}" in error for error in errors)
    assert all(("no sign of life" in error) == (fate != "alive") for error in errors)
    assert (network.now < 130) == (fate != "alive")


def test_a_trouble_told_of_a_step_that_has_committed_fails_no_later_one():
    job = stepping(steps=2)
    network, member = job.network, job.clients[3].member
    for client in job.clients:
        client._call_soon = partial(client.host.after, 30 + 2 * client.ranks[0], client._call)
    network.run(100, lambda: member.step)
    late = member._status()
    network.run(5)
    assert job.steps[0].decided and type(late) is Status
    late.serial, late.trouble = next(job.hosts[3].node.site.serials), Trouble(-7, 24, "stale")
    job.clients[0].group.on_message(late, job.hosts[0].now())
    assert not any(finish(job))


@pytest.mark.parametrize("share", [0.1, 0.4, 0.7, 0.9])
@pytest.mark.parametrize("factor", [0.01, 0.02, 0.03])
def test_a_call_of_two_steps_finishes_or_fails_within_thirty_seconds_of_slowing(share, factor):
    errors, after_s = slowed_call_of_two_steps(share, factor)
    assert not any(errors) or after_s < 30


def test_one_whose_second_step_would_pass_its_limit_fails_in_its_first():
    errors, after_s = slowed_call_of_two_steps(0.7, 0.02)
    assert all("too slow" in error for error in errors) and after_s < 30


@pytest.mark.parametrize("factor", [0.08, 0.09])
@also_at_the_default
def test_a_trunk_that_keeps_both_steps_inside_their_limits_fails_neither(factor):
    errors, after_s = slowed_call_of_two_steps(0, factor, across_a_trunk(), 4, queue_kib=256)
    assert not any(errors) and after_s > 55


@also_at_the_default
def test_nor_does_one_with_a_short_queue():
    for factor in 0.08, 0.09:
        errors, _ = slowed_call_of_two_steps(0, factor, across_a_trunk(), 4)
        require(not any(errors), f"it failed inside its limit: {errors}")


@pytest.mark.parametrize(("timeout_s", "words"), [(30, "too long"), (40, "too slow")])
def test_a_long_call_across_a_crawling_trunk_fails_in_time(timeout_s, words):
    job = start(two_racks(GBPS), "all-to-all", 1_190_000).allow(timeout_s)  # planned for 19 s
    job.network.queue_bytes = 16 << 10
    slow_down(job, 4, 0.035)
    assert all(words in error for error in finish(job))
    require(job.network.now < timeout_s, f"the error came late, after {job.network.now:.1f} s")


def two_racks(trunk_gbps: float) -> Topology:
    """The trunk is the last link."""
    hosts = tuple(Host(f"h{n}") for n in range(4))
    ports = (Link(host.name, "aabb"[n], GBPS, 100) for n, host in enumerate(hosts))
    return Topology(hosts, (*ports, Link("a", "b", trunk_gbps, 100)), (Switch("a"), Switch("b")))


def across_a_trunk() -> Job:
    """Planned for 2.4 s. The trunk is as full as the ports."""
    return start(two_racks(GBPS * 4 / 3), "all-to-all", 200_000, steps=3).allow(2 * ample_s(2.4))


def slowed_call_of_two_steps(
    share: float, factor: float, job: Job | None = None, cable: int = 2, queue_kib: int = 64
) -> tuple[list[str], float]:
    job = job or start(star(), "all-to-all", 90_000, steps=3)  # planned for 1.1 s
    job.network.queue_bytes = queue_kib << 10
    for client in job.clients:
        client.tamper = lambda calls: [setattr(c, "leads", c.step == 1) or c for c in calls]
    job.network.run(100, lambda: 1 in job.steps)
    slowed_s = job.network.now + 1.1 * share
    job.network.at(slowed_s, partial(slow_down, job, cable, factor))
    return finish(job), job.network.now - slowed_s


@with_any_luck
def test_a_call_that_slows_near_the_end_of_its_first_step_keeps_the_thirty_seconds():
    test_a_call_of_two_steps_finishes_or_fails_within_thirty_seconds_of_slowing(0.9, 0.02)


@pytest.mark.parametrize("seed", [None, 2, 6, 7])
@pytest.mark.parametrize("victim", [0, 2])
def test_a_slowed_step_that_loses_a_host_fails_within_thirty_seconds_of_slowing(victim, seed):
    job = start(star(), "all-to-all", 170_000)  # planned for 2 s, and slowed to 35 s
    if seed:
        job.network.random.seed(seed)
    job.network.queue_bytes = 64 << 10
    slow_down(job, 3, 0.075)
    job.network.at(24, partial(freeze_whole_host, job, victim))
    assert f"h{victim}" in finish(job)[1]
    assert job.network.now < 30


@pytest.mark.parametrize(("victim", "at_s", "seed"), [(2, 29.5, None), (0, 24, 13)])
@with_any_luck
def test_so_does_one_that_loses_it_just_before_they_end(victim, at_s, seed):
    """In the second, the root's last words reach the slow host late."""
    job = start(star(), "all-to-all", 170_000)
    if seed:
        job.network.random.seed(seed)
    job.network.queue_bytes = 64 << 10
    slow_down(job, 3, 0.075)
    job.network.at(at_s, partial(freeze_whole_host, job, victim))
    finish(job)
    assert job.network.now < at_s + 30
    require(job.network.now < 30, "the error came late")


@pytest.mark.parametrize(("factor", "queue_bytes"), [(0.0264, 64 << 10), (0.0173, 64 << 10)])
def test_a_step_that_starves_a_connection_fails_within_thirty_seconds(factor, queue_bytes):
    job = start(star(), "all-to-all", 90_000)
    job.network.queue_bytes = queue_bytes
    job.network.at(0.7, partial(slow_down, job, 3, factor))
    assert not any(finish(job)) or job.network.now < 30.7


def test_a_blamed_host_behind_a_full_queue_is_told_again():
    assert run_timed(138) == "failed in time"


@also_at_the_default
def test_a_pause_costs_only_time_in_a_long_step_that_has_not_slowed():
    job = start(star().slowed(100), "all-to-all", 1 << 15).allow(ample_s(40))  # planned for 40 s
    stall(job, 2, 20 - STEPPING_S, 34 - STEPPING_S)
    assert not any(finish(job))


def test_a_pause_costs_a_root_little_for_each_idle_group(monkeypatch):
    world, groups = stepping(steps=0), 100
    network = world.network
    for number in range(groups):
        Job(network, 0, None, group=f"world/0.{number}")
    network.run(STEPPING_S)
    pongs, looks, assess = [], [], Watch._assess
    monkeypatch.setattr(Watch, "_assess", lambda *both: looks.append(1) or assess(*both))
    network.drops = lambda _, message, __: pongs.append(type(message) is Pong)
    stall(world, 4, 0, 5)
    network.run(STEPPING_S + 10)
    assert sum(pongs) < groups and len(looks) < 15 * groups


def test_a_root_that_is_cut_off_calls_no_other_host_dead():
    job = TimedJob()
    job.network.at(FAULT_S, partial(cut_off, job, 0))
    assert last_failure_s(job) < 30
    assert "was cut off from most of the group" in job.clients[0].failure
    assert all("h0" in client.failure for client in job.clients)
    assert "dead" not in job.clients[0].failure


def test_a_pause_that_begins_late_in_a_restart_costs_no_error():
    job = TimedJob()
    job.restart(3, FAULT_S, 15)
    job.stall(1, FAULT_S + 14, 14)
    assert not job.run(FAULT_S + 80)


@pytest.mark.parametrize(("restarted", "paused"), [(3, 1), (0, 1)])
@also_at_the_default
def test_nor_does_a_long_one_if_the_resumption_had_found_its_host_in_reach(restarted, paused):
    job = LongCall(6, is_ample=True)
    job.restart(restarted, job.began_s, 20)
    job.network.run(job.began_s + 10, lambda: job.clients[paused].resume_by_s < inf)
    stopped_s = job.network.now
    job.contact_s = stopped_s + 18
    job.stall(paused, stopped_s + 19.5, 14.5)
    assert not job.run(stopped_s + 80)
    assert job.membership.generation == 1 and job.stalls[0][1] < job.network.now


@pytest.mark.parametrize(("restarted", "paused"), [(3, 1), (0, 1)])
def test_a_short_call_has_no_time_for_both(restarted, paused):
    job = TimedJob()
    job.restart(restarted, FAULT_S, 20)
    job.contact_s = FAULT_S + 18
    job.stall(paused, FAULT_S + 19.5, 14.5)
    assert 28 < last_failure_s(job) < 30


@pytest.mark.parametrize("restarted", [0, 3])
def test_that_says_nothing_of_the_host_whose_agent_was_away(restarted):
    job = TimedJob()
    job.restart(restarted, FAULT_S - 1, 20)
    job.contact_s = FAULT_S + 18
    job.network.at(FAULT_S, partial(cut_off, job, restarted))
    assert last_failure_s(job) < 30


def test_a_pause_of_the_restarted_host_as_a_long_restart_ends_fails_a_call_in_time():
    job = TimedJob()
    job.restart(3, FAULT_S, 20)
    job.contact_s = FAULT_S + 18
    job.network.run(100, lambda: job.membership.generation)
    job.stall(3, job.network.now, 14.5)
    require_a_timely_error(job, FAULT_S + 30.5)


def test_a_pause_of_the_restarted_host_as_a_long_restart_ends_costs_no_error():
    job = TimedJob().allow(60)
    job.restart(3, FAULT_S, 20)
    job.contact_s = FAULT_S + 18
    job.network.run(100, lambda: job.membership.generation)
    job.stall(3, job.network.now, 14.5)
    require(not job.run(FAULT_S + 80), "the call failed")


def cut_in_a_restart_and_then_a_stall(after_s: float) -> None:
    job = LongCall(6, is_ample=True)
    job.restart(3, job.began_s, 20)
    job.network.run(job.began_s + 10, lambda: job.clients[1].resume_by_s < inf)
    cut_off(job, 3)
    cut_s = job.network.now
    job.contact_s = cut_s + 18
    job.network.run(cut_s + 60, lambda: job.membership.generation)
    job.stall(1, job.network.now + after_s, 60)
    failed = job.run(cut_s + 80)
    assert len(failed) == len(job.clients)
    require(all(client.failed_s < cut_s + 30 for client in failed), "the error came late")


@pytest.mark.parametrize("after_s", [1, 4])
def test_a_cut_during_a_restart_is_timed_from_then_though_a_ranks_own_agent_stalls(after_s):
    cut_in_a_restart_and_then_a_stall(after_s)


@still_open("that rank cannot tell it from a pause after a healthy restart", "^the error came late")
def test_so_it_is_if_that_agent_stalls_as_the_group_resumes():
    cut_in_a_restart_and_then_a_stall(0)


def test_a_rolling_restart_does_not_put_off_the_arrival_timeout():
    job = TimedJob(arrival_timeout_s=10)
    job.network.at(FAULT_S, partial(setattr, job.clients[4], "is_late", True))
    for turn in range(24):
        job.restart(turn % 4, FAULT_S + 1 + 2.5 * turn, 0.5)
    assert last_failure_s(job) < 30


@also_at_the_default
def test_a_restart_that_is_over_does_not_make_a_later_pause_fatal():
    job = TimedJob(block=1 << 18).allow(ample_s(4))  # planned for 4 s
    job.network.run(FAULT_S - 1)
    job.network.run(FAULT_S + 5, lambda: any(c.member.step for c in job.clients[:1]))
    began_s = job.network.now
    job.restart(1, began_s + 0.2, 8)
    job.stall(3, began_s + 14, 14)
    assert not job.run(began_s + 45)
