"""Trees and relays that the links' prices choose, for groups that are in flight together."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import clusters, fabrics
from tests.graphs import COLLECTIVES, KINDS, random_workload
from tests.plan.test_joint import call
from tests.verify.test_joint_bound import mix_of
from timeweave.errors import InputError
from timeweave.model.experts import Experts
from timeweave.model.flat import expanded
from timeweave.model.mix import MixSchedule
from timeweave.model.mix_file import decode_mix, encode_mix
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.plan import api
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.whole import plan_whole
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.options import Options
from timeweave.verify import verify
from timeweave.verify.mix import verify_mix


def refined(*workloads, **options):
    schedules, price = plan_whole(workloads, Options(**options))
    plan = MixSchedule(mix_of(*workloads), tuple(schedules), price)
    return plan, verify_mix(plan)


def ring(count, **host):
    hosts = tuple(Host(f"h{number}", **host) for number in range(count))
    return Topology(hosts, tuple(Link(hosts[n - 1].name, f"h{n}", 100, 1) for n in range(count)))


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("options", [{}, {"deadline": 0}], ids=str)
def test_any_workloads_get_valid_schedules_unless_the_buffers_are_tiny(kind, options):
    planned = 0
    for seed in range(16):
        whole = replace(random_workload(seed, kind, max_hosts=10), message_cost_s=0.0)
        size = sum(whole.ranks) * 7 ** (seed % 11)
        calls = [replace(whole, collective=it, size=size, matrix=None) for it in COLLECTIVES]
        try:
            plan, verdict = refined(*[whole] * (not whole.moves_nothing), *calls, **options)
        except InputError as refusal:
            assert "only a relay can join" in str(refusal)
        else:
            planned += 1
            assert verify_mix(decode_mix(encode_mix(plan))) == verdict
    assert planned >= 10


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_groups_go_round_the_one_cable_between_their_routers(collective):
    topology = fabrics.dragonfly(2, 4, 4)
    job = call(topology, collective, range(8))
    direct = refined(replace(job, no_relay=tuple(range(32))))[1]
    plan, verdict = refined(job)
    assert verdict.ratio < 1.02 and verdict.finish_s < direct.finish_s / 2
    assert encode_mix(refined(job)[0]) == encode_mix(plan)


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_a_host_outside_the_group_copies_or_sums_for_it(collective):
    hosts, way = tuple(Host(f"h{n}") for n in range(5)), 1 if collective == "all-gather" else -1
    rates = [(10, 100)[::way]] * 4 + [(400, 400)]
    links = (Link(it.name, "s", a, back_gbps=b) for it, (a, b) in zip(hosts, rates, strict=True))
    job = call(Topology(hosts, tuple(links), (Switch("s"),)), collective, range(4))
    once_s = (8 << 20) / (10e9 / 8)
    assert refined(job)[1].finish_s < 1.02 * once_s
    assert refined(replace(job, no_relay=(4,)))[1].finish_s >= 3 * once_s


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_the_exact_solver_does_no_better_through_relays(collective):
    job = call(ring(4), collective, (0, 1, 2))
    exact = api.plan(job, Options(chunks=1, exact=True))[1]
    assert refined(job)[1].finish_s <= 1.01 * exact.finish_s


def test_small_buffers_get_smaller_pieces_and_the_flat_schedule_is_valid_too():
    calls = [call(ring(8, relay_buffer_bytes=96 << 10), it, range(0, 8, 2)) for it in COLLECTIVES]
    plan, verdict = refined(*calls)
    assert verdict.ratio < 1.02
    held = [verify(expanded(it)).relay_peak_bytes for it in plan.schedules]
    assert np.all(held) and sum(held) <= 96 << 10


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_short_calls_between_near_sites_take_no_detour_through_a_far_one(collective):
    hosts = tuple(Host(f"h{n}") for n in range(12))
    links = [Link(f"h{n}", f"s{n // 4}", 100, 1) for n in range(12)]
    links += [Link("s0", "s1", 100, 1000), *(Link(it, "s2", 100, 20_000) for it in ("s0", "s1"))]
    topology = Topology(hosts, tuple(links), tuple(Switch(f"s{n}") for n in range(3)))
    calls = (call(topology, collective, own) for own in ((0, 1, 4, 5), (2, 3, 6, 7)))
    assert plan_mix(mix_of(*(replace(it, size=1 << 20) for it in calls)))[1].ratio < 1.2


def test_a_dispatch_that_would_gain_by_gateways_on_its_share_gets_a_valid_schedule():
    job, experts = random_workload(0, "buildings", max_hosts=8), Experts(64, 4, 4096, 16)
    job = replace(job, collective="all-to-all", matrix=None, varying=True)
    job = replace(job, experts=experts, size=experts.size(sum(job.ranks)))
    assert plan_mix(mix_of(job), Options(chunks=2))[1].ratio >= 1


def test_a_call_that_is_long_in_flight_goes_first_on_a_link_that_it_shares():
    links = Link("a", "s", 8), Link("near", "s", 800), Link("far", "s", 800, 2000)
    topology = Topology(tuple(map(Host, ("a", "near", "far"))), links, (Switch("s"),))
    short, long = call(topology, "all-to-all", (0, 2), 10**6), call(topology, "all-to-all", (0, 1))
    # The port needs 9.4 ms for both. If both sent to the end, the flight would add 2 ms.
    assert refined(short, long)[1].finish_s < 1.03 * (10**6 + (8 << 20)) / 1e9


def test_pairs_find_the_few_cables_that_bridge_their_racks():
    topology = clusters.with_bridges(clusters.leaf_spine(16, 4, 2), servers=4)
    job = call(topology, "all-to-all", range(0, 64, 2), shard_bytes=64 << 20)
    assert refined(job)[1].finish_s < 1.03 * api.bound_s(job)


def test_one_host_whose_ports_are_left_free_does_not_spoil_a_certificate():
    """The members need every port. A spare host's is far too slow to help them."""
    hosts = tuple(Host(f"h{n}") for n in range(9))
    links = [Link(f"h{n}", "own" if n < 8 else "far", 100 if n < 8 else 1) for n in range(9)]
    topology = Topology(hosts, (*links, Link("own", "far", 400)), (Switch("own"), Switch("far")))
    calls = [call(topology, it, range(8)) for it in COLLECTIVES[1:]]
    proof = Proof(calls, Options())
    cut_s = proof.bound_s
    proof.try_prices(1.0 * (np.arange(len(topology.rate)) < 16), np.inf)
    assert proof.bound_s > 0.99 * 14 * (8 << 20) / topology.rate[0] > 1.5 * cut_s
