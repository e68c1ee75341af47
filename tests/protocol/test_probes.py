"""What a train of packets says of a link's rate."""

from __future__ import annotations

from types import SimpleNamespace

import pytest

from timeweave.protocol.datagrams import ProbePacket
from timeweave.protocol.probes import Prober


def test_packets_that_are_held_up_or_repeated_do_not_lower_the_reading():
    results, timers = [], []
    world = SimpleNamespace(after=lambda _, action: timers.append(action))
    prober = Prober(SimpleNamespace(world=world, post=lambda _, result: results.append(result)))
    punctual = [(remaining, (8 - remaining) * 0.001) for remaining in (8, 7, 6, 5, 4, 3)]
    stragglers = [(7, 0.1), (5, 0.2), (4, 0.3), (6, 0.35)]
    for remaining, arrived_s in punctual + stragglers:
        prober.receive(ProbePacket(1, remaining, 0.0, b"", b""), arrived_s, 9000)
    for action in timers:
        action()
    assert [result.arrival_bytes_per_s for result in results] == [pytest.approx(9e6)]
