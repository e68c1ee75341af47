"""The loop's main duties, on ten seeds, on links that are shallow and on links that are deep."""

import pytest

from benchmarks import clusters
from benchmarks.link_faults import link_fault, uplinks
from benchmarks.simulated import Scene, simulate
from tests.client.ranks import star
from tests.simulation.job import require

RACKS = clusters.leaf_spine(racks=4, servers=4, spines=2)
UPLINKS = uplinks(RACKS)
STRUCK, HEALED, STEPS = 1, 4, 7

pytestmark = [
    pytest.mark.parametrize("seed", range(10)),
    pytest.mark.parametrize(("slowdown", "size"), [(8, 12 << 20), (300, 2 << 20)]),
]


def run(slowdown, size, seed, **options):
    workload = clusters.whole_cluster(RACKS, "all-to-all", size)
    result = simulate(Scene(workload, slowdown=slowdown, seed=seed, **options))
    assert result.ok
    return [step for step in result.steps if not step.warm_up]


def blamed(step):
    return {link for link, factor in step.reported.items() if factor < 0.9}


def test_healthy_links_are_kept_full_and_none_is_blamed(slowdown, size, seed):
    steps = run(slowdown, size, seed, steps=3)
    assert not any(map(blamed, steps))
    assert max(step.ratio for step in steps) < 1.12
    assert sum(step.drops for step in steps) < 5e-4 * sum(step.packets for step in steps)


@pytest.mark.parametrize("factor", [0.25, 0])
def test_a_bad_uplink_is_named_and_avoided_until_it_heals(slowdown, size, seed, factor):
    link = UPLINKS[-1 - seed % len(UPLINKS)]
    fault = link_fault(RACKS, link, factor, at_step=STRUCK, at_fraction=0.3, until_step=HEALED)
    steps = run(slowdown, size, seed, steps=STEPS, faults=[fault])
    last_bad = steps[HEALED - 1]
    assert blamed(last_bad) == set(last_bad.true)
    assert last_bad.ratio < 1.2
    assert not blamed(steps[-1])
    assert steps[-1].ratio < 1.2
    require(all(blamed(step) <= set(last_bad.true) for step in steps), "a healthy link was named")


@pytest.mark.parametrize("hosts", [3, 16])
def test_a_slow_port_is_not_blamed_on_the_hosts_that_wait_for_it(slowdown, size, seed, hosts):
    """Their last frames all cross it, so their own ports then carry nothing but late frames."""
    topology = star(*[2] * hosts)
    workload = clusters.whole_cluster(topology, "all-to-all", 3 * size)
    fault = link_fault(topology, seed % hosts, 0.2, at_step=STRUCK, at_fraction=0.3)
    result = simulate(Scene(workload, 5, [fault], slowdown=slowdown, seed=seed))
    assert result.ok
    slow = set(result.steps[-1].true)
    assert all(blamed(step) <= slow for step in result.steps)
    assert blamed(result.steps[-1])
