"""Collapse time: share the links out among lanes, which are routes with fixed rates.

Lanes replace the switches by a sparse graph between hosts. They are good when every cut of that
graph still has the rate that the bound asks of it, and a maximum flow tells whether it does.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from timeweave.plan.gather.cuts import FlowGraph
from timeweave.plan.gather.draft import Routes
from timeweave.plan.gather.fabric import Fabric, expand
from timeweave.plan.gather.fill import Scarce, Wants, fill_lanes
from timeweave.plan.gather.network import Network
from timeweave.plan.options import Options

HEADROOM = 2.0  # a cut stops asking for lanes at this many times its need
NEAR = 4.0  # a cut is tracked unless its links carry this many times its need
TIGHT = 0.75  # a cut that needs this share of its links is served first, and never wasted
CLOSE_ENOUGH = 1.001
PASSABLE = 2.0  # when out of time
MOST_FILLS = 4
EASY = 1.5
WATCHED_MARGINS = (1.02, 1.2, 1.6, 3.0)  # a cut is watched unless it has the last times its need
WIDENING_ROUNDS = 12
MOST_CUTTING_ROUNDS = 12


@dataclass(frozen=True, eq=False)
class Lanes:
    routes: Routes
    rate: np.ndarray

    @classmethod
    def of(cls, network: Network, rates: dict[tuple[int, ...], float]) -> Lanes:
        return cls(Routes(network, list(rates)), np.array(list(rates.values())))

    @cached_property
    def graph(self) -> FlowGraph:
        return FlowGraph.of(self.routes.network, self.routes.source, self.routes.target, self.rate)

    @cached_property
    def seconds(self) -> float:
        """How long a fluid would take on these lanes."""
        return self.graph.tightest()[0]

    def widened(self) -> Lanes:
        """Every lane grown, in proportion, until some link of its route is full."""
        uses, least, capacity = self.routes.uses, self.routes.least, self.routes.network.rate
        # A solver's tolerance can leave a link a hair over its rate.
        rate = self.rate * np.minimum(least(capacity / np.maximum(self.rate @ uses, 1e-9)), 1)
        for _ in range(WIDENING_ROUNDS):
            spare = np.maximum(capacity - rate @ uses, 0)
            growing = rate * least(spare > capacity * 1e-6)
            rate = rate + growing * least(spare / np.maximum(growing @ uses, 1e-9))
        return replace(self, rate=rate)


@dataclass(frozen=True, eq=False)
class HostCuts:
    """Cuts as lanes see them: by the hosts that send into each, and the hosts inside it."""

    sources: np.ndarray
    targets: np.ndarray

    def __add__(self, other: HostCuts) -> HostCuts:
        return HostCuts(
            np.concatenate([self.sources, other.sources]),
            np.concatenate([self.targets, other.targets]),
        )

    def __getitem__(self, rows: np.ndarray) -> HostCuts:
        return HostCuts(self.sources[rows], self.targets[rows])

    def unknown_to(self, known: HostCuts) -> HostCuts:
        """Those that are not among the known ones, each once."""
        both = known + self
        rows = np.packbits(np.concatenate([both.sources, both.targets], axis=1), axis=1)
        first: dict[bytes, int] = {}
        for index, row in enumerate(rows):
            first.setdefault(row.tobytes(), index)
        return both[np.array([i for i in first.values() if i >= len(known.sources)], np.int64)]

    def entered_by(self, source: np.ndarray, target: np.ndarray) -> sparse.csr_array:
        """Cuts by lanes, with a one where the lane enters the cut."""
        inside = sparse.csc_array(self.targets)[:, target].tocoo()
        enters = self.sources[inside.row, source[inside.col]]
        entries = (np.ones(enters.sum()), (inside.row[enters], inside.col[enters]))
        return sparse.csr_array(entries, inside.shape)


class LaneDesigner:
    """Greedy fills, each told of the cuts that the last left short, then a linear program."""

    def __init__(self, network: Network, fabric: Fabric) -> None:
        graph = FlowGraph.physical(network)
        ideal_s = graph.tightest()[0]
        self.network, self.fabric, self.ideal_s = network, fabric, ideal_s
        sides = graph.near_cuts(ideal_s / NEAR)
        tightness = np.array([graph.seconds(side) for side in sides]) / ideal_s
        order = np.argsort(tightness, kind="stable")
        sides, tightness = sides[order], tightness[order]
        cut_of = np.full(len(network.rate), -1)
        for cut in np.flatnonzero(tightness > TIGHT):
            cut_of[graph.entering(sides[cut])[: len(cut_of)]] = cut
        self.scarce = Scarce(np.ascontiguousarray(sides[:, : network.node_count]), cut_of)

        active = network.in_job | network.relays
        cuts = self._host_cuts(graph, sides)
        shared = cuts.targets.sum(axis=1) > 1
        self.shared = cuts[shared]
        alone = np.eye(network.host_count, dtype=bool)[active]
        self.singles = HostCuts(~alone & active, alone)
        rate_in = np.bincount(network.head, network.rate, network.node_count)
        need = (network.shard.sum() - network.shard[active]) / ideal_s
        single_tightness = need / np.maximum(rate_in[: network.host_count][active], 1e-9)
        self.lead = np.concatenate([
            np.where(network.in_job[active], self._lead(single_tightness), -0.5),
            1.5 * self._lead(tightness[shared]),
        ])  # fmt: skip

    @staticmethod
    def _lead(tightness: np.ndarray) -> np.ndarray:
        return np.clip((tightness - TIGHT) / (1 - TIGHT), 0, 1)

    def design(self, options: Options, density: int) -> Lanes:
        """The best lanes found, with about `density` of them to meet a cut's need.

        Their `seconds` is infinite if they do not join all the members.
        """
        good_s = self.ideal_s * CLOSE_ENOUGH
        tried: list[Lanes] = []
        for seed in range(MOST_FILLS):
            tried.append(self._fill(seed, density))
            best = min(reversed(tried), key=lambda lanes: max(lanes.seconds, good_s))
            if options.expired() and best.seconds <= self.ideal_s * PASSABLE:
                return best
            # A cut that the links leave roomy should not be tight by chance: chunks queue there.
            uneasy = self._learn(tried[-1], self.ideal_s / EASY)
            if tried[-1].seconds > good_s:
                self._learn(tried[-1], good_s)
            if best.seconds <= good_s and (seed or not uneasy):
                return best
        pool = {route: 0.0 for lanes in tried for route in lanes.routes.links}
        if pool and not options.expired():
            pool.update(zip(best.routes.links, best.rate.tolist(), strict=True))
            best = min(best, self._balance(pool, options), key=lambda lanes: lanes.seconds)
        return best

    def watched(self, lanes: Lanes) -> HostCuts:
        """The cuts round several hosts that can least afford to take a chunk twice, tightest first."""
        for margin in WATCHED_MARGINS:
            self._learn(lanes, lanes.seconds / margin)
        cuts = self.shared[self.shared.targets.sum(axis=1) > 1]
        supply = cuts.entered_by(lanes.routes.source, lanes.routes.target) @ lanes.rate
        margin = supply * lanes.seconds / (cuts.sources @ self.network.shard)
        order = np.argsort(margin, kind="stable")
        return cuts[order[margin[order] < WATCHED_MARGINS[-1]]]

    def _learn(self, lanes: Lanes, within_s: float) -> bool:
        """Track the cuts that these lanes leave short. Returns whether any was new."""
        cuts = self._host_cuts(lanes.graph, lanes.graph.short_cuts(within_s))
        new = cuts.unknown_to(self.singles + self.shared)
        self.shared += new
        self.lead = np.concatenate(
            [self.lead, np.full(len(new.sources), 0.5 * (within_s > self.ideal_s))]
        )
        return len(new.sources) > 0

    def _host_cuts(self, graph: FlowGraph, sides: np.ndarray) -> HostCuts:
        active = self.network.in_job | self.network.relays
        return HostCuts(~sides[:, graph.sender] & active, sides[:, : len(active)] & active)

    def _wants(self, density: int) -> Wants:
        """The cuts, and a way out of each.

        The bound asks little of a way out, but a chunk that crawls through one holds up the end.
        A host that must not relay has only its own shard to offer, so it gets one thin lane.
        """
        network, cuts = self.network, self.singles + self.shared
        need = cuts.sources @ network.shard / self.ideal_s
        sources = cuts.sources & network.relays
        sources |= cuts.sources & ~sources.any(axis=1, keepdims=True)
        exits = cuts[cuts.targets @ network.shard > 0]
        exit_need = exits.targets @ network.shard / self.ideal_s
        relaying = exits.targets @ network.relays
        exit_rate = np.where(relaying, need.max() / max(density, 4), 0)
        exit_rate = np.where(
            relaying,
            exit_rate,
            np.maximum(2 * exit_need, np.minimum(8 * exit_need, need.max() / 4)),
        )
        lone_relay = relaying & (exits.targets.sum(axis=1) == 1)
        return Wants(
            sources=np.concatenate(
                [sources, exits.targets & (network.relays | ~relaying[:, None])]
            ),
            targets=np.concatenate([cuts.targets, exits.sources & network.relays]),
            need=np.concatenate([need, exit_rate]),
            quantum=np.concatenate([need / density, exit_rate]),
            ceiling=np.concatenate([np.full(len(need), HEADROOM), np.full(len(relaying), 0.7)]),
            lead=np.concatenate([self.lead, np.where(lone_relay, -0.5, 3.0)]),
        )

    def _fill(self, seed: int, density: int) -> Lanes:
        network, fabric, wants = self.network, self.fabric, self._wants(density)
        if seed >= MOST_FILLS // 2:  # if the bound is out of reach, those served last may starve
            wants = wants._replace(lead=np.where(wants.lead < 2, wants.lead / 10, wants.lead))
        active = network.in_job | network.relays
        cables = fabric.cables[
            active[fabric.tail[fabric.cables]] & active[fabric.head[fabric.cables]]
        ]
        entering = HostCuts(wants.sources, wants.targets).entered_by(
            fabric.tail[cables], fabric.head[cables]
        )
        rates = {(cable,): fabric.rate[cable] for cable in cables.tolist()}
        supply = entering @ fabric.rate[cables]
        for up, route_class, down, rate in fill_lanes(fabric, wants, self.scarce, supply, seed):
            route = expand(fabric, up, route_class, down)
            rates[route] = rates.get(route, 0) + rate
        return Lanes.of(network, rates).widened()

    def _balance(self, pool: dict[tuple[int, ...], float], options: Options) -> Lanes:
        """Move the pool's rates as little as will give every cut the most, by cutting planes."""
        start = Lanes.of(self.network, pool)
        for _ in range(MOST_CUTTING_ROUNDS):
            cuts = self.singles[self.singles.targets @ self.network.in_job] + self.shared
            need = cuts.sources @ self.network.shard / self.ideal_s
            rate, share = best_rates(
                start, cuts.entered_by(start.routes.source, start.routes.target), need
            )
            kept = np.flatnonzero(rate > need.min() * 1e-4)
            lanes = Lanes.of(self.network, {start.routes.links[i]: rate[i] for i in kept}).widened()
            within_s = self.ideal_s / max(share, 1e-9) * CLOSE_ENOUGH**0.5
            if options.expired() or not self._learn(lanes, within_s):
                break
        return lanes


def best_rates(
    start: Lanes, enters: sparse.csr_array, need: np.ndarray
) -> tuple[np.ndarray, float]:
    """Rates that give every cut the largest share of its need, and that share (at most 1).

    A lane's rate is its starting rate, plus a rise, less a fall. Both cost a little, so that the
    answer stays an expander where a bare optimum would be a few rings.
    """
    from scipy.optimize import linprog  # slow to import, and most plans never need it

    unit, count = need.max(), len(start.rate)
    taken = np.flatnonzero(np.diff(start.routes.uses.tocsc().indptr))
    load = sparse.diags_array(unit / start.routes.network.rate[taken]) @ start.routes.uses.T[taken]
    supply = sparse.diags_array(unit / need) @ enters
    rows = sparse.block_array([[load, -load, None], [-supply, supply, np.ones((len(need), 1))]])
    limits = np.concatenate([1 - load @ start.rate / unit, supply @ start.rate / unit])
    cost = np.concatenate([np.where(start.rate > 0, 1.0, 4.0), np.ones(count), [-1000.0 * count]])
    upper = np.concatenate([np.full(count, np.inf), start.rate / unit, [1]])
    result = linprog(cost, rows, limits, bounds=np.stack([np.zeros_like(upper), upper], axis=1))
    if result.x is None:
        return start.rate, 1.0
    return start.rate + unit * (result.x[:count] - result.x[count:-1]), result.x[-1]
