"""`timeweave explain`: figures that can be worked out by hand."""

import json
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from tests.graphs import random_workload
from timeweave.cli import main
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.blind import blind_times_s
from timeweave.plan.forest.groups import GroupCall, plan_groups
from timeweave.report.explanation import explain
from timeweave.report.page import render_page
from timeweave.report.upgrades import healthy_rates
from timeweave.report.usage import link_usage
from timeweave.verify import verify

GB = 10**9
# Two hosts whose switches share cables of 1 and 3 GB/s.
UNEVEN = Topology(
    (Host("a"), Host("b")),
    (Link("a", "s", 800), Link("b", "t", 800), Link("s", "t", 8), Link("s", "t", 24)),
    (Switch("s"), Switch("t")),
)
DEGRADED = clusters.with_degraded_uplink(clusters.leaf_spine(4, 4, 4))


def test_fluid_models_split_as_named():
    times_s = blind_times_s(clusters.whole_cluster(UNEVEN, "all-gather", 24 * GB))
    for shape in "all at once", "ring in rank order":
        assert times_s[f"{shape}, even spraying"] == pytest.approx(6)
        assert times_s[f"{shape}, ECMP weighted by capacity"] == pytest.approx(3)
        assert times_s[f"{shape}, hashed ECMP"] in (4, 12)
    assert times_s["pairwise rounds, even spraying"] == pytest.approx(6)


@pytest.mark.parametrize("job", [(0, 2), (0, 1, 2)])
def test_blind_senders_go_round_a_host_that_must_not_relay(job):
    links = Link("a", "b", 100), Link("b", "c", 100), Link("c", "d", 10), Link("d", "a", 10)
    ring = Topology(tuple(map(Host, "abcd")), links)
    workload = Workload(ring, "all-to-all", job, (1,) * len(job), 6 * GB, no_relay=(1,))
    assert min(blind_times_s(workload).values()) == pytest.approx(api.bound_s(workload), rel=0.01)


def test_a_groups_share_is_no_slow_link_and_grows_with_its_cables():
    topology, rooms = clusters.leaf_spine(2, 4, 2, ranks=1), np.zeros(2, np.int64)
    calls = [Workload(topology, "all-to-all", (0, n), (1, 1), 1 << 24) for n in (4, 5)]
    calls.append(Workload(topology, "all-to-all", (0, 1, 2, 3), (1,) * 4, 1 << 24))
    groups = [GroupCall(it, 0, np.resize(rooms, len(it.hosts))) for it in calls]
    for schedule in plan_groups(groups, {}, api.NO_OPTIONS).schedules.values():
        found = explain(schedule, verify(schedule))
        assert max(it.saving for it in found.upgrades) > 0.1
        assert (found.healthy_rate <= schedule.workload.topology.rate).all()
        assert "a new plan" not in " ".join(found.summary())


def test_spraying_meets_the_bound_on_a_tidy_cluster_and_not_on_a_degraded_one():
    tidy = clusters.build("quarter")
    for workload, low, high in (tidy, 1, 1.001), (clusters.build("quarter-degraded"), 3.5, 3.7):
        ratio = blind_times_s(workload)["all at once, even spraying"] / api.bound_s(workload)
        assert low <= ratio <= high


@pytest.mark.parametrize("seed", range(12))
def test_any_workload_is_explained(seed):
    schedule, verdict = api.plan_fallback(random_workload(seed, max_hosts=6, block_bytes=1 << 20))
    result = explain(schedule, verdict)
    assert all(verdict.bound_s * 0.999 <= time_s < np.inf for time_s in result.blind_s.values())
    assert all(upgrade.saving > 0 for upgrade in result.upgrades)
    assert "nan" not in render_page(result)
    json.dumps(result.to_json(), allow_nan=False)


def test_usage_adds_up_to_the_bytes_on_each_link():
    schedule, verdict = api.plan_fallback(random_workload(5, "spare cables", block_bytes=1 << 20))
    rate = schedule.workload.topology.rate
    expected = np.zeros(len(rate))
    for chunk, route in zip(schedule.send_chunk, schedule.send_route, strict=True):
        first, after = schedule.route_offsets[route : route + 2]
        expected[schedule.route_links[first:after]] += schedule.chunk_bytes[chunk]
    carried = link_usage(schedule, verdict.finish_s).mean(axis=1) * rate * verdict.finish_s
    assert carried == pytest.approx(expected, rel=1e-5, abs=1)


def test_only_links_below_their_neighbours_count_as_slow():
    for topology in clusters.leaf_spine(8), clusters.torus(4):
        assert np.array_equal(healthy_rates(topology), topology.rate)
    assert np.allclose(healthy_rates(DEGRADED), clusters.leaf_spine(4, 4, 4).rate)


def test_the_degraded_uplink_is_named_and_its_repair_is_worth_what_it_says():
    workload = clusters.whole_cluster(DEGRADED, "all-to-all", 128 << 20)
    result = explain(*api.plan(workload))
    repaired = api.plan(replace(workload, topology=clusters.leaf_spine(4, 4, 4)))[1]
    assert result.limit == "links"
    assert result.bottleneck[0] // 2 == len(DEGRADED.links) - 1
    best = result.upgrades[0]
    assert best.action.startswith("Repair leaf3b - spine3")
    assert best.finish_s == pytest.approx(repaired.finish_s, rel=1e-3)
    assert best.saving == pytest.approx(0.75 / 8, abs=2e-3)


@pytest.mark.parametrize(
    ("size", "cost_s", "limit"),
    [(128, 0, "latency"), (128, 1e-4, "message cost"), (0, 0, "nothing")],
)
def test_other_limits_are_told_apart(size, cost_s, limit):
    workload = replace(clusters.whole_cluster(DEGRADED, "all-gather", size), message_cost_s=cost_s)
    result = explain(*api.plan(workload))
    assert (result.limit, result.upgrades) == (limit, [])
    assert result.summary()[0] in render_page(result)


def test_the_command_reads_a_plan_and_refuses_another_jobs_measurements(tmp_path):
    def run(*arguments):
        return CliRunner().invoke(main, list(map(str, arguments)))

    clusters.write(clusters.whole_cluster(UNEVEN, "all-to-all", 24 * GB), tmp_path)
    plan, bench = tmp_path / "plan", tmp_path / "bench.json"
    run("plan", tmp_path, "-o", plan)
    assert json.loads(run("explain", plan, "--json").stdout)["bound_s"] == pytest.approx(3, 1e-3)
    assert "Repair s - t from 8 to 24 Gb/s" in run("explain", tmp_path).stdout
    bench.write_text('{"sender": "x", "collective": "all-gather", "hosts": 2, "steps": []}')
    assert "it measures all-gather" in run("explain", plan, "--measured", bench).stderr
    assert "is an input" in run("explain", plan, "--html", plan).stderr
