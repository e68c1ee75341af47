"""What the scripts in benchmarks/ make of their runs."""

from contextlib import nullcontext
from dataclasses import replace

import pytest
from click.testing import CliRunner

from benchmarks import cases, outages, real_bytes
from timeweave.bench.results import StepResult, summarise
from timeweave.model.faults import Fault
from timeweave.model.mix import Mix
from timeweave.model.workload_file import load_calls, load_run


@pytest.mark.parametrize(("wrong_bytes", "code"), [(0, 0), (1, 1)])
def test_a_wrong_byte_fails_a_script_that_met_its_targets(monkeypatch, wrong_bytes, code):
    step = StepResult(0, "ok", 1.0, 1.0, 1.0, 16, 0.0, 100, wrong_bytes, "v", False)
    monkeypatch.setattr(real_bytes.api, "up", lambda *_, **__: nullcontext())
    monkeypatch.setattr(real_bytes, "compare", lambda *_: [summarise("x", [step], [], "")])
    done = CliRunner().invoke(real_bytes.main, ["larchmont", "--racks", "1"])
    assert ("larchmont: met | p50 1 (1.035)" in done.output) == (not wrong_bytes)
    assert done.exit_code == code


def test_each_seed_draws_its_own_churn():
    case = cases.CASES["churn"]
    topology = case.workload().topology
    one, again, other = (case.faults(topology, replace(case, seed=seed)) for seed in (1, 1, 2))
    assert one == again != other


def test_every_case_can_be_written_and_read_as_a_workload(tmp_path):
    flags = "*", "--racks", "4", "--write", str(tmp_path)
    assert CliRunner().invoke(real_bytes.main, flags, catch_exceptions=False).exit_code == 0
    for name, case in cases.CASES.items():
        assert isinstance(load_calls(tmp_path / name), Mix) == bool(case.groups)
        assert load_run(tmp_path / name).steps == case.steps


@pytest.mark.parametrize("name", ["small-pods", "small-rails", "small-sites"])
def test_a_small_outage_is_a_workload_whose_faults_all_happen(tmp_path, name):
    assert CliRunner().invoke(outages.main, [str(tmp_path), name]).exit_code == 0
    run = load_run(tmp_path / name)
    assert max(fault.until_step or fault.at_step for fault in run.faults) < run.steps


def test_steps_count_as_hit_or_settled_by_the_changes_before_them():
    ratios = [9.0, 1.0, 1.3, 1.2, 1.05, 1.4, 1.06]
    steps = [StepResult(n, "ok", r, 1.0, r, 4, 0, 1, 0, "v", False) for n, r in enumerate(ratios)]
    fault = Fault("slow-host", 2, until_step=5, host="h", factor=0.5)
    found = real_bytes.figures(summarise("x", steps, [], ""), [fault], grace=2)
    assert (found["hit"], found["settled"]) == (1.4, 1.06)
