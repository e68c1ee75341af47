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


def tightest_cut(
    workloads: Sequence[Workload],
    parts: Sequence[np.ndarray],
    copies: Sequence[float] | None = None,
    load: np.ndarray | None = None,
) -> Cut:
    """The links out of, or into, the part that needs longest. The workloads share their rates.

    Each workload counts for its `copies`, and the links also carry `load`.
    """
    best = Cut(np.zeros(len(parts[0]), bool), 0.0)
    for part in parts:
        crossing = crossing_bytes(workloads, copies or [1] * len(workloads), part)
        for inward, time_s in enumerate(cut_times_s(workloads[0], part, crossing, load)):
            if time_s.max() > best.time_s:
                best = Cut((part == time_s.argmax()) != inward, float(time_s.max()))
    return best


def time_with_envoys_s(
    workloads: Sequence[Workload],
    parts: Sequence[np.ndarray],
    copies: Sequence[float],
    load: np.ndarray,
    envoys: Sequence[int],
) -> float:
    """About the tightest cut's time, if shards are copied only at envoys of these divisions."""
    time_s = 0.0
    for level, part in enumerate(parts):
        domain = parts[max((it for it in envoys if it <= level), default=0)]
        crossing = crossing_bytes(workloads, copies, part, domain)
        time_s = max(time_s, cut_times_s(workloads[0], part, crossing, load).max())
    return time_s


def cut_times_s(
    shared: Workload, part: np.ndarray, crossing: np.ndarray, load: np.ndarray | None
) -> np.ndarray:
    """`[out or in, part]`: how long its links need for the `crossing` bytes, and for their load."""
    ends = part[shared.topology.tail], part[shared.topology.head]
    between = (ends[0] != ends[1]) & (shared.rate > 0)
    supply = np.array([np.bincount(end, shared.rate * between, len(part)) for end in ends])
    if load is not None and load.any():
        crossing = crossing + [np.bincount(end, load * between, len(part)) for end in ends]
    return crossing / np.where(supply > 0, supply, np.inf)


def crossing_bytes(
    workloads: Sequence[Workload],
    copies: Sequence[float],
    part: np.ndarray,
    domain: np.ndarray | None = None,
) -> np.ndarray:
    """`[out or in, part]`: the least, or else with a copy of a shard for each `domain`."""
    crossing = np.zeros((2, len(part)))
    for workload, count in zip(workloads, copies, strict=True):
        hosts, traffic = list(workload.hosts), workload.traffic
        parts, own = np.unique(part[hosts], return_inverse=True)
        if len(parts) == 1:
            continue
        if workload.collective == "all-to-all":
            foreign = traffic if len(parts) == len(hosts) else (own[:, None] != own) * traffic
            found = np.array([np.bincount(own, foreign.sum(axis)) for axis in (1, 0)])
        else:
            inside = np.bincount(own, traffic)
            found = np.array([inside, inside.sum() - inside])
            if domain is not None:
                domains = np.bincount(own[np.unique(domain[hosts], return_index=True)[1]])
                found *= [domains.sum() - domains, domains]
            found = found if workload.collective == "all-gather" else found[::-1]
        crossing[:, parts] += found * count
    return crossing
