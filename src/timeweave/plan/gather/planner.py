"""Choose the relays, the lanes, the chunks and the epochs, and keep the best schedule found."""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np

from timeweave.errors import InputError
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import empty_schedule, moves_nothing
from timeweave.plan.gather.cuts import FlowGraph, bound_cut
from timeweave.plan.gather.draft import Chunks, Draft
from timeweave.plan.gather.fabric import fabric_of
from timeweave.plan.gather.lanes import LaneDesigner
from timeweave.plan.gather.layers import plan_layers
from timeweave.plan.gather.network import Network
from timeweave.plan.gather.relays import with_few_outsiders, with_room
from timeweave.plan.gather.timing import NEVER, Flooder
from timeweave.plan.options import Options

MOST_SENDS = 2**25  # a workload that needs more is refused
USUAL_SENDS = 2**21  # the planner chooses no more, unless one chunk a shard or a buffer forces it
USUAL_CHUNKS = 2**13
CHEAP_SENDS = 2**15  # below this, finer chunks are tried even if the last were no better
CHUNKS_IN_A_BUFFER = 32
CHUNKS_IN_AN_EPOCH = 32
DENSITIES = (4, 16, 1)  # lanes to meet a cut's need: more make shallower trees, fewer use less room
POOR = 1.1  # a schedule this far from the bound makes it worth trying other means
MOST_HOSTS_FOR_RIVALS = 512


def plan_gather(workload: Workload, options: Options) -> Schedule:
    """A schedule for an all-gather or a reduce-scatter, as near the bound as the search gets."""
    if moves_nothing(workload):
        return empty_schedule(workload)
    certificate = bound_cut(workload)
    draft = _Search(workload, options).best()
    options.progress("trees", 1.0)
    return draft.schedule(certificate, options.epochs or 0)


def quick_gather(workload: Workload) -> Schedule:
    """What `plan_gather` has when it is out of time from the start: its first valid schedule."""
    return plan_gather(workload, Options(deadline=-np.inf))


class _Search:
    def __init__(self, workload: Workload, options: Options) -> None:
        self.options = options
        network = Network.of(workload)
        self.total_bytes, largest = int(network.shard.sum()), int(network.shard.max())
        self.members = len(workload.hosts)
        if options.chunks:
            finest = -(-largest // options.chunks)
        else:
            usual = -(-self.total_bytes // min(USUAL_CHUNKS, -(-USUAL_SENDS // self.members)))
            finest = min(usual, largest)
        self.network = with_room(network, finest, options.chunks is None)
        self.lean = with_few_outsiders(self.network)
        self.room = int(self.network.room[self.lean.relays].min(initial=self.total_bytes))
        self.finest = min(finest, self.room)
        roomy = self.room // CHUNKS_IN_A_BUFFER if self.room < self.total_bytes else largest
        self.coarsest = max(self.finest, min(largest, roomy))
        self.window = self.room // 2 if self.room < self.total_bytes else self.total_bytes
        self.ideal_s = FlowGraph.physical(self.network).tightest()[0]
        self.fabric = fabric_of(self.network)
        # Where messages cost something, doubling the chunks must gain more, and less is near enough.
        self.price, self.goal = (0.004, 1.015) if network.spacing_ps else (0.0005, 1.004)

    def flooders(self) -> Iterator[Flooder]:
        """Sets of lanes, the most promising first."""
        if self.ideal_s == np.inf or not self.lean.relays.any():
            return
        designer = LaneDesigner(self.lean, self.fabric)
        everyone = self.network.only_relays(self.network.room >= self.room)
        for density in DENSITIES:
            self.options.progress("lanes", 0.0)
            lanes = designer.design(self.options, density)
            if lanes.seconds == np.inf:
                return
            yield Flooder(lanes, designer.watched(lanes))
            if density == DENSITIES[0] and (everyone.relays != self.lean.relays).any():
                generous = LaneDesigner(everyone, self.fabric)
                lanes = generous.design(self.options, density)
                if lanes.seconds < np.inf:
                    yield Flooder(lanes, generous.watched(lanes))

    def best(self) -> Draft:
        """Flood lanes of the usual density; if that ends far from the bound, try other means."""
        self.chunks_of(self.coarsest)  # refuses at once if they are too many
        options, best = self.options, None
        for flooder in self.flooders():
            if options.epochs:
                draft = self.gridded(flooder, options.epochs)
            elif best is None:
                draft = self.refined(flooder)
            else:
                draft = self.windowed(flooder, best.chunks, best.finish_ps)
            best = self.better(best, draft)
            if best is not None and self.settled(best):
                return best
        try:
            rival = plan_layers(self.network, self.fabric, self.layer_chunks(), options.epochs)
        except InputError:
            if best is None:
                raise
            return best
        return self.better(best, rival) or rival

    def settled(self, draft: Draft) -> bool:
        """Whether to look no further. Where latency rules, other planners do better than a search."""
        latency_ps = 8 * int(draft.routes.latency_ps.max()) + self.members * self.network.spacing_ps
        near = draft.finish_ps <= POOR * self.ideal_s * PS_PER_S + latency_ps
        return near or self.options.expired() or self.members > MOST_HOSTS_FOR_RIVALS

    def better(self, best: Draft | None, draft: Draft | None) -> Draft | None:
        drafts = [candidate for candidate in (best, draft) if candidate is not None]
        return min(
            drafts,
            key=lambda d: d.finish_ps * (1 + self.price * np.log2(len(d.chunks.size))),
            default=None,
        )

    def chunks_of(self, size: int) -> Chunks:
        """Chunks of at most this size, unless the options fix their number."""
        shard = self.network.shard
        pieces = np.minimum(min(self.options.chunks or 0, 2**62) or -(-shard // size), shard)
        sends = int(pieces.sum()) * (self.members - 1)
        if sends > MOST_SENDS:
            cause = (
                "that many chunks"
                if self.options.chunks
                else f"a relay buffer of {self.room} bytes"
            )
            raise InputError(f"{cause} would take {sends} sends, and the limit is {MOST_SENDS}")
        return Chunks.cut(shard, pieces)

    def layer_chunks(self) -> Chunks:
        """Enough chunks to spread a shard over several routes, if that is cheap."""
        pieces = 1 if self.network.spacing_ps else max(1, 256 // self.members)
        return self.chunks_of(min(self.room, -(-int(self.network.shard.max()) // pieces)))

    def windowed(self, flooder: Flooder, chunks: Chunks, by_ps: int) -> Draft | None:
        """The best flood that ends by then, climbing from the window that was best last time.

        Too narrow a window starves the lanes, and too wide a one fills buffers and jams them.
        """
        best = flooder.continuous(chunks, self.window, by_ps)
        for factor in (2, 0.5) if self.room < self.total_bytes else ():
            start = self.window
            while not self.options.expired() and (window := int(self.window * factor)):
                if best is not None and best.finish_ps <= flooder.fluid_ps * self.goal:
                    return best
                draft = flooder.continuous(chunks, window, best.finish_ps - 1 if best else by_ps)
                if draft is None:
                    break
                best, self.window = draft, window
            if self.window != start:
                break
        return best

    def refined(self, flooder: Flooder) -> Draft | None:
        """In continuous time. What chunks lose to a fluid is about in proportion to their size."""
        size = self.coarsest
        best = self.windowed(flooder, self.chunks_of(size), NEVER)
        stalled, span = 0, np.log(self.coarsest / self.finest) + 1
        while best and size > self.finest and not (self.options.chunks or self.options.expired()):
            self.options.progress("trees", float(np.log(self.coarsest / size) / span))
            loss = (best.finish_ps / flooder.fluid_ps - 1) / (self.goal - 1)
            if loss <= 1 or stalled > (2 if len(best.chunk) < CHEAP_SENDS else 0):
                break
            size = max(self.finest, -(-size // (2 if loss < 2 or stalled else 4)))
            finer = self.windowed(flooder, self.chunks_of(size), best.finish_ps)
            # What stays when chunks shrink is latency, or a flaw of the lanes.
            enough_ps = max(
                best.finish_ps * (self.goal - 1), (best.finish_ps - flooder.fluid_ps) / 4
            )
            gained = finer is not None and finer.finish_ps + enough_ps < best.finish_ps
            best, stalled = self.better(best, finer), 0 if gained else stalled + 1
        return best

    def gridded(self, flooder: Flooder, epochs: int) -> Draft | None:
        """On a grid. Gaps for latency are tried first if they cost little, or epochs are few."""
        size = self.total_bytes // (CHUNKS_IN_AN_EPOCH * epochs)
        finer = self.chunks_of(max(self.finest, min(self.coarsest, size)))
        gaps_ps = epochs * int(flooder.routes.latency_ps.max())
        gaps_first = epochs < 32 or gaps_ps < 0.002 * flooder.fluid_ps
        windows = sorted({min(self.window, self.total_bytes), self.total_bytes})
        best = None
        for chunks in (finer, self.chunks_of(self.coarsest))[: 1 if self.options.chunks else 2]:
            for window in windows:
                for gaps in (gaps_first, not gaps_first)[: 1 if epochs < 32 else 2]:
                    self.options.progress("trees", 0.5)
                    best = self.better(
                        best, flooder.on_grid(chunks, window, epochs, gaps, self.options)
                    )
                    if best is not None and self.settled(best):
                        return best
        return best
