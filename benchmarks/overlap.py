"""How much of the exchange of tokens two micro-batches hide behind each other's computing.

    python -m benchmarks.overlap [--interface torch] [--matmuls] [TOKENS...]

A layer computes, dispatches, computes and combines. Each stretch of computing takes a fifth longer
than one exchange. It sleeps, as while an accelerator works, unless it is told to multiply matrices.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from benchmarks.own_ranks import joined, launch, longest, report
from timeweave.bench.table import align

WIDTH, TOP_K, EXPERTS_A_RANK, LAYERS = 512, 4, 4, 4
SLACK, WARM_UP_S = 1.2, 4


class Clock:
    """The length of a stretch of computing."""

    def __init__(self, matmuls: bool) -> None:
        self.seconds, self._matrix = 0.0, np.ones((128, 128), np.float32) if matmuls else None

    def compute(self, value: Any) -> Any:
        if self._matrix is None:
            time.sleep(self.seconds)
            return value
        until_s = time.thread_time() + self.seconds
        while time.thread_time() < until_s:
            self._matrix @ self._matrix
        return value


def done(result: Any) -> Callable[[], Any]:
    return lambda: result


def plain(group: timeweave.Group, clock: Clock, x: Any, ids: Any, weights: Any) -> Any:
    def dispatch(x: Any, overlaps: bool) -> Any:
        given = x, ids, weights, EXPERTS_A_RANK * group.size
        return group.start.dispatch(*given).wait if overlaps else done(group.dispatch(*given))

    def combine(got: Any, overlaps: bool) -> Any:
        given = clock.compute(got[0]), got[3]
        return group.start.combine(*given).wait if overlaps else done(group.combine(*given))

    return SimpleNamespace(x=x, attend=clock.compute, dispatch=dispatch, combine=combine, passes=1)


def with_autograd(group: timeweave.Group, clock: Clock, *arrays: Any) -> Any:
    import torch

    from timeweave.client.torch import experts

    x, ids, weights = map(torch.from_numpy, arrays)

    def compute(rows: Any) -> Any:
        rows = clock.compute(rows.view_as(rows))
        rows.register_hook(clock.compute)
        return rows

    def dispatch(x: Any, overlaps: bool) -> Any:
        options = {"num_experts": EXPERTS_A_RANK * group.size, "async_op": overlaps}
        made = experts.dispatch(x, ids, weights, **options)
        return made.wait if overlaps else done(made)

    def combine(got: Any, overlaps: bool) -> Any:
        made = experts.combine(compute(got[0]), got[3], async_op=overlaps)
        return made.wait if overlaps else done(made)

    x.requires_grad_()
    return SimpleNamespace(x=x, attend=compute, dispatch=dispatch, combine=combine, passes=2)


def as_deep_ep(group: timeweave.Group, clock: Clock, *arrays: Any, defers: bool = False) -> Any:
    import torch

    from timeweave.deep_ep import ElasticBuffer

    x, ids, weights = map(torch.from_numpy, arrays)
    buffer = ElasticBuffer(torch.distributed.group.WORLD)

    def dispatch(x: Any, overlaps: bool) -> Any:
        options = {"async_with_compute_stream": overlaps, "defer_epilogue": overlaps and defers}
        made = buffer.dispatch(x, ids, weights, None, EXPERTS_A_RANK * group.size, **options)
        return made.wait if overlaps and defers else lambda: (made[-1].wait(), made)[1]

    def combine(got: Any, overlaps: bool) -> Any:
        given = clock.compute(got[0]), got[3]
        sums, _, event = buffer.combine(*given, async_with_compute_stream=overlaps)
        return lambda: (event.wait(), sums)[1]

    return SimpleNamespace(x=x, attend=clock.compute, dispatch=dispatch, combine=combine, passes=1)


INTERFACES = {"plain": plain, "torch": with_autograd, "deep_ep": as_deep_ep}
INTERFACES["deferred"] = partial(as_deep_ep, defers=True)


def step_s(group: timeweave.Group, model: Any, overlaps: bool) -> float:
    """On the slowest rank."""
    group.barrier()
    began_s, waits = time.monotonic(), [done(model.x)] * 2
    for _ in range(LAYERS):
        waits = [model.dispatch(model.attend(wait()), overlaps) for wait in waits]
        waits = [model.combine(wait(), overlaps) for wait in waits]
    first, second = (wait() for wait in waits)
    if model.passes == 2:
        (first + second).sum().backward()
    return float(longest(group, [time.monotonic() - began_s])[0])


def measure(group: timeweave.Group, name: str, tokens: int, matmuls: bool, steps: int) -> list[Any]:
    """Medians of the exchange alone, the computing alone, both in turn, and both overlapped."""
    rng, clock = np.random.default_rng(group.rank), Clock(matmuls)
    ids = rng.random((tokens, EXPERTS_A_RANK * group.size)).argsort()[:, :TOP_K]
    x, weights = (rng.random((tokens, width), np.float32) for width in (WIDTH, TOP_K))
    model, stretches = INTERFACES[name](group, clock, x, ids, weights), 4 * LAYERS
    warm_s = 0.0
    while warm_s < WARM_UP_S:
        warm_s += step_s(group, model, False) + step_s(group, model, True)
    exchange_s = float(np.median([step_s(group, model, False) for _ in range(steps)]))
    clock.seconds = SLACK * exchange_s / (stretches * model.passes)
    both = [[step_s(group, model, overlaps) for overlaps in (False, True)] for _ in range(steps)]
    return [name, tokens, exchange_s, SLACK * exchange_s, *np.median(both, axis=0).tolist()]


@click.command(help=__doc__)
@click.argument("tokens", nargs=-1, type=int)
@click.option("--interface", "interfaces", multiple=True, type=click.Choice(list(INTERFACES)))
@click.option("--matmuls", is_flag=True, help="Compute on the rank's own core.")
@click.option("--slowdown", default=200.0)
@click.option("--steps", default=3)
@click.option("--as-rank", hidden=True)
def main(
    tokens: tuple[int, ...],
    interfaces: tuple[str, ...],
    matmuls: bool,
    slowdown: float,
    steps: int,
    as_rank: str | None,
) -> None:
    names = interfaces or tuple(INTERFACES)
    if as_rank:
        with joined(names != ("plain",)) as group:
            cases = [(name, count) for name in names for count in tokens or (128, 1024)]
            report(group, as_rank, [measure(group, *case, matmuls, steps) for case in cases])
        return
    rows = [("interface", "tokens", "exchange, s", "computing", "in turn", "overlapped", "hidden")]
    for name, count, *times_s in launch(__spec__.name, leaf_spine(2, 2, 2, ranks=1), slowdown):
        exchange_s, computing_s, _, overlapped_s = times_s
        hidden = (exchange_s + computing_s - overlapped_s) / exchange_s
        rows.append((name, str(count), *(f"{each:.2f}" for each in times_s), f"{hidden:.0%}"))
    click.echo(align(rows))


if __name__ == "__main__":
    main()
