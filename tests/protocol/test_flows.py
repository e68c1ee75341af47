"""Steps of very unlike sizes share a flow, as a layer's counts and its tokens do."""

from types import SimpleNamespace

import numpy as np
import pytest

from timeweave.protocol.advice import Deal, Pace
from timeweave.protocol.coordinate.digests import SEAT
from timeweave.protocol.coordinate.traffic import Traffic
from timeweave.protocol.send.flow import Flow


def test_late_advice_is_taken_for_the_step_that_it_names():
    flow = Flow(SimpleNamespace(roster=SimpleNamespace(id=1)), 0)
    flow.begin(0, 100, 8 << 20)
    flow.begin(1, 1e6, 800)
    flow.learn(Pace(flow.id, 0, 50, 50, 0.5, Deal.AS_IT_IS), 0.01)
    assert flow.opening(100, 0.1, 8 << 20, 1, False)[1] == pytest.approx(50)


def test_a_slow_step_gets_advice_after_a_quick_one():
    traffic, seat = Traffic(np.arange(2), np.arange(2), 2), np.zeros(1, SEAT)
    seat[["step", "hosts", "position", "speed"]] = 5, 1, 0.2, 0.1
    traffic.note(seat, at_s=np.ones(1), loads=b"")
    traffic.flows["speed"][:] = 1e6
    assert traffic.locate(now=1.0, round_s=0.01, since_s=0.0).tolist() == [True]
