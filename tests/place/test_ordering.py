"""A job's hosts are ordered so that its busiest groups stay inside racks."""

import json

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from timeweave.cli import main
from timeweave.model.topology_file import save_topology
from timeweave.model.workload_file import load_calls
from timeweave.plan.mix import placement
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.place.ordering import advice, best_order


@pytest.fixture
def job(tmp_path):
    """Its large all-to-alls each have one host in every rack, and its small sums stay in one."""
    save_topology(leaf_spine(racks=4, servers=4, spines=1), tmp_path / "topology.json")
    groups = [
        {"collective": "all-to-all", "hosts_per_group": 4, "stride": 4, "size": "64MiB"},
        {"collective": "reduce-scatter", "hosts_per_group": 4, "size": "1MiB"},
    ]
    (tmp_path / "workload.json").write_text(json.dumps({"groups": groups}))
    return tmp_path


def test_the_axis_with_most_bytes_goes_innermost_and_a_plan_gains_as_foretold(job):
    mix = load_calls(job)
    hosts, gain = best_order(mix)
    ordered, racks = mix.on(hosts), mix.topology.racks
    assert sorted(hosts) == sorted(mix.hosts) and gain > 1.2
    for call in ordered.calls[:4]:
        assert len({racks[mix.topology.names[host]] for host in call.workload.hosts}) == 1
    assert plan_mix(mix)[1].finish_s / plan_mix(ordered)[1].finish_s == pytest.approx(
        gain, rel=0.05
    )
    assert best_order(ordered) == (hosts, 1.0) and not advice(ordered)


def test_a_slow_host_gives_way_to_a_free_one(job):
    mix = load_calls(job)
    calls = tuple(it for it in mix.calls if it.kind == "groups1" and 0 in it.workload.hosts)
    rate = np.where(mix.topology.tail == 0, mix.rate / 10, mix.rate)
    small = type(mix)(mix.hosts[:4], mix.ranks[:4], calls).changed(
        topology=mix.topology.with_rates(rate)
    )
    assert best_order(small).gain == 1
    hosts, gain = best_order(small, range(16))
    assert 0 not in hosts and gain > 2


def test_plan_names_the_gain(job):
    result = CliRunner().invoke(main, ["plan", str(job), "-o", str(job / "job.plan")])
    assert f"{best_order(load_calls(job)).gain:.1f} times faster" in result.stderr


def test_a_job_that_is_too_large_to_anneal_is_ordered_and_says_so(job, monkeypatch):
    monkeypatch.setattr(placement, "MOST_ANNEALED_RANKS", 0)
    mix = load_calls(job)
    (_, before_s), (placed, after_s) = placement.place_mix(mix, range(16), (said := []).append)
    assert (placed.hosts, pytest.approx(before_s / after_s)) == best_order(mix) and said
