"""The bound for several calls together."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.sparse.csgraph import csgraph_from_dense, floyd_warshall

from benchmarks import clusters
from tests.graphs import random_workload
from timeweave.model.mix import Call, Mix
from timeweave.model.workload import Workload
from timeweave.plan.api import bound_s
from timeweave.plan.mix.prices import mix_bound_s
from timeweave.verify.joint_bound import bound_shares_s


def cheapest_trees(workload, price):
    """The sum of shard x the price of its best tree, by Dreyfus and Wagner's recurrence.

    Only a host can copy, so only there does a tree fork.
    """
    topology, live = workload.topology, workload.rate > 0
    cost = np.full((len(topology.names),) * 2, np.inf)
    np.minimum.at(cost, (topology.tail[live], topology.head[live]), price[live])
    far = floyd_warshall(csgraph_from_dense(cost, null_value=np.inf))
    far = far if workload.collective == "all-gather" else far.T
    best = {1 << bit: far[:, host] for bit, host in enumerate(workload.hosts)}
    for ends in range(1, 1 << len(workload.hosts)):
        if ends not in best:
            forks = [best[a] + best[ends ^ a] for a in range(1, ends) if a & ends == a]
            best[ends] = (far + np.min(forks, axis=0))[:, : len(topology.hosts)].min(axis=1)
    return best[ends][list(workload.hosts)] @ workload.traffic


@pytest.mark.parametrize("seed", range(60))
def test_no_tree_is_cheaper_than_the_packed_cuts(seed):
    collective = ("all-gather", "reduce-scatter")[seed % 2]
    workload, rng = (
        random_workload(seed, None, collective, max_hosts=7),
        np.random.default_rng(seed),
    )
    price = rng.random(len(workload.rate)) ** 3 * (rng.random(len(workload.rate)) < 0.9)
    packed = bound_shares_s([workload], price)[0] * (price @ workload.rate)
    assert 0.4 * cheapest_trees(workload, price) <= packed
    assert packed <= cheapest_trees(workload, price) * (1 + 1e-9)


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_every_copy_pays_to_leave_some_rack(collective):
    topology = clusters.leaf_spine(4, 2, 2, ranks=1)
    workload = Workload(topology, collective, (0, 2, 4, 6), (1,) * 4, size=4 << 20)
    price = np.array([topology.names[node].startswith("spine") for node in topology.head], float)
    paid = bound_shares_s([workload], price)[0] * (price @ workload.rate)
    assert paid == pytest.approx(3 * workload.size) == cheapest_trees(workload, price)


def mix_of(*workloads):
    calls = tuple(Call("call", f"call/{i}", (), each) for i, each in enumerate(workloads))
    return Mix(workloads[0].hosts, workloads[0].ranks, calls)


@pytest.mark.parametrize("seed", range(20))
def test_a_call_made_twice_needs_twice_as_long(seed):
    workload = random_workload(seed, block_bytes=1 << 30, plain=True)
    assert mix_bound_s(mix_of(workload, workload)) == pytest.approx(2 * bound_s(workload), 0.01)


def test_calls_add_up_only_on_the_links_that_they_share():
    topology = clusters.leaf_spine(2, 4, 1, ranks=1)
    left = Workload(topology, "all-to-all", (0, 1), (1, 1), size=1 << 30)
    across = replace(left, hosts=(0, 4))
    gather = replace(left, collective="all-gather", hosts=(1, 5))
    assert mix_bound_s(mix_of(left, replace(left, hosts=(2, 3)))) == pytest.approx(bound_s(left))
    assert mix_bound_s(mix_of(across, gather)) == pytest.approx(bound_s(across) + bound_s(gather))
