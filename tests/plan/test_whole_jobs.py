"""Whole jobs on irregular clusters: twins, many ports, any number of cores, and slow methods."""

import json
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import fabrics, messy_jobs
from tests.graphs import COLLECTIVES
from tests.plan.test_joint import PODS, call
from tests.plan.test_search import ring
from tests.verify.test_joint_bound import mix_of
from timeweave import parallel
from timeweave.cli import main
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model import container
from timeweave.model.groups_file import GroupsEntry
from timeweave.model.groups_file import mix_of as groups_of
from timeweave.model.mix import MixSchedule
from timeweave.model.mix_file import decode_mix, encode_mix
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.twins import twins_of
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_calls
from timeweave.plan.forest import closing, planner, tuning
from timeweave.plan.forest.strands import Strands
from timeweave.plan.forest.whole import plan_whole
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.options import Options
from timeweave.verify.mix import verify_mix


def messy(folder, name):
    messy_jobs.write(folder, name)
    return load_calls(folder)


@pytest.mark.parametrize("age", ["", "-new"])
@pytest.mark.parametrize("fabric", messy_jobs.FABRICS)
def test_a_job_on_an_irregular_cluster_comes_near_its_bound_by_the_search(tmp_path, fabric, age):
    said = []
    verdict = plan_mix(messy(tmp_path, f"{fabric}-128-1{age}"), Options(say=said.append))[1]
    assert verdict.ratio < 1.02 and not said


def test_groups_whose_pairs_number_over_a_million_get_the_search_too(tmp_path):
    mix, said = messy(tmp_path, "blocks-256-4"), []
    assert sum(len(each.hosts) ** 2 for each in mix.workloads) > 1_000_000
    plan, verdict = plan_mix(mix, Options(say=said.append))
    assert verdict.ratio < 1.02 and not said
    assert len(set(plan.schedules)) == len(twins_of(mix.workloads).distinct) < len(mix.calls)


def test_lanes_give_the_same_plan_on_any_number_of_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "LANES_FROM_NODES", (0, 0))
    mix, files = messy(tmp_path, "dragonfly-128-1-new"), set()
    for count in 1, 3, 8:
        monkeypatch.setattr(planner, "cores", lambda count=count: count)
        plan, verdict = plan_mix(mix)
        files.add(encode_mix(plan))
    assert len(files) == 1 and verdict.ratio < 1.02


def test_forks_give_the_same_file_and_find_the_same_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(parallel, "FORKED_FROM_ITEMS", 3)
    monkeypatch.setattr(parallel, "cores", lambda: 2)
    plan, verdict = plan_mix(messy(tmp_path, "units-64-1"), Options(deadline=-np.inf))
    assert encode_mix(plan, may_fork=True) == encode_mix(plan)
    assert verify_mix(plan, may_fork=True) == verdict
    schedules, number = list(plan.schedules), len(plan.schedules) // 2
    schedules[number] = replace(schedules[number], chunk_bytes=schedules[number].chunk_bytes + 1)
    with pytest.raises(InvalidSchedule, match=plan.mix.calls[number].name):
        verify_mix(replace(plan, schedules=tuple(schedules)), may_fork=True)


def test_a_search_leaves_the_time_that_its_rehearsal_took(tmp_path, monkeypatch):
    def planned(call_s):
        monkeypatch.setattr(closing.Closing, "_close", lambda *_: (call_s, call_s))
        options = Options(deadline=time.monotonic() + 600)
        return plan_mix(mix, options)[1].finish_s, options.cut_short.is_set()

    monkeypatch.setattr(tuning, "HURRIED_WORK", 0)
    monkeypatch.setattr(tuning, "REHEARSED_ONE_IN", 2)
    monkeypatch.setattr(closing, "FORKED_FROM_ITEMS", 2)
    mix = messy(tmp_path, "zones-128-1-new")
    (slow_s, was_cut_short), (quick_s, was_not) = planned(60.0), planned(0.0)
    assert was_cut_short and not was_not and quick_s < slow_s


def test_every_kind_of_move_keeps_a_plan_valid(monkeypatch):
    """With cables, switches and guests, and in lanes. It also runs under the sanitizers."""
    monkeypatch.setattr(tuning, "LANES_FROM_NODES", (0, 0))
    monkeypatch.setattr(tuning, "MOST_WORK", (0, 2_000_000))
    for topology in ring(8), fabrics.dragonfly(2, 4, 2):
        calls = [call(topology, it, range(0, 8, 2)) for it in COLLECTIVES]
        schedules, price = plan_whole(calls, Options())
        verdict = verify_mix(MixSchedule(mix_of(*calls), tuple(schedules), price))
        assert any(each.relayed_sends for each in verdict.groups.values())


def test_a_search_with_no_time_gives_a_verified_plan_and_says_that_it_was_cut_short(tmp_path):
    mix, late = messy(tmp_path, "dragonfly-256-2-new"), Options(deadline=0)
    plan, verdict = plan_mix(mix, late)
    assert late.cut_short.is_set() and verify_mix(decode_mix(encode_mix(plan))) == verdict


@pytest.mark.parametrize("varying", [False, True])
@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("ports", [11, 16, 32])
def test_hosts_use_all_of_their_ports(ports, collective, varying):
    hosts, rails = [f"h{n}" for n in range(16)], [f"rail{n}" for n in range(ports)]
    links = tuple(Link(host, rail, 100) for host in hosts for rail in rails)
    topology = Topology(tuple(map(Host, hosts)), links, tuple(map(Switch, rails)))
    calls = (call(topology, collective, (n, n + 1), 1 << 29) for n in range(0, 16, 2))
    varies = varying and collective == "all-to-all"
    assert plan_mix(mix_of(*(replace(it, varying=varies) for it in calls)))[1].ratio < 1.02


def test_twins_have_the_same_hosts_bytes_and_limits():
    first = call(PODS, "all-to-all", range(4))
    counts = [replace(first, size=None, matrix=np.full((4, 4), n)) for n in (5, 5, 6)]
    others = replace(first, varying=True), replace(first, hosts=(1, 0, 2, 3))
    found = twins_of([first, *counts, *others, replace(first), replace(first, size=64)])
    assert found.set_of == [0, 1, 1, 2, 3, 4, 0, 5] and found.copies == [2, 2, 1, 1, 1, 1]


@pytest.fixture(scope="module")
def twins():
    job = Workload(fabrics.pods(2, 2, 2, 2, 2), "all-to-all", tuple(range(8)), (8,) * 8, 1 << 20)
    entries = [GroupsEntry(it, stride=8, size=64 << 20) for it in ("all-gather", "reduce-scatter")]
    return plan_mix(groups_of(job, entries, Path()))


def test_twins_are_stored_once_and_open_as_twins(twins):
    plan, verdict = twins
    data = encode_mix(plan)
    again = decode_mix(data)
    assert container.format_of(data) == 4
    assert len(again.schedules) == 16 and len(set(again.schedules)) == 2
    assert [it.ranks for it in again.mix.calls] == [it.ranks for it in plan.mix.calls]
    apart = replace(plan, schedules=tuple(map(replace, plan.schedules)))
    assert verify_mix(again) == verify_mix(apart) == verdict
    assert container.format_of(encode_mix(apart)) == 3


def test_each_twin_takes_a_share_and_must_make_the_same_call(twins):
    plan, calls = twins[0], twins[0].mix.calls
    more = replace(plan.mix, calls=(*calls, replace(calls[0], name="one more")))
    with pytest.raises(InvalidSchedule, match="exceed its rate"):
        verify_mix(replace(plan, mix=more, schedules=(*plan.schedules, plan.schedules[0])))
    with pytest.raises(InvalidSchedule, match="another call"):
        verify_mix(replace(plan, schedules=(plan.schedules[0],) * len(calls)))


@pytest.mark.parametrize("like", [-1, 1, 99])
def test_a_file_whose_group_is_like_no_earlier_one_is_refused(twins, monkeypatch, like):
    def forged(fields, *more, pack=container.pack):
        if hasattr(fields, "calls"):
            fields.calls[1].like = like
        return pack(fields, *more)

    monkeypatch.setattr(container, "pack", forged)
    with pytest.raises(InputError, match="does not precede"):
        decode_mix(encode_mix(twins[0]))


@pytest.mark.parametrize(
    ("flags", "why"),
    [
        (["--exact"], "the exact solver takes one group at a time"),
        (["--chunks", "2"], "only a relay can join h0 and h2"),
        (["--message-cost-us", "1"], "only a relay can join h0 and h2"),
    ],
)
def test_plan_says_why_it_takes_the_slow_method(tmp_path, flags, why):
    (tmp_path / "topology.json").write_bytes(ring(4).to_json())
    group = {"collective": "all-to-all", "size": "1MiB", "hosts": "h0,h2"}
    (tmp_path / "workload.json").write_text(json.dumps({"groups": [group]}))
    command = ["plan", str(tmp_path), "-o", str(tmp_path / "plan"), "--json"]
    assert not CliRunner().invoke(main, command).stderr
    result = CliRunner().invoke(main, command + flags)
    assert json.loads(result.stdout)["ratio"] >= 1
    assert f"planned alone on its share, which is slower: {why}" in result.stderr


def test_merging_strands_saves_routes_and_costs_no_time(tmp_path, monkeypatch):
    mix = messy(tmp_path, "segments-128-1-new")
    merged = plan_mix(mix)[1]
    monkeypatch.setattr(Strands, "merge", lambda *_: None)
    apart = plan_mix(mix)[1]
    assert merged.sends < 0.7 * apart.sends and merged.finish_s < 1.001 * apart.finish_s
