"""How many routes a replan changes, and what that costs: `python -m benchmarks.sticky_routes`."""

from __future__ import annotations

import time
from collections.abc import Iterator
from dataclasses import replace

import click
import numpy as np

from benchmarks.clusters import build
from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan import api, warm
from timeweave.plan.options import Options
from timeweave.verify import verify


def routes_of(schedule: Schedule) -> set[tuple[int, ...]]:
    """Each is one connection between two agents."""
    links, offsets = schedule.route_links.tolist(), schedule.route_offsets.tolist()
    return {tuple(links[offsets[r] : offsets[r + 1]]) for r in set(schedule.send_route.tolist())}


def new_share(before: Schedule, after: Schedule) -> float:
    routes = routes_of(after)
    return len(routes - routes_of(before)) / len(routes)


def with_slow_links(workload: Workload, links: list[int], factor: float) -> Workload:
    if factor == 0:
        return replace(workload, avoid_links=tuple(links))
    rate = workload.topology.rate.copy()
    rate[links] *= factor
    return replace(workload, topology=workload.topology.with_rates(rate))


def faults(healthy: Workload) -> Iterator[tuple[str, Workload]]:
    topology, hosts = healthy.topology, len(healthy.hosts)
    uplink = np.flatnonzero(np.minimum(topology.tail, topology.head) >= hosts)[-2:].tolist()
    yield "uplink at 25%", with_slow_links(healthy, uplink, 0.25)
    yield "uplink avoided", with_slow_links(healthy, uplink, 0)
    for relay in topology.tail[np.maximum(topology.tail, topology.head) < hosts][:1]:
        ports = np.flatnonzero((topology.tail == relay) | (topology.head == relay)).tolist()
        yield "relay at 10%", with_slow_links(healthy, ports, 0.1)


def replan(label: str, workload: Workload, previous: Schedule) -> Schedule:
    columns = []
    for options in (Options(), Options(previous=previous)):
        started = time.perf_counter()
        schedule = api.plan_on_grid(workload, options)
        seconds, verdict = time.perf_counter() - started, verify(schedule)
        share = new_share(previous, schedule)
        columns.append(
            f"{verdict.ratio:.4f} {share:6.1%} new {verdict.sends:6} sends {seconds:.2f} s"
        )
    print(f"{label:34} cold {columns[0]} | sticky {columns[1]}", flush=True)
    return schedule


@click.command()
@click.argument("names", nargs=-1)
@click.option("--varying", is_flag=True)
@click.option("--size-mib", default=1, help="For each rank.")
def main(names: tuple[str, ...], varying: bool, size_mib: int) -> None:
    warm.warm_up()
    for name in names or ("larchmont", "larchmont-worn", "larchmont-bridged"):
        workload = build(name)
        healthy = replace(
            workload,
            topology=workload.topology.slowed(1000),
            size=size_mib << 20,
            message_cost_s=1e-4,
            varying=varying,
        )
        schedule = api.plan_on_grid(healthy, Options())
        for fault, faulty in faults(healthy):
            schedule = replan(f"{name}: {fault}", faulty, schedule)
            schedule = replan("  recovered", healthy, schedule)


if __name__ == "__main__":
    main()
