"""Collapse time: share the links out among lanes.

Greedy fills come first, each told of the cuts that those before it left short. If none meets the
bound, a linear program moves rate among all their routes.
"""

from __future__ import annotations

import numpy as np
from scipy import sparse

from timeweave.plan.gather.cuts import FlowGraph
from timeweave.plan.gather.fabric import Fabric, expand
from timeweave.plan.gather.fill import Scarce, Wants, fill_lanes
from timeweave.plan.gather.lanes import HostCuts, Lanes
from timeweave.plan.gather.network import Network
from timeweave.plan.options import Options

# A cut's margin is its rate over its need, and its need is what the bound asks of it.
NEAR = 4.0  # a cut whose links have more margin than this is not tracked at first
TIGHT = 1.33  # a cut whose links have less is served before others, and never wasted
EASY = 1.5  # lanes that leave a cut less, where the links have more, are filled again
HEADROOM = 2.0  # a cut stops asking for lanes here
WATCHED = (1.02, 1.2, 1.6, 3.0)  # the flood watches cuts up to the last; each can hide the others

CLOSE_ENOUGH = 1.001  # lanes this near the bound end the search
PASSABLE = 2.0  # and so do these, when it is out of time
FIRST_OF_ALL = 3.0  # a lead above any that tightness gives
MOST_FILLS = 4
MOST_CUTTING_ROUNDS = 12
MOST_ROUTES_FOR_SIMPLEX = 6_000  # beyond them an interior point is several times faster
ROUTES_OVER_ALL_ROUNDS = 40_000  # bounds the time in linear programs, whatever the machine's speed


def _lead(margin: np.ndarray) -> np.ndarray:
    """From 1 for a cut with nothing to spare, down to 0 for one that is not tight."""
    return np.clip((TIGHT - margin) / (TIGHT - 1), 0, 1)


class LaneDesigner:
    def __init__(self, network: Network, fabric: Fabric) -> None:
        graph = FlowGraph.physical(network)
        self.network, self.fabric, self.ideal_s = network, fabric, graph.tightest()[0]
        sides = graph.near_cuts(self.ideal_s / NEAR)
        margin = self.ideal_s / np.array([graph.seconds(side) for side in sides])
        loosest_first = np.argsort(-margin, kind="stable")
        sides, margin = sides[loosest_first], margin[loosest_first]
        cut_of = np.full(len(network.rate), -1)
        for cut in np.flatnonzero(margin < TIGHT):
            cut_of[graph.entering(sides[cut])[: len(cut_of)]] = cut
        self.scarce = Scarce(np.ascontiguousarray(sides[:, : network.node_count]), cut_of)

        hosts = np.flatnonzero(network.active)
        alone = hosts[:, None] == np.arange(network.host_count)
        singles, groups = (
            HostCuts(~alone & network.active, alone),
            HostCuts.of(network, graph, sides),
        )
        rate_in = np.bincount(network.head, network.rate, network.node_count)[hosts]
        single_lead = np.where(network.in_job[hosts], _lead(rate_in / self._need(singles)), -0.5)
        self.cuts = singles + groups[groups.size > 1]
        self.lead = np.concatenate([single_lead, 1.5 * _lead(margin[groups.size > 1])])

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
                self._learn(tried[-1], good_s, lead=0.5)
            if best.seconds <= good_s and (seed or not uneasy):
                return best
        pool = {route: 0.0 for lanes in tried for route in lanes.routes.links}
        pool.update(zip(best.routes.links, best.rate.tolist(), strict=True))
        return self._balance(Lanes.of(self.network, pool), best, options) if pool else best

    def watched(self, lanes: Lanes) -> HostCuts:
        """The groups of hosts that can least afford to take a chunk twice, tightest first."""
        for most in WATCHED:
            self._learn(lanes, lanes.seconds / most)
        cuts = self.cuts[self.cuts.size > 1]
        supply = cuts.entered_by(lanes.routes.source, lanes.routes.target) @ lanes.rate
        margin = supply / self._need(cuts) * lanes.seconds / self.ideal_s
        order = np.argsort(margin, kind="stable")
        return cuts[order[margin[order] < WATCHED[-1]]]

    def _need(self, cuts: HostCuts) -> np.ndarray:
        return cuts.sources @ self.network.shard / self.ideal_s

    def _learn(self, lanes: Lanes, within_s: float, lead: float = 0) -> bool:
        """Track the cuts that these lanes leave short. Returns whether any was new."""
        short = HostCuts.of(self.network, lanes.graph, lanes.graph.short_cuts(within_s))
        new = short.unknown_to(self.cuts)
        self.cuts += new
        self.lead = np.concatenate([self.lead, np.full(len(new.size), lead)])
        return len(new.size) > 0

    def _wants(self, density: int, urgency: float) -> Wants:
        """The cuts, and then a way out of each.

        The bound asks little of a way out, but a chunk that crawls through one holds up the end.
        A host that must not relay has only its own shard to offer, so it gets one thin lane.
        """
        relays, cuts, need = self.network.relays, self.cuts, self._need(self.cuts)
        holders = cuts[cuts.targets @ self.network.shard > 0]
        exits = HostCuts(holders.targets, holders.sources & relays)
        exit_need, relaying = self._need(exits), exits.sources @ relays
        thin = np.maximum(2 * exit_need, np.minimum(8 * exit_need, need.max() / 4))
        exit_rate = np.where(relaying, need.max() / max(density, 4), thin)
        # Most single hosts get a way out by being drawn on, so they ask late.
        exit_lead = np.where(relaying & (holders.size == 1), -0.5, FIRST_OF_ALL)
        both = cuts + exits
        return Wants(
            sources=both.sources & (relays | ~(both.sources @ relays)[:, None]),
            targets=both.targets,
            need=np.concatenate([need, exit_rate]),
            quantum=np.concatenate([need / density, exit_rate]),
            ceiling=np.concatenate([np.full(len(need), HEADROOM), np.full(len(exit_rate), 0.7)]),
            lead=np.concatenate([self.lead * urgency, exit_lead]),
        )

    def _fill(self, seed: int, density: int) -> Lanes:
        # Where the bound is out of reach, cuts that are served last can starve, so leads shrink.
        wants = self._wants(density, urgency=1 if seed < MOST_FILLS // 2 else 0.1)
        fabric, active = self.fabric, self.network.active
        cables = fabric.cables
        cables = cables[active[fabric.tail[cables]] & active[fabric.head[cables]]]
        rates: dict[tuple[int, ...], float] = {
            (cable,): fabric.rate[cable] for cable in cables.tolist()
        }
        asking = HostCuts(wants.sources, wants.targets)
        supply = asking.entered_by(fabric.tail[cables], fabric.head[cables]) @ fabric.rate[cables]
        lanes = np.array(fill_lanes(fabric, wants, self.scarce, supply, seed)).reshape(-1, 4)
        for route, rate in zip(expand(fabric, lanes[:, :3]), lanes[:, 3], strict=True):
            rates[route] = rates.get(route, 0) + rate
        return Lanes.of(self.network, rates).widened()

    def _balance(self, pool: Lanes, best: Lanes, options: Options) -> Lanes:
        """Solve for the tracked cuts, track those that the answer leaves short, and repeat."""
        routes = pool.routes
        for _ in range(min(MOST_CUTTING_ROUNDS, ROUTES_OVER_ALL_ROUNDS // len(pool.rate))):
            if options.expired():
                break
            cuts = self.cuts[self.cuts.targets @ self.network.in_job]
            need = self._need(cuts)
            enters = cuts.entered_by(routes.source, routes.target)
            rate, share = _best_rates(pool, enters, need, options.left_s())
            kept = np.flatnonzero(rate > need.min() * 1e-4)
            lanes = Lanes.of(self.network, {routes.links[i]: rate[i] for i in kept}).widened()
            best = lanes if lanes.seconds < best.seconds else best
            if not self._learn(lanes, self.ideal_s / max(share, 1e-9) * CLOSE_ENOUGH**0.5):
                break
        return best


def _best_rates(
    start: Lanes, enters: sparse.csr_array, need: np.ndarray, limit_s: float
) -> tuple[np.ndarray, float]:
    """Rates that give every cut the largest share of its need, and that share (at most 1).

    A lane's rate is its starting rate, plus a rise, less a fall. Both cost a little, so that the
    answer stays an expander where a bare optimum would be a few rings.
    """
    from scipy.optimize import linprog  # slow to import, and most plans never need it

    unit, count, uses = need.max(), len(start.rate), start.routes.uses
    taken = np.unique(uses.indices)
    load = sparse.diags_array(unit / start.routes.network.rate[taken]) @ uses.T[taken]
    supply = sparse.diags_array(unit / need) @ enters
    rows = sparse.block_array([[load, -load, None], [-supply, supply, np.ones((len(need), 1))]])
    limits = np.concatenate([1 - load @ start.rate / unit, supply @ start.rate / unit])
    cost = np.concatenate([np.where(start.rate > 0, 1.0, 4.0), np.ones(count), [-1000.0 * count]])
    upper = np.concatenate([np.full(count, np.inf), start.rate / unit, [1]])
    bounds = np.stack([np.zeros_like(upper), upper], axis=1)
    method = "highs" if count <= MOST_ROUTES_FOR_SIMPLEX else "highs-ipm"
    result = linprog(
        cost, rows, limits, bounds=bounds, method=method, options={"time_limit": limit_s}
    )
    if result.x is None:
        return start.rate, 1.0
    return start.rate + unit * (result.x[:count] - result.x[count:-1]), result.x[-1]
