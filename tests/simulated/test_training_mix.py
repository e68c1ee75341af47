"""Skewed expert groups beside the sums of their gradients, at real speed."""

import json
from statistics import median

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
