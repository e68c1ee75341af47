"""Plans that relay over cables between servers, at real speed."""

from statistics import median

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.model.faults import Fault

BRIDGED = clusters.with_bridges(clusters.leaf_spine(4, 8, 2), servers=8)
JOB = clusters.whole_cluster(BRIDGED, "all-to-all", 64 << 20)


@pytest.mark.parametrize("seed", [1, 2])
def test_healthy_relays_keep_to_the_bound(seed):
    steps = simulate(Scene(JOB, 3, seed=seed)).steps[-3:]
    assert median(step.ratio for step in steps) < 1.12
    assert not steps[-1].reported


def test_steps_settle_once_a_relay_slows():
    slow = Fault("slow-host", 0, 0.3, host=BRIDGED.links[-1].head, factor=0.1)
    steps = simulate(Scene(JOB, 6, [slow])).steps[-3:]
    assert median(step.ratio for step in steps) < 1.2
