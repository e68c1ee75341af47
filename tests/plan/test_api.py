"""The portfolio and the `plan` command."""

import json
import subprocess
import sys
import time
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from benchmarks.clusters import build, whole_cluster, write
from tests.graphs import COLLECTIVES, random_workload
from timeweave.cli import main
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.schedule_file import encode_schedule, load_schedule
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api, warm
from timeweave.plan.gather.draft import Chunks
from timeweave.plan.gather.fabric import fabric_of
from timeweave.plan.gather.layers import plan_layers
from timeweave.plan.gather.network import Network
from timeweave.plan.options import Options
from timeweave.verify import verify

PAIR = Topology((Host("a"), Host("b")), (Link("a", "b", 100),))
SQUARE = Topology(
    tuple(Host(name) for name in "abcd"),
    tuple(Link(a, b, 100, 1) for a, b in ("ab", "bc", "cd", "da")),
)


def run(*arguments):
    return CliRunner().invoke(main, ["plan", *map(str, arguments)])


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_lone_host_or_no_bytes_needs_no_sends(collective):
    empty = whole_cluster(SQUARE, collective, 0)
    for workload in empty, replace(empty, hosts=(2,), ranks=(1,), size=64):
        assert api.plan(workload)[1].sends == api.plan_fallback(workload)[1].sends == 0
        assert api.bound_s(workload) == 0


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_the_same_input_gives_the_same_bytes(collective):
    plans = [
        api.plan(random_workload(7, "spare cables", collective, block_bytes=900)) for _ in "ab"
    ]
    assert encode_schedule(plans[0][0]) == encode_schedule(plans[1][0])


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_deadline_that_has_passed_still_gives_a_verified_schedule(collective):
    workload = random_workload(3, "mesh", collective)
    schedule, verdict = api.plan(workload, Options(deadline=time.monotonic()))
    assert verify(schedule) == verdict


def test_a_fallback_is_labelled():
    assert api.plan_fallback(build("small"))[0].fallback


def test_a_fallback_is_labelled_when_the_quick_planner_refuses(monkeypatch):
    def refuse(*_):
        raise InputError("too many sends")

    monkeypatch.setattr(api, "plan_quickly", refuse)
    schedule, verdict = api.plan_fallback(whole_cluster(SQUARE, "all-to-all", 4096))
    assert schedule.fallback and verify(schedule) == verdict


def test_an_invalid_candidate_is_reported_and_never_returned(monkeypatch):
    workload = whole_cluster(SQUARE, "all-gather", 4096)
    good = api.plan_on_grid(workload, Options())
    bad = replace(good, send_end_ps=good.send_start_ps + 1, method="too fast")
    monkeypatch.setattr(api, "_on_grid", lambda *_: bad)
    with pytest.warns(api.PlannerBug):
        schedule, verdict = api.plan(workload)
    assert schedule.method != "too fast" and verify(schedule) == verdict
    with pytest.warns(api.PlannerBug), pytest.raises(InvalidSchedule):
        api.plan(workload, Options(epochs=5))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_nearly_dead_link_overflows_no_time(collective):
    links = Link("a", "b", 1e-9), Link("a", "b", 100)
    workload = whole_cluster(replace(PAIR, links=links), collective, 1 << 31)
    for _, verdict in api.plan(workload, Options(chunks=3)), api.plan_fallback(workload):
        assert verdict.ratio < 1.01


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_shallow_trees_that_would_overflow_the_clock_are_refused(collective):
    slow = replace(PAIR, links=(Link("a", "b", 1e-9),))
    network = Network.of(whole_cluster(slow, collective, 1 << 31))
    with pytest.raises(InputError, match="too long for a schedule"):
        plan_layers(network, fabric_of(network), Chunks.cut(network.shard, 1), None, False)


@pytest.mark.filterwarnings("error")
def test_list_scheduling_drops_shapes_that_would_overflow_the_clock():
    links = Link("a", "b", 100), Link("b", "c", 100), Link("a", "c", 1e-9)
    triangle = Topology(tuple(map(Host, "abc")), links)
    schedule, verdict = api.plan(whole_cluster(triangle, "all-gather", 3 << 51))
    assert schedule.method.startswith("list scheduling") and verdict.ratio < 1.1


def test_an_absurd_number_of_chunks_is_refused():
    with pytest.raises(InputError, match="the limit is"):
        api.plan(build("small"), Options(chunks=10**7))


def test_warming_up_leaves_nothing_to_compile_for_a_small_plan():
    from timeweave.plan.small import timing, trees

    warm.warm_up()
    before = len(timing._place.signatures), len(trees._regrow.signatures)
    for collective in COLLECTIVES:
        api.plan(random_workload(11, "rails", collective, block_bytes=10))
    assert (len(timing._place.signatures), len(trees._regrow.signatures)) == before == (1, 1)


def test_flags_constrain_the_schedule(tmp_path):
    write(whole_cluster(SQUARE, "all-to-all", 1 << 20), tmp_path)
    flags = "--avoid", "a", "b", "--no-relay", "a", "--message-cost-us", 2, "--json"
    result = run(tmp_path, "-o", tmp_path / "plan", *flags)
    assert result.exit_code == 0, result.output
    schedule = load_schedule(tmp_path / "plan")
    assert not np.isin(schedule.route_links, (0, 1)).any()
    assert (schedule.workload.no_relay, schedule.workload.message_cost_s) == ((0,), 2e-6)
    assert json.loads(result.stdout)["ratio"] == verify(schedule).ratio


def test_the_time_limit_is_reported_with_the_gap(tmp_path):
    write(build("small"), tmp_path)
    result = run(tmp_path, "-o", tmp_path / "plan", "--time-limit", 0)
    gap = verify(load_schedule(tmp_path / "plan")).ratio - 1
    assert "time limit was reached" in result.stdout and f"{gap:.2%}" in result.stdout
    assert not result.stderr  # no progress bar off a terminal


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (("--avoid", "a", "c"), "no link joins 'a' and 'c'"),
        (("--no-relay", "e"), "--no-relay"),
        (("--no-relay", "a,c"), "unreachable"),
        (("--chunks", "0"), "--chunks"),
        (("--epochs", "1"), "epochs"),
        (("--epochs", 10**9), "epochs must be from 1 to"),
        (("--chunks", 10**30), "chunks must be from 1 to"),
        (("--time-limit", "nan"), "not a number"),
        (("--message-cost-us", "nan"), "message cost"),
        (("-o", "no/such/folder/plan"), "there is no folder"),
    ],
)
def test_bad_flags_are_named_and_write_nothing(tmp_path, flags, message):
    write(whole_cluster(SQUARE, "all-to-all", 1 << 20), tmp_path)
    result = run(tmp_path, "-o", tmp_path / "plan", *flags)
    assert result.exit_code != 0 and message in result.stderr
    assert not (tmp_path / "plan").exists()


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_the_search_stops_early_enough_to_verify_and_write(collective, monkeypatch):
    workload = random_workload(3, "mesh", collective)
    ample = Options(deadline=time.monotonic() + 1e6)
    assert api.plan(workload, ample)[1] == api.plan(workload)[1] and not ample.cut_short.is_set()
    monkeypatch.setattr(api, "CLOSING_S_PER_SEND", 1e6)
    assert api.plan(workload, ample)[1] == api.plan(workload, Options(deadline=0.0))[1]
    assert ample.cut_short.is_set()


@pytest.mark.parametrize("name", ["topology.json", "workload.json", "matrix.npy"])
def test_no_command_writes_over_a_workloads_own_files(tmp_path, name):
    write(whole_cluster(SQUARE, "all-to-all", matrix=np.ones((4, 4), int)), tmp_path)
    before = (tmp_path / name).read_bytes()
    for command, flag in (("plan", "-o"), ("explain", "--html"), ("place", "--hostfile")):
        result = CliRunner().invoke(main, [command, str(tmp_path), flag, str(tmp_path / name)])
        assert "is an input" in result.stderr and (tmp_path / name).read_bytes() == before


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_collective_too_long_for_the_clock_is_refused(collective):
    with pytest.raises(InputError, match=r"would (take|run for)"):
        api.plan(whole_cluster(PAIR, collective, 2**58))


def test_routes_that_no_file_could_hold_are_refused_before_planning(monkeypatch):
    monkeypatch.setattr(api, "MAX_SENDS", 800)
    with pytest.raises(InputError, match="routes need 864 links"):  # 16 x (3 x 2 + 12 x 4)
        api.plan(build("small"))


def test_a_plan_that_cannot_fit_in_memory_is_refused_in_one_line(tmp_path):
    (tmp_path / "topology.yaml").write_text(
        "hosts: ['n[1-3000]']\nswitches: [s]\nlinks: [{from: 'n[1-3000]', to: s, gbps: 1}]"
    )
    (tmp_path / "workload.json").write_text('{"collective": "all-to-all", "size": 3000}')
    command = [sys.executable, "-m", "timeweave", "plan", tmp_path, "-o", tmp_path / "plan"]
    limited = ["sh", "-c", f'ulimit -v {2 << 20}; exec "$@"', "sh", *command]
    error = subprocess.run(limited, capture_output=True, text=True, timeout=100).stderr
    assert error.startswith("Error: ") and "memory" in error and error.count("\n") == 1


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
def test_agents_get_trees_near_the_bound_through_hosts_outside_the_job(collective):
    topology = clusters.annex()
    hosts = tuple(number for number, host in enumerate(topology.hosts) if host.ranks)
    workload = Workload(topology, collective, hosts, (8,) * 16, 64 << 20, message_cost_s=1e-8)
    assert api.plan(workload, Options(streamed=True))[1].ratio < 1.03
