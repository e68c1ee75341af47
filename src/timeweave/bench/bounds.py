"""The lower bound of a step as it ran: on its own hosts, matrix and rates."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from timeweave.bench.payload import Traffic
from timeweave.bench.tokens import TokenBounds, with_tokens
from timeweave.errors import TimeweaveError
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload


def partial_sum_width(collective: str, dtype: str, widens: bool) -> int:
    """Over the elements' own. A sender that `widens` passes on sums of bfloat16 as float32."""
    return 2 if widens and collective == "reduce-scatter" and dtype == "bfloat16" else 1


def on_rates(workload: Workload, rate: np.ndarray) -> Workload:
    """With a free choice of routes, even where switches hash. A rate of 0 is a cut link."""
    topology = workload.topology
    dead = np.flatnonzero((rate == 0) & (topology.rate > 0))
    rated = topology.with_rates(np.where(rate > 0, rate, topology.rate))
    avoid_links = tuple(sorted({*workload.avoid_links, *dead.tolist()}))
    return replace(workload, topology=replace(rated, routing="static"), avoid_links=avoid_links)


def among(workload: Workload, hosts: Collection[str]) -> Workload:
    """What is left of a call when only these hosts are. Each pair of ranks sends what it did."""
    kept = np.isin(workload.hosts, [workload.topology.index[host] for host in hosts])
    ranks, size = np.flatnonzero(np.repeat(kept, workload.ranks)), workload.size
    if workload.experts and len(ranks):
        size = workload.experts.size(len(ranks))
    elif size:
        size = size // sum(workload.ranks) * len(ranks)
    return replace(
        workload,
        hosts=tuple(np.array(workload.hosts)[kept].tolist()),
        ranks=tuple(np.array(workload.ranks)[kept].tolist()),
        size=size,
        matrix=None if workload.matrix is None else workload.matrix[np.ix_(ranks, ranks)],
    )


class Bounds:
    """The workload's topology gives the latencies."""

    def __init__(self, workload: Workload, traffic: Traffic, widens: bool = True) -> None:
        self._width = partial_sum_width(traffic.collective, traffic.dtype_name, widens)
        self.changes = traffic.reshuffle  # whether each step has counts of its own
        self.traffic = traffic
        self.workload = workload
        self._tokens = traffic.tokens and TokenBounds(traffic.tokens)
        self._known: dict[object, float | None] = {}

    def of(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> float | None:
        """Seconds, for these of the job's hosts and `rate` payload bytes a second on each link.

        None if the hosts are not connected, or have nothing to send.
        """
        key = hosts, rate.tobytes(), step if self.changes else 0
        if key not in self._known:
            try:
                self._known[key] = self._solve(hosts, rate, step) or None
            except TimeweaveError:
                self._known[key] = None
        return self._known[key]

    def _solve(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> float:
        from timeweave.plan.api import bound_s

        ran = self._as_run(hosts, rate, step)
        if self._tokens:
            return self._tokens.of(with_tokens(ran, ran.hosts), self.workload.hosts, step)
        least_s = bound_s(check_workload(ran))
        if self.traffic.all_reduce and ran.size:
            least_s += bound_s(replace(ran, collective="all-gather", size=ran.size // self._width))
        return least_s

    def _as_run(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> Workload:
        size, matrix = self.workload.size, self.workload.matrix
        whole = replace(
            on_rates(self.workload, rate),
            size=size and size * self._width,
            matrix=None if matrix is None else matrix[:, self.traffic.columns(step)],
            varying=False,
        )
        return among(whole, hosts)
