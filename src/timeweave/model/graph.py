"""A topology's links as arrays, and the walks over them that are made in C (native/graph.c).

It keeps only each switch's distance from those that were asked about. Python's lock is held
throughout a walk that uses those, so threads may share a graph.
"""

from __future__ import annotations

import ctypes
from ctypes import byref, c_bool, c_double, c_int, c_int32, c_int64, c_uint64, c_void_p
from functools import reduce
from pathlib import Path

import numpy as np

from timeweave.model.documents import require
from timeweave.model.topology import Topology

NO_LINK = -1  # fills a row of links after its end
NO_CHOICE = 0xFFFF
MOST_CLASSES = 64  # a switch with more shortest paths to it has only so many offered
KEPT_DISTANCES = 1 << 21  # of two bytes each
_REACH_HEAD_BYTES = 42

_native = ctypes.PyDLL(str(Path(__file__).with_name("native.so")))
for _name, _result, _arguments in (
    ("classes", c_int, [c_int]),
    ("hops", c_int, [c_int, c_int]),
    ("paths", c_int, [c_int, c_int, c_void_p, c_int]),
    ("parted", None, [c_int, c_void_p, c_void_p, c_void_p]),
    ("class_of", c_int, [c_int, c_int, c_void_p, c_int]),
    ("routes", c_int64, [c_int, c_int, c_void_p, c_void_p]),
    ("cheapest", c_bool, [c_int, c_void_p, c_double, c_void_p, c_void_p, c_void_p]),
    ("lightest_tree", c_int, [c_int, c_uint64, c_void_p]),
    ("spread", None, [c_int64, c_void_p, c_void_p, c_int64, c_void_p]),
    ("meet", None, [c_int64, c_void_p, c_void_p, c_int64, c_void_p, c_void_p]),
):
    _function = getattr(_native, f"graph_{_name}")
    _function.restype, _function.argtypes = _result, [c_void_p, *_arguments]
_unlocked = ctypes.CDLL(_native._name)
_unlocked.graph_forwarding.argtypes = [c_void_p, c_int, c_void_p, c_void_p]
_unlocked.graph_first_stray.argtypes = [c_void_p, c_int64, *[c_void_p] * 6]
_unlocked.graph_first_stray.restype = c_int64
_native.graph_scramble.restype, _native.graph_scramble.argtypes = c_uint64, [c_uint64] * 2


def scramble(*values: int) -> int:
    return reduce(_native.graph_scramble, values, 0)


def spread(bits: np.ndarray, starts: np.ndarray, targets: np.ndarray) -> np.ndarray:
    """The bits that reach each node over one of these links.

    `bits` has a row of uint64 for each node. The links' ends are int64. All are contiguous.
    """
    reached, ends = np.zeros_like(bits), (starts.ctypes.data, targets.ctypes.data, len(starts))
    _native.graph_spread(bits.ctypes.data, bits.shape[1], *ends, reached.ctypes.data)
    return reached


def meet(
    bits: np.ndarray, starts: np.ndarray, targets: np.ndarray, others: np.ndarray
) -> np.ndarray:
    """For each link, whether a bit at its start is among the `others` at its target."""
    met, ends = np.zeros(len(starts), bool), (starts.ctypes.data, targets.ctypes.data, len(starts))
    _native.graph_meet(bits.ctypes.data, bits.shape[1], *ends, others.ctypes.data, met.ctypes.data)
    return met


class Graph:
    """Only links with a rate count. `first` and `last` are switches, and the other ends hosts."""

    def __init__(self, topology: Topology) -> None:
        self._hosts, self._nodes = hosts, nodes = len(topology.hosts), len(topology.names)
        tail, head = topology.tail, topology.head
        links = topology.rate.nonzero()[0]
        trunks = links[np.minimum(tail, head)[links] >= hosts]
        arrays = [tail, head]
        for some, ends in (links, tail), (links, head), (trunks, tail), (trunks, head):
            ordered = some[np.argsort(ends[some], kind="stable")]
            arrays += [np.searchsorted(ends[ordered], np.arange(nodes + 1)), ordered]
        self.trunk_starts, self.trunks = (
            arrays[6][hosts:],
            arrays[7],
        )  # by the switch that they leave
        turn = np.arange(len(trunks)) - arrays[6][tail[self.trunks]]
        too_many = f"a switch may have up to {NO_CHOICE:,} links to other switches"
        require(turn.max(initial=0) < NO_CHOICE, too_many)
        self.place = np.full(len(tail) + 1, NO_CHOICE, np.uint16)  # among those; NO_LINK's is last
        self.place[self.trunks] = turn
        self._trunks_or_none = np.append(self.trunks, NO_LINK).astype(np.int32)
        switches = max(nodes - hosts, 1)
        slots = min(switches, KEPT_DISTANCES // switches)
        slot_bytes = _REACH_HEAD_BYTES + 2 * switches
        self._arrays = [array.astype(np.int32) for array in arrays]
        self._arrays += [np.zeros(slots * slot_bytes, np.uint8), np.zeros(2 * nodes, np.int32)]
        addresses = (array.ctypes.data for array in self._arrays)
        self._fields = np.array([hosts, nodes, slots, slot_bytes, *addresses], np.uint64)
        self._own = self._fields.ctypes.data

    def class_count(self, last: int) -> int:
        """Of the classes of fewest hops that lead to a switch."""
        return int(_native.graph_classes(self._own, last))

    def forwarding(self, last: int) -> tuple[np.ndarray, np.ndarray]:
        """The other switches that reach `last`, the nearest first, and their links by class."""
        ranks, choices = self._ranks_and_choices(last)
        order = np.lexsort(ranks.T[::-1])
        order = order[ranks[order, 0] > 0]
        return order + self._hosts, self.chosen(choices, order)

    def choices(self, last: int) -> np.ndarray:
        """`[switch - hosts, class]`: the `place` of its trunk towards `last`, or NO_CHOICE."""
        return self._ranks_and_choices(last)[1]

    def chosen(self, choices: np.ndarray, rows: np.ndarray) -> np.ndarray:
        """`[class, row]`: the links that some rows of such a table stand for, or NO_LINK."""
        places = np.ascontiguousarray(choices[rows].T)
        return self._trunks_or_none[
            np.where(places == NO_CHOICE, -1, self.trunk_starts[rows] + places)
        ]

    def first_stray(
        self,
        offsets: np.ndarray,
        links: np.ndarray,
        last: np.ndarray,
        tables: dict[int, np.ndarray],
    ) -> int:
        """The first route that no class takes, or -1. Routes must be unbroken, and of int64.

        `last` is each one's last switch as int32, or 0 with no trunk. `tables` has their choices.
        """
        addresses, classes = np.zeros((2, self._nodes), np.int64)
        addresses[list(tables)] = [it.__array_interface__["data"][0] for it in tables.values()]
        classes[list(tables)] = [it.shape[1] for it in tables.values()]
        arrays = (it.ctypes.data for it in (offsets, links, last, self.place, addresses, classes))
        return int(_unlocked.graph_first_stray(self._own, len(last), *arrays))

    def _ranks_and_choices(self, last: int) -> tuple[np.ndarray, np.ndarray]:
        switches = self._nodes - self._hosts
        ranks, room = (
            np.empty((switches, 2), np.int32),
            np.empty(switches * MOST_CLASSES, np.uint16),
        )
        classes = _unlocked.graph_forwarding(self._own, last, ranks.ctypes.data, room.ctypes.data)
        if not classes:
            raise MemoryError
        choices = room if classes == MOST_CLASSES else room[: switches * classes].copy()
        return ranks, choices.reshape(switches, classes)

    def paths(self, first: int, last: int) -> np.ndarray:
        """A row for each distinct path of those classes: the first that takes it, and its links."""
        width = max(_native.graph_hops(self._own, first, last), 0) + 1
        rows = np.empty((self.class_count(last), width), np.int32)
        return rows[: _native.graph_paths(self._own, first, last, rows.ctypes.data, width)]

    def parted(self, last: int, works: np.ndarray) -> np.ndarray:
        """For each node, whether it is a switch whose classes to `last` all take a failed link."""
        bits, parted = np.zeros(2 * self._nodes, np.uint64), np.zeros(self._nodes, bool)
        _native.graph_parted(self._own, last, *(it.ctypes.data for it in (works, bits, parted)))
        return parted

    def class_of(self, first: int, last: int, path: tuple[int, ...]) -> int | None:
        links = (c_int32 * len(path))(*path)
        found = _native.graph_class_of(self._own, first, last, links, len(path))
        return None if found < 0 else int(found)

    def routes(self, source: int, target: int) -> np.ndarray:
        """A row of links for each route of those classes, by port and then by entry."""
        width = c_int32(1)
        most = _native.graph_routes(self._own, source, target, None, byref(width))
        rows = np.full((most + 1, width.value), NO_LINK, np.int32)
        count = _native.graph_routes(self._own, source, target, rows.ctypes.data, byref(width))
        return rows[:count]

    def lightest_tree(self, last: int, seed: int) -> np.ndarray:
        """The link of each other switch towards `last`, the nearest first, under drawn weights."""
        links = np.empty(self._nodes - self._hosts, np.int32)
        return links[: _native.graph_lightest_tree(self._own, last, seed, links.ctypes.data)]

    def cheapest(
        self,
        source: int,
        prices: np.ndarray,
        price_cost: float,
        noise: np.ndarray,
        node_costs: np.ndarray,
    ) -> np.ndarray:
        """The link by which each node is reached most cheaply, or NO_LINK. All arrays are float64.

        A link costs 1, `price_cost` times its price, and half of the next number of `noise`, which
        has one for each link. No path leaves a node whose cost is infinite.
        """
        via = np.empty(self._nodes, np.int32)
        arrays = noise.ctypes.data, node_costs.ctypes.data, via.ctypes.data
        if not _native.graph_cheapest(self._own, source, prices.ctypes.data, price_cost, *arrays):
            raise MemoryError
        return via
