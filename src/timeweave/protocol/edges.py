"""A verified schedule's edges, and the ties among them. slices.py says what those are."""

from __future__ import annotations

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.protocol.slices import KNOT, ranges
from timeweave.pump.tables import HEADER_BYTES, LANE_BYTES, MAX_HOPS, SPAN

MOST_TIED = 128  # edges: as many frames as the pump writes at once


def _runs(goes_on: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each item, the start and the length of its run."""
    ends = np.flatnonzero(~goes_on) + 1
    counts = np.diff(ends, prepend=0)
    return np.repeat(ends - counts, counts), np.repeat(counts, counts)


def _tied(
    order: np.ndarray, leg_edges: list[np.ndarray], leg_sends: list[np.ndarray], end_ps: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Put the edges under one send together, depth first, with each relay's branches as they end.

    The legs are listed from the outer end. Also returns how many each edge shares with the next.
    """
    legs = np.bincount(np.concatenate(leg_edges))
    rank = np.argsort(np.argsort(end_ps, kind="stable")).astype(np.int32)
    ways = np.full((len(leg_edges), len(legs)), -1, np.int32)  # from the root's end
    for height, (edges, sends) in enumerate(zip(leg_edges, leg_sends, strict=True)):
        ways[legs[edges] - 1 - height, edges] = rank[sends]
    earliest = np.full(len(rank), len(order))
    np.minimum.at(earliest, ways[0, order], np.arange(len(order)))
    order = np.lexsort((*ways[:0:-1], earliest[ways[0]]))
    ways = ways[:, order]
    shared = np.append((ways[:, :-1] != ways[:, 1:]).argmax(axis=0), 0)
    rider_bytes = HEADER_BYTES + (LANE_BYTES + SPAN.itemsize) * len(ways)
    most = np.clip((MAX_HOPS * LANE_BYTES - 2 * HEADER_BYTES) // rider_bytes, 1, MOST_TIED)
    shared[(np.arange(1, len(order) + 1) - _runs(shared > 0)[0]) % most == 0] = 0
    return order, shared


class AllEdges:
    """All of a verified schedule's edges, in the order that they end, but tied ones together."""

    def __init__(self, schedule: Schedule) -> None:
        workload, topology = schedule.workload, schedule.workload.topology
        offsets, links = schedule.route_offsets, schedule.route_links
        chunk = schedule.send_chunk.astype(np.int64)
        source = topology.tail[links[offsets[:-1]]][schedule.send_route]
        target = topology.head[links[offsets[1:] - 1]][schedule.send_route]
        inward = workload.collective == "reduce-scatter"
        near, far = (target, source) if inward else (source, target)  # to the root of its tree
        if workload.collective == "all-to-all":
            stops, goes_on = (
                far == schedule.chunk_target[chunk],
                near != schedule.chunk_origin[chunk],
            )
        else:
            stops, goes_on = workload.in_job[far], ~workload.in_job[near]

        outer = np.flatnonzero(stops)
        inner = outer.copy()
        leg_edges, leg_sends = [np.arange(len(outer))], [outer]
        climbing = np.flatnonzero(goes_on[outer])
        if len(climbing):
            reached = chunk * len(topology.hosts) + far
            by_reached = np.argsort(reached)
        while len(climbing):
            wanted = chunk[inner[climbing]] * len(topology.hosts) + near[inner[climbing]]
            inner[climbing] = by_reached[np.searchsorted(reached, wanted, sorter=by_reached)]
            leg_edges.append(climbing)
            leg_sends.append(inner[climbing])
            climbing = climbing[goes_on[inner[climbing]]]

        first, last = (outer, inner) if inward else (inner, outer)
        order = np.argsort(schedule.send_end_ps[last], kind="stable")
        self._inward, shared = inward, np.zeros(len(order), np.int64)
        if np.bincount(inner).max(initial=0) > 1:
            order, shared = _tied(order, leg_edges, leg_sends, schedule.send_end_ps)
        self.chunk = chunk[first[order]]
        self.sender, self.receiver = source[first[order]], target[last[order]]

        place = np.empty_like(order)
        place[order] = np.arange(len(order))
        self.legs = np.bincount(np.concatenate(leg_edges), minlength=len(order))[order]
        self.send_start = np.cumsum(self.legs) - self.legs
        self.sends = np.empty(self.legs.sum(), np.int64)  # each edge's, in the order of travel
        for depth, (found, sends) in enumerate(zip(leg_edges, leg_sends, strict=True)):
            edge = place[found]
            leg = depth if inward else self.legs[edge] - 1 - depth
            self.sends[self.send_start[edge] + leg] = sends
        route = schedule.send_route[self.sends]
        hops = np.diff(offsets)[route]
        self.links = links[ranges(offsets[route], hops)].astype(np.int32)
        self.hops = np.add.reduceat(hops, self.send_start, dtype=np.int64)
        self.link_start = np.cumsum(self.hops) - self.hops
        self._send_hops = hops
        self.is_tied = bool(shared.any())
        self.knots, self.spans = np.zeros(len(order), KNOT), np.zeros(0, SPAN)
        self.paid = np.ones(len(self.links), bool)  # for each of the edges' links
        if self.is_tied:
            self._knot(shared)

    def _knot(self, shared: np.ndarray) -> None:
        """`shared` is how many legs each edge shares with the next, from the root's end."""
        knots, number = self.knots, np.arange(len(shared))
        first, count = _runs(shared > 0)
        knots["before"], knots["after"] = number - first, first + count - 1 - number
        knots["legs"], knots["shared"] = self.legs, shared
        edge = np.repeat(number, self.legs)
        leg = np.arange(len(edge)) - self.send_start[edge]
        depth = self.legs[edge] - 1 - leg if self._inward else leg
        self.paid = np.repeat(depth >= shared[edge], self._send_hops)
        if not self._inward:
            return
        self.spans = np.zeros(len(edge), SPAN)
        self.spans["first"], self.spans["count"] = edge, 1
        for level in range(shared.max()):
            first, count = _runs(shared > level)
            at = np.flatnonzero(depth == level)
            self.spans["first"][at], self.spans["count"][at] = first[edge[at]], count[edge[at]]
            joins = np.flatnonzero(shared == level + 1) + 1
            knots["back"][joins] = joins - first[joins]

    def tightest_sends(self, busy_s: np.ndarray) -> np.ndarray:
        """Each edge's first send that crosses the busiest of its links, or its fellows'."""
        busy = np.maximum.reduceat(busy_s[self.links], np.cumsum(self._send_hops) - self._send_hops)
        order = np.lexsort((-busy, np.repeat(np.arange(len(self.legs)), self.legs)))
        tightest, first = order[self.send_start], np.arange(len(self.legs)) - self.knots["before"]
        return self.sends[tightest[np.lexsort((-busy[tightest], first))[first]]]
