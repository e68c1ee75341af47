"""Steps behind switches that hash, with no route known."""

from statistics import median

import pytest

from benchmarks import clusters
from benchmarks.link_faults import last_uplinks
from benchmarks.simulated import Scene, simulate
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.rehash import needs_routes

RACKS = clusters.hashed(clusters.leaf_spine(racks=4, servers=4, spines=2))


@pytest.mark.parametrize("factor", [0.25, 0])
def test_steps_beside_a_bad_uplink_are_near_the_bound_and_dial_nothing(factor):
    """Even shares would take 3.25 times the bound over the slow link, and for ever over the cut."""
    job = clusters.whole_cluster(RACKS, "all-to-all", 48 << 20)
    result = simulate(Scene(job, 6, last_uplinks(RACKS, factor, 1, 1, None)))
    assert result.ok and median(step.ratio for step in result.steps[-3:]) < 1.1
    assert not any(step.connections for step in (result.steps[0], *result.steps[-3:]))


def test_routes_are_needed_only_to_spare_a_part_of_a_bundle():
    fabric = Fabric(RACKS, bytes, 9000)
    links = {RACKS.link_name(link): link for link in range(len(RACKS.rate))}
    assert needs_routes(fabric, {links["leaf0a->spine0"]})
    assert not needs_routes(fabric, set())
    assert not needs_routes(fabric, {link for name, link in links.items() if "leaf0a" in name})
