"""Steps between two buildings at real speed, with Linux's default TCP and no route known."""

from dataclasses import replace
from statistics import median

import pytest
from msgspec.structs import replace as changed

from benchmarks import clusters
from benchmarks.fabrics import sites
from benchmarks.link_faults import link_fault
from benchmarks.simulated import Scene, simulate

MIB = 1 << 20
TRIPS_OF_A_STEP = 3.5  # for the go-ahead, the last frame and the commit


def scene(trip_s, routing="ecmp", **options):
    """One of its two long cables has 40% of the other's rate, which no hash knows."""
    topology = sites(1, 2, 50, trip_s / 2 * 1e6)
    *others, thin, wide = topology.links
    topology = replace(topology, links=(*others, changed(thin, gbps=20.0), wide), routing=routing)
    job = clusters.whole_cluster(topology, "all-to-all", 128 * MIB)
    return Scene(job, **{"steps": 7, "warm_up_steps": 2} | options)


def sending_ratio(steps, trip_s):
    return median((step.time_s - TRIPS_OF_A_STEP * trip_s) / step.bound_s for step in steps)


# Only losses tell a hash's links apart, and those near a step's end cost it some round trips.
@pytest.mark.parametrize(
    ("trip_s", "routing", "most"),
    [
        (0.002, "ecmp", 1.15),
        (0.012, "static", 1.1),
        (0.012, "ecmp", 1.45),
    ],
)
def test_healthy_long_links_are_filled_and_not_rated_slow(trip_s, most, routing):
    result = simulate(scene(trip_s, routing))
    assert result.ok
    assert all(left > 0.6 for step in result.steps for left in step.reported.values())
    assert sending_ratio(result.steps[2:], trip_s) < most


def test_connections_stay_warm_through_a_long_pause():
    steps = simulate(scene(0.012, "static", steps=3, gap_s=10.0)).steps[2:]
    assert sending_ratio(steps, 0.012) < 1.1
    assert median(step.connections for step in steps) == 0


def test_pings_end_a_minute_after_the_last_step():
    def look(_, simulation):
        network = simulation.network
        before = network.state.packets
        network.run(network.now + 5)
        assert network.state.packets == before

    assert simulate(scene(0.002, steps=1, warm_up_steps=0, gap_s=61.0), look).ok


@pytest.mark.parametrize("factor", [0, 0.25])
def test_steps_settle_on_a_bad_long_link_and_after_it(factor):
    healthy = scene(0.004, steps=12, warm_up_steps=0)
    wide = len(healthy.topology.links) - 1
    fault = link_fault(healthy.topology, wide, factor, at_step=2, at_fraction=0.4, until_step=6)
    result = simulate(replace(healthy, faults=[fault]))
    assert result.ok
    assert sending_ratio(result.steps[3:6], 0.004) < 1.5
    assert sending_ratio(result.steps[-3:], 0.004) < 1.25
