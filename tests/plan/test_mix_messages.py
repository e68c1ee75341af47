"""A host's message cost holds across all of a job's groups."""

import json
from dataclasses import replace

import numpy as np
import pytest

from benchmarks import clusters
from tests.graphs import COLLECTIVES, KINDS, random_workload
from tests.verify.test_joint_bound import mix_of
from timeweave.errors import InvalidSchedule
from timeweave.model.mix import MixSchedule
from timeweave.model.share import Amounts, Share
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.topology_file import save_topology
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_calls
from timeweave.plan.forest.whole import plan_whole
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.mix.shares import plan_on_shares
from timeweave.plan.mix.spacing import spaced
from timeweave.plan.options import Options
from timeweave.report.mix import explain_mix
from timeweave.verify import verify
from timeweave.verify.mix import verify_mix

COST_PS = 100_000_000


@pytest.fixture
def mix(tmp_path):
    save_topology(topology := clusters.leaf_spine(2, 2, 1), tmp_path / "topology.json")
    groups = [{"name": f"g{n}", "collective": "all-to-all", "size": "4KiB"} for n in range(8)]
    (tmp_path / "workload.json").write_text(json.dumps({"message_cost_us": 100, "groups": groups}))
    return load_calls(tmp_path, topology)


def closest_starts_ps(plan):
    starts = {}
    for each in plan.schedules:
        for route, start in zip(each.send_route, each.send_start_ps, strict=True):
            host = plan.mix.topology.tail[each.route_links[each.route_offsets[route]]]
            starts.setdefault(host, []).append(start)
    return min(np.diff(sorted(own)).min(initial=COST_PS) for own in starts.values())


def test_groups_take_turns_at_a_host(mix):
    plan, verdict = plan_mix(mix)
    assert closest_starts_ps(plan) == COST_PS
    assert 23e-4 < verdict.finish_s < 25e-4
    explanation = explain_mix(plan, verdict)
    assert "cost of messages" in explanation.summary()[1] and not explanation.upgrades


@pytest.mark.parametrize("kind", KINDS)
def test_they_do_so_on_any_graph(kind):
    first = random_workload(1, kind, "reduce-scatter")
    calls = [replace(first, collective=it, message_cost_s=1e-4) for it in COLLECTIVES]
    assert closest_starts_ps(plan_mix(mix_of(*calls))[0]) == COST_PS


def test_verify_refuses_groups_that_start_together_or_state_no_cost(mix):
    schedules, price = plan_whole(mix.workloads, Options())
    free = [replace(it, workload=replace(it.workload, message_cost_s=0)) for it in schedules]
    for each in schedules, free:
        with pytest.raises(InvalidSchedule, match="message cost"):
            verify_mix(MixSchedule(mix, tuple(each), price))


def test_verify_refuses_a_lone_share_that_exceeds_the_whole(mix):
    good = plan_mix(mix)[0].schedules[0]
    share = good.workload.topology
    verify(good)
    faster = Share.of(share.whole, Amounts.of(2 * share.whole.rate), share.rooms)
    roomier = Share.of(share.whole, share.rates, Amounts.of(share.whole.relay_buffer + 1))
    for larger, what in (faster, "its rate"), (roomier, "its relay buffer"):
        with pytest.raises(InvalidSchedule, match=what):
            verify(replace(good, workload=replace(good.workload, topology=larger)))


def periods(*sizes):
    hosts = tuple(Host(f"h{n}", relay_buffer_bytes=1 << 16) for n in range(8))
    links = tuple(Link(f"h{n}", f"h{(n + 1) % 8}", 100 if n % 3 else 10, 50) for n in range(8))
    ring = Topology(hosts, links)
    call = Workload(ring, "all-to-all", tuple(range(8)), (1,) * 8, 12 << 20, message_cost_s=1e-5)
    return plan_on_shares(mix_of(*(replace(call, size=it) for it in sizes)), Options(deadline=0))


def test_groups_whose_small_relays_need_a_period_take_turns_too():
    apart = periods(12 << 20, 12 << 20)
    assert all(each.repeats > 1 for each in apart.schedules)
    assert verify_mix(spaced(apart)).sends


def test_millions_of_repeats_are_written_out_neither_to_plan_nor_to_verify():
    together = periods(1 << 30, 1 << 30)
    with pytest.raises(InvalidSchedule, match="the limit is 2,000,000"):
        verify_mix(together)
    in_turn = spaced(together)
    assert all(each.repeats > 1 for each in in_turn.schedules)
    assert verify_mix(in_turn).sends
