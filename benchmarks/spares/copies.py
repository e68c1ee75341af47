"""What keeping the copies of shards adds to a step whose computing takes as long as its traffic.

    python -m benchmarks.spares.copies [--shard SHARE]... [--layers N]... [--rounds N]

A step is some layers, each an all-to-all and then a sleep as long as that takes on idle links. A
rank's shard is given as a share of the bytes that it sends in a step. Runs with and without copies
alternate, on eight hosts in two racks of a shaped testbed.
"""

from __future__ import annotations

import os
import sys
import tempfile
import time
from itertools import count, product
from pathlib import Path

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from timeweave.testbed import api

WARM_STEPS, STEPS = 5, 10
LAUNCHES = count()  # since each makes one run


def noise(size_bytes: int) -> np.ndarray:
    return np.random.default_rng().integers(256, size=size_bytes, dtype=np.uint8)


def median_step_s(sent_bytes: int, layers: int, computing_s: float, shard_bytes: int) -> float:
    """Rank 0's, on every rank."""
    data, ends_s = noise(sent_bytes // layers), list[float]()
    out, median_s = np.empty_like(data), np.zeros(1)

    def compute(group: timeweave.Group, state: timeweave.State) -> None:
        for _ in range(layers):
            group.all_to_all(out, data)
            time.sleep(computing_s / layers)
        if state.step == WARM_STEPS + STEPS:
            median_s[0] = np.median(np.diff(ends_s[WARM_STEPS - 1 :]))
            group.broadcast(median_s)

    state = timeweave.State(sharded={"own": noise(shard_bytes)} if shard_bytes else None)
    steps, launch = WARM_STEPS + STEPS + 1, f"copies {next(LAUNCHES)}"
    timeweave.run(state, compute, lambda *_: ends_s.append(time.monotonic()), steps, launch=launch)
    return median_s[0]


@click.command(help=__doc__)
@click.option("--shard", "shards", multiple=True, default=[0.4], show_default=True)
@click.option("--layers", "depths", multiple=True, default=[1, 4], show_default=True)
@click.option("--sent-bytes", default=8 << 20, show_default=True, help="By a rank in a step.")
@click.option("--slowdown", default=500.0, show_default=True)
@click.option("--rounds", default=3, show_default=True)
@click.option("--as-rank", is_flag=True, hidden=True)
def main(
    shards: tuple[float, ...],
    depths: tuple[int, ...],
    sent_bytes: int,
    slowdown: float,
    rounds: int,
    as_rank: bool,
) -> None:
    if not as_rank:
        with (
            tempfile.TemporaryDirectory() as scratch,
            api.up(leaf_spine(2, 4, 2, ranks=1), Path(scratch, "state"), slowdown=slowdown) as bed,
        ):
            words = ["-m", "benchmarks.spares.copies", "--as-rank", *sys.argv[1:]]
            sys.exit(any(bed.launch([sys.executable, *words]).wait().values()))
    for layers, _ in product(depths, range(rounds)):
        traffic_s = median_step_s(sent_bytes, layers, 0, 0)
        bare_s, *others_s = (
            median_step_s(sent_bytes, layers, traffic_s, int(share * sent_bytes))
            for share in (0, *shards)
        )
        costs = (f"{it:g}: {s / bare_s - 1:+.1%}" for it, s in zip(shards, others_s, strict=True))
        if os.environ["RANK"] == "0":
            click.echo(f"{layers} layers, {bare_s:.3f} s without copies; {', '.join(costs)}")


if __name__ == "__main__":
    main()
