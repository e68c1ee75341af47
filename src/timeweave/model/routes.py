"""The routes that a fabric offers. They depend on its wiring alone, so they are installed once.

A route is a host-to-host link, or a port, a path between switches and a port. Switches forward by
destination, so the paths to each last switch come in classes, and a class is a tree: one next link
for every switch. The first classes cover the paths of fewest hops; the rest are detours. Stored
schedules depend on this table, so it uses integer arithmetic only and must not change.
"""

from __future__ import annotations

import heapq
from collections.abc import Iterator
from itertools import chain
from math import prod

from timeweave.model.part import Part
from timeweave.model.topology import Topology

Route = tuple[int, ...]
Tree = dict[int, int]  # switch -> the link that it forwards on

MAX_SHORTEST_CLASSES = 64
MOST_SHARED_ENTRIES = 1 << 21  # about 100 MB
DETOUR_CLASSES = ((24, 28), (128, 8))  # (up to this many switches, this many detour classes)


def _scramble(*values: int) -> int:
    state = 0
    for value in values:
        state = (state + value + 1) * 0x9E3779B97F4A7C15 % 2**64
        state = (state ^ state >> 31) * 0xBF58476D1CE4E5B9 % 2**64
        state ^= state >> 29
    return state


class RouteTable:
    def __init__(self, topology: Topology) -> None:
        self.host_count = len(topology.hosts)
        self.tail: list[int] = topology.tail.tolist()
        self.head: list[int] = topology.head.tolist()
        self.links_out: list[list[int]] = [[] for _ in topology.names]
        self.links_in: list[list[int]] = [[] for _ in topology.names]
        for link in topology.rate.nonzero()[0].tolist():
            self.links_out[self.tail[link]].append(link)
            self.links_in[self.head[link]].append(link)
        self._trunks_in = [
            [link for link in links if self.tail[link] >= self.host_count]
            for links in self.links_in
        ]
        size = len(topology.switches)
        detours = next((count for most, count in DETOUR_CLASSES if size <= most), 0)
        self._detours = detours if topology.routing == "static" else 0
        self.has_detours = self._detours > 0
        self._part = topology if isinstance(topology, Part) else None
        self.entries = 0  # in all the trees so far
        self._trees: dict[int, list[Tree]] = {}
        self._paths: dict[tuple[int, int], dict[Route, int]] = {}

    def trees(self, last: int) -> list[Tree]:
        """The classes that lead to switch `last`. A switch that cannot reach it is in no tree."""
        if last not in self._trees and self._part:
            own = self._part.own_link
            self._trees[last] = [
                {
                    self.tail[own[link]]: own[link]
                    for s in self._part.nodes
                    if (link := tree.get(s, -1)) in own
                }
                for tree in shared_table(self._part.whole).trees(self._part.nodes[last])
            ]
        if last not in self._trees:
            trees = self._shortest_trees(last)
            for salt in range(self._detours):
                tree = self._lightest_tree(last, salt)
                if tree not in trees:
                    trees.append(tree)
            self._trees[last] = trees
            self.entries += sum(map(len, trees))
        return self._trees[last]

    def paths(self, first: int, last: int) -> dict[Route, int]:
        """Each distinct path between two switches, with the first class that takes it."""
        if (first, last) not in self._paths:
            found: dict[Route, int] = {}
            for route_class, tree in enumerate(self.trees(last)):
                path, switch = [], first
                while switch in tree:
                    path.append(tree[switch])
                    switch = self.head[path[-1]]
                if switch == last:
                    found.setdefault(tuple(path), route_class)
            self._paths[first, last] = found
        return self._paths[first, last]

    def routes(self, source: int, target: int) -> Iterator[Route]:
        """Every route from one host to another."""
        for port in self.links_out[source]:
            first = self.head[port]
            if first == target:
                yield (port,)
            elif first >= self.host_count:
                for entry in self.links_in[target]:
                    if self.tail[entry] >= self.host_count:
                        for path in self.paths(first, self.tail[entry]):
                            yield (port, *path, entry)

    def route_class(self, route: Route) -> int | None:
        """The class that carries a route, or None if the fabric does not offer it."""
        if len(route) == 1:
            return 0
        return self.paths(self.head[route[0]], self.tail[route[-1]]).get(route[1:-1])

    def _shortest_trees(self, last: int) -> list[Tree]:
        """Class k picks each switch's link by one digit of k, a digit for each distance."""
        levels: list[dict[int, list[int]]] = []
        seen, frontier = {last}, [last]
        while frontier:
            level: dict[int, list[int]] = {}
            for link in sorted(chain.from_iterable(self._trunks_in[node] for node in frontier)):
                if self.tail[link] not in seen:
                    level.setdefault(self.tail[link], []).append(link)
            frontier = list(level)
            seen.update(frontier)
            levels.append(level)
        radices = [max(map(len, level.values()), default=1) for level in levels]
        complete = prod(radices) <= MAX_SHORTEST_CLASSES
        classes = range(min(prod(radices), MAX_SHORTEST_CLASSES))
        choices: dict[int, list[int]] = {}  # each switch's link in every class
        place = 1
        for level, radix in zip(levels, radices, strict=True):
            digits = [k // place % radix for k in classes]
            for switch, links in level.items():
                if complete:
                    choices[switch] = [links[digit % len(links)] for digit in digits]
                elif len(links) == 1:
                    choices[switch] = links * len(classes)
                else:  # too many paths to list: take the links in turn, from a scrambled start
                    choices[switch] = []
                    for turn in range(-(-len(classes) // len(links))):
                        start = _scramble(last, switch, turn) % len(links)
                        choices[switch] += links[start:] + links[:start]
            place *= radix
        return [{switch: links[k] for switch, links in choices.items()} for k in classes]

    def _lightest_tree(self, last: int, salt: int) -> Tree:
        """Shortest paths under scrambled weights that differ enough to force detours."""
        tree: Tree = {}
        queue = [(0, last, -1)]
        seed = _scramble(last, salt) | 1
        while queue:
            distance, switch, via = heapq.heappop(queue)
            if switch not in tree:
                tree[switch] = via
                for link in self._trunks_in[switch]:
                    if self.tail[link] not in tree:
                        weight = 1 << (seed * (link + 1) ** 2 % 2**64 >> 32) % 10
                        heapq.heappush(queue, (distance + weight, self.tail[link], link))
        del tree[last]
        return tree


_shared: dict[str, RouteTable] = {}


def shared_table(topology: Topology) -> RouteTable:
    """The table of the latest whole wiring is kept, with its trees, until they are many."""
    if isinstance(topology, Part):
        return RouteTable(topology)
    table = _shared.get(topology.wiring)
    if table is None or table.entries > MOST_SHARED_ENTRIES:
        _shared.clear()
        table = _shared[topology.wiring] = RouteTable(topology)
    return table
