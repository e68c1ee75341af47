"""Expand time: flood a set of lanes with chunks, in continuous time or on a grid of epochs."""

from __future__ import annotations

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from threading import TIMEOUT_MAX, Timer

import numpy as np

from timeweave.model.topology import PS_PER_S
from timeweave.plan.gather.draft import MANY_CHUNKS, Chunks, Draft
from timeweave.plan.gather.flood import NEVER, Overlay, Rules, flood
from timeweave.plan.gather.lanes import HostCuts, Lanes
from timeweave.plan.options import Options
from timeweave.plan.ragged import group_by

# Lengths of an epoch to try, over the fluid's. Each row runs at once, if the one before failed.
STRETCHES = ((1.003, 1.006, 1.012, 1.03), (1.08, 1.2, 1.5, 2.5), (5, 20, 400, 1e6))
FINE_ENOUGH = 1.0065  # stop once a length that fits is this close to one that does not
MOST_REFINEMENTS = 3
MOST_SENDS_AT_ONCE = 2**24 + 2**20  # over all the floods that run together, to bound memory
MOST_WORK = 2**23  # hosts times chunks, over all of one search's floods of many chunks


class Work:
    """What a search has spent on floods of many chunks, each of which takes seconds."""

    def __init__(self) -> None:
        self.floods: list[int] = []  # threads append to it
        self.stop = np.zeros(1, bool)  # set once time is up, if there is some schedule
        self._is_late = self._has_draft = False

    @contextmanager
    def timed(self, options: Options) -> Iterator[None]:
        def expire() -> None:
            options.cut_short.set()
            self._is_late = True
            self.stop |= self._has_draft

        timer = Timer(options.left_s(), expire)
        if options.left_s() < TIMEOUT_MAX:
            timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def note_draft(self) -> None:
        self._has_draft = True
        self.stop |= self._is_late

    @property
    def spent(self) -> bool:
        return sum(self.floods) >= MOST_WORK


class Flooder:
    def __init__(self, lanes: Lanes, watched: HostCuts, work: Work) -> None:
        self.work = work
        self.routes, self.network = lanes.routes, lanes.routes.network
        self.fluid_ps = lanes.seconds * PS_PER_S
        self.watched = watched
        network, source, target = self.network, self.routes.source, self.routes.target
        entered = self.watched.entered_by(source, target).tocsc()
        self.overlay = Overlay(
            source,
            target,
            lanes.rate / PS_PER_S,
            self.routes.latency_ps,
            *group_by(source, network.host_count),
            *group_by(target, network.host_count),
            entered.indptr.astype(np.int64),
            entered.indices.astype(np.int64),
            network.in_job,
            network.relays,
            np.where(network.relays & (network.room < network.shard.sum()), network.room, -1),
        )

    def is_done(self, options: Options) -> bool:
        return self.work.spent or options.expired()

    def continuous(self, chunks: Chunks, window_bytes: int, by_ps: int = NEVER) -> Draft | None:
        """None if it would not end by that time."""
        network = self.network
        rules = Rules(
            window_bytes, by_ps, spacing=network.message_cost_ps, backward=network.backward
        )
        draft = self._flood(self.overlay, chunks, rules)
        return draft and draft.forwards(self.routes.latency_ps[draft.route])

    def on_grid(
        self, chunks: Chunks, window_bytes: int, epochs: int, gaps: bool, options: Options
    ) -> Draft | None:
        """The flood with the shortest epochs that fits in so many of them, or None if none does.

        Latency is covered by a gap after every epoch, or else by whole epochs of waiting.
        """
        attempt = partial(self._in_epochs, chunks, window_bytes, epochs, gaps)
        best: Draft | None = None
        too_short, fits = 1.0, np.inf
        at_once = MOST_SENDS_AT_ONCE // (len(chunks.size) * self.network.host_count)
        with ThreadPoolExecutor(min(max(at_once, 1), len(STRETCHES[0]))) as threads:
            for turn in range(len(STRETCHES) + MOST_REFINEMENTS):
                if best is None and turn < len(STRETCHES):
                    stretches = list(STRETCHES[turn])
                elif best is None or fits <= too_short * FINE_ENOUGH or self.is_done(options):
                    break
                else:
                    stretches = np.geomspace(too_short, fits, len(STRETCHES[0]) + 2)[1:-1].tolist()
                for stretch, draft in zip(stretches, threads.map(attempt, stretches), strict=True):
                    if draft is not None:
                        fits = min(fits, stretch)
                        best = draft if best is None or draft.finish_ps < best.finish_ps else best
                    elif stretch < fits:
                        too_short = stretch
        return best

    def _in_epochs(
        self, chunks: Chunks, window_bytes: int, epochs: int, gaps: bool, stretch: float
    ) -> Draft | None:
        epoch_ps = int(min(self.fluid_ps * stretch, NEVER) / epochs) + 1
        latency_ps = self.routes.latency_ps * (not gaps)
        wait = np.maximum(-(-latency_ps // epoch_ps), latency_ps.any())  # in epochs, for each lane
        overlay = self.overlay._replace(rate=self.overlay.rate * epoch_ps, latency=wait)
        last = epochs + int(wait.min())
        rules = Rules(window_bytes, last, gridded=True, longest_span=max(epochs // 12, 1))
        draft = self._flood(overlay, chunks, rules)
        return draft and draft.forwards(wait[draft.route]).off_the_grid(epoch_ps, gaps)

    def _flood(self, overlay: Overlay, chunks: Chunks, rules: Rules) -> Draft | None:
        count, stop = len(chunks.size), self.work.stop
        if stop[0]:
            return None
        if count > MANY_CHUNKS:  # an idle lane looks through the whole window
            self.work.floods.append(count * self.network.host_count)
            window_bytes = min(rules.window_bytes, MANY_CHUNKS * int(chunks.size.max()))
            rules = rules._replace(window_bytes=window_bytes)
        new_to = np.zeros((len(self.watched.sources), count // 64 * 64 + 64), bool)
        new_to[:, :count] = self.watched.sources[:, chunks.origin]
        bits = np.packbits(new_to, axis=1, bitorder="little").view("<i8")
        in_time, via, start, end = flood(overlay, chunks.origin, chunks.size, bits, stop, rules)
        if not in_time:
            return None
        self.work.note_draft()
        sent = self._leading_to_members(via)
        chunk = np.broadcast_to(np.arange(count), via.shape)[sent]
        route = via[sent].astype(np.int64)
        return Draft(self.routes, chunks, chunk, route, start[sent], end[sent], "flooded lanes")

    def _leading_to_members(self, via: np.ndarray) -> np.ndarray:
        """The sends to keep: a host outside the job may have taken a chunk that nobody drew."""
        in_job, source = self.network.in_job, self.routes.source
        kept = (via >= 0) & in_job[:, None]
        if not in_job.all():
            host, chunk = np.nonzero(kept)
            while len(host):
                host = source[via[host, chunk]]
                new = (via[host, chunk] >= 0) & ~kept[host, chunk]
                host, chunk = host[new], chunk[new]
                kept[host, chunk] = True
        return kept
