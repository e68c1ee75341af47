"""What `timeweave.run` adds to a step, beside a bare loop that makes the same call.

    python -m benchmarks.run_cost [--hosts N] [--size BYTES] [--parts N] [--steps N] [--rounds N]

The hosts are a testbed's, with no shaping. A step is one all-to-all of `--size` bytes a rank. The
two loops take turns, and each round prints the median and the 99th percentile of rank 0's steps.
"""

from __future__ import annotations

import sys
import tempfile
import time
from functools import partial

import click
import numpy as np

import timeweave
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

WARM_STEPS = 20


def measure(size: int, parts: int, steps: int, rounds: int) -> None:
    state = timeweave.State({f"part {index}": np.zeros(8) for index in range(parts)})
    starts_s: list[float] = []
    buffers: list[np.ndarray] = []

    def step(group: timeweave.Group, _: object = None) -> None:
        starts_s.append(time.perf_counter())
        if not buffers:
            buffers.extend(group.empty(size // group.size * group.size, np.uint8) for _ in "od")
        group.all_to_all(*buffers)

    def bare() -> None:
        with timeweave.connect() as group:
            for _ in range(WARM_STEPS + steps):
                step(group)

    with timeweave.connect() as world:
        under_run = partial(timeweave.run, state, step, lambda *_: None, WARM_STEPS + steps)
        for name, loop in [("bare loop", bare), ("run", under_run)] * rounds:
            starts_s.clear()
            loop()
            p50, p99 = np.percentile(np.diff(starts_s[WARM_STEPS:]), [50, 99]) * 1e6
            if world.rank == 0:
                click.echo(f"{name:10} p50 {p50:7.0f} us, p99 {p99:7.0f}")


@click.command(help=__doc__)
@click.option("--hosts", default=4, show_default=True)
@click.option("--size", default=4096, show_default=True)
@click.option("--parts", default=1, show_default=True, help="Arrays in the state.")
@click.option("--steps", default=500, show_default=True)
@click.option("--rounds", default=3, show_default=True)
@click.option("--as-rank", is_flag=True, hidden=True)
def main(hosts: int, as_rank: bool, **settings: int) -> None:
    if as_rank:
        measure(**settings)
        return
    names = [f"h{index}" for index in range(hosts)]
    links = tuple(Link(name, "switch", 100, 1) for name in names)
    topology = Topology(tuple(Host(name, 1) for name in names), links, (Switch("switch"),))
    command = [sys.executable, "-m", "benchmarks.run_cost", "--as-rank", *sys.argv[1:]]
    with tempfile.TemporaryDirectory() as folder, api.up(topology, folder, shaped=False) as bed:
        sys.exit(any(bed.launch(command).wait().values()))


if __name__ == "__main__":
    main()
