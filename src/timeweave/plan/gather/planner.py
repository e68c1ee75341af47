"""Choose the relays, the lanes, the chunks and the epochs, and keep the best schedule found."""

from __future__ import annotations

from functools import cached_property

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
        self.network = with_few_outsiders(with_room(network, finest, options.chunks is None))
        self.room = int(self.network.room[self.network.relays].min(initial=self.total_bytes))
        self.finest = min(finest, self.room)
        roomy = self.room // CHUNKS_IN_A_BUFFER if self.room < self.total_bytes else largest
        self.coarsest = max(self.finest, min(largest, roomy))
        self.ideal_s = FlowGraph.physical(self.network).tightest()[0]
        self.fabric = fabric_of(self.network)
        # Where messages cost something, doubling the chunks must gain more, and less is near enough.
        self.price, self.goal = (0.004, 1.015) if network.spacing_ps else (0.0005, 1.004)

    @cached_property
    def designer(self) -> LaneDesigner:
        return LaneDesigner(self.network, self.fabric, self.ideal_s)

    def best(self) -> Draft:
        self.chunks_of(self.coarsest)  # refuses at once if they are too many
        best: Draft | None = None
        for density in (4, 16, 1) if self.ideal_s < np.inf else ():
            self.options.progress("lanes", 0.0)
            lanes = self.designer.design(self.options, density)
            if lanes.seconds == np.inf:
                break
            flooder = Flooder(lanes)
            epochs = self.options.epochs
            best = self.better(
                best, self.gridded(flooder, epochs) if epochs else self.free(flooder)
            )
            if best is not None and self.settled(best):
                return best
        try:
            rival = plan_layers(self.network, self.fabric, self.layer_chunks(), self.options.epochs)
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

    def windows(self) -> list[int]:
        """A window the size of the smallest buffer never fills one. Wider ones often don't either."""
        window, windows = self.room, []
        while window < self.total_bytes and len(windows) < 3:
            windows.append(window)
            window *= 2 ** len(windows)
        return [*windows, self.total_bytes]

    def free(self, flooder: Flooder) -> Draft | None:
        """In continuous time. What chunks lose to a fluid is about in proportion to their size."""
        best, size, stalled = None, self.coarsest, 0
        while True:
            span = np.log(self.coarsest / self.finest)
            self.options.progress("trees", float(np.log(self.coarsest / size) / (span + 1)))
            chunks, found = self.chunks_of(size), None
            for window in self.windows():
                draft = flooder.continuous(chunks, window, found.finish_ps - 1 if found else NEVER)
                found = draft or found
                if (
                    not draft
                    or draft.finish_ps <= flooder.fluid_ps * self.goal
                    or self.options.expired()
                ):
                    break
            best = self.better(best, found)
            if best is None or self.options.chunks or self.options.expired() or size == self.finest:
                return best
            stalled = 0 if best is found else stalled + 1
            loss = (best.finish_ps / flooder.fluid_ps - 1) / (self.goal - 1)
            if loss <= 1 or stalled > (2 if len(best.chunk) < CHEAP_SENDS else 0):
                return best
            size = max(self.finest, -(-size // (2 if loss < 2 or stalled else 4)))

    def gridded(self, flooder: Flooder, epochs: int) -> Draft | None:
        """On a grid. Gaps for latency are tried first if they cost little, or epochs are few."""
        size = self.total_bytes // (CHUNKS_IN_AN_EPOCH * epochs)
        finer = self.chunks_of(max(self.finest, min(self.coarsest, size)))
        gaps_ps = epochs * int(flooder.routes.latency_ps.max())
        gaps_first = epochs < 32 or gaps_ps < 0.002 * flooder.fluid_ps
        best = None
        for chunks in (finer, self.chunks_of(self.coarsest))[: 1 if self.options.chunks else 2]:
            for window in self.windows():
                for gaps in (gaps_first, not gaps_first)[: 1 if epochs < 32 else 2]:
                    self.options.progress("trees", 0.5)
                    best = self.better(
                        best, flooder.on_grid(chunks, window, epochs, gaps, self.options)
                    )
                    if best is not None and self.settled(best):
                        return best
        return best
