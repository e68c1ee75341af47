"""What replicas of busy experts gain, with real bytes on shaped links.

    python -m benchmarks.balanced_experts [--experts 64 --top-k 2 --skew 0.9 --hosts 16]

A step is a dispatch and a combine of new tokens, and every sum is checked. The three layouts take
turns. Those that are balanced are made from the loads of an earlier step.
"""

from __future__ import annotations

import json
import sys
import tempfile
import time

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from timeweave.model.experts import Experts
from timeweave.testbed import api

TOKENS, WIDTH, WARM_UP_STEPS = 256, 1024, 2


def rank_main(count: int, top_k: int, skew: float, steps: int, seed: int) -> None:
    with timeweave.connect() as group:
        demand, size = Experts(count, top_k, TOKENS, 4 * WIDTH, skew), group.size
        random, loads = np.random.default_rng([seed, group.rank]), np.zeros(count, np.int64)
        earlier = demand.draw([seed], [seed, group.rank], TOKENS)
        group.all_reduce(loads, np.bincount(earlier.ravel(), minlength=count))
        layouts = {
            "in order": timeweave.ExpertLayout(np.arange(count).reshape(size, -1)),
            "rearranged": timeweave.balance_experts(loads, size, count // size),
            "one spare slot a rank": timeweave.balance_experts(loads, size, count // size + 1),
        }
        times: dict[str, list[float]] = {name: [] for name in layouts}
        for step in range(WARM_UP_STEPS + steps):
            ids = demand.draw([seed], [seed, group.rank, step + 1], TOKENS)
            for name, layout in layouts.items():
                x = random.integers(0, 1 << 20, (TOKENS, WIDTH), np.int32)
                group.barrier()
                began_s = time.monotonic()
                slots = layout.spread(ids, group.rank)
                rows, _, _, handle = group.dispatch(
                    x, slots, num_experts=layout.num_slots, by_expert=True
                )
                sums = group.combine(rows, handle)
                times[name].append(time.monotonic() - began_s)
                if not np.array_equal(sums, top_k * x):
                    sys.exit("a sum is wrong")
        for name, layout in layouts.items() if group.rank == 0 else ():
            taken = 1e3 * np.array(times[name][WARM_UP_STEPS:])
            gain = 1e3 * np.median(times["in order"][WARM_UP_STEPS:]) / np.median(taken)
            print(
                f"{name}: imbalance {layout.imbalance(loads):.2f}, median {np.median(taken):.0f} "
                f"ms, worst {taken.max():.0f} ms, {gain:.2f} times the speed"
            )


@click.command(help=__doc__)
@click.option("--experts", default=64)
@click.option("--top-k", default=2)
@click.option("--skew", default=0.9)
@click.option("--hosts", default=16)
@click.option(
    "--thin-uplinks", is_flag=True, help="Racks of four behind 4:1 uplinks, not one rack."
)
@click.option("--steps", default=5)
@click.option("--seed", default=1)
@click.option("--slowdown", default=4000.0)
def main(
    experts: int,
    top_k: int,
    skew: float,
    hosts: int,
    thin_uplinks: bool,
    steps: int,
    seed: int,
    slowdown: float,
) -> None:
    arguments = json.dumps([experts, top_k, skew, steps, seed])[1:-1]
    program = f"from benchmarks.balanced_experts import rank_main; rank_main({arguments})"
    topology = leaf_spine(*((hosts // 4, 4, 2) if thin_uplinks else (1, hosts, 1)), ranks=1)
    with tempfile.TemporaryDirectory() as state, api.up(topology, state, slowdown=slowdown) as bed:
        sys.exit(any(bed.launch([sys.executable, "-c", program]).wait().values()))


if __name__ == "__main__":
    main()
