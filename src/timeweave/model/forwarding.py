"""The route table's classes as arrays, for kernels to walk. Each is made when first asked for."""

from __future__ import annotations

from threading import Lock

import numpy as np

from timeweave.model.graph import NO_LINK
from timeweave.model.part import Part
from timeweave.model.routes import shared_table
from timeweave.model.share import Share
from timeweave.model.topology import Topology

MOST_KEPT_ENTRIES = 1 << 27  # of four bytes each; tables beyond them are made again each time


class _Kept:
    """The tables of one whole wiring, by last switch."""

    def __init__(self, wiring: str) -> None:
        self.wiring, self.entries = wiring, 0
        self.tables: dict[int, np.ndarray] = {}


_kept, _lock = _Kept(""), Lock()


def next_links(topology: Topology, last: int) -> np.ndarray:
    """`[class, switch - hosts]`: the link towards switch `last`, or NO_LINK. Do not change it."""
    global _kept
    if isinstance(topology, Share):
        return next_links(topology.whole, last)
    if isinstance(topology, Part):
        whole = topology.whole
        switches = np.array(topology.nodes[len(topology.hosts) :], np.int64) - len(whole.hosts)
        own = np.full(len(whole.tail) + 1, NO_LINK, np.int32)  # the last entry is NO_LINK's
        own[topology.whole_link] = np.arange(len(topology.whole_link))
        return own[next_links(whole, topology.nodes[last]).take(switches, axis=1)]
    with _lock:
        if _kept.wiring != topology.wiring:
            _kept = _Kept(topology.wiring)
        if (table := _kept.tables.get(last)) is None:
            table = _table_to(topology, last)
            if _kept.entries + table.size <= MOST_KEPT_ENTRIES:
                _kept.tables[last] = table
                _kept.entries += table.size
        return table


def _table_to(topology: Topology, last: int) -> np.ndarray:
    routes, hosts = shared_table(topology), len(topology.hosts)
    table = np.full((routes.class_count(last), len(topology.switches)), NO_LINK, np.int32)
    if routes.has_detours:
        for row, tree in zip(table, routes.trees(last), strict=True):
            row[np.fromiter(tree, np.int64) - hosts] = list(tree.values())
    else:
        switches, links = routes.graph.forwarding(last)
        table[:, switches - hosts] = links
    return table
