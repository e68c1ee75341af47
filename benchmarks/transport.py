"""One figure for the transport, to compare two commits: python -m benchmarks.transport CASE"""

from __future__ import annotations

import statistics
import tempfile
from dataclasses import replace

import click

from benchmarks import clusters
from benchmarks.outcome import require_ok
from benchmarks.unshaped import star
from timeweave.bench.run import Bench, run
from timeweave.testbed import api

UNSHAPED = {  # the routing, and the bytes and number of all-to-alls among four hosts
    "short": ("ecmp", 64 << 10, 500),
    "short-static": ("static", 64 << 10, 500),
    "bulk": ("ecmp", 64 << 20, 30),
}


@click.command(help=__doc__)
@click.argument("case", type=click.Choice([*UNSHAPED, "shaped"]))
def main(case: str) -> None:
    if case == "shaped":
        topology = clusters.hashed(clusters.leaf_spine(4, 2, 2, ranks=1))
        options, size, steps = {"slowdown": 200}, 16 << 20, 12
    else:
        routing, size, steps = UNSHAPED[case]
        topology, options = replace(star(4), routing=routing), {"shaped": False}
    with tempfile.TemporaryDirectory() as folder, api.up(topology, folder, **options) as bed:
        result = run(bed, Bench(clusters.whole_cluster(topology, "all-to-all", size), steps, 3))
    require_ok([result])
    if case == "shaped":
        ratio = statistics.median(step.ratio for step in result.steps if not step.warm_up)
        click.echo(f"{case}: {ratio:.4f} times the bound")
    else:
        click.echo(f"{case}: {result.time_s.p50 * 1e3:.3f} ms")


if __name__ == "__main__":
    main()
