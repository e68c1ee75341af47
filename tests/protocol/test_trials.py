"""The rule by which a cable under late frames is found slow, or only full."""

from __future__ import annotations

import pytest

from timeweave.protocol.trials import Trial

CABLE, PLANNED, LATE_S = 7, 1000, 1.0  # so 1,000 bytes should cross it in each window


def verdict(reports, ends=(), at_s=1.0, measured=None):
    trial = Trial(CABLE, {14, 15}, set(ends), 0.0, LATE_S)
    for source, said in reports.items():
        trial.hear(source, {CABLE: said}, at_s)
    trial.measured = measured or {}
    return trial.guilty(PLANNED, at_s)


@pytest.mark.parametrize(
    ("reports", "guilty"),
    [
        ({0: (500, 0, 9000), 1: (450, 0, 9000)}, False),  # full, behind a long queue
        ({0: (150, 0, 900), 1: (100, 0, 900)}, True),  # a quarter of its rate
        ({0: (0, 0, 900)}, True),  # cut
        ({0: (550, 0, 900)}, None),  # a mild shortfall must last longer
        ({0: (200, 150, 0), 1: (0, 0, 900)}, False),  # the overdue frames wait somewhere else
        ({0: (0, 0, 100)}, None),  # too few frames to tell yet
        ({}, None),
    ],
)
def test_a_cable_is_judged_by_what_it_delivers(reports, guilty):
    assert verdict(reports) is guilty


def test_a_port_is_not_convicted_while_its_host_may_have_stalled():
    stuck = {0: (0, 0, 900)}
    assert verdict(stuck, ends=[3]) is None
    assert verdict(stuck | {3: (0, 0, 0)}, ends=[3]) is True
    assert verdict(stuck | {3: None}, ends=[3]) is None
    assert verdict(stuck, ends=[3], measured={14: 0.1}) is True
    assert verdict(stuck, ends=[3], at_s=7.0) is True
