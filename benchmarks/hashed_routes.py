"""What a schedule costs where switches hash, so that no sender can choose a path between them.

    python -m benchmarks.hashed_routes [NAME...]

NAME is a workload of `benchmarks.clusters`, planned for ECMP. Each route is then given a random
path between its two ports. A draw's figure is the time that the fullest link needs for its bytes,
over the lower bound; nothing is lost to queues.
"""

from __future__ import annotations

from dataclasses import replace

import click
import numpy as np

from benchmarks.clusters import RECIPES, build
from timeweave.model.routes import RouteTable
from timeweave.model.schedule import Schedule
from timeweave.plan.api import plan

NAMES = (
    "larchmont",
    "larchmont-degraded",
    "larchmont-worn",
    "larchmont-gather",
    "larchmont-degraded-gather",
    "larchmont-worn-gather",
    "thin-gather",
)


def fullest_link_s(schedule: Schedule, draws: int) -> np.ndarray:
    """For each draw of a path for every route."""
    workload, random = schedule.workload, np.random.default_rng(1)
    table, offsets = RouteTable(workload.topology), schedule.route_offsets
    sent_bytes = schedule.chunk_bytes[schedule.send_chunk]
    route_bytes = np.bincount(schedule.send_route, sent_bytes, len(offsets) - 1)
    load = np.zeros((draws, len(workload.rate)))
    for route, size in zip(np.split(schedule.route_links, offsets[1:-1]), route_bytes, strict=True):
        ways = route[None]
        if len(route) > 1:
            paths = table.paths(table.head[route[0]], table.tail[route[-1]])
            ways = np.array([(route[0], *path, route[-1]) for path in paths])
        load[np.arange(draws)[:, None], ways[random.integers(len(ways), size=draws)]] += size
    live = workload.rate > 0
    return (load[:, live] / workload.rate[live]).max(axis=1)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(RECIPES)), metavar="[NAME...]")
@click.option("--draws", default=20)
def main(names: tuple[str, ...], draws: int) -> None:
    click.echo("| workload | as planned | hashed: median | worst |\n" + "|---" * 4 + "|")
    for name in names or NAMES:
        workload = build(name)
        topology = replace(workload.topology, routing="ecmp")
        schedule, verdict = plan(replace(workload, topology=topology))
        ratios = fullest_link_s(schedule, draws) / verdict.bound_s
        figures = verdict.ratio, np.median(ratios), ratios.max()
        click.echo(f"| {name} | {' | '.join(f'{ratio:.3f}' for ratio in figures)} |")


if __name__ == "__main__":
    main()
