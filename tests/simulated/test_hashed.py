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


def test_a_rack_that_many_hosts_send_to_is_not_overfilled():
    """No sender's own window would close for it, and a pair has two frames to find its ways."""
    topology = clusters.hashed(clusters.leaf_spine(racks=4, servers=12, spines=2))
    job = clusters.whole_cluster(topology, "all-to-all", 48 << 13)
    faults = last_uplinks(topology, 0.25, 1, 0, 2)
    result = simulate(Scene(job, 3, faults, slowdown=500, gap_s=0.05, warm_up_steps=0))
    assert result.ok and sum(step.drops for step in result.steps) < 200  # without lockstep, 860


def test_a_link_that_was_dead_is_used_in_the_step_that_it_heals():
    def note_share(_, simulation):
        carried = simulation.network.wires["bytes"]
        shares.append(carried[-2] / (carried[-2] + carried[-4]))

    job, shares = clusters.whole_cluster(RACKS, "all-to-all", 1 << 20), []
    scene = Scene(job, 5, last_uplinks(RACKS, 0, 1, 1, 4), slowdown=1000, gap_s=0.05)
    assert simulate(scene, note_share).ok
    assert shares[-2] == 0 and shares[-1] > 0.4


def test_routes_are_needed_only_to_spare_a_part_of_a_bundle():
    fabric = Fabric(RACKS, bytes, 9000)
    links = {RACKS.link_name(link): link for link in range(len(RACKS.rate))}
    assert needs_routes(fabric, {links["leaf0a->spine0"]})
    assert not needs_routes(fabric, set())
    assert not needs_routes(fabric, {link for name, link in links.items() if "leaf0a" in name})
