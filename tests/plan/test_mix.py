"""Planning, verifying, explaining and placing groups that are in flight together."""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from tests.graphs import COLLECTIVES, KINDS, random_workload
from tests.verify.test_joint_bound import mix_of
from timeweave.cli import main
from timeweave.errors import InvalidSchedule
from timeweave.model.experts import Experts
from timeweave.model.mix_file import load_plan
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import save_topology
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_calls
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.mix.prices import mix_bound_s
from timeweave.verify.mix import verify_mix

SAMPLE = Path(__file__).parents[1] / "model/samples/format-2-groups.plan"
GROUPS = [
    {
        "name": "<experts>",
        "hosts_per_group": 4,
        "stride": 2,
        "collective": "all-to-all",
        "size": "8MiB",
        "skew": 1,
    },
    {
        "name": "inside",
        "ranks_per_group": 2,
        "ranks": "0-3",
        "collective": "all-gather",
        "size": "8MiB",
    },
    {"name": "sums", "hosts": "r[0-3]s0", "collective": "reduce-scatter", "size": "8MiB"},
    {"name": "pipe", "hosts": "r1s0,r0s0", "collective": "all-to-all", "matrix": "m.csv"},
]


@pytest.fixture
def folder(tmp_path):
    save_topology(clusters.leaf_spine(4, 4, 2, ranks=2), tmp_path / "job/topology.json")
    job = {"hosts": "r[0-3]s[0-1]", "groups": GROUPS}
    (tmp_path / "job/workload.json").write_text(json.dumps(job))
    (tmp_path / "job/m.csv").write_text("r1s0,r1s0,r0s0,r0s0\n0,0,999999,0" + "\n0,0,0,0" * 3)
    return tmp_path / "job"


def run(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    return result.stdout or result.stderr


@pytest.mark.parametrize("kind", KINDS)
def test_random_mixes_come_near_their_bound(kind):
    whole, rng = (
        random_workload(7, kind, max_hosts=10, plain=True),
        np.random.default_rng(len(kind)),
    )
    calls = []
    for collective in COLLECTIVES * 2:
        seats = np.sort(rng.permutation(len(whole.hosts))[: rng.integers(2, 7)])
        hosts, ranks = (tuple(np.array(v)[seats].tolist()) for v in (whole.hosts, whole.ranks))
        size = sum(ranks) << int(rng.integers(22, 26))
        calls.append(replace(whole, collective=collective, hosts=hosts, ranks=ranks, size=size))
    plan, verdict = plan_mix(mix_of(*calls))
    assert verdict.ratio < 1.01 and {it.method for it in plan.schedules} == {"joint paths"}


def test_the_commands(folder, tmp_path):
    plan = tmp_path / "plan"
    planned = json.loads(run("plan", folder, "-o", plan, "--json", "--avoid", "leaf0a", "spine0"))
    verified = json.loads(run("verify", plan, "--json"))
    assert verified.items() <= planned.items() and len(verified["groups"]) == 6
    assert (
        verified["ratio"] < 1.1 and len(load_plan(plan)[0].mix.calls[0].workload.avoid_links) == 2
    )
    assert "choose one" in run("export", plan, "-o", tmp_path / "flat")
    run("export", plan, "-o", tmp_path / "flat", "--group", "pipe/0")
    assert np.load(tmp_path / "flat")["chunk_bytes"].sum() == 999999
    explained = json.loads(run("explain", plan, "--json", "--html", tmp_path / "page"))
    shares_s = [entry["bottleneck_s"] for entry in explained["entries"]]
    assert sum(shares_s) == pytest.approx(verified["bound_s"]) and explained["upgrades"]
    assert "&lt;experts&gt;" in (tmp_path / "page").read_text()
    assert "is from <experts>" in run("explain", folder)


def test_a_placed_job_is_the_same_job_with_a_lower_bound(folder, tmp_path):
    placed = json.loads(run("place", folder, "--json", "-o", tmp_path / "placed"))
    before, after = load_calls(folder), load_calls(tmp_path / "placed")
    assert placed["bound_s"] == pytest.approx(mix_bound_s(after))
    assert placed["bound_s"] < 0.6 * placed["bound_before_s"]
    for old, new in zip(before.calls, after.calls, strict=True):
        assert old.ranks == new.ranks and np.array_equal(old.workload.traffic, new.workload.traffic)


def test_shares_must_add_up_and_calls_must_match():
    plan = load_plan(SAMPLE)[0]
    assert verify_mix(plan).ratio < 1.1
    first, *others = plan.schedules
    share, whole = first.workload.topology, plan.mix.topology
    for changes, message in (
        ({"topology": share.with_rates(share.rate * 1.001)}, "exceed its rate"),
        ({"topology": replace(share, hosts=whole.hosts)}, "exceed its relay buffer"),
        ({"topology": share.slowed(0.5)}, "other wiring or latencies"),
        ({"size": 2 * first.workload.size}, "another call"),
    ):
        forged = replace(first, workload=replace(first.workload, **changes))
        with pytest.raises(InvalidSchedule, match=message):
            verify_mix(replace(plan, schedules=(forged, *others)))
    with pytest.raises(InvalidSchedule, match="forbidden relay"):
        verify_mix(replace(plan, mix=plan.mix.changed(no_relay=(0,))))


def with_dispatches(tmp_path, room=256 << 20):
    """Each expert group has two hosts in each of two racks, whose uplinks are the limit."""
    topology = clusters.with_thin_uplinks(clusters.leaf_spine(4, 4, 2, ranks=2))
    save_topology(clusters.with_small_buffers(topology, room), tmp_path / "job/topology.json")
    tokens = {"name": "tokens", "collective": "dispatch", "hosts_per_group": 4, "stride": 2}
    tokens |= {"experts": 64, "top_k": 4, "tokens": 512, "token_bytes": "8KiB"}
    (tmp_path / "job/workload.json").write_text(json.dumps({"groups": [tokens, GROUPS[2]]}))
    return tmp_path / "job"


def test_dispatches_among_groups_cross_to_each_rack_once(tmp_path):
    job, file = with_dispatches(tmp_path), tmp_path / "plan"
    assert json.loads(run("plan", job, "-o", file, "--json"))["ratio"] < 1.01
    assert json.loads(run("verify", file, "--json"))["ratio"] >= 1
    assert load_plan(file)[0].schedules[-2].workload.domains == (0, 0, 2, 2)
    assert "is from tokens" in run("explain", file) and "bound_s" in run("place", job, "--json")


def test_a_dispatch_has_no_gateways_without_room_and_its_bound_stays(tmp_path):
    roomy = plan_mix(load_calls(with_dispatches(tmp_path)))[1]
    plan, verdict = plan_mix(load_calls(with_dispatches(tmp_path, room=256 << 10)))
    assert not any(each.workload.gateways for each in plan.schedules)
    assert verdict.finish_s > 1.3 * roomy.finish_s >= 1.3 * verdict.bound_s


@pytest.mark.parametrize("back_gbps", [None, 11])
def test_place_and_plan_have_one_bound_for_a_dispatch(back_gbps):
    hosts = tuple(Host(f"h{number}", 1 + 3 * (number > 0)) for number in range(4))
    links = Link("h0", "s", 10, back_gbps=back_gbps), *(Link(it.name, "s", 400) for it in hosts[1:])
    experts, topology = Experts(104, 8, 4096, 4096), Topology(hosts, links, (Switch("s"),))
    call = Workload(topology, "all-to-all", (0, 1, 2, 3), (1, 4, 4, 4), experts.size(13))
    for ranks in call.ranks, (1, 1, 1, 1):
        mix = mix_of(replace(call, ranks=ranks, varying=True, experts=experts))
        assert mix_bound_s(mix) == pytest.approx(plan_mix(mix)[1].bound_s)
