"""The route table's classes as arrays, for kernels to walk. Each is made when first asked for."""

from __future__ import annotations

from threading import Lock

import numpy as np

from timeweave.model.graph import NO_CHOICE, NO_LINK, Graph
from timeweave.model.part import Part
from timeweave.model.routes import shared_table
from timeweave.model.share import Share
from timeweave.model.topology import Topology

MOST_KEPT_ENTRIES = 1 << 28  # of two bytes each; tables beyond them are made again each time


class Forwarding:
    """The tables of one wiring. Threads may share it, and make different tables at once."""

    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._routes = None if isinstance(topology, Part) else shared_table(topology)
        self.graph = self._routes.graph if self._routes else Graph(topology)
        self._kept: dict[int, np.ndarray] = {}
        self._entries, self._lock = 0, Lock()

    def choices(self, last: int) -> np.ndarray:
        """As `Graph.choices`, with the classes of detours too. Do not change it."""
        if (table := self._kept.get(last)) is None:
            table = self._table_to(last)
            if self._entries + table.size <= MOST_KEPT_ENTRIES:
                self._kept[last] = table
                self._entries += table.size
        return table

    def _table_to(self, last: int) -> np.ndarray:
        topology, place = self._topology, self.graph.place
        if self._routes is None:
            return np.ascontiguousarray(place[next_links(topology, last).T])
        if not self._routes.has_detours:
            return self.graph.choices(last)
        with self._lock:
            trees = self._routes.trees(last)
        table = np.full((len(topology.switches), len(trees)), NO_CHOICE, np.uint16)
        for column, tree in zip(table.T, trees, strict=True):
            column[np.fromiter(tree, np.int64) - len(topology.hosts)] = place[list(tree.values())]
        return table


_latest: dict[str, Forwarding] = {}
_lock = Lock()


def forwarding_of(topology: Topology) -> Forwarding:
    """That of the latest whole wiring is kept."""
    topology = topology.whole if isinstance(topology, Share) else topology
    if isinstance(topology, Part):
        return Forwarding(topology)
    with _lock:
        if topology.wiring not in _latest:
            _latest.clear()
            _latest[topology.wiring] = Forwarding(topology)
        return _latest[topology.wiring]


def next_links(topology: Topology, last: int) -> np.ndarray:
    """`[class, switch - hosts]`: the link towards switch `last`, or NO_LINK."""
    topology = topology.whole if isinstance(topology, Share) else topology
    if not isinstance(topology, Part):
        tables = forwarding_of(topology)
        return tables.graph.chosen(tables.choices(last), np.arange(len(topology.switches)))
    whole, tables = topology.whole, forwarding_of(topology.whole)
    rows = np.array(topology.nodes[len(topology.hosts) :], np.int64) - len(whole.hosts)
    own = np.full(len(whole.tail) + 1, NO_LINK, np.int32)  # the last entry is NO_LINK's
    own[topology.whole_link] = np.arange(len(topology.whole_link))
    return own[tables.graph.chosen(tables.choices(topology.nodes[last]), rows)]
