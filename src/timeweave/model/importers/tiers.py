"""Which switches of a fabric's dump are its leaves, and how far above those the others are."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

MOST_SAMPLES = 128  # of the switches with hosts, between which shortest paths are drawn


def _stem(name: str) -> str:
    return re.sub(r"\d+", "", name)


class Tiers:
    def __init__(self, hosts: set[str], cables: Sequence[tuple[str, str]]) -> None:
        self._hosts = hosts
        self._served: dict[str, set[str]] = defaultdict(set)
        self._trunks: dict[str, set[str]] = defaultdict(set)
        for near, far in (ends[::way] for ends in cables for way in (1, -1)):
            if near not in hosts:
                (self._served if far in hosts else self._trunks)[near].add(far)
        self._index = {name: n for n, name in enumerate(sorted({*self._served, *self._trunks}))}
        ends = [(self._index[a], self._index[b]) for a in self._trunks for b in self._trunks[a]]
        tails, heads = np.array(ends, np.int32).reshape(-1, 2).T
        self._graph = csr_array((np.ones(len(ends)), (tails, heads)), (len(self._index),) * 2)
        self.idle_leaves: set[str] = set()  # with no hosts
        self.doubtful_tops: set[str] = set()  # that could as well be such leaves
        self.odd_leaves: set[str] = set()  # small, and named unlike the largest
        self._height = np.zeros(len(self._index))
        if self._served:
            self._find_leaves()

    def level(self, name: str) -> tuple[float, int]:
        """Less for a child than for its parent."""
        if name in self._hosts:
            return -1, 0
        return self._height[self._index[name]], -len(self._served.get(name, ()))

    def _find_leaves(self) -> None:
        """A switch with few hosts is no leaf if it lies between others, as a spine does."""
        sizes = {name: len(hosts) for name, hosts in sorted(self._served.items())}
        sample = [self._index[it] for it in sizes][:: -(-len(sizes) // MOST_SAMPLES)]
        hops, most = dijkstra(self._graph, indices=sample), max(sizes.values())
        apart = np.where(np.isfinite(hops[:, sample]), hops[:, sample], -1)

        @cache
        def is_between(name: str) -> bool:
            own = hops[:, self._index[name]]
            own = np.where(own > 0, own, np.inf)
            return bool((own + own[:, None] == apart).any())

        usual = {_stem(name) for name, size in sizes.items() if size == most}
        leaves = {name for name, size in sizes.items() if size == most or not is_between(name)}
        self.odd_leaves = {name for name in leaves if _stem(name) not in usual}
        self._measure_from(leaves)
        stems, trunks = set(map(_stem, leaves)), self._trunks
        parents = {it: {p for p in trunks[it] if self.level(p) > self.level(it)} for it in trunks}
        dead_ends = {
            it for it in trunks.keys() - sizes.keys() if not (parents[it] or is_between(it))
        }
        for name in dead_ends:
            rivals = {it for child in trunks[name] - leaves for it in parents[child]}
            is_namesake = _stem(name) in stems - set(map(_stem, trunks[name]))
            if is_namesake or any(
                it not in dead_ends or self._outranks(it, name, stems) for it in rivals
            ):
                self.idle_leaves.add(name)
            elif _stem(name) in stems and trunks[name].isdisjoint(leaves):
                self.doubtful_tops.add(name)
        self._measure_from(leaves | self.idle_leaves)

    @staticmethod
    def _outranks(one: str, other: str, leaf_stems: set[str]) -> bool:
        return _stem(one) > _stem(other) and _stem(one) not in leaf_stems

    def _measure_from(self, leaves: Iterable[str]) -> None:
        self._height = dijkstra(
            self._graph, indices=[self._index[it] for it in leaves], min_only=True
        )
