"""`bench` and `demo` as a user runs them."""

import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.clusters import expert_matrix, leaf_spine, whole_cluster, write
from timeweave.bench.baselines import BASELINES
from timeweave.model.topology_file import load_topology, save_topology
from timeweave.plan.api import bound_s
from timeweave.testbed import api

pytestmark = pytest.mark.cluster

TOPOLOGY = leaf_spine(racks=2, servers=2, spines=2)


def timeweave(*arguments):
    command = [sys.executable, "-m", "timeweave", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def bench(folder, *flags, collective="all-to-all", matrix=None, code=0, **keys):
    size = 64 << 10 if matrix is None else None
    write(whole_cluster(TOPOLOGY, collective, size, matrix), folder, **keys)
    done = timeweave("bench", folder, "--json", *flags)
    assert done.returncode == code, done.stdout + done.stderr
    return json.loads(done.stdout)


def test_every_baseline_moves_a_reshuffled_matrix_exactly(tmp_path):
    matrix = expert_matrix(32, 1 << 20)
    flags = "--size", "32KiB", "--steps", 3, "--baseline", "all", "--baseline-steps", 1
    report = bench(tmp_path, *flags, matrix=matrix, reshuffle=True)
    assert len(report["baselines"]) + len(report["skipped_baselines"]) == len(BASELINES)
    assert set(report["skipped_baselines"]) <= {"gloo", "mpi", "torch", "plain"}
    for result in [report, *report["baselines"]]:
        assert (result["wrong_bytes"], result["steps"][0]["warm_up"]) == (0, True)
        assert {step["checked_bytes"] for step in result["steps"]} == {32 * 32 << 10}
    assert len({step["bound_s"] for step in report["steps"]}) > 1
    assert all(step["agents_cpu_s"] > 0 < step["testbed_cpu_s"] for step in report["steps"])
    assert 1e6 < report["agent_peak_bytes"] < 100e6


@pytest.mark.parametrize(
    ("collective", "dtype"),
    [("all-gather", "bfloat16"), ("reduce-scatter", "float32"), ("reduce-scatter", "bfloat16")],
)
def test_the_other_collectives(tmp_path, collective, dtype):
    flags = "--steps", 2, "--plain-arrays", "--baseline", "gloo", "--baseline-steps", 1
    report = bench(tmp_path, *flags, "--dtype", dtype, collective=collective)
    assert report["type"] == dtype
    assert (report["completed_steps"], report["wrong_bytes"]) == (2, 0)
    assert report["ratio"]["p50"] > 1


def test_a_sweep_of_an_all_reduce_has_a_line_for_each_size(tmp_path):
    write(whole_cluster(TOPOLOGY, "all-to-all", 64 << 10), tmp_path)
    flags = "--size", "1000..64KiB", "--step-factor", 50, "--collective", "all-reduce"
    peers = "--baseline", "gloo", "--baseline-steps", 1
    done = timeweave("bench", tmp_path, "--json", "--steps", 2, *flags, *peers)
    assert done.returncode == 0, done.stdout + done.stderr
    reports = [json.loads(line) for line in done.stdout.splitlines()]
    assert [(each["size"], each["count"]) for each in reports] == [(896, 224), (49920, 12480)]
    for report in reports:
        assert (report["collective"], report["wrong_bytes"]) == ("all-reduce", 0)
        assert {step["checked_bytes"] for step in report["steps"]} == {32 * report["size"]}
        assert report["busbw_gb_per_s"] == pytest.approx(report["algbw_gb_per_s"] * 2 * 31 / 32)


def test_several_groups_run_at_once_against_their_joint_bound(tmp_path):
    groups = [
        {"collective": "all-to-all", "stride": 2, "size": "1MiB", "skew": 0.6, "token_bytes": 256},
        {"collective": "reduce-scatter", "hosts_per_group": 2, "stride": 2, "size": "2MiB"},
    ]
    write(whole_cluster(TOPOLOGY, "all-to-all"), tmp_path, collective=None, groups=groups)
    flags = "--size", "64KiB", "--steps", 3, "--baseline", "gloo", "--baseline-steps", 1
    done = timeweave("bench", tmp_path, "--json", *flags)
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads(done.stdout)
    for result in [report, *report["baselines"]]:
        assert {step["checked_bytes"] for step in result["steps"]} == {32 * (64 + 8) << 10}
        assert result["wrong_bytes"] == 0
    assert len({step["bound_s"] for step in report["steps"]}) > 1


def test_the_bound_is_of_the_true_links_whatever_the_controllers_are_told(tmp_path):
    told = tmp_path / "told.json"
    save_topology(TOPOLOGY.with_rates(TOPOLOGY.rate / 4), told)
    true_s = bound_s(whole_cluster(TOPOLOGY.slowed(1000), "all-to-all", 64 << 10))
    report = bench(tmp_path, "--steps", 1, "--told", told, "--dir", tmp_path / "state")
    assert report["bound_s"] == pytest.approx(true_s, rel=0.02)
    seeded = load_topology(tmp_path / "state/testbed/topology.json")
    assert seeded.rate == pytest.approx(TOPOLOGY.rate / 4)


def test_a_fault_after_the_workload_s_last_step_is_refused(tmp_path):
    faults = [{"kind": "kill-host", "host": "r0s0", "at_step": 3}]
    write(whole_cluster(TOPOLOGY, "all-to-all", 1 << 10), tmp_path, steps=3, faults=faults)
    done = timeweave("bench", tmp_path)
    assert done.returncode == 1 and "comes after the last of 3 steps" in done.stderr


def test_a_timeline_of_faults(tmp_path):
    slow = {"kind": "degrade-link", "from": "leaf0a", "to": "spine0", "factor": 0.25}
    faults = [
        slow | {"at_step": 1, "at_fraction": 0.5, "until_step": 2, "expect": "complete"},
        {"kind": "kill-host", "host": "r1s0", "at_step": 3, "until_step": 5, "expect": "fail"},
        slow | {"at_step": 10, "until_step": 11, "expect": "complete"},
    ]
    report = bench(tmp_path, steps=12, faults=faults)
    steps = [step for step in report["steps"] if step["step"] >= 0]
    assert (report["failed_steps"], report["repeated_steps"], len(steps)) == (1, 1, 13)
    assert (steps[3]["status"], steps[4]["hosts"], steps[-1]["hosts"]) == ("failed", 3, 4)
    # Whether the first fault's timer beats the end of step 1 is up to the machine: test_timeline.
    healthy_s, slowed_s = steps[0]["bound_s"], steps[-2]["bound_s"]
    assert slowed_s > 1.1 * healthy_s and steps[1]["bound_s"] in (healthy_s, slowed_s)
    assert steps[2]["bound_s"] == steps[-1]["bound_s"] == healthy_s


def hosts_by_attempt(report):
    return [(s["step"], s["status"], s["hosts"]) for s in report["steps"] if s["step"] >= 0]


def test_several_groups_lose_two_hosts_in_one_step_and_take_it_back(tmp_path):
    groups = [
        {"collective": "all-to-all", "stride": 2, "size": "64KiB", "skew": 1, "token_bytes": 256},
        {"collective": "reduce-scatter", "hosts_per_group": 2, "size": "64KiB"},
    ]
    lost = {"at_step": 1, "at_fraction": 0.5, "until_step": 3, "expect": "fail"}
    faults = [lost | {"kind": "kill-host", "host": host} for host in ("r1s0", "r1s1")]
    workload = whole_cluster(TOPOLOGY, "all-to-all")
    write(workload, tmp_path, collective=None, groups=groups, steps=4, faults=faults)
    done = timeweave("bench", tmp_path, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads(done.stdout)
    expected = [(0, "ok", 4), (1, "failed", 4), (1, "ok", 2), (2, "ok", 2), (3, "ok", 4)]
    assert hosts_by_attempt(report) == expected
    whole, _, halved, _, again = report["steps"][-5:]
    assert again["checked_bytes"] == whole["checked_bytes"] > halved["checked_bytes"] > 0
    assert report["wrong_bytes"] == 0 and 0 < halved["bound_s"] < whole["bound_s"]


def test_hosts_that_fall_silent_are_left_out_and_come_back(tmp_path):
    silences = [
        {"kind": "pause-host", "host": "r0s1"},
        {"kind": "partition", "hosts": ["r1s0"]},
        {"kind": "kill-rack", "hosts": ["r4s[0-1]"]},
    ]
    faults = [each | {"at_step": 1, "until_step": 2, "expect": "fail"} for each in silences]
    workload = whole_cluster(leaf_spine(racks=5, servers=2, spines=2), "all-to-all", 80 << 8)
    done = timeweave("bench", write(workload, tmp_path, steps=3, faults=faults), "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    expected = [(0, "ok", 10), (1, "failed", 10), (1, "ok", 6), (2, "ok", 10)]
    assert hosts_by_attempt(json.loads(done.stdout)) == expected


def test_an_unmet_expectation_fails_the_command(tmp_path):
    fault = {"kind": "slow-host", "host": "r0s0", "factor": 0.9, "at_step": 0, "expect": "fail"}
    report = bench(tmp_path, steps=1, faults=[fault], code=1)
    assert report["problems"] == ["the slow-host at step 0 should have failed a step"]


def test_buffers_that_cannot_fit_are_refused(tmp_path):
    done = timeweave("bench", write(whole_cluster(TOPOLOGY, "all-to-all", 64 << 30), tmp_path))
    assert done.returncode == 1 and "smaller --size" in done.stderr


def test_the_rank_program_runs_without_a_conductor(tmp_path):
    write(whole_cluster(TOPOLOGY, "all-to-all", matrix=np.eye(32, k=9, dtype=int) * 999), tmp_path)
    program = [sys.executable, "-m", "timeweave.bench.standalone", str(tmp_path), "--json"]
    with (
        api.up(TOPOLOGY, tmp_path / "bed", shaped=False, workers=1) as bed,
        (tmp_path / "out").open("w") as out,
    ):
        assert set(bed.launch(program, per_host=True, stdout=out).wait().values()) == {0}
    report = json.loads((tmp_path / "out").read_text())
    assert (report["completed_steps"], report["checked_bytes"]) == (10, 11 * 23 * 999)


def test_the_rank_program_refuses_ranks_that_are_not_the_workloads(tmp_path):
    """Their few bytes would be set against the bound for all of the workload's."""
    write(whole_cluster(TOPOLOGY, "all-to-all", 64 << 10), tmp_path)
    program = [sys.executable, "-m", "timeweave.bench.standalone", str(tmp_path)]
    with (
        api.up(TOPOLOGY, tmp_path / "bed", shaped=False, workers=1) as bed,
        (tmp_path / "log").open("w") as log,
    ):
        codes = bed.launch(program, ranks_per_host=1, stdout=log, stderr=log).wait()
    said = (tmp_path / "log").read_text()
    assert set(codes.values()) == {1}, said
    assert "r0s0 has 8 ranks in the workload, but 1 here" in said


def test_the_demo_tells_the_whole_story():
    done = timeweave("demo")
    assert done.returncode == 0, done.stderr
    for words in ("planned", "verified", "published", "0 bytes wrong", "times the lower bound"):
        assert words in done.stdout
