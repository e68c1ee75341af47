"""A trouble that is over fails no call, and restarts in a row put off no error."""

from __future__ import annotations

from dataclasses import replace
from functools import partial

import pytest

from tests.open_bugs import still_open
from tests.simulation.crawling import run_crawling, slow_port
from tests.simulation.default_timeout import (
    also_at_the_default,
    require_a_timely_error,
    require_success,
    require_the_rule,
)
from tests.simulation.healing import LongCall, crawl, run_healing
from tests.simulation.job import Job, Version, ample_s, require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_deadlines import cut_off, drop_large_packets, slow_down
from tests.simulation.test_promises import finish, star, start
from tests.simulation.timed import freeze_host
from timeweave.plan.api import plan
from timeweave.protocol.exchange.step import Step


@pytest.mark.parametrize("paused", [0, 2])
@also_at_the_default
def test_a_short_pause_over_the_29th_second_costs_a_slowed_step_only_time(paused):
    job = LongCall(6, is_ample=True)
    job.at(0, slow_down, 3, 0.16)
    job.pause(paused, 24, 8)
    assert not job.errors()


@pytest.mark.parametrize("paused", [0, 2])
@also_at_the_default
def test_so_does_a_second_pause_in_a_long_step(paused):
    job = LongCall(6, is_ample=True)
    job.pause(3, 1, 14)
    job.pause(paused, 18, 14)
    assert not job.errors()


@also_at_the_default
def test_two_pauses_late_in_a_long_step_cost_only_time():
    job = LongCall(8, is_ample=True)
    job.pause(1, 6.5, 12.5)
    job.pause(2, 18, 12.5)
    assert not job.errors()


@pytest.mark.parametrize("lost", [0, 2])
def test_a_pause_that_runs_into_a_loss_fails_it_within_thirty_seconds_of_the_pause(lost):
    job = LongCall(8)
    job.pause(1, 6.5, 12.5)
    job.at(18, freeze_host, lost)
    assert 20 < job.errors()[-1][0] < 6.5 + 30


def test_hosts_that_are_lost_in_a_slowed_step_are_named_as_silent():
    job = LongCall(2, queue_kib=32)
    job.at(0, slow_down, 1, 0.04)
    for lost in 3, 4:
        job.at(12, freeze_host, lost)
    job.errors()
    assert job.clients[0].failure.startswith("host h3 (rank 3), host h4 (rank 4) fell silent")
    assert job.clients[0].blamed == ("h3", "h4")


def test_so_are_those_whose_last_words_came_late():
    job = LongCall(2)
    for lost in 3, 4:
        job.at(0, slow_down, lost, 0.025)
        job.at(4, cut_off, lost)
    job.errors()
    assert "gave no sign of life" in job.clients[0].failure


@pytest.mark.parametrize("paused", [0, 2])
@also_at_the_default
def test_a_port_that_has_healed_does_not_make_a_pause_in_the_next_step_fatal(paused):
    job = LongCall(2, steps=2, is_ample=True)
    job.slow(3, 0, 13, 0.04)
    job.network.run(job.began_s + 30, lambda: 2 in job.moved_s)
    job.stall(paused, job.network.now + 1, 13)
    assert not job.errors()


@pytest.mark.parametrize(("gap_s", "apart_s"), [(0.5, 0), (1, 2), (5, 0.5)])
def test_a_rolling_restart_does_not_give_a_slowed_step_more_time(gap_s, apart_s):
    job = LongCall(1)
    job.at(0, crawl, 3)
    job.roll(1, 15, gap_s, apart_s)
    errors = job.errors()
    assert errors[-1][0] < 30 and any("too slow" in error for _, error in errors)


def test_a_new_plan_that_allows_for_a_slow_link_does_not_lift_the_limit():
    job = LongCall(1)
    job.at(0, slow_down, 3, 0.04)
    slowed = plan(replace(job.workload, topology=job.workload.topology.slowed(25)))[0]
    job.at(1, lambda _: job.network.controller.publish(Version(slowed, "slowed")))
    job.restart(1, job.began_s + 1, 1)
    job.network.run(job.began_s + 20, lambda: job.membership.generation)
    job.network.run(
        job.network.now + 20,
        lambda: job.clients[0].group and job.clients[0].group.root.round.own_planned_s,
    )
    job.network.run(job.network.now + 1)
    assert job.clients[0].group.root.round.own_planned_s > 20
    errors = job.errors()
    assert len(errors) == 5 and all(at_s < 30 and "too slow" in error for at_s, error in errors)


@pytest.mark.parametrize("slowed", [0, 2])
def test_a_queue_that_has_drained_takes_no_time_from_a_pause(slowed):
    job = LongCall(2, queue_kib=64)
    job.at(0, slow_down, slowed, 0.02)
    job.at(9, slow_down, slowed, 1)
    job.pause(slowed, 8, 14)
    assert not job.errors()


@pytest.mark.parametrize("factor", [0.01, 0.014, 0.02])
@pytest.mark.parametrize("slowed", [0, 2])
def test_hosts_that_no_verdict_can_reach_in_time_keep_the_deadline_themselves(slowed, factor):
    job = LongCall(2, queue_kib=256)
    job.at(0.5, slow_down, slowed, factor)
    errors = job.errors()
    assert len(errors) == 5 and errors[-1][0] < 30.5


@pytest.mark.parametrize("at_s", [15, 19, 20, 22])
def test_a_step_that_was_set_to_finish_keeps_its_date_through_a_restart(at_s):
    job = LongCall(2)
    job.at(0, slow_down, 2, 0.055)
    job.restart(1, job.began_s + at_s, 1)
    assert all(after_s < 30 for after_s, _ in job.errors())


@pytest.mark.parametrize("paused", [0, 2])
@also_at_the_default
def test_a_port_that_healed_during_a_restart_does_not_make_a_later_pause_fatal(paused):
    job = LongCall(6, is_ample=True)
    job.slow(3, 0, 15, 0.02)
    job.restart(3, job.began_s + 10, 4)
    job.network.run(job.began_s + 30, lambda: job.membership.generation)
    job.stall(paused, job.network.now + 2.5, 12)
    assert not job.errors()


@also_at_the_default
def test_a_connection_that_starves_in_a_slow_step_has_its_turn(monkeypatch):
    job, real = LongCall(4, is_ample=True), Step.deaf_peers
    job.at(0, slow_down, 3, 0.09)

    def starving(step, for_s):
        starved_s = job.network.now - job.began_s - 14
        own = job.clients[1]
        is_starved = starved_s > for_s and not own.failure and step is own.member.step
        return {3: starved_s} if is_starved else real(step, for_s)

    monkeypatch.setattr(Step, "deaf_peers", starving)
    assert not job.errors() and job.network.now > job.began_s + 40


def test_a_call_of_two_steps_behind_a_crawling_port_fails_in_time():
    for seed, slowed, factor, at_s in (9, 2, 0.018, 3), (3, 2, 0.02, 3), (1, 0, 0.012, 3.1):
        job = LongCall(3, seed, steps=2, queue_kib=256)
        job.at(at_s, slow_down, slowed, factor)
        assert all(after_s < at_s + 30 for after_s, _ in job.errors())


@pytest.mark.parametrize("seed", [0, 27, 28, 53, 78, 85, 216, 246])
@pytest.mark.parametrize("is_ample", [True, False])
def test_so_does_one_behind_a_port_that_crawls_one_way_unless_it_can_finish(seed, is_ample):
    run_crawling(seed, is_ample)


@also_at_the_default
def test_a_rerun_is_not_judged_by_a_host_that_is_due_little(monkeypatch):
    """Its one small frame has its turn last."""
    job, real = LongCall(2, is_ample=True), Step.progress.fget

    def is_quiet(step):
        return not job.clients[4].failure and step is job.clients[4].group.member.step

    due = property(lambda step: 1000 if is_quiet(step) else 1 << 20)
    monkeypatch.setattr(Step, "due_bytes", due, raising=False)
    monkeypatch.setattr(Step, "progress", property(lambda step: real(step) * (not is_quiet(step))))
    job.at(0, slow_down, 2, 0.12)
    job.restart(1, job.began_s + 8, 1)
    assert not job.errors()


@also_at_the_default
def test_calls_that_share_a_port_have_its_time_between_them():
    first = start(star(3), "all-to-all", 190_000)  # planned for 1.6 s
    jobs = [first, *(Job(first.network, 1, first._shape, group=f"world/0.{n}") for n in range(25))]
    jobs = [job.allow(ample_s(1.6 * len(jobs))) for job in jobs]
    assert not any(error for job in jobs for error in finish(job))
    assert first.network.now > 38


def test_nor_does_their_slow_pace_hide_a_host_that_frames_do_not_reach():
    first = start(star(4), "all-to-all", 800_000)  # planned for 10 s
    network = first.network
    jobs = [first, *(Job(network, 1, first._shape, group=f"world/0.{n}") for n in range(4))]
    network.at(10, partial(drop_large_packets, first, 3))
    assert all(error for job in jobs for error in finish(job))
    assert network.now < 40


def short_of_processor_time(job: LongCall) -> LongCall:
    free_s = dict.fromkeys(job.hosts, 0.0)

    def push_slowly(host, push, handle, data):
        free_s[host] = max(free_s[host], job.network.now) + 0.25
        host.after(
            free_s[host] - job.network.now, lambda: handle in host.ends and push(handle, data)
        )

    for host in job.hosts:
        host.pump.push = partial(push_slowly, host, host.pump.push)
    return job


def test_a_step_whose_agents_are_short_of_processor_time_fails_in_time():
    job = short_of_processor_time(LongCall(1))
    require_a_timely_error(job, job.began_s + 30)


@still_open("its answers wait behind its frames, which looks like a cut", "got no data through")
def test_with_time_for_it_such_a_step_is_left_to_finish():
    require(not (errors := short_of_processor_time(LongCall(1).allow(300)).errors()), str(errors))


@also_at_the_default
def test_a_rolling_restart_fails_no_step_that_is_too_long_to_end_between_two():
    job = LongCall(10, is_ample=True)
    job.roll(1, 8, 1, 1)
    assert not job.errors()


@pytest.mark.parametrize("seed", range(20))
def test_no_story_of_troubles_that_pass_breaks_a_promise(seed):
    run_healing(seed)


@also_at_the_default
def test_nor_do_two_pauses_in_a_call_of_two_steps():
    run_healing(6)


@also_at_the_default
@with_any_luck
def test_two_pauses_of_12_s_that_are_under_a_second_apart_cost_only_time():
    job = LongCall(4, seed=5, is_ample=True)
    job.pause(2, 3.36, 12)
    job.pause(2, 15.96, 12)
    require(not job.errors(), "the call failed")


def pause_just_after_a_long_restart(is_ample: bool) -> LongCall:
    job = LongCall(4, seed=34, is_ample=is_ample)
    job.slow(4, 0, 8, 0.02)
    job.restart(0, job.began_s + 4, 7)
    job.network.run(job.began_s + 60, lambda: job.membership.generation)
    job.stall(1, job.network.now + 0.5, 12)
    return job


@still_open(
    "the proof that all have resumed waits behind the first frames",
    "^the call failed.*(its agent|not every host and rank answered)",
)
@with_any_luck
def test_a_pause_just_after_a_long_restart_costs_only_time():
    job = pause_just_after_a_long_restart(is_ample=True)
    require_success(job, job.began_s + 400)
    assert not job.running


@pytest.mark.parametrize("is_ample", [True, False])
def test_a_pause_just_after_a_long_restart_costs_only_time_or_fails_a_call_in_time(is_ample):
    """The moment between the two may be too short to show every host to be alive."""
    job = pause_just_after_a_long_restart(is_ample)
    assert all(after_s < 4 + 30 for after_s, _ in job.errors())
    require_the_rule(job)


def test_a_senders_own_pause_does_not_put_off_the_error_of_a_host_that_frames_do_not_reach():
    job = LongCall(6, is_ample=True)
    job.at(0, drop_large_packets, 3)
    for sender in 0, 1, 2, 4:
        job.pause(sender, 3, 8)
    assert job.errors()[-1][0] < 32


def test_a_host_behind_a_queue_of_8_s_hears_in_time_after_a_long_restart():
    job = LongCall(2, seed=21, queue_kib=160)
    job.at(0, crawl, 3)
    job.restart(2, job.began_s + 3.8, 16.8)
    require(job.errors()[-1][0] <= 30, "the error came late")


def test_a_step_behind_a_slow_port_with_a_short_queue_does_not_fail_late():
    job = LongCall(2, seed=15, queue_kib=16)
    job.at(0.8, slow_down, 0, 0.045)
    require_a_timely_error(job, job.began_s + 30)


@also_at_the_default
def test_a_dip_of_one_sender_fails_no_long_call_before_22_s():
    job = LongCall(12, queue_kib=32, is_ample=True)
    job.at(9, slow_port, 2, (0,), 0.015)
    job.at(9 + 21, slow_port, 2, (0,), 1)
    require(not job.errors(), "it failed while the dip lasted")


@still_open(
    "probes begin only once the senders have woken", "^the error came late.*no data through"
)
def test_a_host_that_frames_do_not_reach_is_reported_in_30_s_though_its_senders_pause():
    job = LongCall(6, is_ample=True)
    job.at(0, drop_large_packets, 3)
    for sender in 0, 1, 2, 4:
        job.pause(sender, 9, 13)
    after_s, error = job.errors()[-1]
    require(after_s < 30, f"the error came late, after {after_s:.0f} s: {error}")
