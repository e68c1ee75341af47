"""Greedy choice of lanes: keep giving the neediest cut the widest route that enters it."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.plan.gather.fabric import Fabric, walk
from timeweave.kernel import kernel

CROWDED = 12  # lanes on a port; more are added only for a cut in need that has no other way
MOST_LANES_FOR_A_CUT = 4096


class Wants(NamedTuple):
    """Cuts between hosts. A lane serves a cut if it runs from a source of it to a target."""

    sources: np.ndarray  # [cut, host]
    targets: np.ndarray
    need: np.ndarray  # bytes a second
    quantum: np.ndarray  # the rate of a first lane
    ceiling: np.ndarray  # no more lanes once it has this many times its need
    lead: np.ndarray  # served as if it had this much less, over its need


class Scarce(NamedTuple):
    """Tight cuts through the switches. A route that crosses one without serving it wastes it."""

    sides: np.ndarray  # [cut, node]
    cut_of: np.ndarray  # for each link, the tightest cut that it enters, or -1


@kernel
def _best_ports(
    first: np.ndarray,
    ports: np.ndarray,
    host_of: np.ndarray,
    allowed: np.ndarray,
    merit: np.ndarray,
    best: np.ndarray,
) -> None:
    """For each edge, the port of an allowed host that has the most merit, or -1."""
    for edge in range(len(best)):
        best[edge], most = -1, 0.0
        for position in range(first[edge], first[edge + 1]):
            port = ports[position]
            if merit[port] > most and allowed[host_of[port]]:
                best[edge], most = port, merit[port]


@kernel
def fill_lanes(
    fabric: Fabric, wants: Wants, scarce: Scarce, supply: np.ndarray, seed: int
) -> list[tuple[int, int, int, float]]:
    """Lanes through the switches, each as (up port, class, down port, rate).

    `supply` is what each cut has from cables. Ties fall at random, which makes the lanes an
    expander: few hops between any two hosts, and no narrow cut that the links do not force.
    """
    np.random.seed(seed)
    tail, head, edge_count = fabric.tail, fabric.head, len(fabric.edges)
    spare = fabric.rate.copy()
    luck = 1 + 0.1 * np.random.random(len(spare))
    merit, carried = spare * luck, np.zeros(len(spare), np.int64)
    joined = np.zeros((fabric.host_count, fabric.host_count), np.bool_)
    served = np.zeros(len(supply), np.int64)
    turn = supply / wants.need - wants.lead + 0.01 * np.random.random(len(supply))
    ups, downs = np.empty(edge_count, np.int64), np.empty(edge_count, np.int64)
    path = np.empty(len(fabric.edge_of) + 2, np.int64)
    lanes = [(0, 0, 0, 0.0)][:0]
    while turn.min() < np.inf:
        cut = np.argmin(turn)
        ratio = supply[cut] / wants.need[cut]
        if ratio >= wants.ceiling[cut] or served[cut] >= MOST_LANES_FOR_A_CUT:
            turn[cut] = np.inf
            continue
        content = ratio > 1.1
        quantum = max(wants.quantum[cut], supply[cut] / 2)
        _best_ports(fabric.first_up, fabric.ups, tail, wants.sources[cut], merit, ups)
        _best_ports(fabric.first_down, fabric.downs, head, wants.targets[cut], merit, downs)

        best, choice = 0.0, (0, 0, 0, 0.0)
        narrowest = wants.quantum[cut] / 4 if content else wants.need[cut] / 500
        turned = np.random.randint(max(edge_count, 1))
        for step in range(edge_count):
            last = (step + turned) % edge_count
            down = downs[last]
            if down < 0 or (content and carried[down] >= CROWDED):
                continue
            for first in range(edge_count):
                up = ups[first]
                if up < 0 or tail[up] == head[down]:
                    continue
                if content and carried[up] >= CROWDED:
                    continue
                at_ports = min(quantum, spare[up], spare[down])
                appeal = 1 + 0.1 * (spare[up] / fabric.rate[up] + spare[down] / fabric.rate[down])
                appeal += 0.05 * np.random.random()
                if joined[tail[up], head[down]]:
                    appeal *= 0.6
                if max(carried[up], carried[down]) >= CROWDED:
                    appeal *= 0.05
                if at_ports < narrowest or at_ports * appeal * 1.02 <= best:
                    continue
                shortest = -1
                for route_class in range(fabric.next_link.shape[1]):
                    length = walk(fabric, first, last, route_class, path)
                    if length < 0:
                        continue
                    shortest = length if shortest < 0 else shortest
                    path[length], path[length + 1] = up, down
                    width, free, wasteful = at_ports, 1.0, False
                    for link in path[: length + 2]:
                        width = min(width, spare[link])
                        free = min(free, spare[link] / fabric.rate[link])
                        tight = scarce.cut_of[link]
                        if tight >= 0:
                            wasteful |= scarce.sides[tight, tail[up]]
                            wasteful |= not scarce.sides[tight, head[down]]
                    score = width * appeal * (1 + 0.02 * free)
                    score *= (0.3 if length > shortest else 1) * (0.01 if wasteful else 1)
                    if score > best and width >= narrowest and not (wasteful and content):
                        best, choice = score, (up, route_class, down, width)
                    if length == 0:
                        break
            if best > 1.15 * quantum and step >= 2:
                break
        if best == 0:
            turn[cut] = np.inf
            continue

        lanes.append(choice)
        up, route_class, down, width = choice
        length = walk(
            fabric, fabric.edge_of[head[up]], fabric.edge_of[tail[down]], route_class, path
        )
        path[length], path[length + 1] = up, down
        for link in path[: length + 2]:
            spare[link] -= width
            carried[link] += 1
            merit[link] = spare[link] * (1 + 0.1 * np.random.random())
            merit[link] *= 1e-3 if carried[link] >= CROWDED else 1
        joined[tail[up], head[down]] = True
        served[cut] += 1
        for other in range(len(supply)):
            if wants.targets[other, head[down]] and wants.sources[other, tail[up]]:
                supply[other] += width
                turn[other] += width / wants.need[other]
    return lanes
