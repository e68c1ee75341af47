"""Small messages: the plan beside direct sends, rings and recursive doubling in the same model.

    python -m benchmarks.small_messages [--racks 16] [--collective all-gather]

Times are in microseconds, on a worn leaf-and-spine cluster. Each textbook shape gets the planner's
own routing and timing. The fluid column is the best topology-blind sender, with free messages.
"""

from __future__ import annotations

import time
from dataclasses import replace
from itertools import product
from typing import get_args

import click

from benchmarks import clusters
from timeweave.model.workload import Collective
from timeweave.plan import api, warm
from timeweave.plan.blind import blind_times_s
from timeweave.plan.small.planner import SmallPlanner
from timeweave.plan.small.shapes import TEXTBOOK
from timeweave.verify import verify

CASES = ((1, 0.0), (64, 0.0), (2048, 0.0), (64, 1.0))  # bytes for each rank, and us for each send


@click.command()
@click.option("--racks", default=4, help="Of 16 hosts each.")
@click.option("--collective", "collectives", multiple=True, default=get_args(Collective))
@click.option("--seed", default=3, help="Which links are worn.")
def main(racks: int, collectives: tuple[Collective, ...], seed: int) -> None:
    warm.warm_up()
    topology = clusters.with_wear(clusters.leaf_spine(racks), seed)
    ranks = sum(host.ranks for host in topology.hosts)
    columns = ["collective", "size", "cost (us)", "plan", "grid alone", *TEXTBOOK, "fluid"]
    click.echo(f"| {' | '.join(columns)} | planning (s) |\n" + "|---" * (len(columns) + 1) + "|")
    for collective, (block_bytes, cost_us) in product(collectives, CASES):
        workload = clusters.whole_cluster(topology, collective, ranks * block_bytes)
        workload = replace(workload, message_cost_s=cost_us / 1e6)
        began = time.monotonic()
        schedule, verdict = api.plan(workload)
        plan_s = time.monotonic() - began
        small = SmallPlanner(workload, api.NO_OPTIONS, schedule.certificate, verdict.bound_s, True)
        timers = [small.attempt(1, shape) for shape in TEXTBOOK]
        others = [api.plan_on_grid(workload, api.NO_OPTIONS), *(t and t.schedule() for t in timers)]
        times_s = [verdict.finish_s, *(other and verify(other).finish_s for other in others)]
        times_s.append(None if cost_us else min(blind_times_s(workload).values()))
        cells = " | ".join(f"{time_s * 1e6:.5g}" if time_s else "-" for time_s in times_s)
        click.echo(f"| {collective} | {workload.size} | {cost_us:g} | {cells} | {plan_s:.1f} |")


if __name__ == "__main__":
    main()
