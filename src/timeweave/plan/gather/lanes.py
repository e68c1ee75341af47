"""Lanes, which are routes with fixed rates, and the cuts that they enter.

Lanes replace the switches by a sparse graph between hosts. They are good when every cut of that
graph still has the rate that the bound asks of it, and a maximum flow tells whether it does.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from timeweave.plan.gather.cuts import FlowGraph
from timeweave.plan.gather.draft import Routes
from timeweave.plan.gather.network import Network

WIDENING_ROUNDS = 12
TRIM_MARGINS = (1.2, 1.5, 2.0)


@dataclass(frozen=True, eq=False)
class Lanes:
    routes: Routes
    rate: np.ndarray

    @classmethod
    def of(cls, network: Network, rates: dict[tuple[int, ...], float]) -> Lanes:
        return cls(Routes(network, list(rates)), np.array(list(rates.values())))

    @cached_property
    def graph(self) -> FlowGraph:
        return FlowGraph.of(self.routes.network, self.routes.source, self.routes.target, self.rate)

    @cached_property
    def seconds(self) -> float:
        """How long a fluid would take on these lanes."""
        return self.graph.tightest()[0]

    def widened(self) -> Lanes:
        """Every lane grown, in proportion, until some link of its route is full."""
        uses, least, capacity = self.routes.uses, self.routes.least, self.routes.network.rate
        # A solver's tolerance can leave a link a hair over its rate.
        rate = self.rate * np.minimum(least(capacity / np.maximum(self.rate @ uses, 1e-9)), 1)
        for _ in range(WIDENING_ROUNDS):
            spare = np.maximum(capacity - rate @ uses, 0)
            growing = rate * least(spare > capacity * 1e-6)
            rate = rate + growing * least(spare / np.maximum(growing @ uses, 1e-9))
        return replace(self, rate=rate)

    def trimmed(self) -> Lanes:
        """Lanes into each host cut to a little more than it needs, if a fluid loses nothing."""
        network, target = self.routes.network, self.routes.target
        need = (network.shard.sum() - network.shard * network.in_job) / self.seconds
        supply = np.bincount(target, self.rate, network.host_count)
        for margin in TRIM_MARGINS:
            lanes = replace(
                self, rate=self.rate * np.minimum(margin * need[target] / supply[target], 1)
            )
            if lanes.seconds <= self.seconds * 1.001:
                return lanes
        return self


@dataclass(frozen=True, eq=False)
class HostCuts:
    """Cuts as lanes see them: by the hosts that send into each, and the hosts inside it."""

    sources: np.ndarray
    targets: np.ndarray

    @classmethod
    def of(cls, network: Network, graph: FlowGraph, sides: np.ndarray) -> HostCuts:
        active = network.active
        return cls(~sides[:, graph.sender] & active, sides[:, : len(active)] & active)

    @property
    def size(self) -> np.ndarray:
        return self.targets.sum(axis=1)

    def __add__(self, other: HostCuts) -> HostCuts:
        return HostCuts(
            np.concatenate([self.sources, other.sources]),
            np.concatenate([self.targets, other.targets]),
        )

    def __getitem__(self, rows: np.ndarray) -> HostCuts:
        return HostCuts(self.sources[rows], self.targets[rows])

    def unknown_to(self, known: HostCuts) -> HostCuts:
        """Those that are not among the known ones, each once."""
        both = known + self
        rows = np.packbits(np.concatenate([both.sources, both.targets], axis=1), axis=1)
        first: dict[bytes, int] = {}
        for index, row in enumerate(rows):
            first.setdefault(row.tobytes(), index)
        return both[np.array([i for i in first.values() if i >= len(known.sources)], np.int64)]

    def entered_by(self, source: np.ndarray, target: np.ndarray) -> sparse.csr_array:
        """Cuts by lanes, with a one where the lane enters the cut."""
        inside = sparse.csc_array(self.targets)[:, target].tocoo()
        enters = self.sources[inside.row, source[inside.col]]
        entries = (np.ones(enters.sum()), (inside.row[enters], inside.col[enters]))
        return sparse.csr_array(entries, inside.shape)
