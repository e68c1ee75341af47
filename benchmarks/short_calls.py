"""Short collectives on the loopback: plain arrays, PyTorch on Timeweave, and PyTorch on Gloo.

    python -m benchmarks.short_calls [SIZE...] [--hosts N]... [--ranks 1] [--call NAME]...

The three take turns on the same cores. A turn is a batch of calls on new data, all of whose bytes
are checked after its clock stops. A size is a rank's larger buffer. `counts` is an all-to-all whose
counts are new at every call, and `mixed` takes three collectives and two groups in turn. Times are
microseconds a call until the last rank returns: the median turn, and the worst.
"""

from __future__ import annotations

import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from importlib.util import find_spec
from itertools import product
from multiprocessing.connection import Client, Connection, Listener
from typing import Any

import click
import numpy as np

from benchmarks.unshaped import star
from timeweave.bench.table import align
from timeweave.model.units import parse_size
from timeweave.testbed import api

SENDERS = "plain", "timeweave", "gloo"
CALLS = "all_to_all", "counts", "all_gather", "reduce_scatter", "all_reduce", "barrier", "mixed"
MIXED = "all_to_all", "all_reduce", "all_gather"
MOST_CALLS, BATCH_BYTES, WARM_UP_TURNS, PATIENCE_S = 120, 32 << 20, 2, 60

Bind = Callable[[str, int, np.ndarray, np.ndarray, list[list[int]]], Callable[[], object]]


def open_sender(name: str) -> tuple[int, int, Bind]:
    """Its rank, the number of ranks, and what binds a call to a group, arrays and counts."""
    if name == "plain":
        import timeweave

        world = timeweave.connect()
        groups = world, world.subgroup(range(world.size))

        def bind(call: str, group: int, out: Any, data: Any, counts: Any) -> Callable[[], object]:
            arrays = () if call == "barrier" else (out, data, *counts)
            return partial(getattr(groups[group], call), *arrays)

        return world.rank, world.size, bind
    import torch
    import torch.distributed as dist

    dist.init_process_group(name)
    process_groups = None, dist.new_group()

    def bind_tensors(call: str, group: int, out: Any, data: Any, counts: Any) -> Any:
        out, data = torch.from_numpy(out), torch.from_numpy(data)
        arguments = {
            "barrier": (),
            "all_reduce": (out.copy_(data),) if call == "all_reduce" else (),
        }
        method = getattr(dist, call if call in arguments else f"{call}_single")
        given = arguments.get(call, (out, data, *counts))
        return partial(method, *given, group=process_groups[group])

    return dist.get_rank(), dist.get_world_size(), bind_tensors


def case(call: str, size: int, me: int, ranks: int, seed: tuple[int, int]) -> tuple[Any, ...]:
    """A rank's input, its right result, and its counts. Sums of these values are exact."""
    rng, block = np.random.default_rng(seed), max(size // 4 // ranks, 1)
    counts = np.full((ranks, ranks), block)
    if call == "counts":
        counts = rng.multinomial(block * ranks, rng.dirichlet(np.full(ranks, 4)), ranks)
    pool = rng.integers(1 << 16, size=block * ranks + ranks).astype(np.float32)
    datas = [
        pool[rank:][: block if call == "all_gather" else block * ranks] for rank in range(ranks)
    ]
    mine = [np.split(data, row.cumsum())[me] for data, row in zip(datas, counts, strict=True)]
    right = {
        "all_gather": lambda: np.concatenate(datas),
        "reduce_scatter": lambda: sum(mine),
        "all_reduce": lambda: sum(datas),
        "barrier": lambda: pool[:0],
    }.get(call, lambda: np.concatenate(mine))()
    return (
        datas[me].copy(),
        right,
        [counts[:, me].tolist(), counts[me].tolist()] * (call == "counts"),
    )


def be_a_rank(name: str, address: str) -> None:
    (me, ranks, bind), line = open_sender(name), Client(address)
    while order := line.recv():
        kind, size, turn, gap_s = order
        calls, results = [], []
        for number in range(max(min(BATCH_BYTES // size, MOST_CALLS), 1)):
            call = MIXED[number % len(MIXED)] if kind == "mixed" else kind
            data, right, counts = case(call, size, me, ranks, (turn, number))
            out, group = np.full_like(right, -1), number % 2 * (kind == "mixed")
            calls.append(bind("all_to_all" if counts else call, group, out, data, counts))
            results.append((out, right))
        line.send(None)
        start_s, ends_s = line.recv(), []
        for number, each in enumerate(calls):
            if (wait_s := start_s + number * gap_s - time.monotonic()) > 0:
                time.sleep(wait_s)
            each()
            ends_s.append(time.monotonic())
        line.send(ends_s)
        line.recv()
        line.send(all(np.array_equal(*pair) for pair in results))


def take_turn(lines: list[Connection], order: tuple[str, int, int, float]) -> float:
    def ask(message: object) -> list[Any]:
        for line in lines:
            line.send(message)
        if not all(line.poll(PATIENCE_S) for line in lines):
            raise click.ClickException(f"a rank has stalled: {order}")
        return [line.recv() for line in lines]

    ask(order)
    start_s, gap_s = time.monotonic() + 0.002, order[-1]
    ends_s = np.max(ask(start_s), axis=0) - start_s
    if not all(ask(True)):
        raise click.ClickException(f"a wrong result: {order}")
    if gap_s:
        return float(np.median(ends_s - gap_s * np.arange(len(ends_s))))
    return float(ends_s[-1] / len(ends_s))


def start(stack: ExitStack, hosts: int, ranks: int, names: tuple[str, ...]) -> dict[str, Any]:
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    bed = stack.enter_context(api.up(star(hosts, ranks), f"{folder}/bed", shaped=False))
    code, listeners = "import sys, benchmarks.short_calls as it; it.be_a_rank(*sys.argv[1:])", {}
    for name in names:
        listener = stack.enter_context(Listener(f"{folder}/{name}", backlog=hosts * ranks))
        stack.enter_context(
            bed.launch([sys.executable, "-c", code, name, listener.address], job=name)
        )
        listeners[name] = listener
    return {name: [it.accept() for _ in range(hosts * ranks)] for name, it in listeners.items()}


@click.command(help=__doc__)
@click.argument("sizes", nargs=-1, metavar="[SIZE]...")
@click.option("--hosts", "counts", multiple=True, type=click.IntRange(2), default=[4])
@click.option("--ranks", type=click.IntRange(1), default=1, help="On each host.")
@click.option("--call", "calls", multiple=True, type=click.Choice(CALLS), default=CALLS)
@click.option("--sender", "names", multiple=True, type=click.Choice(SENDERS), default=SENDERS)
@click.option("--gap-ms", "gaps_ms", multiple=True, type=click.FloatRange(0), default=[0, 3])
@click.option("--turns", type=click.IntRange(1), default=7)
def main(
    sizes: tuple[str, ...],
    counts: tuple[int, ...],
    ranks: int,
    calls: tuple[str, ...],
    names: tuple[str, ...],
    gaps_ms: tuple[float, ...],
    turns: int,
) -> None:
    if names != ("plain",) and not find_spec("torch"):
        raise click.ClickException("PyTorch is not installed: install it, or pass --sender plain")
    rows = [("hosts", "call", "size", "gap", *names, *(f"{it} / {names[-1]}" for it in names[:-1]))]
    for hosts in counts:
        with ExitStack() as stack:
            senders = start(stack, hosts, ranks, names)
            for size, call, gap_ms in product(sizes or ["4KiB"], calls, gaps_ms):
                times_us = np.zeros((len(names), WARM_UP_TURNS + turns))
                for turn, place in product(range(WARM_UP_TURNS + turns), range(len(names))):
                    place = place if turn % 2 else -1 - place
                    order = call, parse_size(size), turn, gap_ms / 1e3
                    times_us[place, turn] = take_turn(senders[names[place]], order) * 1e6
                times_us = times_us[:, WARM_UP_TURNS:]
                cells = (f"{np.median(each):,.0f} ({each.max():,.0f})" for each in times_us)
                ratios = (f"{np.median(each / times_us[-1]):.2f}" for each in times_us[:-1])
                rows.append((str(hosts), call, size, f"{gap_ms:g} ms", *cells, *ratios))
    click.echo(align(rows))


if __name__ == "__main__":
    main()
