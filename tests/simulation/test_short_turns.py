"""A way that exists is still found if each callback has time for only one piece of the search."""

import pytest

from tests.simulation.test_thin_network import longest_step_after_a_cut
from tests.simulation.test_two_cuts import steps_after
from timeweave.protocol import tuning


@pytest.fixture(autouse=True)
def shortest_turns(monkeypatch):
    monkeypatch.setattr(tuning, "TURN_US", 1.0)


@pytest.mark.parametrize("seed", range(2))
def test_frames_find_a_long_way_through_relays(seed):
    assert max(steps_after([(1, 1), (3, 1), (4, 0), (5, 0)], 6, seed)[-3:]) < 3


def test_a_cut_uplink_costs_little():
    assert longest_step_after_a_cut(second_network=False) < 6
