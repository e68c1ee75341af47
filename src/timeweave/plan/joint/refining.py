"""Lets the links' prices choose the trees and the relays too, not only the routes.

The shapes of `trees` suit the cuts around hosts, racks and pods. This goes on from them where
something else is the limit, such as one cable of a dragonfly, or where a pair has no route.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.graph import NO_LINK
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import relay_room
from timeweave.plan.joint import tuning
from timeweave.plan.joint.balance import (
    PATH,
    UP,
    Flow,
    Pairs,
    Prices,
    heritage_of,
    inherit,
    lay,
    level,
    on_hot_links,
    prices_of,
)
from timeweave.plan.joint.detours import Relays, offer_detours, relays_for
from timeweave.plan.joint.grafts import Forest, regraft
from timeweave.plan.joint.guests import invite
from timeweave.plan.joint.pipelines import Pipeline, Strands
from timeweave.plan.joint.proofs import Proof
from timeweave.plan.joint.trees import Trees
from timeweave.plan.joint.ways import lacking, offered_ways
from timeweave.plan.options import Options
from timeweave.plan.ragged import offsets_of


def ratios_for(workloads: Sequence[Workload]) -> tuple[float, float]:
    """The ratio from which refining is worth its time, and the one at which it stops."""
    is_small = sum(len(each.hosts) ** 2 for each in workloads) <= tuning.FEW_PAIRS
    return tuning.SMALL_REFINED if is_small else tuning.REFINED


class Refinery:
    """The flow of all calls, with every pair of a group's hosts in it."""

    def __init__(
        self, calls: list[Trees], previous: Sequence[Schedule], proof: Proof, options: Options
    ) -> None:
        """The pairs start on the routes of `previous`. Raises InputError if one has no path."""
        self._calls, self._proof, self._options = calls, proof, options
        self._shared, self._aim_s = calls[0].workload, proof.bound_s
        self._rng, self._work = np.random.default_rng(0), 0
        self._goal = ratios_for([it.workload for it in calls])[1]
        columns = list(zip(*map(_pairs_of, calls), strict=True))
        self._firsts = offsets_of(np.array(list(map(len, columns[0]))))
        source, target, grain_bytes, grains = map(np.concatenate, columns)
        self._pairs = Pairs(grain_bytes, grains, np.ones_like(grains), grains < 0)
        self._call = np.repeat(np.arange(len(calls)), np.diff(self._firsts))
        self._able = np.array(
            [it.workload.may_relay & (relay_room(it.workload) > 0) for it in calls]
        )
        self._forest = _forest_of(calls, self._firsts, self._able)
        self._summed = np.array([it.workload.collective == "reduce-scatter" for it in calls])
        self._seated = np.full(self._forest.passes_on.shape, -1)
        for row, trees, count in zip(self._seated, calls, self._forest.members, strict=True):
            row[:count] = trees.workload.hosts[:count]
        self._ways = offered_ways(self._shared, source, target)
        self._relays: Relays | None = None
        rate, slots = self._shared.rate, (len(grains), tuning.SLOTS)
        self._per_byte = np.append(1 / np.where(rate > 0, rate * self._aim_s, np.inf), 0)
        routes = np.full((*slots, PATH + self._ways.paths.shape[1]), NO_LINK, np.int32)
        self._flow = Flow(routes, np.zeros(slots, np.int32), np.zeros(len(rate) + 1))
        for number, before in enumerate(previous):
            own = slice(*self._firsts[number : number + 2])
            heritage = heritage_of(
                before, calls[number].workload, source[own], target[own], own.start
            )
            inherit(heritage, self._pairs, self._flow, self._per_byte)
        self._lacking = lacking(self._ways) & (source != target)
        routed = np.flatnonzero(~self._lacking & (grains > 0))
        lay(self._ways, self._pairs, self._flow, self._prices(tuning.FIRST_SHARPNESS), routed)
        self._limit_hops()
        if self._lacking.any():
            self._lay_through_relays()

    def rounds(self) -> Iterator[list[Pipeline]]:
        """The calls after each round. Relays come in only if other trees are not enough."""
        if self._relays or self._forest.hosts.any():
            self._descend()
            yield list(self._pipelines())
        for _ in range(tuning.ROUNDS):
            if self._is_done() or self._work > tuning.MOST_WORK / 2 or not self._admit_relays():
                break
            self._descend()
            yield list(self._pipelines())

    def _pipelines(self) -> Iterator[Pipeline]:
        for number, trees in enumerate(self._calls):
            own = slice(*self._firsts[number : number + 2])
            rows = self._flow.routes[own], self._flow.grains[own]
            yield Pipeline(trees.workload, _strands_of(trees, self._forest, number), *rows)

    @property
    def _time_s(self) -> float:
        return float(self._flow.fill.max() * self._aim_s)

    def _is_done(self) -> bool:
        is_near = self._time_s <= self._goal * self._proof.bound_s
        return is_near or self._work > tuning.MOST_WORK or self._options.expired()

    def _prices(self, sharpness: float) -> Prices:
        hot = self._flow.fill.max() * (1 - tuning.HOT_EXPONENT / sharpness)
        return prices_of(self._flow.fill, self._per_byte, sharpness, float(hot))

    def _descend(self) -> None:
        """One round, from soft prices to sharp ones. Their mean then makes a certificate."""
        mean, tops, sharpness = np.zeros(len(self._per_byte)), [], tuning.FIRST_SHARPNESS
        for turn in range(tuning.REFINING_PASSES):
            if self._is_done():
                break
            self._options.progress("trees and relays", turn / tuning.REFINING_PASSES)
            prices = self._pass(sharpness, turn)
            mean += tuning.PRICE_MEMORY * (
                prices.price / (prices.price[:-1] @ self._shared.rate) - mean
            )
            tops.append(self._time_s)
            if sharpness == tuning.MOST_SHARPNESS and tops[-1] > (1 - tuning.STALLED) * tops[-6]:
                break
            if tops[-1] > (1 - tuning.STILL_FALLING / sharpness) * tops[-2:][0]:
                sharpness = min(sharpness * tuning.SLOW_SHARPENING, tuning.MOST_SHARPNESS)
        if tops:
            enough_s = self._time_s / self._goal
            self._proof.try_fills(self._flow.fill[:-1] / self._flow.fill.max(), enough_s)
            self._proof.try_prices(mean[:-1], enough_s)

    def _pass(self, sharpness: float, turn: int) -> Prices:
        flow, prices = self._flow, self._prices(sharpness)
        hot = self._rng.permutation(on_hot_links(flow, prices.hot))
        calls = self._rng.permutation(np.unique(self._call[hot]))
        if self._relays:
            idle = np.flatnonzero(self._lacking & ~flow.grains.any(axis=1))
            sought = np.append(hot, idle[self._rng.random(len(idle)) < tuning.IDLE_SEARCHES])
            most, seed = tuning.SEARCH_WORK, int(self._rng.integers(2**31))
            self._work += 8 * offer_detours(
                self._relays, self._pairs, flow, prices, sought, most, seed
            )
            invite(self._forest, self._seated, self._summed, self._relays, flow, calls, seed)
        self._work += regraft(self._forest, self._ways, self._pairs, flow, prices, calls, turn)
        hot = self._rng.permutation(on_hot_links(flow, prices.hot))
        level(self._ways, self._pairs, flow, prices, hot, turn)
        self._work += 64 * len(hot) + 8 * len(self._call)
        return prices

    def _limit_hops(self) -> None:
        """Each hop of a tree adds its latency to the whole step."""
        latency_ps = np.append(self._shared.topology.latency_ps, 0)[self._flow.routes[:, 0]]
        flight_s = max(latency_ps.sum(axis=1).max(), 1) / PS_PER_S
        hops = np.clip(tuning.LATENCY_PART * self._aim_s / flight_s, *tuning.GRAFTED_HOPS)
        self._forest.most_hops[:] = hops

    def _admit_relays(self) -> bool:
        if self._relays is None:
            ends = self._ways.ports.source, self._ways.ports.target
            self._relays = relays_for(self._shared, *ends, self._able, self._call)
            self._ways = self._relays.ways
            self._widen(tuning.DETOUR_ROUTES * (PATH + self._ways.paths.shape[1]))
        return bool(self._able.any())

    def _widen(self, links: int) -> None:
        routes = self._flow.routes
        cells = routes.size // routes.shape[2] * links
        require(cells <= tuning.MOST_PATH_CELLS, "the groups are too wide for such long paths")
        more = (0, 0), (0, 0), (0, max(links - routes.shape[2], 0))
        self._flow = self._flow._replace(routes=np.pad(routes, more, constant_values=NO_LINK))

    def _lay_through_relays(self) -> None:
        self._admit_relays()
        assert self._relays
        topology, ports = self._shared.topology, self._ways.ports
        needy = np.unique(self._call[self._lacking])
        self._forest.most_hops[needy] = self._forest.hosts[needy]
        left = self._rng.permutation(np.flatnonzero(self._lacking & (self._pairs.grains > 0)))
        while len(left):
            prices, width = self._prices(1.0), self._flow.routes.shape[2]
            offer_detours(self._relays, self._pairs, self._flow, prices, left, 2**62, 0)
            left = left[self._flow.routes[left, 0, UP] == NO_LINK]
            if len(left) and width > len(topology.head):
                ends = (topology.names[end[left[0]]] for end in (ports.source, ports.target))
                raise InputError(f"no relay with room leads from {' to '.join(ends)}")
            longest = int((self._flow.routes[:, 0] != NO_LINK).sum(axis=1).max())
            self._widen(2 * width if len(left) else longest + longest // 2 + 2)


def _seats(trees: Trees) -> int:
    members = len(trees.workload.hosts)
    guests = min(int(np.clip(members // 2, *tuning.GUESTS)), len(trees.workload.in_job) - members)
    return (members + guests) * bool(trees.branches)


def _shard_grains(trees: Trees) -> np.ndarray:
    """All of a call's grains count as equal, so a shorter shard has fewer."""
    shard = trees.stream_bytes
    return np.ceil(shard / shard.max() * trees.grains).astype(np.int64)


def _pairs_of(trees: Trees) -> tuple[np.ndarray, ...]:
    """Their sources, targets, bytes a grain, and grains."""
    if trees.branches is None:
        grains = np.full(len(trees.pair_source), tuning.GRAINS)
        return trees.pair_source, trees.pair_target, trees.stream_bytes / grains, grains
    hosts, (parent, depth) = np.array(trees.workload.hosts), trees.branches
    count, (root, host) = _seats(trees), depth.nonzero()
    grains = np.bincount(host * count + parent[root, host], _shard_grains(trees)[root], count**2)
    ends = np.full((2, count, count), hosts[0])  # a pair with one end for both is not in use
    ends[:, : len(hosts), : len(hosts)] = np.meshgrid(hosts, hosts)
    ends = ends[::-1] if trees.workload.collective == "reduce-scatter" else ends
    return (
        *ends.reshape(2, -1),
        np.full(count**2, trees.stream_bytes.max() / trees.grains),
        grains.astype(np.int64),
    )


def _forest_of(calls: list[Trees], first_pair: np.ndarray, able: np.ndarray) -> Forest:
    members = np.array([len(it.workload.hosts) * bool(it.branches) for it in calls])
    hosts = np.array(list(map(_seats, calls)))
    firsts = offsets_of(members * tuning.STRANDS), offsets_of(members * hosts * tuning.STRANDS)
    grains, parent = np.zeros(firsts[0][-1], np.int64), np.full(firsts[1][-1], -1, np.int16)
    most_hops = np.zeros(len(calls), np.int64)
    passes_on = np.ones((len(calls), hosts.max()), bool)
    forest = Forest(members, hosts, first_pair, *firsts, most_hops, passes_on, grains, parent)
    for number, (trees, count) in enumerate(zip(calls, members, strict=True)):
        if trees.branches:
            grains, parent = _of_call(forest, number)
            grains[:, 0], parent[:, 0, :count] = _shard_grains(trees), trees.branches[0]
            passes_on[number, :count] = able[number, list(trees.workload.hosts)]
    return forest


def _of_call(forest: Forest, number: int) -> tuple[np.ndarray, np.ndarray]:
    """Views of its strands' grains and parents."""
    shape, bounds = (forest.members[number], tuning.STRANDS), slice(number, number + 2)
    grains = forest.grains[slice(*forest.first_strand[bounds])].reshape(shape)
    return grains, forest.parent[slice(*forest.first_parent[bounds])].reshape(*shape, -1)


def _strands_of(trees: Trees, forest: Forest, number: int) -> Strands:
    streams = trees.stream_origin, trees.stream_target, trees.stream_bytes
    if not (count := forest.hosts[number]):
        grains = np.full(len(trees.pair_source), tuning.GRAINS)
        return Strands(*streams, grains, 0 * grains, grains, np.arange(len(grains))[:, None])
    grains, parent = _of_call(forest, number)
    root, _ = chosen = grains.nonzero()
    parent, host = parent[chosen].astype(np.int64), np.arange(count)
    top, hops = np.where(parent < 0, root[:, None], host), count * (parent < 0)
    while (below := top != root[:, None]).any():
        top, hops = np.take_along_axis(parent, top, 1), hops + below
    pairs = np.where(parent < 0, count**2, host * count + parent)
    pairs = np.take_along_axis(pairs, np.argsort(hops, kind="stable")[:, 1:], 1)
    origin, target, size = (column[root] for column in streams)
    before = (grains.cumsum(axis=1) - grains)[chosen]
    return Strands(origin, target, size, grains.sum(axis=1)[root], before, grains[chosen], pairs)
