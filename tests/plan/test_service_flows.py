"""The flow that the service finds for a job's groups, beside that of `plan`."""

import json
from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest

from benchmarks import clusters, fabrics
from tests.graphs import COLLECTIVES, KINDS, random_workload
from tests.open_bugs import still_open
from tests.plan.test_joint import call
from tests.simulation.job import require
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload_file import load_calls
from timeweave.plan.forest.groups import GroupCall, plan_groups
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.options import Options
from timeweave.verify import verify


def fullest_s(workloads, kinds, rooms=64 << 20):
    """For each kind, with its calls alone on the links."""
    calls = [
        GroupCall(it, kind, np.full(len(it.hosts), rooms))
        for it, kind in zip(workloads, kinds, strict=True)
    ]
    schedules = plan_groups(calls, {}, Options(streamed=True)).schedules
    loads = dict.fromkeys(kinds, 0.0)
    for number, kind in enumerate(kinds):
        loads[kind] += schedules[number].link_bytes
    return [(load / workloads[0].rate).max() for load in loads.values()]


def test_a_kind_of_call_is_about_as_fast_alone_as_if_it_had_been_planned_alone():
    topology = clusters.with_wear(fabrics.rails(2, 16, 4, 4, 2), 6)
    tokens = [call(topology, "all-to-all", range(n, n + 8), varying=True) for n in range(0, 32, 8)]
    gathers = [call(topology, "all-gather", range(n, 32, 4)) for n in range(4)]
    beside_s = fullest_s(tokens + gathers, [0] * 4 + [1] * 4)
    assert beside_s[0] < 1.2 * fullest_s(tokens, [0] * 4)[0]
    assert beside_s[1] < 1.2 * fullest_s(gathers, [0] * 4)[0]


def test_sums_that_would_overfill_their_envoys_get_smaller_pieces_and_still_cross_once():
    sums = [call(fabrics.sites(2, 4, 20, 5), "reduce-scatter", range(16), 32 << 20)]
    roomy_s, cramped_s = (fullest_s(sums, [0], rooms)[0] for rooms in (64 << 20, 2 << 20))
    assert cramped_s < 1.05 * roomy_s < fullest_s(sums, [0], 0)[0] / 4


def test_the_services_flow_on_a_dragonfly_is_nearly_as_quick_as_plans(tmp_path):
    topology = fabrics.dragonfly(8, 4, 4)
    (tmp_path / "workload.json").write_text(json.dumps(fabrics.training(topology, 8)))
    mix = load_calls(tmp_path, topology)
    calls = [GroupCall(it, 0, topology.relay_buffer[list(it.hosts)] // 2) for it in mix.workloads]
    schedules = plan_groups(calls, {}, Options(streamed=True)).schedules.values()
    fullest_s = (sum(each.link_bytes for each in schedules) / topology.rate).max()
    assert fullest_s < 1.1 * plan_mix(mix)[1].finish_s


def drawn_calls(rng, whole):
    calls = []
    for kind in rng.integers(0, 4, rng.integers(1, 7)).tolist():
        seats = rng.permutation(len(whole.hosts))[: rng.integers(2, 9)]
        hosts, ranks = (tuple(np.array(it)[seats].tolist()) for it in (whole.hosts, whole.ranks))
        own = replace(
            whole, collective=COLLECTIVES[kind % 3], hosts=hosts, ranks=ranks, matrix=None
        )
        own = replace(own, size=sum(ranks) * 5 ** int(rng.integers(0, 11)), varying=kind == 3)
        rooms = np.full(len(hosts), rng.choice([0, 1 << 16, 1 << 26]))
        rooms = np.minimum(rooms, whole.topology.relay_buffer[list(hosts)])
        calls.append(
            GroupCall(replace(own, message_cost_s=1e-5), kind, rooms, None, rng.integers(1, 4))
        )
    return calls


def after_a_fault(rng, calls, schedules):
    """A link has died, and each group of over two hosts may have lost one."""
    dead = int(rng.choice(np.flatnonzero(calls[0].workload.topology.rate)))
    for number, (workload, kind, rooms, _, copies) in enumerate(calls):
        lost = int(len(workload.hosts) > 2 and rng.integers(2))
        ranks, avoided = workload.ranks[lost:], tuple(sorted({*workload.avoid_links, dead}))
        size = workload.size // sum(workload.ranks) * sum(ranks)
        left = replace(
            workload, hosts=workload.hosts[lost:], ranks=ranks, size=size, avoid_links=avoided
        )
        yield GroupCall(left, kind, rooms[lost:], schedules.get(number), copies)


@pytest.mark.parametrize("graph", KINDS)
def test_any_groups_get_valid_schedules_and_so_they_do_from_those_after_a_fault(graph, seeds=4):
    for seed in range(seeds):
        whole, rng = random_workload(seed, graph, max_hosts=12), np.random.default_rng(seed)
        if len(whole.hosts) < 2:
            continue
        calls = drawn_calls(rng, whole)
        for _ in range(3):
            options = Options(
                streamed=True, deadline=rng.choice([0, np.inf]), say=(said := []).append
            )
            schedules = plan_groups(calls, {}, options).schedules
            assert len(schedules) == len(calls) or any("solved alone" in it for it in said)
            for number, schedule in schedules.items():
                assert verify(schedule).ratio >= 1 - 1e-6
                held = schedule.workload.topology.relay_buffer[list(schedule.workload.hosts)]
                assert (held <= calls[number].rooms).all()
            calls = list(after_a_fault(rng, calls, schedules))


def bridged():
    """Two racks on a thin trunk, and two idle hosts that have a port in each."""
    hosts = tuple(Host(f"h{number}") for number in range(10))
    ports = [(n, n // 4) for n in range(8)] + [(n, rack) for n in (8, 9) for rack in (0, 1)]
    links = *(Link(f"h{n}", f"leaf{rack}", 100) for n, rack in ports), Link("leaf0", "leaf1", 50)
    return Topology(hosts, links, (Switch("leaf0"), Switch("leaf1")))


def over_the_bridges(collective, shunned=(), previous=(None, None), topology=None):
    groups = ([0, 1, 4, 5], [2, 3, 6, 7])
    workloads = [call(topology or bridged(), collective, hosts, 64 << 20) for hosts in groups]
    rooms = workloads[0].topology.relay_buffer[:4] // 4
    calls = [GroupCall(it, 0, rooms, old) for it, old in zip(workloads, previous, strict=True)]
    schedules = list(plan_groups(calls, {}, Options(streamed=True), shunned).schedules.values())
    assert all(verify(it).ratio >= 1 - 1e-6 for it in schedules)
    return schedules, (sum(it.link_bytes for it in schedules) / workloads[0].rate).max()


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_idle_hosts_relay_for_a_job_unless_they_are_shunned(collective):
    helped, helped_s = over_the_bridges(collective)
    assert 2 * helped_s < over_the_bridges(collective, shunned=(8, 9))[1]
    again, _ = over_the_bridges(collective, previous=helped)
    for before, after in zip(helped, again, strict=True):
        assert np.allclose(before.link_bytes, after.link_bytes, rtol=0.02)
    senders = np.concatenate(
        [it.send_source for it in over_the_bridges(collective, (8,), helped)[0]]
    )
    assert 9 in senders and 8 not in senders


def test_a_guest_adds_up_terms():
    for each in over_the_bridges("reduce-scatter")[0]:
        heads = each.workload.topology.head[each.route_links[each.route_offsets[1:] - 1]]
        terms = np.c_[each.send_chunk, heads[each.send_route]]
        assert len(passed := terms[terms[:, 1] >= 8]) > len(np.unique(passed, axis=0))


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_hosts_with_tiny_buffers_are_no_guests(collective):
    topology = clusters.with_small_buffers(bridged(), 100)
    schedules, _ = over_the_bridges(collective, topology=topology)
    assert all(it.send_source.max() < 8 for it in schedules)


@still_open("the search settles with half of the bytes on the trunk", "times as busy")
def test_a_flow_of_many_groups_makes_full_use_of_a_lone_guest():
    hosts = tuple(Host(f"h{number}") for number in range(11))
    links = [Link(host.name, f"leaf{n // 5}", 100) for n, host in enumerate(hosts[:10])]
    links += Link("h10", "leaf0", 100), Link("h10", "leaf1", 100), Link("leaf0", "leaf1", 20)
    topology = Topology(hosts, tuple(links), (Switch("leaf0"), Switch("leaf1")))
    crossing = (it for size in (4, 6) for it in combinations(range(10), size))
    groups = [it for it in crossing if 2 * sum(host < 5 for host in it) == len(it)]
    works = [call(topology, COLLECTIVES[sum(it) % 3], it, len(it) << 19) for it in groups]
    calls = [GroupCall(it, 0, np.full(len(it.hosts), 1 << 20)) for it in works]
    schedules = plan_groups(calls, {}, Options(streamed=True)).schedules.values()
    *_, port_s, _, trunk_s, _ = sum(each.link_bytes for each in schedules) / topology.rate
    require(trunk_s < 2 * port_s, f"the trunk is {trunk_s / port_s:.1f} times as busy as the guest")
