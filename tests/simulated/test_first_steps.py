"""A submitted job's first step, once its agents have had the time that `connect()` gives them."""

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.protocol.agree import limits

RACKS = clusters.leaf_spine(racks=4, servers=2, spines=2)


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_it_is_nearly_as_quick_as_the_next_and_makes_few_connections(collective):
    job = clusters.whole_cluster(RACKS, collective, 16 << 20)
    first, second = simulate(Scene(job, steps=1, connects=True)).steps
    unprepared = simulate(Scene(job, steps=1)).steps[0]
    assert first.connections < unprepared.connections / 3 and not first.fallback
    assert first.time_s < 1.2 * second.time_s + 0.002 < unprepared.time_s / 2


def test_so_it_is_in_a_group_too_large_to_ask_for_a_direct_schedule_as_it_forms(monkeypatch):
    monkeypatch.setattr(limits, "CHEAP_PLAN_HOSTS", 4)
    job = clusters.whole_cluster(RACKS, "all-to-all", 16 << 20)
    first, second = simulate(Scene(job, steps=1, connects=True)).steps
    assert first.time_s < 1.2 * second.time_s + 0.002
