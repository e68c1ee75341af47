"""Bounds are true, groups can be planned if their calls can, and excess is refused early."""

import json
import tracemalloc
from itertools import combinations

import numpy as np
import pytest
from click.testing import CliRunner

from tests.verify.test_joint_bound import mix_of
from timeweave.cli import main
from timeweave.errors import InputError
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import save_topology
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_calls, load_run, load_workload
from timeweave.plan import api
from timeweave.plan.mix import prices
from timeweave.plan.mix.planner import plan_mix

TOKENS = {"experts": 64, "top_k": 8, "tokens": 256, "token_bytes": 14336}


def racks(count, leaves=2, ranks=1, uplink_gbps=100):
    hosts = tuple(Host(f"h{n}", ranks) for n in range(count))
    links = [Link(f"h{n}", f"l{n * leaves // count}", 200) for n in range(count)]
    links += [Link(f"l{n}", "top", uplink_gbps) for n in range(leaves)]
    return Topology(hosts, tuple(links), (*(Switch(f"l{n}") for n in range(leaves)), Switch("top")))


def folder(path, topology, keys):
    save_topology(topology, path / "topology.json")
    (path / "workload.json").write_text(json.dumps(keys))
    return path


def placed(source, output):
    result = CliRunner().invoke(main, ["place", str(source), "-o", str(output), "--json"])
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


@pytest.mark.parametrize(
    "keys",
    [
        {"collective": "dispatch", **TOKENS},
        {"collective": "combine", "hosts_per_group": 4, "hosts": "h[0,1,4,5,2,3,6,7]", **TOKENS},
        {"collective": "all-to-all", "matrix": "m.npy", "varying": True},
    ],
    ids=lambda keys: keys["collective"],
)
def test_place_prints_true_bounds_and_writes_a_folder_that_can_be_planned(tmp_path, keys):
    source = folder(tmp_path / "given", racks(8, ranks=2), keys)
    np.save(source / "m.npy", np.kron(np.eye(2, dtype=int), np.full((8, 8), 1 << 20)))
    found = placed(source, tmp_path / "placed")
    for path, bound in ((source, "bound_before_s"), (tmp_path / "placed", "bound_s")):
        assert 0 < found[bound] <= api.plan(load_workload(path))[1].finish_s * (1 + 1e-9)
    assert found["bound_s"] <= found["bound_before_s"] and len(set(found["hosts"])) == 8
    assert load_run(tmp_path / "placed").combine == load_run(source).combine


def test_the_bound_of_a_dispatch_allows_for_copies_made_on_the_way(tmp_path):
    job = load_workload(folder(tmp_path, racks(8, ranks=2), {"collective": "dispatch", **TOKENS}))
    verdict = api.plan(job)[1]
    assert verdict.bound_s <= api.bound_s(job) <= verdict.finish_s


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_a_slow_host_that_starts_no_chain_still_gets_its_links(monkeypatch, collective):
    monkeypatch.setattr(prices, "CHAINS", 4)
    topology = racks(16, leaves=4, uplink_gbps=800)
    topology = topology.with_rates(topology.rate / np.where(np.arange(40) // 2 == 4, 20, 1))
    job = Workload(topology, collective, tuple(range(16)), (1,) * 16, 16 << 20)
    plan, verdict = plan_mix(mix_of(job))
    assert plan.schedules[0].workload.rate[8:10].all() and verdict.ratio < 1.2


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_a_group_whose_hosts_may_not_relay_is_planned_as_well_as_alone(collective):
    cables = zip(combinations(range(4), 2), [10, 100, 100, 10, 10, 10], strict=True)
    links = tuple(Link(f"h{one}", f"h{other}", gbps) for (one, other), gbps in cables)
    mesh, everyone = Topology(tuple(Host(f"h{n}") for n in range(4)), links), (0, 1, 2, 3)
    job = Workload(mesh, collective, everyone, (1,) * 4, 4 << 20, no_relay=everyone)
    assert plan_mix(mix_of(job))[1].finish_s <= 1.05 * api.plan(job)[1].finish_s


def test_groups_are_planned_where_no_host_can_store_an_all_to_alls_bytes():
    hosts = tuple(Host(f"h{n}", relay_buffer_bytes=0) for n in range(5))
    line = Topology(hosts, tuple(Link(f"h{n}", f"h{n + 1}", 100) for n in range(4)))
    job = Workload(line, "all-gather", tuple(range(5)), (1,) * 5, 5 << 20)
    alone_s = api.plan(job)[1].finish_s
    assert plan_mix(mix_of(job, job))[1].finish_s <= 2.5 * alone_s


@pytest.mark.parametrize(
    "keys",
    [
        {"collective": "dispatch", **TOKENS},
        *(
            {"groups": [{"collective": collective, "size": "1GiB"}]}
            for collective in ("all-to-all", "all-gather", "reduce-scatter")
        ),
        {"groups": [{"collective": "all-gather", "size": "1GiB", "ranks_per_group": 4096}] * 2},
    ],
    ids=str,
)
def test_too_many_sends_are_refused_before_any_table_of_pairs_is_made(tmp_path, keys):
    path = folder(tmp_path, racks(16384, leaves=64), keys)
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="sends, and the limit is"):
            given = load_calls(path)
            (api.plan if isinstance(given, Workload) else plan_mix)(given)
        assert tracemalloc.get_traced_memory()[1] < 16384**2
    finally:
        tracemalloc.stop()
