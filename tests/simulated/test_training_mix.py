"""Skewed expert groups beside the sums of their gradients, at real speed."""

import json
from dataclasses import replace
from statistics import median

import pytest

from benchmarks import clusters, fabrics
from benchmarks.simulated import Scene, simulate
from timeweave.bench.mixes import scaled_mix
from timeweave.model.topology_file import save_topology
from timeweave.model.workload_file import load_calls


def scene(tmp_path):
    topology = clusters.with_wear(fabrics.sites(2, 8, 400, 500), 1)
    save_topology(topology, tmp_path / "topology.json")
    (tmp_path / "workload.json").write_text(json.dumps(fabrics.training(topology, 8)))
    return Scene(scaled_mix(load_calls(tmp_path), 48 << 20), 3, connects=True)


def test_hosts_that_the_sums_have_held_back_catch_up(tmp_path):
    steps = simulate(scene(tmp_path)).steps[-3:]
    assert median(step.ratio for step in steps) < 1.5


@pytest.mark.parametrize("routing", ["static", "ecmp"])
def test_a_whole_job_that_gets_no_advice_keeps_its_links_busy_from_the_start(tmp_path, routing):
    """Its steps last 15 ms, of which a dispatch spends the first 3 on its counts and tables."""
    topology = replace(fabrics.rails(2, 8, 4, 2, gbps=100), routing=routing)
    fabrics.write(topology, fabrics.whole_step(topology), tmp_path)
    options = {"train_packets": 8, "call_spread_s": 2e-4, "gap_s": 0.05}

    def check(step, simulation):
        wires = simulation.network.wires
        assert (wires["bytes"] / wires["rate"]).max() > step.time_s * 2 / 3

    assert simulate(Scene(load_calls(tmp_path), 1, connects=True, **options), check).ok
