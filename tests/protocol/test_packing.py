"""When a flow stops packing, and when it tries again."""

import pytest

from timeweave.protocol.send.packing import PLAIN, Packing, could_gain
from timeweave.pump.library import Progress


def packed_steps(steps, packed_time, plain_time, lag=0.9, first=0):
    """The times are over the planned one, and `lag` is the hosts' share of a round trip."""
    packing, found = Packing(), []
    packed = Progress(scarce_sent_bytes=1000, saved_sent_bytes=320, trips_s=1, lags_s=lag)
    for step in range(first, steps):
        if packing.begin(step, True):
            found.append(step)
            packing.end(step, packed, packed_time)
        else:
            assert packing.ratios == PLAIN
            packing.end(step, Progress(), plain_time)
    return found


def test_hosts_that_it_slows_down_try_it_ever_more_seldom_and_together():
    assert packed_steps(300, 1.5, 1.1) == [0, 1, 2, 64, 65, 66, 256, 257, 258]
    assert packed_steps(100, 1.5, 1.1, first=5) == [5, 6, 7, 64, 65, 66]


def test_busy_hosts_that_it_speeds_up_all_the_same_go_on():
    assert packed_steps(100, 2.5, 3.0) == [0, 1, 2, *range(6, 100)]


@pytest.mark.parametrize(("packed_time", "lag"), [(0.9, 0.9), (3.0, 0.2)])
def test_so_do_steps_that_beat_their_plan_or_are_held_up_by_links(packed_time, lag):
    assert packed_steps(100, packed_time, 1.0, lag) == list(range(100))


def test_links_that_outrun_the_threads_are_not_packed_for():
    assert could_gain(1 << 30, 4.0, threads=1)
    assert not could_gain(1 << 30, 0.04, threads=8)
