"""How far `timeweave place` lowers the bound, beside random placement and simple rules.

    python -m benchmarks.placement [--seeds N] [--first-seed N] [CASE...]

Every bound comes from the planner's certificate, checked by the verifier. For even all-to-alls in
racks there is also a floor that no placement can beat. `exhaustive` compares with every possible
placement on small clusters. Times are of the whole command.
"""

from __future__ import annotations

import json
import subprocess
import sys
import tempfile
import time
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import replace
from itertools import combinations, permutations
from pathlib import Path

import click
import numpy as np

from benchmarks import clusters
from timeweave.model.topology import Topology
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_file import load_workload
from timeweave.plan.api import bound_s
from timeweave.plan.place.bottlenecks import Bottlenecks
from timeweave.plan.place.search import place

Case = tuple[Workload, list[int], bool]  # a job, the free hosts, and whether ranks may regroup
RANDOM_PLACEMENTS = 5


def job_on(
    topology: Topology,
    hosts: list[int],
    collective: Collective = "all-to-all",
    matrix: np.ndarray | None = None,
) -> Workload:
    ranks = tuple(topology.hosts[host].ranks for host in hosts)
    size = sum(ranks) * clusters.MIB if matrix is None else None
    return Workload(topology, collective, tuple(hosts), ranks, size, matrix)


def half_free(
    seed: int,
    hosts: int,
    collective: Collective = "all-to-all",
    shape: Callable[[], Topology] = clusters.leaf_spine,
) -> Case:
    topology = clusters.with_wear(shape(), seed)
    free = sorted(np.random.default_rng(seed).permutation(256)[:128].tolist())
    return job_on(topology, free[:hosts], collective), free, False


def bridged() -> Topology:
    return clusters.with_bridges(clusters.leaf_spine())


def group_matrix(seed: int, ranks: int, group: int, unit: int) -> np.ndarray:
    """Expert traffic inside groups of ranks, 2% outside them, shuffled `unit` ranks at a time."""
    random = np.random.default_rng(seed)
    matrix = clusters.expert_matrix(ranks, 128 * clusters.MIB, seed) // 50
    for first in range(0, ranks, group):
        inside = slice(first, first + group)
        matrix[inside, inside] += clusters.expert_matrix(group, 128 * clusters.MIB, seed + first)
    order = random.permutation(np.arange(ranks).reshape(-1, unit)).ravel()
    return matrix[np.ix_(order, order)]


def whole(seed: int, matrix: np.ndarray, regroup: bool = False) -> Case:
    topology = clusters.with_wear(clusters.leaf_spine(), seed)
    return job_on(topology, list(range(256)), matrix=matrix), list(range(256)), regroup


CASES: dict[str, Callable[[int], Case]] = {
    "half-free-16": lambda seed: half_free(seed, 16),
    "half-free-32": lambda seed: half_free(seed, 32),
    "half-free-64": lambda seed: half_free(seed, 64),
    "half-free-96": lambda seed: half_free(seed, 96),
    "half-free-gather": lambda seed: half_free(seed, 64, "all-gather"),
    "half-free-torus": lambda seed: half_free(seed, 32, shape=clusters.torus),
    "half-free-bridged": lambda seed: half_free(seed, 64, shape=bridged),
    "groups-of-64": lambda seed: whole(seed, group_matrix(seed, 2048, 64, 8)),
    "groups-of-128": lambda seed: whole(seed, group_matrix(seed, 2048, 128, 8)),
    "groups-by-rank": lambda seed: whole(seed, group_matrix(seed, 2048, 64, 1), regroup=True),
    "hot-experts": lambda seed: whole(seed, clusters.expert_matrix(2048, 128 * clusters.MIB, seed)),
}


def fastest_racks_first(job: Workload, free: list[int]) -> Workload:
    """Fill racks in order of their uplinks' total rate. With no racks, keep the order."""
    uplinks: dict[str, float] = {}
    for link in job.topology.links:
        if link.head.startswith("spine"):
            rack = f"r{link.tail[4:-1]}"
            uplinks[rack] = uplinks.get(rack, 0) + link.gbps
    names = job.topology.names
    order = sorted(free, key=lambda host: -uplinks.get(names[host].partition("s")[0], 0))
    return replace(job, hosts=tuple(order[: len(job.hosts)]))


def floor_s(job: Workload, free: list[int]) -> float:
    """No placement of an even all-to-all has a lower bound. NaN for other jobs, or without racks.

    Of k hosts, each sends k - 1 blocks through its ports, and a rack with c of them sends c(k - c)
    through its uplinks. This is the least time in which some choice of the c's adds up to k.
    """
    pool, wanted = Bottlenecks(job, np.array(free)), len(job.hosts)
    racks = pool.inside[len(free) :]
    if job.collective != "all-to-all" or job.matrix is not None or (racks.sum(axis=0) != 1).any():
        return np.nan
    block_s = job.demand[job.hosts[0], job.hosts[1]] / pool.rates.min(axis=1)
    counts = np.arange(wanted + 1)
    port_s = block_s[: len(free)] * (wanted - 1)
    rack_s = np.outer(block_s[len(free) :], counts * (wanted - counts))

    def fits(limit_s: float) -> bool:
        totals = {0}
        for rack, times_s in zip(racks, rack_s, strict=True):
            allowed = counts[(times_s <= limit_s) & (counts <= (port_s[rack] <= limit_s).sum())]
            totals = {total + count for total in totals for count in allowed.tolist()}
        return wanted in totals

    limits_s = np.unique(np.append(rack_s, port_s))
    return float(limits_s[bisect_left(limits_s, True, key=fits)])


def run_command(job: Workload, free: list[int], regroup: bool) -> tuple[float, float]:
    """The command's seconds, and the bound of what it wrote, computed afresh."""
    with tempfile.TemporaryDirectory() as scratch:
        source, placed = clusters.write(job, Path(scratch, "job")), Path(scratch, "placed")
        names = ",".join(job.topology.names[host] for host in free)
        command = ["place", str(source), "--free", names, "-o", str(placed), "--json"]
        began = time.perf_counter()
        printed = subprocess.check_output(
            [sys.executable, "-m", "timeweave", *command, *["--regroup"] * regroup]
        )
        seconds = time.perf_counter() - began
        result = load_workload(placed)
    assert set(result.hosts) <= set(free) and result.ranks == job.ranks
    bound = bound_s(result)
    assert abs(bound / json.loads(printed)["bound_s"] - 1) < 0.01
    return seconds, bound


def compare(name: str, seeds: range) -> None:
    figures = []
    for seed in seeds:
        job, free, regroup = CASES[name](seed)
        random = np.random.default_rng([seed, 1])
        drawn = (
            random.permutation(free)[: len(job.hosts)].tolist() for _ in range(RANDOM_PLACEMENTS)
        )
        random_s = np.median([bound_s(replace(job, hosts=tuple(hosts))) for hosts in drawn])
        elapsed_s, placed_s = run_command(job, free, regroup)
        others_s = random_s, bound_s(fastest_racks_first(job, free)), floor_s(job, free)
        figures.append([*(placed_s / other_s for other_s in others_s), elapsed_s])
    cells = (
        "" if np.isnan(column).any() else f"{np.median(column):.3f} ({max(column):.3f})"
        for column in np.transpose(figures)
    )
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def small_case(seed: int) -> tuple[Workload, list[int]]:
    """Eight free hosts of sixteen, on links of very different rates."""
    random = np.random.default_rng(seed)
    topology = clusters.leaf_spine(racks=4, servers=4, spines=2)
    topology = topology.with_rates(
        topology.rate * random.uniform(0.3, 1, len(topology.links)).repeat(2)
    )
    free = sorted(random.permutation(16)[:8].tolist())
    if seed % 3 == 0:
        return job_on(topology, free[:4], matrix=group_matrix(seed, 32, 16, 8)), free[:6]
    return job_on(topology, free[:4], "all-to-all" if seed % 3 == 1 else "all-gather"), free


def exhaustive_bound_s(job: Workload, free: list[int]) -> float:
    choose = combinations if job.matrix is None else permutations
    return min(bound_s(replace(job, hosts=hosts)) for hosts in choose(free, len(job.hosts)))


def compare_with_exhaustive(seeds: range) -> None:
    cases = [small_case(3 * seed + kind) for seed in seeds for kind in range(3)]
    gaps = np.array([place(*case)[1].bound_s / exhaustive_bound_s(*case) for case in cases])
    within = f"{(gaps <= 1.005).sum()} of {len(gaps)} small cases are within 0.5%"
    print(f"\nAgainst exhaustive search: {within}; the worst is {gaps.max():.4f} times the best.")


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice([*CASES, "exhaustive"]), metavar="[CASE...]")
@click.option("--seeds", default=5)
@click.option("--first-seed", default=100)
def main(cases: tuple[str, ...], seeds: int, first_seed: int) -> None:
    chosen = range(first_seed, first_seed + seeds)
    run_command(*small_case(0), regroup=False)  # compiles
    print("| case: median (worst) | over random | over fastest racks | over the floor | seconds |")
    print("|---|---|---|---|---|")
    for name in cases or [*CASES, "exhaustive"]:
        compare_with_exhaustive(chosen) if name == "exhaustive" else compare(name, chosen)


if __name__ == "__main__":
    main()
