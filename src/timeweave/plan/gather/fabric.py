"""The routes that `RouteTable` offers, as arrays that kernels can walk."""

from __future__ import annotations

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.forwarding import next_links
from timeweave.plan.gather.network import Network
from timeweave.plan.ragged import group_by


class Fabric(NamedTuple):
    """Ends of links are those of the `Network`, so they are swapped in a reduce-scatter."""

    host_count: int
    backward: bool
    tail: np.ndarray
    head: np.ndarray
    rate: np.ndarray
    edges: np.ndarray  # the switches that hosts are plugged into
    edge_of: np.ndarray  # each node's position in `edges`, or -1
    first_up: np.ndarray  # by edge, into `ups`
    ups: np.ndarray  # ports from a host to a switch
    first_down: np.ndarray
    downs: np.ndarray  # ports from a switch to a host
    cables: np.ndarray  # links from a host to a host
    classes: np.ndarray  # how many route classes lead to each edge
    next_link: np.ndarray  # [last edge, class, switch - host_count], or -1


def fabric_of(network: Network) -> Fabric:
    hosts, tail, head = network.host_count, network.tail, network.head
    live = network.rate > 0
    ups = np.flatnonzero(live & (tail < hosts) & (head >= hosts))
    downs = np.flatnonzero(live & (tail >= hosts) & (head < hosts))
    edges = np.union1d(head[ups], tail[downs])
    edge_of = np.full(network.node_count, -1)
    edge_of[edges] = np.arange(len(edges))
    first_up, up_order = group_by(edge_of[head[ups]], len(edges))
    first_down, down_order = group_by(edge_of[tail[downs]], len(edges))

    tables = [next_links(network.workload.topology, last) for last in edges.tolist()]
    classes = np.array([len(table) for table in tables], np.int64)
    shape = (len(edges), classes.max(initial=0), network.node_count - hosts)
    next_link = np.full(shape, -1, np.int32)
    for edge, table in enumerate(tables):
        next_link[edge, : len(table)] = table
    return Fabric(
        hosts, network.backward, tail, head, network.rate, edges, edge_of,
        first_up, ups[up_order], first_down, downs[down_order],
        np.flatnonzero(live & (tail < hosts) & (head < hosts)), classes, next_link,
    )  # fmt: skip


@inner
def trace(fabric: Fabric, up: int, route_class: int, down: int, path: np.ndarray) -> int:
    """Put a route's links in `path`, in the order that bytes really take them.

    A cable is its own `up` and `down`. Returns how many links there are, or -1 if the class does
    not join the two ports or takes an avoided link.
    """
    path[0] = down if fabric.backward else up
    if up == down:
        return 1
    switch, last = fabric.head[up], fabric.tail[down]
    if fabric.backward:
        switch, last = last, switch
    edge, length = fabric.edge_of[last], 1
    if route_class >= fabric.classes[edge]:
        return -1
    while switch != last:
        link = fabric.next_link[edge, route_class, switch - fabric.host_count]
        if link < 0 or fabric.rate[link] == 0:
            return -1
        path[length] = link
        length += 1
        switch = fabric.tail[link] if fabric.backward else fabric.head[link]
    path[length] = up if fabric.backward else down
    return length + 1


@kernel
def _trace_all(fabric: Fabric, keys: np.ndarray) -> tuple[list[int], list[int]]:
    path = np.empty(len(fabric.edge_of) + 2, np.int64)
    offsets, links = [0], [0][:0]
    for key in keys:
        for hop in range(trace(fabric, key[0], key[1], key[2], path)):
            links.append(path[hop])
        offsets.append(len(links))
    return offsets, links


def expand(fabric: Fabric, keys: np.ndarray) -> list[tuple[int, ...]]:
    """The links of the route that each row of (up port, class, down port) names."""
    offsets, links = _trace_all(fabric, np.ascontiguousarray(keys, np.int64).reshape(-1, 3))
    return [tuple(links[start:end]) for start, end in pairwise(offsets)]
