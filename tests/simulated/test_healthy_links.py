"""What the controllers hear of links that have nothing wrong with them."""

import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from tests.open_bugs import still_open
from tests.simulation.job import require


@still_open("a tree's bursts pass for slow links", "^rated slow")
@pytest.mark.breaks("ratings")
def test_a_large_reduce_scatter_gets_no_healthy_link_rated_slow():
    job = clusters.whole_cluster(clusters.leaf_spine(4, 8, 2), "reduce-scatter", 512 << 20)
    reported = {}
    assert simulate(Scene(job, 5), lambda step, _: reported.update(step.reported)).ok
    require(all(factor > 0.9 for factor in reported.values()), f"rated slow: {reported}")
