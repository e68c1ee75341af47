"""The graphs that the static flow runs on.

An arc stands for one or more ways, and a way is a list of links. In the physical network every
link is an arc. In the offered network a switch appears twice, as the first and as the last switch
of a route, and one arc joins each such pair with the route table's paths as its ways. A walk in the
offered network is therefore a chain of routes that the fabric really has.
"""

from __future__ import annotations

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from timeweave.model.topology import Topology
from timeweave.model.workload import Workload
from timeweave.plan.ragged import offsets_of, take_rows
from timeweave.plan.trunks import trunks_among


class Network(NamedTuple):
    """Hosts keep their numbers. Arcs are sorted by head, and ways by arc."""

    arcs_into: np.ndarray  # offsets of each node's arcs
    arc_tail: np.ndarray
    arc_head: np.ndarray
    arc_ways: np.ndarray  # offsets of each arc's ways
    way_arc: np.ndarray
    way_offsets: np.ndarray
    way_links: np.ndarray
    crossing_way: np.ndarray  # the way that each entry of `way_links` belongs to


class Paths(NamedTuple):
    """Walks from origin to target, through switches and relays. A pair's paths are adjacent."""

    pair: np.ndarray  # target x hosts + origin
    offsets: np.ndarray
    links: np.ndarray
    size: np.ndarray  # bytes on each

    def firsts(self) -> np.ndarray:
        """Where each pair's paths start, and the last pair's end."""
        return np.flatnonzero(np.diff(self.pair, prepend=-1, append=-1))

    def taking(self, rows: np.ndarray) -> Paths:
        return Paths(self.pair[rows], *take_rows(self.offsets, self.links, rows), self.size[rows])


class _Ways(NamedTuple):
    node_count: int
    tail: np.ndarray
    head: np.ndarray
    offsets: np.ndarray
    links: np.ndarray


def physical_network(workload: Workload) -> Network:
    """Every walk is allowed. The lower bound is defined on this one."""
    topology, count = workload.topology, len(workload.rate)
    ways = _Ways(
        len(topology.names), topology.tail, topology.head, np.arange(count + 1), np.arange(count)
    )
    return _usable(ways, workload.rate)


def offered_network(workload: Workload) -> Network:
    """Only the routes of the route table, less those that cross an avoided link."""
    topology = workload.topology
    slot = _slot_for(topology.wiring)
    if not slot:
        slot.append(_offered_ways(topology))
    return _usable(slot[0], workload.rate)


@lru_cache(maxsize=4)
def _slot_for(wiring: str) -> list[_Ways]:
    """Replanning changes rates, not wiring, so the route table is walked only once."""
    return []


def _offered_ways(topology: Topology) -> _Ways:
    hosts, switches = len(topology.hosts), len(topology.switches)
    tail, head = topology.tail, topology.head
    ports = np.flatnonzero((topology.rate > 0) & (np.minimum(tail, head) < hosts))
    firsts, lasts = (np.unique(end[ports][end[ports] >= hosts]) for end in (head, tail))
    pair, offsets, links = trunks_among(topology, firsts, lasts)
    first, last = np.tile(firsts, len(lasts))[pair], np.repeat(lasts, len(firsts))[pair]
    return _Ways(
        node_count=hosts + 2 * switches,
        tail=np.concatenate([first, tail[ports] + switches * (tail[ports] >= hosts)]),
        head=np.concatenate([last + switches, head[ports]]),
        offsets=np.concatenate([offsets, offsets[-1] + 1 + np.arange(len(ports))]),
        links=np.concatenate([links, ports]),
    )


def _usable(ways: _Ways, rate: np.ndarray) -> Network:
    """Drop the ways that cross a link of no rate, and group the rest into arcs."""
    dead_before = np.concatenate([[0], np.cumsum(rate[ways.links] == 0)])
    kept = np.flatnonzero(np.diff(dead_before[ways.offsets]) == 0)
    key = ways.head[kept] * ways.node_count + ways.tail[kept]
    kept = kept[np.argsort(key, kind="stable")]
    arcs, way_counts = np.unique(key, return_counts=True)
    arc_head, arc_tail = np.divmod(arcs, ways.node_count)
    offsets, links = take_rows(ways.offsets, ways.links, kept)
    return Network(
        arcs_into=np.searchsorted(arc_head, np.arange(ways.node_count + 1)),
        arc_tail=arc_tail,
        arc_head=arc_head,
        arc_ways=offsets_of(way_counts),
        way_arc=np.repeat(np.arange(len(arcs)), way_counts),
        way_offsets=offsets,
        way_links=links,
        crossing_way=np.repeat(np.arange(len(kept)), np.diff(offsets)),
    )
