"""What it costs for sums to give the same bits under any schedule.

    python -m benchmarks.reproducible_sums [--racks 2] [--servers 2] [--torch | --job] [SIZE...]

A size is of one rank's input to a reduction, or of its tokens. Each call runs both ways in turn.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import partial

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from benchmarks.own_ranks import joined, launch, longest, report
from timeweave.bench.table import align
from timeweave.model.units import format_size, parse_size

WIDTH, TOP_K, EXPERTS_A_RANK = 512, 8, 4
PLANNING_S = 3  # for a call to get its own schedule

Calls = dict[str, Callable[[bool], object]]


def draw(rank: int, size: int, length_bytes: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """An input, the same as tokens, and their experts."""
    rng = np.random.default_rng(rank)
    data = rng.standard_normal(length_bytes // 4 // size * size, np.float32)
    x = data[: len(data) // WIDTH * WIDTH].reshape(-1, WIDTH)
    return data, x, rng.random((len(x), EXPERTS_A_RANK * size)).argsort()[:, :TOP_K]


def plain_calls(group: timeweave.Group, length_bytes: int) -> Calls:
    data, x, ids = draw(group.rank, group.size, length_bytes)
    whole, shard = np.empty_like(data), np.empty_like(data[: len(data) // group.size])
    rows, _, _, handle = group.dispatch(x, ids, num_experts=EXPERTS_A_RANK * group.size)
    return {
        "reduce-scatter": lambda fixed: group.reduce_scatter(shard, data, reproducible=fixed),
        "all-reduce": lambda fixed: group.all_reduce(whole, data, reproducible=fixed),
        "combine": lambda fixed: group.combine(rows, handle, reproducible=fixed),
    }


def torch_calls(group: timeweave.Group, length_bytes: int, as_job: bool) -> Calls:
    import torch
    import torch.distributed as dist

    from timeweave.client.torch import experts
    from timeweave.client.torch.backend import host_sums

    host_sums.first_hosts = [group.hosts.index(host) for host in group.hosts]

    def either_way(call: Callable[[], object]) -> Callable[[bool], object]:
        return lambda fixed: (torch.use_deterministic_algorithms(fixed, warn_only=as_job), call())

    data, x, ids = map(torch.from_numpy, draw(group.rank, group.size, length_bytes))
    shard, count = data.chunk(group.size)[0].clone(), EXPERTS_A_RANK * group.size
    with torch.no_grad():
        rows, _, _, route = experts.dispatch(x, ids, ids.float(), num_experts=count)
    return {
        "reduce-scatter": either_way(lambda: dist.reduce_scatter_single(shard, data)),
        "all-reduce": either_way(lambda: dist.all_reduce(data, dist.ReduceOp.AVG)),
        "combine": either_way(lambda: experts.combine(rows, route)),
    }


def median_ms(group: timeweave.Group, call: Callable[[bool], object], steps: int) -> list[float]:
    """Of the slowest rank, without a fixed order and with it."""
    began_s, taken_s = time.monotonic(), []
    while longest(group, [time.monotonic() - began_s])[0] < PLANNING_S:
        call(False), call(True)
    for step in range(2 * steps):
        group.barrier()
        began_s = time.monotonic()
        call(bool(step % 2))
        taken_s.append(time.monotonic() - began_s)
    return (1e3 * np.median(longest(group, taken_s).reshape(-1, 2), axis=0)).tolist()


def be_rank(sizes: list[int], steps: int, way: str, path: str) -> None:
    calls = plain_calls if way == "plain" else partial(torch_calls, as_job=way == "job")
    with joined(way != "plain") as group:
        rows = [
            (name, format_size(size), *median_ms(group, call, steps))
            for size in sizes
            for name, call in calls(group, size).items()
        ]
        report(group, path, rows)


@click.command(help=__doc__)
@click.argument("sizes", nargs=-1)
@click.option("--racks", default=2)
@click.option("--servers", default=2)
@click.option("--ranks", default=4, help="Of each server.")
@click.option("--steps", default=5)
@click.option("--plain", "way", flag_value="plain", default=True, help="Use the plain client.")
@click.option("--torch", "way", flag_value="torch", help="Go through PyTorch.")
@click.option("--job", "way", flag_value="job", help="The same, in the order of a Job's sums.")
@click.option("--as-rank", hidden=True)
def main(
    sizes: tuple[str, ...],
    racks: int,
    servers: int,
    ranks: int,
    steps: int,
    way: str,
    as_rank: str | None,
) -> None:
    if as_rank:
        lengths = [parse_size(size) for size in sizes or ("16KiB", "256KiB", "1MiB")]
        be_rank(lengths, steps, way, as_rank)
        return
    topology = leaf_spine(racks, servers, spines=2, ranks=ranks)
    rows = [
        (name, size, f"{usual:.1f}", f"{ordered:.1f}", f"{ordered / usual:.1f}x")
        for name, size, usual, ordered in launch(__spec__.name, topology, slowdown=1000)
    ]
    click.echo(
        align([("call", "size", "in the network, ms", "in a fixed order, ms", "cost"), *rows])
    )


if __name__ == "__main__":
    main()
