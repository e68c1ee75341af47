"""Time any paths or trees as a pipeline, in which every chunk moves one piece in each period.

A piece takes the same part of a period on every send, and goes on as soon as it has arrived. A
relay therefore holds it for two such spans and one latency, so more repeats need less room, and
fill the pipeline sooner. They cost nothing to plan or verify, but they lengthen the flat export.
"""

from __future__ import annotations

from dataclasses import replace
from functools import cached_property
from typing import TypeVar

import numpy as np

from timeweave.model.limits import MAX_REPEATS, MAX_SENDS, MAX_TIME_PS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import finish_s, parents_of, route_latency_ps, uses_buffer
from timeweave.plan.options import Options
from timeweave.plan.periodic.phases import SLOTS, Stays, choose_phases
from timeweave.plan.ragged import group_by, take_rows

Number = TypeVar("Number", float, np.ndarray)

FREE_SENDS = 2**20  # in the flat export; beyond them each doubling must gain this share:
DOUBLING_PRICE = 0.01
UNEXPORTABLE_PRICE = 0.06
MANY_SENDS = 2**23  # beyond them it is worth sending larger pieces, each in these few slots:
BRIEF_SLOTS = (32, 16)
MOST_BRIEF_STAYS = 400_000
BUFFER_USE = 0.85, 0.75  # the mean to aim for, when sends last a whole period and when less
SHARPNESSES = np.array([6.0, 30.0]), np.geomspace(4, 60, 12)  # likewise
MOST_TRIES = 8
MESSAGE_SHARE = 0.5  # of its time, that a host may spend on starting streams


def may_repeat(workload: Workload, options: Options) -> bool:
    """Pieces are chunks and periods are epochs, so a given number of either rules them out."""
    # Agents hold a chunk's partial sum whole, so its repeats would be as many edges to them.
    streams = workload.collective != "reduce-scatter"
    free = streams if options.streamed else not workload.message_cost_s
    return free and options.chunks is None and options.epochs is None


def cost_s(schedule: Schedule) -> float:
    """Its finish, raised a little for a long flat export."""
    sends = float(len(schedule.send_chunk) * schedule.repeats)
    return finish_s(schedule) * float(_size_price(sends))


def _size_price(sends: Number) -> Number:
    doublings = np.log2(np.maximum(sends / FREE_SENDS, 1))
    return 1 + DOUBLING_PRICE * doublings + UNEXPORTABLE_PRICE * (sends > MAX_SENDS)


def repeat(trees: Schedule, options: Options) -> Schedule | None:
    """The same chunks and routes in a period, or None if no buffer or time could hold them.

    The times of `trees` are not read. The result's sends are streams: see `Options.streamed`.
    """
    pipeline = _Pipeline(trees)
    best = pipeline.timed(SLOTS)
    if best is None or len(pipeline.links) + len(pipeline.held) > MOST_BRIEF_STAYS:
        return best
    if MANY_SENDS < len(best.send_chunk) * best.repeats < MAX_SENDS * SLOTS / BRIEF_SLOTS[-1]:
        for slots in BRIEF_SLOTS:
            if not options.expired():
                best = min(best, pipeline.timed(slots) or best, key=cost_s)
    return best


class _Pipeline:
    def __init__(self, trees: Schedule) -> None:
        self.trees, self.workload = trees, trees.workload
        topology, route = self.workload.topology, trees.send_route
        routes = trees.route_offsets, trees.route_links
        self.inward = self.workload.collective == "reduce-scatter"
        self.size = trees.chunk_bytes[trees.send_chunk]
        self.latency_ps = route_latency_ps(topology, *routes)[route]
        offsets, self.links = take_rows(*routes, route)
        self.crossing = np.repeat(np.arange(len(route)), np.diff(offsets))  # each link's send
        self.parent, sender, far = parents_of(trees)
        self.children = np.flatnonzero(self.parent >= 0)
        holds = np.bincount(self.parent[self.children], minlength=len(route)) > 0
        self.held = np.flatnonzero(holds & uses_buffer(self.workload)[far])
        self.holder = far[self.held]
        self.message_s = np.bincount(sender).max() * self.workload.send_cost_s
        self.rate = np.where(self.workload.rate > 0, self.workload.rate, np.inf)
        self.buffer = np.maximum(topology.relay_buffer, 1e-9)

    def timed(self, slots: int) -> Schedule | None:
        """With every send that many slots long. Buffers get more slack until the peaks fit."""
        use = BUFFER_USE[slots < SLOTS]
        for _ in range(MOST_TRIES):
            repeats, period_s = self._best_repeats(slots / SLOTS, use)
            if (
                not self.message_s / MESSAGE_SHARE
                <= repeats * period_s
                < MAX_TIME_PS / PS_PER_S / 8
            ):
                return None
            schedule, peak = self._placed(slots, repeats, period_s)
            if peak <= 1 - 1e-9:
                return schedule if finish_s(schedule) < MAX_TIME_PS / PS_PER_S / 2 else None
            use /= peak * 1.02
        return None

    def _from_root(self, step: np.ndarray) -> np.ndarray:
        """For each send, the sum of `step` over it and all those nearer its root."""
        total, above = np.append(step, 0), np.append(self.parent, -1)
        while (above >= 0).any():
            total, above = total + total[above], above[above]
        return total[:-1]

    @cached_property
    def _depth(self) -> tuple[int, float]:
        """The most sends in a row, and the most seconds of latency."""
        flight_s = self._from_root(self.latency_ps / PS_PER_S).max()
        return int(self._from_root(np.ones_like(self.parent)).max()), float(flight_s)

    def _best_repeats(self, span: float, use: float) -> tuple[int, float]:
        """The number of repeats and their period that cost least, by mean loads.

        A relay that passes on `b` bytes in all holds `b / repeats x (2 span + latency / period)`.
        """
        most = min(max(int(self.size.max()), 2), MAX_REPEATS)
        repeats = np.unique(np.geomspace(2, most, 8 * most.bit_length()).round())[:, None]
        load = np.bincount(self.links, self.size[self.crossing], len(self.rate))
        rounding = np.bincount(self.links, minlength=len(self.rate)) / 2
        used = load > 0
        period_s = ((load[used] / repeats + rounding[used]) / self.rate[used]).max(axis=1)

        relays, relay = np.unique(self.holder, return_inverse=True)
        size, latency_s = self.size[self.held], self.latency_ps[self.held] / PS_PER_S
        pieces = np.bincount(relay, size) / repeats + np.bincount(relay) / 2
        spare = use * self.buffer[relays] - (2 * span + 1 / SLOTS) * pieces
        in_flight = np.bincount(relay, size * latency_s) / repeats
        least_s = np.where(spare > 0, in_flight / np.maximum(spare, 1e-9), np.inf)
        period_s = np.maximum(period_s, least_s.max(axis=1, initial=0))

        (depth, flight_s), repeats = self._depth, repeats.ravel()
        time_s = (repeats + depth * (span + 1 / SLOTS)) * period_s + flight_s
        best = np.argmin(
            time_s * _size_price(repeats * len(self.size)) * (1 + 2e-4 * np.log2(repeats))
        )
        return int(repeats[best]), float(period_s[best])

    def _placed(self, slots: int, repeats: int, period_s: float) -> tuple[Schedule, float]:
        """The schedule, and the fill of its fullest buffer."""
        trees, chunk, piece = self.trees, self.trees.send_chunk, -(-self.size // repeats)
        slot_ps = int(period_s * PS_PER_S / SLOTS) + 1
        hop = slots - (-self.latency_ps // slot_ps)
        start = self._from_root(hop)
        if self.inward:  # every tree starts at once, so shallow ones end early
            deepest = np.zeros(len(trees.chunk_bytes), np.int64)
            np.maximum.at(deepest, chunk, start)
            start = deepest[chunk] - start
        else:
            start -= hop
        taken, freed = start.copy(), start + slots
        np.minimum.at(taken, self.parent[self.children], start[self.children])
        np.maximum.at(freed, self.parent[self.children], start[self.children] + slots)

        crossing, held, link_count = self.crossing, self.held, len(self.rate)
        link_share = piece[crossing] / self.rate[self.links] / (slots * slot_ps / PS_PER_S)
        send, row, slot, length, share = map(
            np.concatenate,
            (
                (crossing, held),
                (self.links, link_count + self.holder),
                (start[crossing], taken[held]),
                (np.full(len(crossing), slots), (freed - taken)[held]),
                (link_share, piece[held] / self.buffer[self.holder]),
            ),
        )
        whole, length = np.divmod(length, SLOTS)
        steady = np.bincount(row, whole * share, link_count + len(self.buffer))
        fill, moving = np.repeat(steady[:, None], SLOTS, axis=1), np.flatnonzero(length)
        first, order = group_by(chunk[send[moving]], len(trees.chunk_bytes))
        moving = moving[order]
        stays = Stays(first, row[moving], slot[moving] % SLOTS, length[moving], share[moving])
        weight = np.bincount(chunk[send], share, len(trees.chunk_bytes))
        heavy_first = np.argsort(-weight, kind="stable")
        start += choose_phases(stays, heavy_first, SHARPNESSES[slots < SLOTS], fill)[chunk]

        # Longer slots relieve every link alike, and change no buffer's load.
        slot_ps = int(np.ceil(slot_ps * max(fill[:link_count].max(), 1)))
        schedule = replace(
            trees,
            workload=self.workload.as_streams(),
            send_start_ps=start * slot_ps,
            send_end_ps=(start + slots) * slot_ps,
            method=f"{trees.method}, repeated",
            epochs=0,
            repeats=repeats,
            period_ps=SLOTS * slot_ps,
        )
        return schedule, float(fill[link_count:].max())
