"""A dead switch is one cause: all of its links are left together, and are back together."""

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from timeweave.model.faults import Fault

RACKS = clusters.leaf_spine(racks=4, servers=4, spines=3)
STRUCK, HEALED, STEPS = 1, 4, 6


def steps_of(topology, switch, **options):
    workload = clusters.whole_cluster(topology, "all-to-all", 2 << 20)
    fault = Fault("kill-switch", STRUCK, 0.3, HEALED, switch=switch)
    result = simulate(Scene(workload, STEPS, [fault], slowdown=300, **options))
    assert result.ok
    return [step for step in result.steps if not step.warm_up]


def dead(step):
    return {link for link, factor in step.reported.items() if not factor}


@pytest.mark.parametrize("switch", ["spine1", "leaf2a"])
@pytest.mark.parametrize("topology", [RACKS, clusters.hashed(RACKS)], ids=["static", "ecmp"])
def test_all_of_its_links_and_no_others_are_dead_until_it_is_back(topology, switch):
    steps = steps_of(topology, switch, known_routes=True)
    assert dead(steps[HEALED - 1]) == set(steps[HEALED - 1].true)
    assert all(dead(step) <= set(steps[STRUCK].true) for step in steps)
    assert not dead(steps[-1])
    assert steps[HEALED - 1].ratio < 1.2 and steps[-1].ratio < 1.2


def test_a_dead_leaf_is_found_whole_where_no_route_is_known():
    steps = steps_of(clusters.hashed(RACKS), "leaf2a", silent_switches=True)
    assert dead(steps[HEALED - 1]) == set(steps[HEALED - 1].true)
    assert not dead(steps[-1])
