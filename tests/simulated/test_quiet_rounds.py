"""Where switches hash, hosts report seldom while nothing changes, and yet meet a fault as soon."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from benchmarks import clusters
from benchmarks.link_faults import last_uplinks
from benchmarks.simulated import Scene, simulate
from timeweave.protocol import tuning
from timeweave.protocol.gathering import Gathering


def run(monkeypatch, factor, quiet_times):
    """Returns the reports of a healthy step, and the ratio of the one that a fault strikes."""
    topology = dataclasses.replace(clusters.leaf_spine(4, 4, 2), routing="ecmp")
    reports, steps = Counter(), []
    faults = [replace(it, at_fraction=0.3) for it in last_uplinks(topology, factor, 1, 1, None)]
    job, report = clusters.whole_cluster(topology, "all-to-all", 2 << 20), Gathering.report

    def counted(*arguments):
        reports[len(steps)] += 1
        report(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(tuning, "QUIET_TIMES", quiet_times)
        patch.setattr(Gathering, "report", counted)
        assert simulate(Scene(job, 2, faults, slowdown=200), lambda it, _: steps.append(it)).ok
    return reports[1], steps[2].ratio


@pytest.mark.parametrize("factor", [0, 0.25])
def test_quiet_rounds_halve_the_reports_and_delay_no_reaction(monkeypatch, factor):
    (few, quiet_ratio), (many, ratio) = (
        run(monkeypatch, factor, it) for it in (tuning.QUIET_TIMES, 1)
    )
    assert few < many / 2
    assert quiet_ratio < ratio + 0.03
