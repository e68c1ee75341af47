"""A replan keeps the running schedule's routes where it can, and is as good as a fresh plan."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.clusters import build, leaf_spine, whole_cluster, with_bridges, with_wear
from benchmarks.sticky_routes import faults, new_share, routes_of
from tests.graphs import random_workload
from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.alltoall import plan_all_to_all, quick_all_to_all
from timeweave.plan.options import Options
from timeweave.verify import verify

SIZE = 128 << 20


def replanned(workload: Workload, previous: Schedule, most_new: float = 0.1) -> Schedule:
    cold = plan_all_to_all(workload, Options())
    sticky = plan_all_to_all(workload, Options(previous=previous))
    assert verify(sticky).finish_s < 1.005 * verify(cold).finish_s
    assert new_share(previous, sticky) <= most_new
    return sticky


@pytest.mark.parametrize("varying", [False, True])
def test_faults_and_recoveries_open_few_routes(varying: bool) -> None:
    healthy = replace(whole_cluster(with_wear(leaf_spine(8)), "all-to-all", SIZE), varying=varying)
    schedule = plan_all_to_all(healthy, Options())
    for _, faulty in faults(healthy):
        schedule = replanned(healthy, replanned(faulty, schedule))


def test_nothing_moves_if_nothing_has_changed() -> None:
    workload = build("quarter-degraded")
    replanned(workload, plan_all_to_all(workload, Options()), most_new=0.001)


def test_a_fallback_is_improved_on_its_own_routes() -> None:
    workload = build("quarter-degraded")
    replanned(workload, quick_all_to_all(workload))


def test_other_counts_keep_the_routes() -> None:
    workload = build("quarter-degraded")
    replanned(replace(workload, size=3 * SIZE + 512), plan_all_to_all(workload, Options()))


def test_a_host_that_may_no_longer_relay_is_left_out() -> None:
    workload = whole_cluster(with_bridges(leaf_spine(4)), "all-to-all", SIZE)
    before = plan_all_to_all(workload, Options())

    def relays(schedule: Schedule) -> set[int]:
        source = workload.topology.tail[schedule.route_links[schedule.route_offsets[:-1]]]
        sender = source[schedule.send_route]
        return set(sender[sender != schedule.chunk_origin[schedule.send_chunk]].tolist())

    relay = min(relays(before))
    after = plan_all_to_all(replace(workload, no_relay=(relay,)), Options(previous=before))
    verify(after)
    assert relay not in relays(after)
    assert new_share(before, after) < 0.2


def test_a_schedule_for_another_fabric_or_collective_is_ignored() -> None:
    workload = build("quarter")
    for other in (build("small"), replace(workload, collective="all-gather")):
        previous = replace(api.plan_quickly(other), certificate=np.zeros(0))
        after = plan_all_to_all(workload, Options(previous=previous))
        assert routes_of(after) == routes_of(plan_all_to_all(workload, Options()))


@pytest.mark.parametrize("seed", range(30))
def test_any_planner_s_schedule_is_a_valid_start_after_all_rates_change(seed: int) -> None:
    workload = random_workload(seed, collective="all-to-all")
    previous, _ = api.plan(workload)
    topology = workload.topology
    factor = np.random.default_rng(seed).uniform(0.1, 1, len(topology.rate))
    changed = replace(workload, topology=topology.with_rates(topology.rate * factor))
    _, sticky = api.plan(changed, Options(previous=previous))
    assert sticky.finish_s <= 1.05 * api.plan(changed)[1].finish_s
