"""The routes that a fabric offers. They depend on its wiring alone, so they are installed once.

A route is a host-to-host link, or a port, a path between switches and a port. Switches forward by
destination, so the paths to each last switch come in classes, and a class is a tree: one next link
for every switch. The first classes cover the paths of fewest hops; the rest are detours. Stored
schedules depend on this table, so it uses integer arithmetic only and must not change.
"""

from __future__ import annotations

from collections.abc import Iterator
from functools import cached_property
from math import inf

import numpy as np

from timeweave.model.graph import NO_LINK, Graph, scramble
from timeweave.model.part import Part
from timeweave.model.topology import Topology

Route = tuple[int, ...]
Tree = dict[int, int]  # switch -> the link that it forwards on

MOST_SHARED_ENTRIES = 1 << 21  # about 100 MB
DETOUR_CLASSES = ((24, 28), (128, 8))  # (up to this many switches, this many detour classes)


class RouteTable:
    def __init__(self, topology: Topology, kept_paths: float = inf) -> None:
        """Past `kept_paths`, it forgets those that it has listed."""
        self._topology, self._kept_paths, self._path_count = topology, kept_paths, 0
        self.host_count = len(topology.hosts)
        # One object for each link's or node's number, which all lists, paths and trees share.
        self._numbers = np.arange(max(len(topology.tail), len(topology.names))).astype(object)
        self.tail: list[int] = self._numbers[topology.tail].tolist()
        self.head: list[int] = self._numbers[topology.head].tolist()
        self.links_out: list[list[int]] = [[] for _ in topology.names]
        self.links_in: list[list[int]] = [[] for _ in topology.names]
        for link in self._numbers[topology.rate.nonzero()[0]].tolist():
            self.links_out[self.tail[link]].append(link)
            self.links_in[self.head[link]].append(link)
        size = len(topology.switches)
        detours = next((count for most, count in DETOUR_CLASSES if size <= most), 0)
        self._detours = detours if topology.routing == "static" else 0
        self.has_detours = self._detours > 0
        self._part = topology if isinstance(topology, Part) else None
        self._needs_trees = self.has_detours or self._part is not None
        self.entries = 0  # in all the trees so far
        self._trees: dict[int, list[Tree]] = {}
        self._paths: dict[tuple[int, int], dict[Route, int]] = {}

    @cached_property
    def graph(self) -> Graph:
        return Graph(self._topology)

    def class_count(self, last: int) -> int:
        return len(self.trees(last)) if self._needs_trees else self.graph.class_count(last)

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
            switches, classes = (self._numbers[it].tolist() for it in self.graph.forwarding(last))
            trees = [dict(zip(switches, links, strict=True)) for links in classes]
            for salt in range(self._detours):
                tree = self._lightest_tree(last, salt)
                if tree not in trees:
                    trees.append(tree)
            self._trees[last] = trees
            self.entries += sum(map(len, trees))
        return self._trees[last]

    def paths(self, first: int, last: int) -> dict[Route, int]:
        """Each distinct path between two switches, with the first class that takes it."""
        if (found := self._paths.get((first, last))) is None:
            if self._path_count > self._kept_paths:
                self._paths, self._path_count = {}, 0
            if self._needs_trees:
                found = self._follow_trees(first, last)
            else:
                rows = self.graph.paths(first, last)
                paths = map(tuple, self._numbers[rows[:, 1:]].tolist())
                found = dict(zip(paths, rows[:, 0].tolist(), strict=True))
            self._paths[first, last] = found
            self._path_count += len(found)
        return found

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

    def route_rows(self, source: int, target: int) -> np.ndarray:
        """The same routes in the same order, each a row that NO_LINK fills up."""
        if not self._needs_trees:
            return self.graph.routes(source, target)
        routes = list(self.routes(source, target))
        width = max(map(len, routes), default=1)
        rows = [route + (NO_LINK,) * (width - len(route)) for route in routes]
        return np.array(rows, np.int32).reshape(-1, width)

    def route_of(self, row: np.ndarray) -> Route:
        return tuple(self._numbers[row[row != NO_LINK]].tolist())

    def route_class(self, route: Route) -> int | None:
        """The class that carries a route, or None if the fabric does not offer it."""
        if len(route) == 1:
            return 0
        first, last = self.head[route[0]], self.tail[route[-1]]
        if self._needs_trees or (first, last) in self._paths:
            return self.paths(first, last).get(route[1:-1])
        if min(first, last) < self.host_count:
            return None
        return self.graph.class_of(first, last, route[1:-1])

    def _follow_trees(self, first: int, last: int) -> dict[Route, int]:
        found: dict[Route, int] = {}
        for route_class, tree in enumerate(self.trees(last)):
            path, switch = [], first
            while switch in tree:
                path.append(tree[switch])
                switch = self.head[path[-1]]
            if switch == last:
                found.setdefault(tuple(path), route_class)
        return found

    def _lightest_tree(self, last: int, salt: int) -> Tree:
        """Shortest paths under scrambled weights that differ enough to force detours."""
        links = self._numbers[self.graph.lightest_tree(last, scramble(last, salt) | 1)].tolist()
        return {self.tail[link]: link for link in links}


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
