"""Whatever follows a fault, the error comes within 30 s of it."""

from dataclasses import replace
from functools import partial
from math import inf

import pytest

from tests.simulation import test_deadlines
from tests.simulation.crawling import slow_port
from tests.simulation.default_timeout import also_at_the_default, require_the_rule
from tests.simulation.healing import LongCall, crawl
from tests.simulation.job import Version, require
from tests.simulation.test_deadlines import cut_off, drop_large_packets, freeze_rank, slow_down
from tests.simulation.test_promises import finish, line, start
from tests.simulation.timed import freeze_host
from timeweave.plan.api import plan


def last_error_s(job: LongCall) -> float:
    """Of the ranks that are not frozen."""
    job.run(job.began_s + 1000)
    alive = [client for client in job.clients if client.frozen_s == inf]
    assert all(client.failure for client in alive)
    return max(client.failed_s for client in alive) - job.began_s


def test_a_short_call_stays_short_on_a_plan_that_allows_for_its_slow_port():
    job = LongCall(1, queue_kib=32)
    job.at(0, slow_down, 3, 0.05)
    slowed = plan(replace(job.workload, topology=job.workload.topology.slowed(20)))[0]
    job.at(1, lambda _: job.network.controller.publish(Version(slowed, "slowed")))
    job.restart(1, job.began_s + 4, 18)
    assert last_error_s(job) < 30


@pytest.mark.parametrize(
    ("planned_s", "slowed", "factor", "restarted", "at_s", "gap_s"),
    [(2, 0, 0.031, 3, 0.2, 17), (2, 2, 0.016, 4, 0.1, 19), (4, 2, 0.026, 0, 4.4, 14)],
)
@pytest.mark.parametrize("seed", range(4))
def test_a_long_restart_gives_a_crawling_step_no_more_time(
    seed, planned_s, slowed, factor, restarted, at_s, gap_s
):
    job = LongCall(planned_s, seed, queue_kib=32)
    job.at(0, slow_down, slowed, factor)
    job.restart(restarted, job.began_s + at_s, gap_s)
    assert last_error_s(job) < 30


@pytest.mark.parametrize(
    ("planned_s", "fault", "paused_s", "woke_s", "loss"),
    [
        (8, crawl, 7.2, 24.1, freeze_host),
        (8, crawl, 6.6, 25.2, cut_off),
        (4, crawl, 3.7, 15.5, cut_off),
        (2, drop_large_packets, 3.4, 14.1001, cut_off),
    ],
)
def test_a_root_that_pauses_and_is_then_lost_forgets_no_fault(
    planned_s, fault, paused_s, woke_s, loss
):
    job, at_s = LongCall(planned_s), 0.4 * planned_s
    job.at(at_s, fault, 3)
    job.pause(0, at_s + paused_s, woke_s - paused_s)
    job.at(at_s + woke_s + 0.1, loss, 0)
    assert last_error_s(job) < at_s + 30


@pytest.mark.parametrize(
    ("planned_s", "queue_kib", "slowed", "factor", "at_s"),
    [(3, 32, 2, 0.1, 20), (4, 128, 1, 0.085, 34), (6, 128, 0, 0.068, 65)],
)
@also_at_the_default
def test_a_port_that_slows_again_fails_a_slowed_step_in_time(
    planned_s, queue_kib, slowed, factor, at_s
):
    job = LongCall(planned_s, queue_kib=queue_kib, is_ample=True)
    job.at(0, slow_down, slowed, factor)
    job.at(at_s, crawl, slowed)
    assert at_s < last_error_s(job) < job.timeout_s
    require_the_rule(job)


@pytest.mark.parametrize("at_s", [30, 50], ids=["in the first step", "between two steps"])
@also_at_the_default
def test_a_port_that_slows_again_fails_a_call_of_two_steps_in_time(at_s):
    job = LongCall(4, steps=2, queue_kib=32, is_ample=True)
    job.at(0, slow_port, 3, (1,), 0.1)
    job.at(at_s, slow_port, 3, (1,), 0.02)
    assert len(job.errors(4000)) == 5
    require_the_rule(job)


def test_the_slow_start_of_a_second_step_is_no_second_slowing():
    job = LongCall(2, 31, steps=2, queue_kib=64)
    job.at(0.8, slow_down, 2, 0.063)
    assert all(after_s < 30.8 for after_s, _ in job.errors())


@pytest.mark.parametrize("paused", [0, 1, 3])
@also_at_the_default
def test_nor_is_a_pause(paused):
    job = LongCall(6, is_ample=True)
    job.at(0, slow_down, 1, 0.1)
    job.pause(paused, 34, 14.5)
    assert not job.errors()


@also_at_the_default
def test_a_step_behind_a_slow_sender_has_all_of_its_timeout_and_no_more():
    """Until the other hosts have sent all, the step looks well. Their end is no second fault."""
    job = LongCall(6, queue_kib=32, is_ample=True)
    job.at(0, slow_port, 2, (0,), 0.045)
    assert all(after_s > job.timeout_s - 6 for after_s, _ in job.errors(4000))
    assert not job.running
    require_the_rule(job)


def behind_paused_relays(
    fault, root_s: float, *pauses: tuple[int, float, float], at_s=10.0
) -> float:
    """Times count from the fault, at the end of a line. Returns when the relays' ranks fail."""
    job = start(line(4, 1 << 20), "all-to-all", 64, steps=1 << 30)
    job.skew_s, network = 0.5, job.network
    network.at(at_s, partial(fault, job, 3))
    network.at(at_s + root_s, partial(test_deadlines.freeze_host, job, 0))
    for index, from_s, until_s in pauses:
        network.at(at_s + from_s, job.hosts[index].pause)
        network.at(at_s + until_s, job.hosts[index].resume)
    finish(job)
    return max(client.failed_s for client in job.clients[1:3]) - at_s


def test_a_heartbeat_that_a_paused_relay_held_dates_no_fault_late():
    pauses = (1, 0.1, 13.6), (2, 8.3, 22.2)
    assert behind_paused_relays(test_deadlines.freeze_host, 10, *pauses) < 30


def test_nor_does_a_relay_that_pauses_just_after_a_rank_has_frozen():
    for tenths in range(100, 110):
        after_s = behind_paused_relays(freeze_rank, 9.8, (1, 1.98, 16.2), at_s=tenths / 10)
        require(after_s < 30, "the error came late")


def test_a_port_that_all_but_stops_late_in_a_slow_first_step_fails_the_call_in_time():
    job = LongCall(4, 12, steps=2)
    job.at(0, slow_down, 1, 0.082)
    job.at(49, slow_down, 3)
    require(all(after_s < 49 + 30 for after_s, _ in job.errors(4000)), "the error came late")


@pytest.mark.parametrize("silent", [0, 2])
def test_a_failure_that_comes_through_the_controllers_names_the_silent_host(silent):
    job, causes = start(line(3, 1 << 20), "all-to-all", 64, steps=1 << 30), []
    job.skew_s, client = 0.5, job.clients[1]
    job.network.at(2, job.hosts[silent].pause)
    job.network.run(10)
    client.failed = lambda *fields: causes.append(fields[-1])
    client.host.post(partial(client.group.give_up, "others are reforming"), client.host.node)
    job.network.run(15)
    assert [(cause.kind, cause.hosts) for cause in causes] == [("silent", (f"h{silent}",))]
