"""The cost of a step where no link hides it: one-rank hosts on the loopback, beside their peers.

    python -m benchmarks.unshaped [SIZE...] [--hosts N]... [--collective NAME]

A size is one host's larger buffer. Senders take turns at each size. Each cell is the median in
microseconds with the p99 in brackets, and the last column is Timeweave's slowest form over Gloo.
"""

from __future__ import annotations

import tempfile
from dataclasses import replace
from typing import get_args

import click

from benchmarks.clusters import whole_cluster
from benchmarks.outcome import require_ok
from timeweave.bench.baselines import why_not
from timeweave.bench.results import Result
from timeweave.bench.run import Bench, run
from timeweave.bench.tensors import PAYLOADS, RANDOM, default_dtype
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.units import format_size, parse_size
from timeweave.model.workload import Collective
from timeweave.testbed import api

SIZES = ("4KiB", "64KiB", "1MiB", "16MiB", "256MiB", "1GiB")
SENDERS = {
    "timeweave": "`group.empty`",
    "plain-arrays": "Plain arrays",
    "torch": "PyTorch",
    "gloo": "Gloo",
    "mpi-default": "Open MPI",
}


def star(count: int, ranks: int = 1) -> Topology:
    hosts = tuple(Host(f"h{number}", ranks) for number in range(count))
    return Topology(hosts, tuple(Link(host.name, "s", 100, 1) for host in hosts), (Switch("s"),))


def cell(result: Result | None) -> str:
    if not result or not result.time_s:
        return ""
    return f"{result.time_s.p50 * 1e6:,.0f} ({result.time_s.p99 * 1e6:,.0f})"


def over_gloo(results: dict[str, Result]) -> str:
    times_s = {name: result.time_s.p50 for name, result in results.items() if result.time_s}
    ours_s = [times_s[name] for name in list(SENDERS)[:3] if name in times_s]
    return f"{max(ours_s) / times_s['gloo']:.2f}" if ours_s and "gloo" in times_s else ""


@click.command(help=__doc__)
@click.argument("sizes", nargs=-1)
@click.option("--hosts", "counts", multiple=True, type=click.IntRange(2), default=[2, 4, 8])
@click.option("--collective", type=click.Choice(get_args(Collective)), default="all-to-all")
@click.option("--sender", "senders", multiple=True, type=click.Choice(list(SENDERS)))
@click.option("--steps", type=click.IntRange(1), help="[default: 200, or fewer that move 4 GiB]")
@click.option("--payload", type=click.Choice(PAYLOADS), default=RANDOM, help="As for `bench`.")
def main(
    sizes: tuple[str, ...],
    counts: tuple[int, ...],
    collective: Collective,
    senders: tuple[str, ...],
    steps: int | None,
    payload: str,
) -> None:
    headings = "Hosts", "Size", *SENDERS.values(), "Over Gloo"
    click.echo(f"| {' | '.join(headings)} |\n{'|---' * len(headings)}|")
    every: list[Result] = []
    for count in counts:
        topology = star(count)
        with tempfile.TemporaryDirectory() as folder, api.up(topology, folder, shaped=False) as bed:
            for size in map(parse_size, sizes or SIZES):
                workload = whole_cluster(topology, collective, size - size % (4 * count))
                bench = Bench(
                    workload,
                    steps or max(8, min(200, (4 << 30) // size)),
                    3,
                    dtype=default_dtype(payload),
                    payload=payload,
                )
                results = {}
                for name in senders or SENDERS:
                    if name == "plain-arrays":
                        results[name] = run(bed, replace(bench, plain_arrays=True))
                    elif not why_not(name.partition("-")[0], workload, shaped=False):
                        results[name] = run(bed, bench, name)
                every += results.values()
                cells = [cell(results.get(name)) for name in SENDERS]
                row = str(count), format_size(size), *cells, over_gloo(results)
                click.echo(f"| {' | '.join(row)} |")
    require_ok(every)


if __name__ == "__main__":
    main()
