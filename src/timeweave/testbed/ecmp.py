"""How packets between plain addresses travel: by fewest hops, with flows hashed over the choices.

Hosts forward only where switches alone offer no path.
"""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from timeweave.model.topology import PS_PER_S, Topology

MAX_WEIGHT = 255  # the most that a Linux next hop takes

Choice = tuple[tuple[int, int], ...]  # (link, weight) pairs


class Ecmp:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        hosts, nodes = len(topology.hosts), len(topology.names)
        self._links = links = topology.rate.nonzero()[0]
        tail, self._head = topology.tail[links], topology.head[links]
        cost = np.where(tail < hosts, nodes, 1)
        _, distinct = np.unique(tail * nodes + self._head, return_index=True)
        ends = self._head[distinct].astype(np.int32), tail[distinct].astype(np.int32)
        backwards = csr_array((cost[distinct], ends), shape=(nodes, nodes))
        distance = dijkstra(backwards, indices=np.arange(hosts)).T  # [node, target host]
        onwards = distance[self._head]
        self._taken = np.isfinite(onwards) & (distance[tail] == onwards + cost[:, None])
        self._leaving = csr_array(
            (np.ones(len(links)), (tail, np.arange(len(links)))), shape=(nodes, len(links))
        )

    def latency_s(self) -> np.ndarray:
        """[source, target]: the mean latency of the paths between two hosts."""
        own = self._topology.latency_ps[self._links, None] / PS_PER_S
        choices = np.maximum(self._leaving @ self._taken, 1)
        latency = np.zeros(choices.shape)
        while True:
            following = self._leaving @ (self._taken * (own + latency[self._head])) / choices
            if np.array_equal(following, latency):
                return latency[: len(self._topology.hosts)]
            latency = following

    def choices(self, weighted: bool) -> Iterator[dict[Choice, list[int]]]:
        """For each node in turn, its next links, with the target hosts that each set serves."""
        share = self._capacity() if weighted else self._taken.astype(float)
        for node in range(len(self._topology.names)):
            rows = self._leaving.indices[slice(*self._leaving.indptr[node : node + 2])]
            links, own = self._links[rows].tolist(), share[rows]
            scale = (MAX_WEIGHT if weighted else 1) / np.maximum(own.max(axis=0, initial=0), 1e-9)
            weights = np.maximum(np.rint(own * scale), own > 0).astype(int)
            targets: dict[tuple[int, ...], list[int]] = {}
            for target, column in enumerate(weights.T.tolist()):
                targets.setdefault(tuple(column), []).append(target)
            yield {
                tuple((link, w) for link, w in zip(links, column, strict=True) if w): served
                for column, served in targets.items()
                if any(column)
            }

    def _capacity(self) -> np.ndarray:
        """[link, target]: the lesser of a link's rate and the sum of the capacities beyond it.

        The target's own port is left out, because it would hide every difference between trunks.
        """
        hosts = len(self._topology.hosts)
        rate = self._topology.rate[self._links, None]
        arrives = self._head[:, None] == np.arange(hosts)
        is_last_switch = self._leaving @ (self._taken & arrives) > 0
        is_last_switch[:hosts] = False
        unlimited = arrives | is_last_switch[self._head]
        capacity = self._taken * rate
        while True:
            beyond = np.where(unlimited, np.inf, (self._leaving @ capacity)[self._head])
            following = self._taken * np.minimum(rate, beyond)
            if np.array_equal(following, capacity):
                return capacity
            capacity = following
