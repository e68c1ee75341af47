"""A graph whose host-to-host paths are exactly the routes that the fabric offers.

Each switch appears twice, as a route's first switch and as its last. An arc is a cable between two
hosts, a port, or one offered path between switches, so the graph grows with the square of the
switches that have hosts, not of the hosts. Arcs point away from a chunk's root: with the data in an
all-to-all or all-gather, against it in a reduce-scatter.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from timeweave.model.routes import Route, RouteTable
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.ragged import pack_rows

OUT, ACROSS, IN = range(3)  # an arc's place in a route; a cable between hosts is just OUT


class Arcs(NamedTuple):
    """Arcs sorted by head. A resource is a link or, after the links, a host's turn to send."""

    first_into: np.ndarray  # for each node, where its incoming arcs start
    tail: np.ndarray
    head: np.ndarray
    place: np.ndarray
    latency_s: np.ndarray
    s_per_byte: np.ndarray  # estimates, which add up to about 1 / the route's slowest rate
    resource_offsets: np.ndarray
    resources: np.ndarray
    resource_s_per_byte: np.ndarray
    resource_s_per_send: np.ndarray
    feeds: np.ndarray  # hosts x nodes: whether an arc leads from that host to that node


def build_arcs(workload: Workload) -> Arcs:
    topology, table = workload.topology, RouteTable(workload.topology)
    hosts, switches = len(topology.hosts), len(topology.switches)
    link_count, nodes = len(workload.rate), hosts + 2 * switches
    s_per_byte = np.divide(1, workload.rate, out=np.zeros(link_count), where=workload.rate > 0)
    slowness = s_per_byte.tolist()

    rows: list[tuple[int, int, int, float, Route]] = []
    firsts: dict[int, float] = {}  # switch -> seconds a byte of its slowest port
    lasts: dict[int, float] = {}
    for link in np.flatnonzero(workload.rate).tolist():
        near, far, slow = table.tail[link], table.head[link], slowness[link]
        if near < hosts:
            rows.append(
                (near, far, OUT, slow if far < hosts else slow / 2, (link, link_count + near))
            )
            if far >= hosts:
                firsts[far] = max(slow, firsts.get(far, 0))
        elif far < hosts:
            rows.append((near + switches, far, IN, slow / 2, (link,)))
            lasts[near] = max(slow, lasts.get(near, 0))
    for first, out_slow in firsts.items():
        for last, in_slow in lasts.items():
            for path in table.paths(first, last):
                trunks = [slowness[link] for link in path]
                if all(trunks):
                    extra = max(0, max(trunks, default=0) - (out_slow + in_slow) / 2)
                    rows.append((first, last + switches, ACROSS, extra, path))

    if workload.collective == "reduce-scatter":
        rows = [(row[1], row[0], *row[2:]) for row in rows]
    rows.sort(key=lambda row: row[1])
    tail, head, place, estimate = (np.array([row[k] for row in rows]) for k in range(4))
    offsets, resources = pack_rows([row[4] for row in rows])
    no_time = np.zeros(hosts)
    latency_s = np.concatenate([topology.latency_ps / PS_PER_S, no_time])[resources]
    feeds = np.zeros((hosts, nodes), bool)
    feeds[tail[tail < hosts], head[tail < hosts]] = True
    return Arcs(
        first_into=np.searchsorted(head, np.arange(nodes + 1)),
        tail=tail,
        head=head,
        place=place,
        latency_s=np.bincount(
            np.repeat(np.arange(len(rows)), np.diff(offsets)), latency_s, len(rows)
        ),
        s_per_byte=estimate,
        resource_offsets=offsets,
        resources=resources,
        resource_s_per_byte=np.concatenate([s_per_byte, no_time]),
        resource_s_per_send=np.concatenate(
            [np.zeros(link_count), no_time + workload.message_cost_s]
        ),
        feeds=feeds,
    )


def flight_s(arcs: Arcs, chunk_bytes: float, roots: Sequence[int]) -> np.ndarray:
    """Hosts x nodes: how soon a chunk of this size gets there on an idle network.

    Only the rows of `roots` are filled in, since a job may be a small part of its cluster.
    """
    hosts, nodes = arcs.feeds.shape
    ends = arcs.tail * nodes + arcs.head
    order = np.argsort(ends, kind="stable")
    firsts = np.flatnonzero(np.diff(ends[order], prepend=-1))  # of each set of parallel arcs
    length = np.minimum.reduceat((arcs.latency_s + chunk_bytes * arcs.s_per_byte)[order], firsts)
    graph = csr_array((length, np.divmod(ends[order[firsts]], nodes)), (nodes, nodes))
    flight = np.zeros((hosts, nodes))
    flight[list(roots)] = dijkstra(graph, indices=roots)
    return flight


def all_joined(arcs: Arcs, members: Sequence[int]) -> bool:
    """Whether one send joins any two of these hosts."""
    hosts, nodes = arcs.feeds.shape
    step = csr_array((np.ones(len(arcs.tail)), (arcs.tail, arcs.head)), (nodes, nodes))
    out = step[list(members)]
    routes = out[:, hosts:] @ step[hosts:, hosts:] @ step[hosts:, :hosts] + out[:, :hosts]
    return bool((routes[:, list(members)].toarray() + np.eye(len(members))).all())


def routes_of(arcs: Arcs, triples: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For rows of arcs by place (or -1): the distinct routes' offsets and links, and each row's."""
    places = triples.shape[1]
    key = np.ravel_multi_index(tuple(triples.T + 1), (len(arcs.tail) + 1,) * places)
    _, example, route = np.unique(key, return_index=True, return_inverse=True)
    arc = triples[example].ravel()
    # An arc that leaves a host lists its port, then the host's turn to send, which is no link.
    lengths = (np.diff(arcs.resource_offsets) - (arcs.place == OUT))[arc] * (arc >= 0)
    ends = np.cumsum(lengths)
    shift = np.repeat(arcs.resource_offsets[arc] - ends + lengths, lengths)
    offsets = np.concatenate([[0], ends[places - 1 :: places]])
    return offsets, arcs.resources[shift + np.arange(ends[-1])], route
