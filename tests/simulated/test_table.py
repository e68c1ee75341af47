"""The table's figures, and the blind senders that it compares with."""

from dataclasses import replace

import msgspec
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from benchmarks.link_faults import last_uplinks
from benchmarks.simulated import Scene, simulate, table
from benchmarks.simulated.run import Step
from timeweave.bench.bounds import on_rates
from timeweave.plan.blind import blind_times_s
from timeweave.testbed.wires import PAYLOAD_EFFICIENCY

RACKS = clusters.leaf_spine(racks=4, servers=2, spines=2)
WORKLOAD = clusters.whole_cluster(RACKS, "all-to-all", 16 << 20)


def step(ratio, true=(), reported=()):
    fields = dict.fromkeys(Step.__struct_fields__, 0)
    own = {"status": "ok", "ratio": ratio, "true": dict(true), "reported": dict(reported)}
    return Step(**fields | own | {"packets": 1000, "drops": 1, "packed_share": 1})


def test_figures_tell_the_struck_step_from_later_and_healed_ones():
    slow = {"a->b": 0.25}
    run = [
        step(1.0),
        step(1.5, slow),
        step(1.2, slow, {"a->b": 0.8}),
        step(1.1, slow, {"a->b": 0.3, "c->d": 0.5}),
        step(1.3, reported={"a->b": 0.3}),
    ]
    found = table.figures([run])
    assert [found[key] for key in ("p50", "struck", "later", "healed")] == [1.2, 1.5, 1.2, 1.3]
    assert (found["named"], found["blamed"], found["drop%"]) == (3, 1, 0.1)
    assert table.figures([run, run[:3]])["named"] == float("inf")


def test_a_warm_up_step_that_failed_is_counted(tmp_path):
    (ok,) = simulate(Scene(replace(WORKLOAD, size=1 << 20), steps=0)).steps
    failed = msgspec.structs.replace(ok, status="failed", ratio=None, error="it hangs")
    (path := tmp_path / "run").write_bytes(msgspec.json.Encoder().encode_lines([ok, failed]))
    found = table.figures([table.load(path)])
    assert (found["steps"], found["failed"], found["worst"]) == (1, 1, float("inf"))


def test_a_saved_run_is_shown_and_not_repeated(tmp_path):
    changes = {"racks": 4, "servers": 2, "size": 1 << 20, "most_steps": 2}
    table.record("healthy", changes, 1, tmp_path)
    saved = (tmp_path / "healthy.1.jsonl").read_bytes()
    table.record("healthy", changes, 1, tmp_path)
    assert (tmp_path / "healthy.1.jsonl").read_bytes() == saved
    shown = CliRunner().invoke(table.main, [str(tmp_path), "healthy", "--show"]).stdout
    row = dict(zip(*map(str.split, shown.splitlines()), strict=True))
    assert (row["row"], row["steps"], row["failed"]) == ("healthy", "2", "0")


@pytest.mark.parametrize("factor", [1, 0.25])
def test_a_sprayer_comes_near_the_best_time_for_its_split(factor):
    faults = last_uplinks(RACKS, factor, 1, 0, None)
    scene = Scene(WORKLOAD, 2, faults, sender="spray", warm_up_steps=0, call_spread_s=0)
    rate = RACKS.rate * PAYLOAD_EFFICIENCY
    rate[-2:] *= factor
    best_s = blind_times_s(on_rates(WORKLOAD, rate))["all at once, even spraying"]
    assert best_s < simulate(scene).steps[-1].time_s < 1.08 * best_s


def test_a_blind_sender_cannot_pass_a_cut():
    scene = Scene(replace(WORKLOAD, size=1 << 20), 2, last_uplinks(RACKS, 0, 1, 0, None))
    assert not simulate(replace(scene, sender="spray")).ok
