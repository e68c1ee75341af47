"""Token all-to-alls beside a reduce-scatter of the same job, with and without a priority.

    python -m benchmarks.priority [--torch] [--apart] [--priority N]... [SIZE...]

A size is one rank's tokens. Eight hosts in two racks are in both groups, or with `--apart` each is
in one, so that the groups share only uplinks. The reduce-scatter's loss is given over the time that
the token calls which passed it take alone. Every result is checked.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from benchmarks.own_ranks import joined, launch, longest, report
from timeweave.bench.table import align
from timeweave.model.units import format_size, parse_size

WARM_UP_S, HEAD_START_S = 5.0, 0.3
BUSY_SHARE, MOST_CALLS = 0.4, 10  # of the reduce-scatter's time alone, for which tokens are sent
HEADINGS = "priority", "tokens", "alone, ms", "beside", "worst", "gradients, s", "beside", "loss"

Start = Callable[[np.ndarray, np.ndarray], Any]  # given the output and the input


def plain(world: timeweave.Group, ranks: range, priority: int) -> tuple[Start, Start] | None:
    group = world.subgroup(ranks, **({"priority": priority} if priority else {}))
    return group and (group.awaited.all_to_all, group.start.reduce_scatter)


def in_torch(world: timeweave.Group, ranks: range, priority: int) -> tuple[Start, Start] | None:
    import torch
    import torch.distributed as dist

    from timeweave.client.torch import Options

    group = dist.new_group(list(ranks), pg_options=Options(priority=priority) if priority else None)

    def on_arrays(call: Callable[..., Any]) -> Start:
        return lambda *arrays: call(*map(torch.from_numpy, arrays), group=group, async_op=True)

    calls = on_arrays(dist.all_to_all_single), on_arrays(dist.reduce_scatter_single)
    return calls if world.rank in ranks else None


class Call:
    """Every rank gives the same noise, which cannot be packed."""

    def __init__(
        self, start: Start | None, ranks: range, rank: int, size_bytes: int, sums: bool
    ) -> None:
        self._start, count = start, len(ranks)
        blocks = np.random.default_rng(1).integers(
            -(2**31), 2**31, (count, size_bytes // 4 // count), np.int32
        )
        own = blocks[ranks.index(rank) if start else 0]
        self._data, self._expected = blocks.ravel(), own * count if sums else np.tile(own, count)
        self._out = np.zeros_like(self._expected)

    def time_s(self, meanwhile: Callable[[], object] = lambda: None) -> float:
        """0 on a rank that is not in its group."""
        began_s, pending = time.monotonic(), self._start and self._start(self._out, self._data)
        meanwhile()
        if pending is None:
            return 0.0
        pending.wait()
        took_s = time.monotonic() - began_s
        if not np.array_equal(self._out, self._expected):
            raise click.ClickException("a result is wrong")
        self._out[:] = 0
        return took_s


def alone_s(world: timeweave.Group, call: Call, rounds: int, warm_up_s: float) -> float:
    while warm_up_s > 0:
        warm_up_s -= longest(world, [call.time_s()])[0]
    times_s = [(world.barrier(), call.time_s())[1] for _ in range(rounds)]
    return float(np.median(longest(world, times_s)))


def beside_s(
    world: timeweave.Group, tokens: Call, gradients: Call, gap_s: float, calls: int
) -> Any:
    """The times of the token calls, and last that of the reduce-scatter."""
    times_s: list[float] = []
    # Ranks share this machine's clock. A barrier would wait in the very queues that are measured.
    start_s = longest(world, [time.monotonic() + HEAD_START_S])[0]

    def send_tokens() -> None:
        for number in range(calls):
            time.sleep(max(start_s + HEAD_START_S + number * gap_s - time.monotonic(), 0))
            times_s.append(tokens.time_s())

    time.sleep(max(start_s - time.monotonic(), 0))
    times_s.append(gradients.time_s(send_tokens))
    return longest(world, times_s)


@click.command(help=__doc__)
@click.argument("sizes", nargs=-1)
@click.option("--torch", "uses_torch", is_flag=True, help="Through PyTorch's process groups.")
@click.option("--apart", is_flag=True)
@click.option("--priority", "priorities", multiple=True, default=[0, 1], show_default=True)
@click.option("--gradients", "gradient_size", default="24MiB", show_default=True)
@click.option("--slowdown", default=4000.0, show_default=True)
@click.option("--rounds", default=3, show_default=True)
@click.option("--as-rank", hidden=True)
def main(
    sizes: tuple[str, ...],
    uses_torch: bool,
    apart: bool,
    priorities: tuple[int, ...],
    gradient_size: str,
    slowdown: float,
    rounds: int,
    as_rank: str | None,
) -> None:
    if not as_rank:
        rows = launch(__spec__.name, leaf_spine(2, 4, 2, ranks=1), slowdown)
        click.echo(align([HEADINGS, *rows]))
        return
    with joined(uses_torch) as world:
        make, rows = in_torch if uses_torch else plain, []
        ours, theirs = (range(first, world.size, 1 + apart) for first in (0, apart))
        starts = make(world, theirs, 0)
        gradients = Call(starts and starts[1], theirs, world.rank, parse_size(gradient_size), True)
        nothing = Call(None, theirs, world.rank, 0, True)
        for priority in priorities:
            starts = make(world, ours, priority)
            for size in map(parse_size, sizes or ("64KiB", "1MiB", "4MiB")):
                tokens = Call(starts and starts[0], ours, world.rank, size, False)
                rough_s = alone_s(world, tokens, rounds, WARM_UP_S / 2)
                gradients_s = alone_s(world, gradients, rounds, WARM_UP_S * (not rows))
                calls = int(np.clip(BUSY_SHARE * gradients_s / rough_s, 1, MOST_CALLS))
                gap_s = (gradients_s - HEAD_START_S) / calls
                idle, busy = (
                    np.array([beside_s(world, tokens, it, gap_s, calls) for _ in range(rounds)])
                    for it in (nothing, gradients)
                )
                tokens_s, ended_s = np.median(idle[:, :-1]), np.median(busy[:, -1])
                ratios = (f"{of(busy[:, :-1]) / tokens_s:.2f}x" for of in (np.median, np.max))
                loss = (ended_s - gradients_s) / (calls * tokens_s)
                row = str(priority), format_size(size), f"{tokens_s * 1e3:.0f}", *ratios
                rows.append((*row, f"{gradients_s:.2f}", f"{ended_s:.2f}", f"{loss:.2f}"))
        report(world, as_rank, rows)


if __name__ == "__main__":
    main()
