"""PyTorch's collectives on Timeweave and on Gloo, between one-rank hosts on the loopback.

    python -m benchmarks.beside_gloo [SIZE...] [--hosts N]... [--shared] [--gap-ms 0]

A size is a rank's larger tensor. The same processes take turns on both backends, and check the last
result of each turn. A cell is Timeweave's median time in microseconds, and its ratio to Gloo's.
With `--shared`, the ratio for tensors from `timeweave.client.torch.empty` follows. `experts` is a
dispatch and its combine in the plain client, with rows of 4 KiB that go to two ranks each.
"""

from __future__ import annotations

import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.unshaped import star
from timeweave.model.units import parse_size
from timeweave.testbed import api

SIZES = "4KiB", "64KiB", "1MiB", "16MiB", "256MiB"
CALLS = "all_to_all_single", "all_gather_single", "reduce_scatter_single", "all_reduce"
MOST_CALLS, TURN_BYTES, WARM_UP_TURNS, WIDTH = 100, 32 << 20, 2, 1024

Turn = tuple[Callable[[int], object], Callable[[], object], Callable[[int], bool]]


def collective(name: str, length: int, group: Any, empty: Callable[[int], Any]) -> Turn:
    """What fills the input for a turn, makes a call, and checks the result."""
    import torch
    import torch.distributed as dist

    rank, size = group.rank(), group.size()
    data = empty(length // size if "gather" in name else length)
    out = data if name == "all_reduce" else empty(length // size if "scatter" in name else length)
    options = {"op": dist.ReduceOp.MAX} if name == "all_reduce" else {}  # which can be repeated
    tensors = (data,) if out is data else (out, data)
    # Constants would pack to nothing. These are the same on every rank, and their sums are exact.
    block = torch.from_numpy(
        np.random.default_rng(0).integers(1 << 20, size=length // size)
    ).float()

    def is_right(turn: int) -> bool:
        terms = torch.arange(size, dtype=torch.float32)[:, None] + turn
        if "scatter" in name:
            return out.equal(size * block + terms.sum())
        return bool(out.view(size, -1).eq(block + (terms.max() if options else terms)).all())

    method = getattr(dist, name)
    return (
        lambda turn: data.view(-1, len(block)).copy_(block + (rank + turn)),
        lambda: method(*tensors, group=group, **options),
        is_right,
    )


def experts(length: int, group: Any) -> Turn:
    rng, x, sums = np.random.default_rng(group.rank), np.empty((length // WIDTH, WIDTH), "f4"), []
    routings = list((rng.integers(group.size, size=(64, len(x), 1)) + np.arange(2)) % group.size)

    def call() -> None:
        routings.append(ids := routings.pop(0))
        rows, _, _, handle = group.dispatch(x, ids, num_experts=group.size)
        sums[:] = [group.combine(rows, handle)]

    return lambda turn: x.fill(group.rank + turn), call, lambda _: bool((sums[0] == 2 * x).all())


def median_s(ways: list[Turn], count: int, turns: int, gap_s: float) -> list[float]:
    """Of a call on the slowest rank, for each way."""
    import torch
    import torch.distributed as dist

    taken_s = torch.zeros(WARM_UP_TURNS + turns, len(ways), dtype=torch.float64)
    for turn, row in enumerate(taken_s):
        for index, (fill, call, is_right) in list(enumerate(ways))[:: 1 if turn % 2 else -1]:
            fill(turn)
            dist.barrier()
            start_s, spent_s = time.monotonic(), 0.0
            for _ in range(count):
                if gap_s:
                    time.sleep(gap_s - time.monotonic() % gap_s)  # all ranks have one clock
                    start_s = time.monotonic()
                call()
                spent_s, start_s = spent_s + time.monotonic() - start_s, time.monotonic()
            row[index] = spent_s / count
            dist.barrier()
            assert is_right(turn)
    dist.all_reduce(taken_s, dist.ReduceOp.MAX)
    return taken_s[WARM_UP_TURNS:].median(dim=0).values.tolist()


def be_rank(sizes: tuple[str, ...], shared: bool, turns: int, gap_s: float) -> None:
    import torch
    import torch.distributed as dist

    import timeweave.client.torch as ours

    dist.init_process_group("timeweave")
    world, gloo = dist.group.WORLD, dist.new_group(backend="gloo")
    ways = [(world, torch.empty), (gloo, torch.empty), *([(world, ours.empty)] if shared else [])]
    for text in sizes:
        size = parse_size(text)
        timing = max(min(TURN_BYTES // size, MOST_CALLS), 1), turns, gap_s
        row = [
            median_s([collective(name, size // 4, *way) for way in ways], *timing) for name in CALLS
        ]
        if size <= 1 << 20:
            row.append(median_s([experts(size // 4, world.timeweave)], *timing))
        if not world.rank():
            show(str(world.size()), text, *map(cell, row))
    dist.destroy_process_group()


def cell(times_s: list[float]) -> str:
    ours_s = times_s[::2] if times_s[1:] else []
    return " ".join([f"{times_s[0] * 1e6:.0f}", *(f"{each / times_s[1]:.2f}" for each in ours_s)])


def show(hosts: str, size: str, *cells: str) -> None:
    print(f"{hosts:>5} {size:>7}", *(f"{each:>18}" for each in cells), flush=True)


@click.command(help=__doc__)
@click.argument("sizes", nargs=-1)
@click.option("--hosts", "counts", multiple=True, type=click.IntRange(2), default=[4, 8])
@click.option("--shared", is_flag=True, help="Time tensors in shared memory too.")
@click.option("--turns", default=5)
@click.option("--gap-ms", default=0.0, help="From one call's start to the next's.")
@click.option("--as-rank", is_flag=True, hidden=True)
def main(
    sizes: tuple[str, ...],
    counts: tuple[int, ...],
    shared: bool,
    turns: int,
    gap_ms: float,
    as_rank: bool,
) -> None:
    sizes = sizes or SIZES
    if as_rank:
        be_rank(sizes, shared, turns, gap_ms / 1e3)
        return
    show("hosts", "size", "all-to-all", "all-gather", "reduce-scatter", "all-reduce", "experts")
    for count in counts:
        with tempfile.TemporaryDirectory() as folder:
            command = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--as-rank"]
            with api.up(star(count), Path(folder, "state"), shaped=False) as bed:
                if any(bed.launch(command, env={"OMP_NUM_THREADS": "1"}).wait(3600).values()):
                    raise click.ClickException("a rank failed")


if __name__ == "__main__":
    main()
