"""Greedy choice of lanes: keep giving the neediest cut the widest route that enters it."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.plan.gather.fabric import Fabric, trace

CROWDED = 12  # lanes on a port; more are added only for a cut in need that has no other way
MOST_LANES_FOR_A_CUT = 4096
CONTENT = 1.1  # a cut with this many times its need takes no scraps, and wastes nothing

Lane = tuple[int, int, int, float]  # up port, route class, down port, bytes a second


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


class _Links(NamedTuple):
    spare: np.ndarray  # bytes a second that no lane has yet
    carried: np.ndarray  # lanes
    joined: np.ndarray  # [host, host]: whether a lane runs between them
    path: np.ndarray  # scratch


@inner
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


@inner
def _best_class(
    fabric: Fabric, scarce: Scarce, links: _Links, ports: Lane, narrowest: float, content: bool
) -> tuple[float, Lane]:
    """The best lane between two ports, no wider than `ports` says, and a score near its rate."""
    up, _, down, widest = ports
    best, choice, shortest = 0.0, ports, -1
    for route_class in range(fabric.next_link.shape[1]):
        length = trace(fabric, up, route_class, down, links.path)
        shortest = length if shortest < 0 else shortest
        width, free, wasteful = widest, 1.0, False
        for hop in range(length):
            link = links.path[hop]
            width = min(width, links.spare[link])
            free = min(free, links.spare[link] / fabric.rate[link])
            tight = scarce.cut_of[link]
            if tight >= 0:
                inside = scarce.sides[tight]
                wasteful = wasteful or inside[fabric.tail[up]] or not inside[fabric.head[down]]
        score = width * (0.98 + 0.02 * free) * (0.3 if length > shortest else 1)
        score *= 0.01 if wasteful else 1
        if length > 0 and score > best and width >= narrowest and not (wasteful and content):
            best, choice = score, (up, route_class, down, width)
        if length == 2:
            break
    return best, choice


@kernel
def _best_lane(
    fabric: Fabric,
    scarce: Scarce,
    links: _Links,
    ups: np.ndarray,
    downs: np.ndarray,
    widths: tuple[float, float],
    content: bool,
) -> Lane:
    """The widest lane from one of `ups` to one of `downs`, within `widths`; of rate 0 if none.

    Among equals it prefers idle ports, hosts that no lane joins yet, and then chance.
    """
    (narrowest, widest), spare = widths, links.spare
    best, choice = 0.0, (0, 0, 0, 0.0)
    turned = np.random.randint(len(downs) + 1)
    for step in range(len(downs)):
        down = downs[(step + turned) % len(downs)]
        if down < 0:
            continue
        for up in ups:
            if up < 0 or fabric.tail[up] == fabric.head[down]:
                continue
            width = min(widest, spare[up], spare[down])
            idle = spare[up] / fabric.rate[up] + spare[down] / fabric.rate[down]
            appeal = 1 + 0.1 * idle + 0.05 * np.random.random()
            if links.joined[fabric.tail[up], fabric.head[down]]:
                appeal *= 0.6
            if max(links.carried[up], links.carried[down]) >= CROWDED:
                appeal *= 0 if content else 0.05
            if width >= narrowest and width * appeal > best:
                ports = (up, 0, down, width)
                score, lane = _best_class(fabric, scarce, links, ports, narrowest, content)
                if score * appeal > best:
                    best, choice = score * appeal, lane
        if best > 1.13 * widest and step >= 2:  # hard to better
            break
    return choice


@kernel
def fill_lanes(
    fabric: Fabric, wants: Wants, scarce: Scarce, supply: np.ndarray, seed: int
) -> list[Lane]:
    """Lanes through the switches. `supply` is what each cut has from cables.

    Ties fall at random, which makes the lanes an expander: few hops between any two hosts, and
    seldom a narrow cut that the links do not force.
    """
    np.random.seed(seed)
    tail, head, hosts = fabric.tail, fabric.head, fabric.host_count
    spare, carried = fabric.rate.copy(), np.zeros(len(tail), np.int64)
    path = np.empty(len(fabric.edge_of) + 2, np.int64)
    links = _Links(spare, carried, np.zeros((hosts, hosts), np.bool_), path)
    merit = spare * (1 + 0.1 * np.random.random(len(spare)))
    served = np.zeros(len(supply), np.int64)
    turn = supply / wants.need - wants.lead + 0.01 * np.random.random(len(supply))
    ups, downs = np.empty_like(fabric.edges), np.empty_like(fabric.edges)
    lanes = [(0, 0, 0, 0.0)][:0]
    while turn.min() < np.inf:
        cut = np.argmin(turn)
        ratio, lane = supply[cut] / wants.need[cut], (0, 0, 0, 0.0)
        if ratio < wants.ceiling[cut] and served[cut] < MOST_LANES_FOR_A_CUT:
            _best_ports(fabric.first_up, fabric.ups, tail, wants.sources[cut], merit, ups)
            _best_ports(fabric.first_down, fabric.downs, head, wants.targets[cut], merit, downs)
            narrowest = wants.quantum[cut] / 4 if ratio > CONTENT else wants.need[cut] / 500
            widths = (narrowest, max(wants.quantum[cut], supply[cut] / 2))
            lane = _best_lane(fabric, scarce, links, ups, downs, widths, ratio > CONTENT)
        up, route_class, down, width = lane
        if width == 0:
            turn[cut] = np.inf
            continue
        lanes.append(lane)
        for link in path[: trace(fabric, up, route_class, down, path)]:
            spare[link] -= width
            carried[link] += 1
            merit[link] = spare[link] * (1 + 0.1 * np.random.random())
            merit[link] *= 1e-3 if carried[link] >= CROWDED else 1
        links.joined[tail[up], head[down]] = True
        served[cut] += 1
        for other in range(len(supply)):
            if wants.targets[other, head[down]] and wants.sources[other, tail[up]]:
                supply[other] += width
                turn[other] += width / wants.need[other]
    return lanes
