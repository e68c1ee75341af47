"""Cut paths at their relays into legs. Each leg is one route, and one send for every chunk."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.topology import Topology
from timeweave.plan.alltoall.network import Paths
from timeweave.plan.build import route_ends, route_latency_ps
from timeweave.plan.ragged import offsets_of, take_rows


class Legs(NamedTuple):
    offsets: np.ndarray  # of each path's legs
    route: np.ndarray  # of each leg
    route_offsets: np.ndarray
    route_links: np.ndarray
    route_source: np.ndarray
    route_target: np.ndarray
    route_latency_ps: np.ndarray


def cut_into_legs(topology: Topology, paths: Paths) -> Legs:
    leaves_host = (topology.tail < len(topology.hosts))[paths.links]
    starts = np.append(np.flatnonzero(leaves_host), len(paths.links))
    if len(starts) == len(paths.firsts()):  # one leg for each pair, so no two are equal
        route, route_offsets, route_links = np.arange(len(paths.pair)), starts, paths.links
    else:
        route, first_leg = number_rows(starts, paths.links)
        route_offsets, route_links = take_rows(starts, paths.links, first_leg)
    source, target = route_ends(topology, route_offsets, route_links)
    return Legs(
        offsets=offsets_of(np.add.reduceat(leaves_host, paths.offsets[:-1], dtype=np.int64)),
        route=route,
        route_offsets=route_offsets,
        route_links=route_links,
        route_source=source,
        route_target=target,
        route_latency_ps=route_latency_ps(topology, route_offsets, route_links),
    )


@kernel
def number_rows(starts: np.ndarray, links: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Give equal legs (or paths) the same number. Returns the numbers, and each number's first."""
    legs = len(starts) - 1
    table = np.full(2 * legs + 1, -1)
    route, first_leg, routes = np.empty(legs, np.int64), np.empty(legs, np.int64), 0
    for leg in range(legs):
        slot, length = 0, starts[leg + 1] - starts[leg]
        for step in range(length):
            slot = (slot + links[starts[leg] + step] + 1) * 2_654_435_761 % len(table)
        while table[slot] >= 0:
            other = first_leg[table[slot]]
            same = starts[other + 1] - starts[other] == length
            for step in range(length):
                same = same and links[starts[other] + step] == links[starts[leg] + step]
            if same:
                break
            slot = (slot + 1) % len(table)
        if table[slot] < 0:
            table[slot], first_leg[routes] = routes, leg
            routes += 1
        route[leg] = table[slot]
    return route, first_leg[:routes]
