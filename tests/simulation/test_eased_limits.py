"""Promises that were eased, in their first form. journal/eased-limits.md has the list."""

from functools import partial

import pytest

from tests.open_bugs import still_open
from tests.simulation.default_timeout import (
    also_at_the_default,
    require_a_timely_error,
    require_success,
    require_the_rule,
)
from tests.simulation.healing import LongCall
from tests.simulation.job import require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_deadlines import slow_down
from tests.simulation.timed import FAULT_S, TimedJob


def pauses_twice(first: int, second: int, apart_s: float) -> LongCall:
    job = LongCall(6, is_ample=True)
    job.pause(first, 0.5, 14.5)
    job.pause(second, 15 + apart_s, 14.5)
    return job


@pytest.mark.parametrize(("first", "second"), [(0, 3), (3, 0), (2, 2)])
@also_at_the_default
def test_a_long_step_outlasts_two_pauses_of_29_s_in_all(first, second):
    assert not pauses_twice(first, second, apart_s=4).errors()


@also_at_the_default
def test_a_long_step_outlasts_them_if_they_are_close_together():
    assert not pauses_twice(3, 0, apart_s=2).errors()


@with_any_luck
def test_it_outlasts_them_if_they_are_half_a_second_apart():
    require(not pauses_twice(3, 0, apart_s=0.5).errors(), "the call failed")


@pytest.mark.parametrize(("first", "second"), [(3, 0), (0, 3), (3, 2), (2, 2), (0, 0)])
def test_on_ways_with_no_queue_a_fifth_of_a_second_is_enough(first, second):
    job = TimedJob().allow(60)
    job.stall(first, FAULT_S, 14.9)
    job.stall(second, FAULT_S + 15.1, 14.9)
    assert not job.run(FAULT_S + 45)


@still_open(
    "no answer from the members gets through the root's full queue",
    "^the call failed.*h0.*(gave no sign of life|was cut off)",
)
def test_so_is_half_a_second_after_a_pause_of_the_root_in_a_long_step():
    job = pauses_twice(0, 3, apart_s=0.5)
    require_success(job, job.began_s + 400)
    assert not job.running


def test_with_no_moment_between_them_they_fail_it_within_30_s_of_the_first():
    job = pauses_twice(3, 0, apart_s=0)
    require_a_timely_error(job, job.began_s + 30.5)


@still_open(
    "the call's timer runs from the last proof that the rank was late",
    "^the call failed.*h0 .rank 0. fell silent",
)
@with_any_luck
def test_pauses_may_last_27_s_while_a_rank_is_late():
    for at_s in FAULT_S + 12.91, FAULT_S + 13.81:
        job = TimedJob()
        job.network.at(FAULT_S, partial(setattr, job.clients[4], "is_late", True))
        job.stall(0, at_s, 14)
        job.stall(1, at_s + 13, 13.9)
        require_success(job, at_s + 35)


@pytest.mark.parametrize("at_s", [FAULT_S + 12.91, FAULT_S + 13.81])
def test_pauses_of_27_s_while_a_rank_is_late_cost_only_time_or_fail_a_call_in_time(at_s):
    job = TimedJob()
    job.network.at(FAULT_S, partial(setattr, job.clients[4], "is_late", True))
    job.stall(0, at_s, 14)
    job.stall(1, at_s + 13, 13.9)
    assert all(at_s + 23 < client.failed_s < at_s + 30 for client in job.run(at_s + 35))
    require_the_rule(job)


@also_at_the_default
def test_a_short_call_outlasts_a_port_at_8_percent_and_a_restart():
    job = LongCall(1).allow(60)
    job.at(0, slow_down, 2, 0.08)
    job.restart(1, job.began_s + 8, 1)
    require(not job.errors(), "the call failed")
