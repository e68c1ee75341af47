"""When late frames lower a deep link's estimate, on reports that are made up."""

import numpy as np
import pytest

from timeweave.model.topology import Host, Link, Topology
from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.evidence import Evidence
from timeweave.protocol.coordinate.links import Links
from timeweave.protocol.coordinate.parallels import Parallels
from timeweave.protocol.coordinate.switches import Switches
from timeweave.protocol.coordinate.throughput import Counts
from timeweave.pump.tables import COUNT

RATE, FRAME_BYTES, ROUND_S, DELAY_S = 12.5e6, 32 << 10, 0.04, 0.2
PAIR = Topology((Host("a"), Host("b")), (Link("a", "b", 1.0),))


def estimate(carried, offered):
    """Of a link whose frames are all late. The arguments and the result are shares of its rate."""
    size, no, endless = carried * RATE * ROUND_S, np.zeros(2, bool), np.full(2, np.inf)
    wiring = Switches(PAIR, np.arange(2)), Parallels(PAIR, np.arange(2), no)
    links = Links(np.full(2, RATE), endless, np.ones(2), *wiring)
    samples = Samples(np.full(4, DELAY_S), np.ones(4, bool), np.ones(4, int), np.zeros(4, int))
    for now in np.arange(1, 40) * ROUND_S:
        rows = np.zeros(1, COUNT)
        rows["sent_bytes"] = rows["bytes"] = size
        rows["frames"] = round(size / FRAME_BYTES)
        rows["sent_s"] = rows["exit_s"] = -ROUND_S / 2
        rows["entry_s"] = -ROUND_S / 2 - DELAY_S
        counts = Counts(rows, np.array([now]), ~no, np.zeros(2), np.full(2, now))
        paced = np.array([offered * RATE, 0])
        seen = Evidence(
            samples, counts, paced, paced == 0, endless, no, no, 0, 0, False, False, 0.01, ROUND_S
        )
        list(links.learn(seen, ROUND_S))
    return links.factors[0]


def test_a_link_that_no_pace_fills_is_not_blamed_for_half_its_rate():
    """As a port behind full uplinks, once a step has passed the end of its timetable."""
    assert estimate(carried=0.5, offered=0) == 1


@pytest.mark.parametrize(("carried", "offered"), [(0.5, 1), (0.2, 0)])
def test_it_is_if_a_pace_asks_for_more_or_it_carries_far_less(carried, offered):
    assert estimate(carried, offered) == pytest.approx(carried, rel=0.1)
