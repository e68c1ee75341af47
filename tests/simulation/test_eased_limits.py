"""Promises that were eased, in their first form. journal/eased-limits.md has the list."""

from functools import partial

import pytest

from tests.open_bugs import still_open
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.healing import LongCall
from tests.simulation.job import require
from tests.simulation.luck import with_any_luck
from tests.simulation.test_deadlines import slow_down
from tests.simulation.timed import FAULT_S, TimedJob


def pauses_twice(first: int, second: int, apart_s: float) -> None:
    job = LongCall(6, is_ample=True)
    job.pause(first, 0.5, 14.5)
    job.pause(second, 15 + apart_s, 14.5)
    require(not job.errors(), "the call failed")


@pytest.mark.parametrize(("first", "second"), [(0, 3), (3, 0), (2, 2)])
@also_at_the_default
def test_a_long_step_outlasts_two_pauses_of_29_s_in_all(first, second):
    pauses_twice(first, second, apart_s=4)


@with_any_luck
@also_at_the_default
def test_a_long_step_outlasts_them_if_they_are_close_together():
    for apart_s in 0.5, 2:
        pauses_twice(3, 0, apart_s)


@still_open("the call's timer runs from the last proof that the rank was late", "^the call failed")
@with_any_luck
def test_pauses_may_last_27_s_while_a_rank_is_late():
    for at_s in FAULT_S + 12.91, FAULT_S + 13.81:
        job = TimedJob()
        job.network.at(FAULT_S, partial(setattr, job.clients[4], "is_late", True))
        job.stall(0, at_s, 14)
        job.stall(1, at_s + 13, 13.9)
        require(not job.run(at_s + 35), "the call failed")


@with_any_luck
@also_at_the_default
def test_a_short_call_outlasts_a_port_at_8_percent_and_a_restart():
    job = LongCall(1).allow(60)
    job.at(0, slow_down, 2, 0.08)
    job.restart(1, job.began_s + 8, 1)
    require(not job.errors(), "the call failed")
