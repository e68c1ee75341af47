"""The cuts around hosts, racks and pods, which bound the time of any calls."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.place.bottlenecks import tiers

ENTRIES_AT_ONCE = 1 << 18  # of the traffic of calls that are summed together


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
    links = np.flatnonzero(shared.rate > 0)
    ends = part[shared.topology.tail[links]], part[shared.topology.head[links]]
    between = ends[0] != ends[1]
    supply = np.array([np.bincount(end, shared.rate[links] * between, len(part)) for end in ends])
    if load is not None and load.any():
        crossing = crossing + [np.bincount(end, load[links] * between, len(part)) for end in ends]
    return crossing / np.where(supply > 0, supply, np.inf)


def crossing_bytes(
    workloads: Sequence[Workload],
    copies: Sequence[float],
    part: np.ndarray,
    domain: np.ndarray | None = None,
) -> np.ndarray:
    """`[out or in, part]`: the least, or else with a copy of a shard for each `domain`."""
    alike: dict[tuple[str, int], list[int]] = {}
    for number, workload in enumerate(workloads):
        alike.setdefault((workload.collective, len(workload.hosts)), []).append(number)
    crossing = np.zeros((2, len(part)))
    for (collective, count), numbers in alike.items():
        step = max(ENTRIES_AT_ONCE // count ** (2 if collective == "all-to-all" else 1), 1)
        for some in (numbers[at : at + step] for at in range(0, len(numbers), step)):
            own, weight = [workloads[it] for it in some], np.array([copies[it] for it in some])
            crossing += _crossing_alike(own, weight, part, domain)
    return crossing


def _crossing_alike(
    workloads: Sequence[Workload], copies: np.ndarray, part: np.ndarray, domain: np.ndarray | None
) -> np.ndarray:
    """The same, for calls of one collective on equally many hosts."""
    hosts, collective = np.array([it.hosts for it in workloads]), workloads[0].collective
    traffic = (
        np.array([it.traffic for it in workloads]) if workloads[1:] else workloads[0].traffic[None]
    )
    where, call = part[hosts], np.arange(len(hosts))[:, None]
    if collective == "all-to-all":
        foreign = (where[:, :, None] != where[:, None]) * traffic
        found = np.array([(foreign.sum(axis) * 1.0 * copies[:, None]).ravel() for axis in (2, 1)])
        return np.array([np.bincount(where.ravel(), it, len(part)) for it in found])
    keys, own = np.unique((call * len(part) + where).ravel(), return_inverse=True)
    of_call, parts = np.divmod(keys, len(part))
    inside = np.bincount(own, traffic.ravel())
    found = np.array([inside, np.bincount(of_call, inside)[of_call] - inside])
    if domain is not None:
        domains = np.bincount(
            own[np.unique(call * len(part) + domain[hosts], True)[1]], None, len(keys)
        )
        found *= [np.bincount(of_call, domains)[of_call] - domains, domains]
    found *= copies[of_call] * (np.bincount(of_call) > 1)[of_call]
    found = found if collective == "all-gather" else found[::-1]
    return np.array([np.bincount(parts, it, len(part)) for it in found])
