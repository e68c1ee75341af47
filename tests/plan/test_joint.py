"""Narrow groups planned as one flow, the routes that it lists, and the file of its shares."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from benchmarks import clusters, fabrics, fallbacks
from tests.graphs import COLLECTIVES, KINDS, random_workload
from tests.plan.test_mix import SAMPLE
from tests.verify.test_joint_bound import mix_of
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model import container
from timeweave.model.mix import MixSchedule
from timeweave.model.mix_file import decode_mix, encode_mix, load_plan
from timeweave.model.part import Part
from timeweave.model.routes import RouteTable
from timeweave.model.share import Share
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.build import route_ends
from timeweave.plan.forest.whole import plan_alone, plan_whole
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.mix.shares import plan_on_shares
from timeweave.plan.mix.spacing import spaced
from timeweave.plan.options import Options
from timeweave.plan.trunks import trunks_among
from timeweave.verify import verify
from timeweave.verify.mix import verify_mix

PODS = clusters.with_wear(fabrics.pods(3, 2, 4, 3, 2))
SITES = fabrics.sites(2, 4, 20, 5)


def call(topology, collective, hosts, shard_bytes=8 << 20, **more):
    ranks = (1,) * len(hosts)
    return Workload(topology, collective, tuple(hosts), ranks, shard_bytes * len(hosts), **more)


def jointly(*workloads, **options):
    schedules, price = plan_whole(workloads, Options(**options), is_free=False)
    mix = mix_of(*workloads).changed(**{"message_cost_s": 0} if options.get("streamed") else {})
    plan = spaced(MixSchedule(mix, tuple(schedules), price))
    return plan, verify_mix(plan)


@pytest.mark.parametrize("whole", [PODS, clusters.leaf_spine(3, 2, 3), fabrics.dragonfly(4, 4, 1)])
@pytest.mark.parametrize("is_part", [False, True])
def test_trunks_are_the_route_tables_paths_in_its_order(whole, is_part):
    topology = Part.of(whole, np.arange(len(whole.names)) % 5 != 2) if is_part else whole
    table, switches = RouteTable(topology), np.arange(len(topology.hosts), len(topology.names))
    pair, offsets, links = trunks_among(topology, switches, switches)
    paths = [tuple(path.tolist()) for path in np.split(links, offsets[1:-1])]
    assert list(zip(pair.tolist(), paths, strict=True)) == [
        (number, path)
        for number, (last, first) in enumerate(product(switches.tolist(), repeat=2))
        for path in table.paths(first, last)
    ]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("options", [{}, {"chunks": 3}, {"epochs": 1}, {"deadline": 0}], ids=str)
def test_any_workloads_get_valid_schedules_unless_they_need_a_relay(kind, options):
    for seed in range(6):
        whole = random_workload(seed, kind, max_hosts=10)
        size = sum(whole.ranks) * 7 ** (2 * seed)
        calls = [replace(whole, collective=it, size=size, matrix=None) for it in COLLECTIVES]
        if whole.moves_nothing:
            continue
        try:
            plan = jointly(whole, *calls, **options)[0]
        except InputError as refusal:
            assert "only a relay can join" in str(refusal)
        else:
            assert verify_mix(decode_mix(encode_mix(plan))) == verify_mix(plan)


def test_a_training_job_comes_near_its_bound():
    experts = [call(PODS, "all-to-all", range(k, k + 8), varying=True) for k in (0, 8, 16)]
    sums = [call(PODS, "reduce-scatter", range(k, 24, 8)) for k in range(8)]
    plan, verdict = plan_mix(mix_of(*experts, *sums))
    assert verdict.ratio < 1.008 and {each.method for each in plan.schedules} == {"joint paths"}


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_the_exact_solver_does_no_better(collective):
    job = call(clusters.with_wear(clusters.leaf_spine(3, 1, 1)), collective, range(3))
    exact = api.plan(job, Options(chunks=1, exact=True))[1]
    assert jointly(job)[1].finish_s <= 1.01 * exact.finish_s


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_a_shard_crosses_a_thin_link_once_unless_nobody_may_pass_it_on(collective):
    job = call(SITES, collective, range(16))
    once_s = 8 * (8 << 20) / (2 * 20e9 / 8)
    plan, verdict = jointly(job)
    assert verdict.finish_s < 1.02 * once_s and plan.schedules[0].repeats > 1
    assert jointly(replace(job, no_relay=(1, 2, 3, 5, 6, 7, 9)))[1].finish_s < 1.02 * once_s
    for direct in jointly(replace(job, no_relay=job.hosts)), jointly(job, epochs=1):
        assert direct[1].finish_s == pytest.approx(8 * once_s, rel=0.01)


@pytest.mark.parametrize("racks", [1, 4])
def test_a_slow_host_sends_its_own_shard_once_and_takes_its_own_sum_once(racks):
    topology = fabrics.rails(racks, 16 // racks, 1, 2, thinning=4)
    topology = topology.with_rates(
        topology.rate / np.where(topology.tail * topology.head == 0, 20, 1)
    )
    calls = [call(topology, it, range(16)) for it in COLLECTIVES[1:]]
    assert jointly(*calls)[1].finish_s < 1.03 * 16 * (8 << 20) / topology.rate[0]


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_envoys_keep_to_the_cost_of_messages_in_a_plan_for_agents(collective):
    verdict = jointly(call(SITES, collective, range(16), message_cost_s=5e-5), streamed=True)[1]
    assert all(each.relayed_sends for each in verdict.groups.values())


def test_sums_go_straight_if_the_envoys_have_no_room():
    job = call(clusters.with_small_buffers(SITES, 1000), "reduce-scatter", range(16))
    assert not any(each.relayed_sends for each in jointly(job)[1].groups.values())


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_chunks_and_message_costs_are_kept(collective):
    job = call(PODS, collective, range(0, 24, 4), message_cost_s=1e-6)
    plan, verdict = jointly(job, job, chunks=32, epochs=5)
    assert {each.chunks for each in verdict.groups.values()} == {32 * job.streams}
    assert plan.schedules[0].epochs == 5


def test_a_rival_is_given_up_at_the_deadline_but_the_only_method_is_not():
    mix, late = mix_of(*[call(SITES, "all-gather", range(0, 16, 4))] * 2), Options(deadline=0)
    with pytest.raises(InputError, match="time limit"):
        plan_on_shares(mix, late, may_give_up=True)
    assert late.cut_short.is_set() and verify_mix(plan_on_shares(mix, late)).sends


def test_one_gather_on_rails_goes_straight_and_so_does_its_fallback():
    job = call(fabrics.rails(4, 8, 8, 8, thinning=1), "reduce-scatter", range(32))
    for schedule, verdict in api.plan(job), api.plan_fallback(job, streamed=True):
        assert schedule.method == "joint paths" and verdict.ratio < 1.04


@pytest.mark.parametrize("stride", [1, 64])
def test_a_fallback_on_a_thin_share_of_worn_rails_stays_within_three_times_its_bound(stride):
    topology = clusters.with_wear(fabrics.rails(16, 64, 8, 32))
    job = fallbacks.shared(topology, "reduce-scatter", range(0, 16 * stride, stride), 1 / 128)
    assert api.plan_fallback(job, streamed=True)[1].ratio < 3


def test_varying_counts_are_spread_over_every_rail():
    topology = fabrics.rails(2, 8, 8, 4)
    schedule = jointly(call(topology, "all-to-all", range(8), varying=True))[0].schedules[0]
    ends = route_ends(topology, schedule.route_offsets, schedule.route_links)
    for host, at in zip(
        ends, (schedule.route_offsets[:-1], -1 + schedule.route_offsets[1:]), strict=True
    ):
        peer = sum(ends) - host
        assert len(set(zip(peer, schedule.route_links[at], strict=True))) == 8 * 7 * 8


def test_a_file_holds_its_topology_once_and_an_old_file_can_be_saved_again():
    old = load_plan(SAMPLE)[0]
    data = encode_mix(old)
    assert container.format_of(data) == 3 and len(data) < SAMPLE.stat().st_size
    assert verify_mix(new := decode_mix(data)) == verify_mix(old) and encode_mix(new) == data


def test_forged_shares_are_refused():
    plan = jointly(*[call(PODS, "all-to-all", range(8))] * 2)[0]
    first, second = plan.schedules
    rates, rooms = first.workload.topology.rates, first.workload.topology.rooms
    for factor, message in (1.01, "exceed its rate"), (0.99, "times its rate"):
        share = Share.of(PODS, rates._replace(values=rates.values * factor), rooms)
        forged = replace(first, workload=replace(first.workload, topology=share))
        with pytest.raises(InvalidSchedule, match=message):
            verify_mix(decode_mix(encode_mix(replace(plan, schedules=(forged, second)))))
    for change in {"values": -rates.values}, {"values": rates.values * np.inf}, {"at": ~rates.at}:
        with pytest.raises(InputError, match="malformed"):
            Share.of(PODS, rates._replace(**change), rooms)


def test_a_wide_all_to_all_for_agents_keeps_its_routes_through_a_cut_and_a_lost_host():
    topology = clusters.with_wear(fabrics.pods(4, 8, 16, 4, 4), 3)
    hosts, options = tuple(range(512)), Options(streamed=True)
    whole = Workload(topology, "all-to-all", hosts, (1,) * 512, 512 << 20, message_cost_s=1e-5)
    first, verdict = api.plan(whole, options)
    assert first.method == "joint paths" and verdict.ratio < 1.02
    assert verdict.sends == 512 * 511
    dead = int((first.link_bytes / topology.rate).argmax())
    hurt = replace(whole, hosts=hosts[1:], ranks=(1,) * 511, size=511 << 20, avoid_links=(dead,))
    second, verdict = api.plan(hurt, replace(options, previous=first))
    assert verdict.ratio < 1.05 and not second.link_bytes[dead]
    before, after = (
        np.add.reduceat(it.route_links**3, it.route_offsets[:-1]) for it in (first, second)
    )
    assert np.isin(after, before).mean() > 0.9


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_a_host_that_is_a_little_slow_hands_some_of_its_copies_to_several_others(collective):
    hosts = tuple(Host(f"h{number}") for number in range(16))
    rates = [(100 if number else 60, 200) for number in range(16)]
    way = 1 if collective == "all-gather" else -1
    links = tuple(
        Link(host.name, "switch", rate[::way][0], back_gbps=rate[::way][1])
        for host, rate in zip(hosts, rates, strict=True)
    )
    topology = Topology(hosts, links, (Switch("switch"),))
    workload = Workload(topology, collective, tuple(range(16)), (1,) * 16, 1 << 30)
    schedule = plan_alone(workload, Options())
    even_s = 15 * workload.size * 8 / (1560 * 1e9)
    assert even_s <= verify(schedule).finish_s < 1.13 * even_s  # direct trees take 1.63 times that


def test_agents_get_a_large_all_to_all_at_one_pace_and_its_messages_still_take_their_time():
    topology = clusters.with_wear(clusters.leaf_spine(8), 2)
    large = Workload(topology, "all-to-all", tuple(range(128)), (8,) * 128, 128 << 20)
    large = replace(large, varying=True, message_cost_s=1e-5)
    schedule = api.plan_on_grid(large, Options(streamed=True))
    assert verify(schedule).ratio < 1.005 and not schedule.send_start_ps.any()
    tiny = api.plan_on_grid(replace(large, size=1024), Options(streamed=True))
    assert verify(tiny).finish_s >= 127 * large.message_cost_s
