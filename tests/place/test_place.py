"""Placement: the model against the verifier's bound, and the search against every placement."""

import json
import random
from dataclasses import replace
from functools import partial
from math import inf

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from benchmarks.placement import (
    exhaustive_bound_s,
    floor_s,
    group_matrix,
    half_free,
    job_on,
    small_case,
)
from tests.verify.builders import random_workload
from timeweave.cli import main
from timeweave.model.hostlist import expand
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_run, load_workload
from timeweave.plan.api import bound_s
from timeweave.plan.place import search
from timeweave.plan.place.anneal import Problem, anneal
from timeweave.plan.place.bottlenecks import Bottlenecks
from timeweave.plan.place.starts import first_hosts
from timeweave.verify.bound import transfer_bound

SMALL = clusters.leaf_spine(racks=4, servers=4, spines=2)
place = partial(search.place, time_limit_s=inf)  # so that answers do not depend on the machine


@pytest.mark.parametrize("seed", [1, 2, 3, 4, 5, 312])
def test_the_search_matches_exhaustive_search(seed):
    job, free = small_case(seed)
    before, after = place(job, free)
    assert set(after.workload.hosts) <= set(free)
    assert after.bound_s == bound_s(after.workload) <= before.bound_s
    assert after.bound_s <= 1.01 * exhaustive_bound_s(job, free)


@pytest.mark.parametrize("seed", range(25))
def test_any_graph_gets_a_valid_placement_that_is_no_worse(seed):
    job = random_workload(random.Random(seed))
    before, after = place(job, range(len(job.in_job)))
    hosts = after.workload.hosts
    assert before.workload.hosts == job.hosts and after.bound_s <= before.bound_s
    assert len(set(hosts)) == len(hosts)
    assert tuple(job.topology.hosts[host].ranks for host in hosts) == job.ranks


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_hosts_that_only_a_forbidden_relay_joins_are_not_proposed(collective):
    links = Link("a", "b", 1), Link("b", "c", 100), Link("c", "d", 100)
    chain = Topology(tuple(map(Host, "abcd")), links)
    job = Workload(chain, collective, (0, 1), (1, 1), size=1 << 20, no_relay=(2,))
    before, after = place(job, [0, 1, 3])
    assert set(after.workload.hosts) == {0, 1} and after.bound_s == before.bound_s


def test_learnt_prices_bound_other_placements_and_annealing_finds_their_minimum():
    rng = np.random.default_rng(0)
    job = job_on(clusters.torus(3), [0, 4, 8], matrix=rng.integers(0, 1000, (3, 3)))
    pool, price = Bottlenecks(job, np.arange(9)), rng.random(len(job.rate)) ** 4
    pool.inside, pool.rates, pool.tolls = pool.inside[:0], pool.rates[:0], pool.tolls[:0]
    pool.learn(price)
    traffic = np.pad(job.demand[np.ix_(job.hosts, job.hosts)].astype(float), (0, 1))
    problem = Problem(pool, traffic, np.zeros(4), np.arange(9), np.zeros(9, int), pool.tolls)
    everywhere = [hosts for hosts in np.ndindex(9, 9, 9) if len(set(hosts)) == 3]
    best_s = min(transfer_bound(replace(job, hosts=hosts), price) for hosts in everywhere)
    seats = anneal(problem, np.array(job.hosts), 1, 0.3, 20_000, 0)
    assert problem.modelled_bound_s(seats) == pytest.approx(best_s, rel=1e-5)


@pytest.mark.parametrize(("unit", "regroup"), [(8, False), (1, True)])
def test_shuffled_groups_end_up_in_one_rack_each(unit, regroup):
    job = job_on(SMALL, list(range(16)), matrix=group_matrix(1, 128, 32, unit))
    before, after = place(job, range(16), regroup)
    rack = np.repeat(after.workload.hosts, 8) // 4
    assert np.array_equal(after.workload.matrix, job.matrix[np.ix_(after.roles, after.roles)])
    assert after.workload.matrix[rack[:, None] == rack].sum() > 0.97 * job.matrix.sum()
    assert after.bound_s < before.bound_s / 2


@pytest.mark.parametrize("seed", [1, 4])
def test_the_floor_is_the_best_placement_of_a_small_case(seed):
    case = small_case(seed)
    assert floor_s(*case) == pytest.approx(exhaustive_bound_s(*case), rel=0.01)


def test_a_job_that_takes_most_of_a_worn_cluster_reaches_the_floor():
    job, free, _ = half_free(7, 96)
    assert place(job, free)[1].bound_s == pytest.approx(floor_s(job, free), rel=0.005)


def test_hot_experts_leave_the_old_rack():
    matrix = np.full((128, 128), 1000)
    matrix[:, -16:] *= 20
    _, after = place(job_on(SMALL, list(range(16)), matrix=matrix), range(16))
    racks = {host // 4 for host in after.workload.hosts[-2:]}
    assert len(racks) == 2 and 3 not in racks


def test_ranks_are_made_up_of_whole_hosts():
    topology = Topology(tuple(Host(f"h{i}", ranks) for i, ranks in enumerate([4, 8, 7, 7])), ())
    assert first_hosts(topology, [0, 1, 2, 3], None, 14) == (2, 3)
    assert first_hosts(topology, [0, 1, 2, 3], None, 19) == (1, 2, 0)


@pytest.fixture
def source(tmp_path):
    job = job_on(SMALL, [12, 13, 14, 15], matrix=group_matrix(0, 32, 16, 1))
    return clusters.write(job, tmp_path / "job", steps=3)


def invoke(*words):
    return CliRunner().invoke(main, ["place", *map(str, words)])


def test_the_command_prints_a_host_list_and_writes_a_host_file(source, tmp_path):
    free = "r3s[0-3],r[0-2]s0"
    result = invoke(
        source / "topology.json", "--free", free, "--ranks", 24, "--hostfile", tmp_path / "hosts"
    )
    assert sorted(expand(result.stdout)) == ["r0s0", "r1s0", "r2s0"]
    assert (tmp_path / "hosts").read_text().split() == np.repeat(expand(result.stdout), 8).tolist()
    assert "on the first free hosts" in result.stderr


def test_the_command_writes_a_workload_with_the_bound_that_it_prints(source, tmp_path):
    printed = json.loads(invoke(source, "--regroup", "--json", "-o", tmp_path / "placed").stdout)
    placed = load_workload(tmp_path / "placed")
    assert printed["bound_before_s"] == bound_s(load_workload(source))
    assert printed["bound_s"] == bound_s(placed) < printed["bound_before_s"] / 2
    assert sorted(printed["roles"]) == list(range(32)) and load_run(tmp_path / "placed").steps == 3


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (["--hosts", 17], "only 16 connected hosts"),
        (["--ranks", 12], "exactly 12 ranks"),
        (["--hosts", 2, "--ranks", 16], "give one of"),
        (["--free", "r0s[0-1]"], "needs 4 hosts of 8 ranks, but 2 are free"),
        (["--free", "r9s0"], "--free: unknown host 'r9s0'"),
        (["--free", ""], "no free host"),
        (["--hosts", 2, "--size", 100], "not a multiple"),
        (["--hosts", 2, "--regroup", "--json"], "only a job with a matrix"),
        (["-o", "."], "exists"),
    ],
)
def test_impossible_requests_are_refused(source, flags, message):
    result = invoke(source, *flags)
    assert result.exit_code == 1 and message in result.stderr


def test_a_varying_matrix_is_judged_by_its_own_bytes():
    topology = clusters.leaf_spine(racks=4, servers=4, spines=1)
    ranks = topology.hosts[0].ranks
    matrix = np.kron(np.eye(2, dtype=np.int64), np.full((4 * ranks,) * 2, 1 << 24))
    job = Workload(topology, "all-to-all", tuple(range(8)), (ranks,) * 8, None, matrix, True)
    before, after = place(job, range(16))
    placed_s = bound_s(replace(job, hosts=after.workload.hosts))
    assert before.bound_s == pytest.approx(bound_s(job), rel=0.01)
    assert after.bound_s == pytest.approx(placed_s, rel=0.01) and placed_s <= 1.01 * before.bound_s


@pytest.mark.parametrize("own", [(8, 9, 10), (0, 1, 2)])
@pytest.mark.parametrize("old_ranks", [1, 2])
def test_every_fabric_that_can_seat_the_job_is_searched(own, old_ranks):
    hosts = tuple(Host(f"h{n}", ranks=old_ranks if n < 8 else 1) for n in range(12))
    links = tuple(Link(f"h{n}", *(("old", 10) if n < 8 else ("new", 400))) for n in range(12))
    topology = Topology(hosts, links, (Switch("old"), Switch("new")))
    ranks = hosts[own[0]].ranks
    before, after = place(Workload(topology, "all-to-all", own, (ranks,) * 3, 6 << 20), range(12))
    assert before.workload.hosts == own
    assert (min(after.workload.hosts) >= 8) == (ranks == 1)


def test_hosts_that_only_a_relay_with_no_buffer_joins_are_not_proposed():
    hosts = (*map(Host, "abcd"), Host("m", ranks=0, relay_buffer_bytes=0))
    links = (*(Link(name, "s", 25) for name in "abm"), Link("c", "m", 400), Link("d", "m", 400))
    job = Workload(Topology(hosts, links, (Switch("s"),)), "all-to-all", (0, 1), (1, 1), 1 << 24)
    assert set(place(job, range(5))[1].workload.hosts) == {0, 1}
