"""Every route runs from a host, through switches, to a host, the way that the fabric forwards."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.kernel import kernel
from timeweave.model.forwarding import next_links
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology
from timeweave.verify.columns import insist

MAX_FORWARDING_ENTRIES = 1 << 27
MAX_ROUTE_LATENCY_PS = 1 << 61

BARRED, ENDS_AT_SWITCH, GAP, THROUGH_HOST, TOO_LONG, NOT_OFFERED = range(1, 7)
PROBLEMS = {
    BARRED: "uses a link that does not exist or must be avoided",
    ENDS_AT_SWITCH: "starts or ends at a switch",
    GAP: "has a gap",
    THROUGH_HOST: "passes through a host",
    TOO_LONG: "never arrives",
    NOT_OFFERED: "is not one that the fabric offers",
}


class RouteEnds(NamedTuple):
    source: np.ndarray
    destination: np.ndarray
    latency_ps: np.ndarray


def check_routes(schedule: Schedule) -> RouteEnds:
    topology = schedule.workload.topology
    offsets, links = schedule.route_offsets, schedule.route_links
    hosts, count = len(topology.hosts), len(offsets) - 1
    ends = RouteEnds(
        np.empty(count, np.int32), np.empty(count, np.int32), np.empty(count, np.int64)
    )
    is_last = np.zeros(len(topology.switches), bool)
    usable = schedule.workload.rate > 0
    problem, route = _walk(
        offsets,
        links,
        topology.tail,
        topology.head,
        usable,
        topology.latency_ps,
        hosts,
        *ends,
        is_last,
    )
    if not problem:
        first_class, next_link = _forwarding(topology, is_last)
        problem, route = _follow(offsets, links, topology.tail, hosts, first_class, next_link)
    if problem:
        path = ", ".join(map(topology.link_name, links[offsets[route] : offsets[route + 1]][:12]))
        raise InvalidSchedule(f"route {route} ({path}) {PROBLEMS[problem]}")
    return ends


def _forwarding(topology: Topology, is_last: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """`next_link[class, switch]`; the classes to switch s are rows first[s] to first[s + 1]."""
    hosts, switches = len(topology.hosts), len(topology.switches)
    counts = np.zeros(switches + 1, np.int64)
    blocks = [np.empty((0, switches), np.int32)]
    for last in is_last.nonzero()[0].tolist():
        blocks.append(next_links(topology, hosts + last))
        counts[last + 1] = len(blocks[-1])
        insist(
            counts.sum() * switches <= MAX_FORWARDING_ENTRIES,
            f"the routes need more than the limit of {MAX_FORWARDING_ENTRIES:,} table entries",
        )
    return counts.cumsum(), np.concatenate(blocks)


@kernel
def _walk(
    offsets: np.ndarray,
    links: np.ndarray,
    tail: np.ndarray,
    head: np.ndarray,
    usable: np.ndarray,
    link_latency_ps: np.ndarray,
    hosts: int,
    source: np.ndarray,
    destination: np.ndarray,
    latency_ps: np.ndarray,
    is_last: np.ndarray,
) -> tuple[int, int]:
    """Fill the last four arrays, or return a problem and its route."""
    for route in range(len(offsets) - 1):
        first, stop = offsets[route], offsets[route + 1]
        node, total_ps = tail[links[first]], 0
        source[route] = node
        for hop in range(first, stop):
            link = links[hop]
            if not usable[link]:
                return BARRED, route
            if tail[link] != node:
                return GAP, route
            if hop > first and node < hosts:
                return THROUGH_HOST, route
            total_ps += link_latency_ps[link]
            if total_ps > MAX_ROUTE_LATENCY_PS:
                return TOO_LONG, route
            node = head[link]
        if max(source[route], node) >= hosts:
            return ENDS_AT_SWITCH, route
        destination[route], latency_ps[route] = node, total_ps
        if stop - first > 2:
            is_last[tail[links[stop - 1]] - hosts] = True
    return 0, 0


@kernel
def _follow(
    offsets: np.ndarray,
    links: np.ndarray,
    tail: np.ndarray,
    hosts: int,
    first_class: np.ndarray,
    next_link: np.ndarray,
) -> tuple[int, int]:
    """A route is offered if, in one class of its last switch, every switch forwards its way."""
    for route in range(len(offsets) - 1):
        first, last = offsets[route] + 1, offsets[route + 1] - 1
        if first >= last:
            continue
        switch = tail[links[last]] - hosts
        hop = first
        for row in range(first_class[switch], first_class[switch + 1]):
            hop = first
            while hop < last and next_link[row, tail[links[hop]] - hosts] == links[hop]:
                hop += 1
            if hop == last:
                break
        if hop < last:
            return NOT_OFFERED, route
    return 0, 0
