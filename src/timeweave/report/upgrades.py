"""Which repair or upgrade would help most. Each is tried on a copy of the topology."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from statistics import median_low

import numpy as np

from timeweave.machine import cores
from timeweave.model.share import Amounts, Share
from timeweave.model.topology import BYTES_PER_S_PER_GBPS, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api

SLOW = 0.9  # of its neighbours' rate
WORTHWHILE = 0.002  # of the bound; smaller gains are within the accuracy of the bound itself
SINGLE_CABLES = 3
REPAIR = "Repair"


@dataclass(frozen=True)
class Upgrade:
    action: str
    cables: int
    bound_s: float
    saving: float  # as a share of today's bound
    finish_s: float | None = None  # of a verified schedule for the changed topology


def cable_name(topology: Topology, cable: int) -> str:
    link = topology.links[cable]
    return f"{link.tail} - {link.head}"


def healthy_rates(topology: Topology) -> np.ndarray:
    """Each link's rate, raised to that of the like links at its two ends where it is well below.

    Links are alike at a node if they run the same way and lead to the same kind of node.
    """
    if isinstance(topology, Share):
        return topology.rate * _growth(topology.whole, healthy_rates(topology.whole))
    hosts, rate = len(topology.hosts), topology.rate
    live = np.flatnonzero(rate).tolist()
    ends = [
        ((near, "out", far < hosts), (far, "in", near < hosts))
        for near, far in zip(topology.tail.tolist(), topology.head.tolist(), strict=True)
    ]
    alike = defaultdict(list)
    for link in live:
        for end in ends[link]:
            alike[end].append(rate[link])
    usual = {
        end: median_low(rates) if len(rates) > 2 else max(rates)
        for end, rates in alike.items()
        if len(rates) > 1
    }
    healthy = rate.copy()
    for link in live:
        expected = min((usual[end] for end in ends[link] if end in usual), default=0)
        if rate[link] < SLOW * expected:
            healthy[link] = expected
    return healthy


def _growth(topology: Topology, rate: np.ndarray) -> np.ndarray:
    return np.divide(rate, topology.rate, out=np.ones(len(rate)), where=topology.rate > 0)


def _changes(topology: Topology, weight: np.ndarray) -> Iterator[tuple[str, np.ndarray]]:
    """What to try, with the rates after it. `weight` is each link's part in the bottleneck."""
    rate, healthy = topology.rate, healthy_rates(topology)
    cable_of = np.arange(len(rate)) // 2

    def changed(cables: np.ndarray, to: np.ndarray) -> np.ndarray:
        return np.where(np.isin(cable_of, cables), to, rate)

    def most_first(worth: np.ndarray) -> np.ndarray:
        by_cable = np.bincount(cable_of, worth)
        return np.argsort(-by_cable, kind="stable")[: np.count_nonzero(by_cable > 0)]

    def rates(cable: int, after: np.ndarray) -> str:
        link = 2 * cable + int(after[2 * cable] == rate[2 * cable])
        before_gbps, after_gbps = np.array([rate[link], after[link]]) / BYTES_PER_S_PER_GBPS
        return f"{cable_name(topology, cable)} from {before_gbps:.4g} to {after_gbps:.4g} Gb/s"

    slow, limiting = most_first(healthy - rate), most_first(weight * rate)
    slow_and_limiting = most_first(weight * (healthy - rate))
    for cable in slow_and_limiting[:SINGLE_CABLES]:
        yield f"{REPAIR} {rates(cable, healthy)}", changed(cable, healthy)
    yield f"{REPAIR} the slow cables of the bottleneck", changed(slow_and_limiting, healthy)
    yield f"{REPAIR} every slow cable", changed(slow, healthy)
    for cable in np.setdiff1d(limiting[:1], slow):
        yield f"Double {rates(cable, 2 * rate)}", changed(cable, 2 * rate)
    yield "Double the cables of the bottleneck", changed(limiting, 2 * rate)
    trunk = np.minimum(topology.tail, topology.head) >= len(topology.hosts)
    yield "Double every cable between switches", np.where(trunk, 2 * rate, rate)
    yield "Double every host's ports", np.where(trunk, rate, 2 * rate)


def rank_changes(
    topology: Topology, weight: np.ndarray, bound_s: Callable[[Topology], float]
) -> list[tuple[Upgrade, Topology]]:
    """The changes that lower the bound, repairs before upgrades, by saving for each cable."""
    distinct = {topology.rate.tobytes(): ("", topology.rate)}
    for action, rate in _changes(topology, weight):
        distinct.setdefault(rate.tobytes(), (action, rate))
    after = [topology.with_rates(rate) for _, rate in distinct.values()]
    with ThreadPoolExecutor(min(4, cores())) as pool:
        bounds_s = list(pool.map(bound_s, after))
    found = []
    for (action, rate), changed, new_s in zip(distinct.values(), after, bounds_s, strict=True):
        cables = int((rate != topology.rate).reshape(-1, 2).any(axis=1).sum())
        if (saving := 1 - new_s / bounds_s[0]) > WORTHWHILE:
            found.append((Upgrade(action, cables, new_s, saving), changed))
    return sorted(
        found, key=lambda f: (not f[0].action.startswith(REPAIR), -f[0].saving / f[0].cables)
    )


def rank_upgrades(workload: Workload, weight: np.ndarray) -> list[Upgrade]:
    """As `rank_changes`. The first, and the one that saves most, are also planned in full.

    A group that has a share keeps its part of each link. Only its whole job could be replanned.
    """
    if isinstance(share := workload.topology, Share):

        def shared_bound_s(changed: Topology) -> float:
            rates = Amounts.of(share.rate * _growth(share.whole, changed.rate))
            return api.bound_s(replace(workload, topology=Share.of(changed, rates, share.rooms)))

        return [upgrade for upgrade, _ in rank_changes(share.whole, weight, shared_bound_s)]
    found = rank_changes(
        workload.topology, weight, lambda changed: api.bound_s(replace(workload, topology=changed))
    )
    upgrades = [upgrade for upgrade, _ in found]
    headline = (*upgrades[:1], max(upgrades, key=lambda upgrade: upgrade.saving, default=None))
    return [
        replace(each, finish_s=api.plan(replace(workload, topology=changed))[1].finish_s)
        if each in headline
        else each
        for each, changed in found
    ]
