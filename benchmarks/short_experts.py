"""A dispatch and combine of 4 KiB on the loopback, beside one plain all-to-all of that size.

    python -m benchmarks.short_experts [--hosts 4]

Routing is new at every call, and every sum is checked after the clock stops. Times are
microseconds on the slowest rank: the median call, and the 99th percentile.
"""

from __future__ import annotations

import time

import click
import numpy as np

import timeweave
from benchmarks.own_ranks import joined, launch, longest, report
from benchmarks.unshaped import star

TOKENS, WIDTH, TOP_K, EXPERTS_A_RANK = 8, 128, 2, 4
CALLS, TURNS = 500, 4  # the first turn only warms up


def measure(group: timeweave.Group) -> list[str]:
    rng, experts = np.random.default_rng(group.rank), EXPERTS_A_RANK * group.size
    x = rng.integers(1 << 16, size=(TOKENS, WIDTH)).astype(np.float32)
    weights, out = np.ones((TOKENS, TOP_K), np.float32), np.empty_like(x)

    def pair(ids: np.ndarray) -> np.ndarray:
        rows, _, _, handle = group.dispatch(x, ids, weights, experts)
        return group.combine(rows, handle)

    calls = {"all-to-all": lambda _: group.all_to_all(out, x), "dispatch and combine": pair}
    times_s: dict[str, list[float]] = {name: [] for name in calls}
    for name, call in TURNS * [*calls.items()]:
        routings, sums = rng.integers(experts, size=(CALLS, TOKENS, TOP_K)), []
        for ids in routings:
            start_s = time.perf_counter()
            sums.append(call(ids))
            times_s[name].append(time.perf_counter() - start_s)
        copies = 1 + np.count_nonzero(np.diff(np.sort(routings // EXPERTS_A_RANK)), axis=2)
        assert call is not pair or np.array_equal(sums, x * copies[..., None])
    slowest_us = {name: 1e6 * longest(group, each[CALLS:]) for name, each in times_s.items()}
    return [
        f"{name}: {np.median(us):,.0f} ({np.quantile(us, 0.99):,.0f})"
        for name, us in slowest_us.items()
    ]


@click.command(help=__doc__)
@click.option("--hosts", type=click.Choice(["2", "4", "8"]), default="4")
@click.option("--as-rank", hidden=True)
def main(hosts: str, as_rank: str | None) -> None:
    if as_rank:
        with joined(uses_torch=False) as group:
            report(group, as_rank, measure(group))
        return
    click.echo("; ".join(launch(__spec__.name, star(int(hosts), 1), shaped=False)))


if __name__ == "__main__":
    main()
