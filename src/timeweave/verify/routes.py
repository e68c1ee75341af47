"""Every route runs from a host, through switches, to a host, the way that the fabric forwards."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.kernel import kernel
from timeweave.model.forwarding import forwarding_of
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology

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
    last = np.zeros(count, np.int32)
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
        last,
    )
    if not problem:
        problem, route = _check_offered(topology, offsets, links, last)
    if problem:
        path = ", ".join(map(topology.link_name, links[offsets[route] : offsets[route + 1]][:12]))
        raise InvalidSchedule(f"route {route} ({path}) {PROBLEMS[problem]}")
    return ends


def _check_offered(
    topology: Topology, offsets: np.ndarray, links: np.ndarray, last: np.ndarray
) -> tuple[int, int]:
    """`last` is each route's last switch, or 0 if it has no link between two switches."""
    forwarding, tables, entries = forwarding_of(topology), {}, 0
    for switch in filter(None, np.flatnonzero(np.bincount(last)).tolist()):
        tables[switch] = forwarding.choices(switch)
        if (entries := entries + tables[switch].size) > MAX_FORWARDING_ENTRIES:
            limit = f"the limit of {MAX_FORWARDING_ENTRIES:,} table entries"
            raise InvalidSchedule(f"the routes need more than {limit}")
    stray = forwarding.graph.first_stray(offsets, links, last, tables)
    return (NOT_OFFERED, stray) if stray >= 0 else (0, 0)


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
    last: np.ndarray,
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
            last[route] = tail[links[stop - 1]]
    return 0, 0
