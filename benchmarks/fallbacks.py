"""What one group's fallback costs on its share of a large fabric, in a warm process.

    python -m benchmarks.fallbacks [COLLECTIVE]

As in the service, a group has half of its own ports, a share of every link between switches, and a
cost for each message. The bound ignores that cost.
"""

from __future__ import annotations

import time
from itertools import product
from typing import get_args

import click
import numpy as np

from benchmarks import clusters, fabrics
from timeweave.control.planning.sharing import with_buffer_shares
from timeweave.model.topology import Topology
from timeweave.model.workload import Collective, Workload
from timeweave.plan import api, warm

MESSAGE_COST_S = 5e-5


def shared(topology: Topology, collective: Collective, hosts: range, share: float) -> Workload:
    is_port = np.minimum(topology.tail, topology.head) < len(topology.hosts)
    shares = np.where(is_port, np.isin(np.minimum(topology.tail, topology.head), hosts) / 2, share)
    rate = topology.rate * np.where(shares > 0, shares, 1)
    return Workload(
        with_buffer_shares(topology, shares).with_rates(rate),
        collective,
        tuple(hosts),
        (8,) * len(hosts),
        256 * clusters.MIB,
        varying=True,
        avoid_links=tuple(np.flatnonzero(shares == 0).tolist()),
        message_cost_s=MESSAGE_COST_S,
    )


@click.command(help=__doc__)
@click.argument("collective", default="reduce-scatter", type=click.Choice(get_args(Collective)))
def main(collective: Collective) -> None:
    warm.warm_up()
    click.echo("| fabric | hosts | stride | share | processor (s) | ratio | method |")
    click.echo("|---" * 7 + "|")
    for name in "sites", "rails", "pods":
        topology = clusters.with_wear(fabrics.JOBS[f"{name}-training"][0]())
        for count, is_spread, parts in product((16, 64), (False, True), (8, 128)):
            stride = len(topology.hosts) // count if is_spread else 1
            job = shared(topology, collective, range(0, count * stride, stride), 1 / parts)
            began = time.process_time()
            schedule, verdict = api.plan_fallback(job, streamed=True)
            figures = f"{time.process_time() - began:.2f} | {verdict.ratio:.2f} | {schedule.method}"
            click.echo(f"| {name} | {count} | {stride} | 1/{parts} | {figures} |")


if __name__ == "__main__":
    main()
