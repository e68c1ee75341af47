"""How a schedule for uniform counts fares, as a fluid, when the hot receivers move at every step.

python -m benchmarks.varying_counts [--hosts N] [--steps N]
"""

from __future__ import annotations

from dataclasses import replace

import click
import numpy as np

from benchmarks.clusters import expert_matrix, leaf_spine, with_wear
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology
from timeweave.model.workload import Workload
from timeweave.plan.alltoall import bound_prices, plan_all_to_all
from timeweave.plan.options import Options
from timeweave.plan.ragged import take_rows
from timeweave.verify.bound import transfer_bound

SIZE = 128 << 20


def scattered_job(topology: Topology, count: int) -> Workload:
    hosts = sorted(np.random.default_rng(count).permutation(len(topology.hosts))[:count].tolist())
    ranks = tuple(topology.hosts[host].ranks for host in hosts)
    return Workload(topology, "all-to-all", tuple(hosts), ranks, SIZE - SIZE % sum(ranks))


def fluid_ratios(schedule: Schedule, steps: int) -> np.ndarray:
    """For each step, three times over that step's own bound.

    They are: the busiest link's; the finish if epochs are stretched evenly over that time and
    links queue what they cannot carry at once; and the sum over epochs of the busiest link's.
    """
    workload, epochs = schedule.workload, schedule.epochs
    offsets, links = take_rows(schedule.route_offsets, schedule.route_links, schedule.send_route)
    send = np.repeat(np.arange(len(schedule.send_route)), np.diff(offsets))
    chunk = schedule.send_chunk[send]
    pair = schedule.chunk_origin[chunk], schedule.chunk_target[chunk]
    seconds_per_byte = schedule.chunk_bytes[chunk] / workload.demand[pair] / workload.rate[links]
    middle = (schedule.send_start_ps + schedule.send_end_ps)[send] / 2
    cell = links * epochs + (middle / schedule.send_end_ps.max() * epochs).astype(int)

    matrix, rng, ratios = expert_matrix(sum(workload.ranks), SIZE), np.random.default_rng(1), []
    for _ in range(steps):
        step = replace(workload, size=None, matrix=matrix[:, rng.permutation(len(matrix))])
        busy = np.bincount(cell, seconds_per_byte * step.demand[pair], len(workload.rate) * epochs)
        busy = busy.reshape(-1, epochs)
        busiest = busy.sum(axis=1).max()
        remaining = np.cumsum(busy[:, ::-1], axis=1)[:, ::-1]
        queued = (np.arange(epochs) * busiest / epochs + remaining).max()
        bound_s = transfer_bound(step, bound_prices(step, Options()))
        ratios.append(np.array([busiest, queued, busy.max(axis=0).sum()]) / bound_s)
    return np.array(ratios)


@click.command(help=__doc__)
@click.option("--hosts", default=256, help="The job's hosts, scattered over the worn cluster.")
@click.option("--steps", default=100)
def main(hosts: int, steps: int) -> None:
    workload = scattered_job(with_wear(leaf_spine()), hosts)
    for varying in (False, True):
        ratios = fluid_ratios(plan_all_to_all(replace(workload, varying=varying), Options()), steps)
        for name, column in zip(
            ("busiest link", "queued", "epoch by epoch"), ratios.T, strict=True
        ):
            median, p99 = np.percentile(column, [50, 99])
            click.echo(f"{varying=!s:5} {name:14} median {median:.3f}  p99 {p99:.3f}")


if __name__ == "__main__":
    main()
