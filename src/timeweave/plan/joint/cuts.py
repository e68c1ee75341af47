"""The cuts around hosts, racks and pods, which bound the time of any calls."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.place.bottlenecks import tiers


class Cut(NamedTuple):
    side: np.ndarray  # for each node; the links that lead from True to False are the cut's
    time_s: float

    def price(self, workload: Workload) -> np.ndarray:
        topology = workload.topology
        return (self.side[topology.tail] & ~self.side[topology.head] & (workload.rate > 0)) * 1.0

    def certificate(self, workload: Workload) -> np.ndarray:
        if workload.collective == "all-to-all":
            return self.price(workload)
        return self.side != (workload.collective == "reduce-scatter")


def divisions(workload: Workload) -> list[np.ndarray]:
    """Each gives every node's part: itself, then its rack, then its pod, and so on."""
    return [np.arange(len(workload.topology.names)), *tiers(workload)]


def tightest_cut(workloads: Sequence[Workload], parts: Sequence[np.ndarray]) -> Cut:
    """The links out of, or into, the part that needs longest. The workloads share their rates."""
    topology, links = workloads[0].topology, np.flatnonzero(workloads[0].rate > 0)
    nodes, rate = len(topology.names), workloads[0].rate[links]
    best = Cut(np.zeros(nodes, bool), 0.0)
    for part in parts:
        crossing = np.zeros((2, nodes))  # bytes out of each part, and into it
        for each in workloads:
            own = part[list(each.hosts)]
            if own.min() == own.max():
                continue
            if each.collective == "all-to-all":
                foreign = np.where(own[:, None] != own, each.traffic, 0)
                crossing += [np.bincount(own, foreign.sum(axis), nodes) for axis in (1, 0)]
            else:
                inside = np.bincount(own, each.traffic, nodes)
                copied = np.array([inside, (inside.sum() - inside) * (inside > 0)])
                crossing += copied if each.collective == "all-gather" else copied[::-1]
        ends = part[topology.tail[links]], part[topology.head[links]]
        for inward, end in enumerate(ends):
            supply = np.bincount(end, rate * (ends[0] != ends[1]), nodes)
            time_s = crossing[inward] / np.where(supply > 0, supply, np.inf)
            if time_s.max() > best.time_s:
                best = Cut((part == time_s.argmax()) != inward, float(time_s.max()))
    return best
