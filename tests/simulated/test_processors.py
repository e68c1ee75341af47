"""Agents' processor time. A clock that ticks as it is read stands in for the real one."""

from dataclasses import replace
from itertools import count

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate

RACKS = clusters.leaf_spine(racks=4, servers=2, spines=2)


def last_step(topology, factor):
    scene = Scene(clusters.whole_cluster(topology, "all-to-all", 4 << 20), steps=2)
    clock = count(0, 50e-6).__next__
    result = simulate(replace(scene, processor_factor=factor, processor_clock=clock))
    assert result.ok
    return result.steps[-1]


@pytest.mark.parametrize("topology", [RACKS, clusters.hashed(RACKS)], ids=["static", "ecmp"])
def test_time_that_is_charged_delays_a_step_and_time_that_is_only_counted_does_not(topology):
    free, counted, charged = (last_step(topology, factor) for factor in (None, 0, 10))
    assert not free.busiest_s
    assert max(counted.busiest_s.values()) > counted.usual_busy_s > 0
    commits_s = [step.time_s - step.whole_s for step in (free, counted, charged)]
    # The root reads several hosts' confirmations, one after another.
    assert max(commits_s[:2]) < 2e-3 and commits_s[2] > 8 * 10 * 50e-6


def test_a_steady_clock_replays_a_run():
    assert last_step(RACKS, 1).time_s == last_step(RACKS, 1).time_s
