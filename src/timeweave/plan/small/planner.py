"""Try shapes, chunk counts and degrees of haste within a fixed amount of work; keep the fastest.

Every budget counts operations, not seconds, so the result does not depend on the machine.
"""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import lru_cache, partial

import numpy as np

from timeweave.machine import cores
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import deliveries, finish_s, relay_room
from timeweave.plan.frames import least_chunk_bytes
from timeweave.plan.options import Options
from timeweave.plan.small.arcs import all_joined, build_arcs, flight_s, routes_of
from timeweave.plan.small.sends import assemble
from timeweave.plan.small.shapes import (
    SHALLOW,
    TEXTBOOK,
    Chunks,
    Shape,
    cut_chunks,
    least_time_s,
    list_needs,
    topology_order,
)
from timeweave.plan.small.timing import Timer
from timeweave.plan.small.trees import CHUNK, PARENT, Problem, Trees, grow_trees

MAX_LISTED_SENDS = 600_000  # in any one schedule
MAX_DELIVERIES_TO_SPLIT = 12_000  # more chunks are tried only while they stay below this
CHEAP_DELIVERIES = 1_000  # and below this, even after a doubling that gained nothing
SEARCH_WORK = 2e7  # arcs looked at in all the passes that grow one set of trees
TIMING_WORK = 60_000  # sends placed while polishing one set of trees
HASTES = (0.03, 1.0, 10.0, 100.0, 1e4)
GOOD_ENOUGH = 1.001  # of the lower bound
CLOSE = 1.15  # to the best finish; polishing seldom gains more
WORTH_MORE_CHUNKS = 0.999  # of the finish with fewer


def _finish_s(timer: Timer) -> float:
    return timer.best.finish_ps / PS_PER_S


def _polish(timer: Timer, options: Options, bound_s: float, work: int = TIMING_WORK) -> None:
    rounds = min(40, work // len(timer.sends.size) // 2)
    floor_ps = max(bound_s * PS_PER_S, timer.left_ps.max())
    timer.improve(rounds, floor_ps * GOOD_ENOUGH, options.expired)


def retime(schedule: Schedule, options: Options, bound_s: float) -> Schedule:
    """The same chunks and trees, taken off their grid of epochs and packed in continuous time."""
    if schedule.repeats > 1:  # its chunks need not fit any buffer whole
        return schedule
    timer = Timer(schedule)
    timer.keep_order()
    _polish(timer, options, bound_s)
    retimed = replace(timer.schedule(), method=f"{schedule.method}, then list scheduling")
    return schedule if finish_s(retimed) < schedule.messages_s.max() else retimed


class SmallPlanner:
    def __init__(
        self,
        workload: Workload,
        options: Options,
        certificate: np.ndarray,
        bound_s: float,
        may_crowd: bool = False,
    ) -> None:
        self.workload, self.options = workload, options
        self.certificate, self.bound_s = certificate, bound_s
        self.may_crowd = may_crowd  # whether a port may carry any number of routes at once
        self.arcs = build_arcs(workload)
        self.flight_s = lru_cache(2)(partial(flight_s, self.arcs, roots=workload.hosts))
        self.latency_s = self.flight_s(0)
        self.port_rate = workload.rate[workload.topology.tail < len(workload.in_job)].sum()
        self.room = relay_room(workload) * workload.may_relay
        self.deliveries = deliveries(workload)
        self.all_direct = all_joined(self.arcs, workload.hosts)

    def search(self, to_beat_s: float = np.inf, split: bool = True) -> Schedule | None:
        """The fastest schedule found, or None if no set of trees could finish by `to_beat_s`.

        With `split`, the number of chunks doubles for as long as that looks likely to pay.
        """
        timers: list[Timer] = []
        hastes = HASTES if self.deliveries <= MAX_DELIVERIES_TO_SPLIT else HASTES[2:4]
        likely = [("free", haste) for haste in hastes] + [("direct", 1.0)]
        # These go second, when their load or depth alone usually shows that they cannot win.
        unlikely = [(shape, 1.0) for shape in TEXTBOOK if shape != "direct"]
        counts = self._chunk_counts()[: None if split else 1]
        best_s = np.inf
        with ThreadPoolExecutor(min(len(likely), cores())) as pool:
            for index, pieces in enumerate(counts):
                self.options.progress("small messages", index / len(counts))
                before_s = best_s
                for variants in (likely, unlikely):
                    attempt = partial(self.attempt, pieces, to_beat_s=to_beat_s)
                    timers += filter(None, pool.map(attempt, *zip(*variants, strict=True)))
                    best_s = min(map(_finish_s, timers), default=np.inf)
                    to_beat_s = min(to_beat_s, best_s)
                # Each doubling gains about half of what the last did; hope for twice that.
                hope_s = best_s - 2 * (before_s - best_s) if timers else 0.0
                costly = index > 1 and pieces * self.deliveries > CHEAP_DELIVERIES
                hopeless = costly and hope_s > WORTH_MORE_CHUNKS * to_beat_s
                if hopeless or to_beat_s <= self.bound_s * GOOD_ENOUGH:
                    break
            close = [t for t in sorted(timers, key=_finish_s) if _finish_s(t) < CLOSE * to_beat_s]
            list(pool.map(partial(_polish, options=self.options, bound_s=self.bound_s), close[:4]))
        return min(timers, key=_finish_s).schedule() if timers else None

    def attempt(
        self, pieces: int, shape: Shape, haste: float = 1.0, to_beat_s: float = np.inf
    ) -> Timer | None:
        """Grow and time one set of trees, unless the shape does not fit or cannot win."""
        workload = self.workload
        if self.options.expired():
            return None
        chunks = cut_chunks(workload, pieces)
        flight = self.flight_s(chunks.size.min())
        order = topology_order(workload, flight)
        work = self.deliveries * pieces * len(self.arcs.tail)
        detours = not self.all_direct or (shape == "free" and work <= SEARCH_WORK)
        if workload.collective == "all-to-all" and shape not in ("free", "direct"):
            too_long = shape == "ring" and len(chunks.size) * len(order) / 2 > MAX_LISTED_SENDS
            if too_long or self.room[workload.in_job].min() < chunks.size.max():
                return None
            detours = False  # a detour could strand a copy at a host that the shape dictates
        needs = list_needs(shape, chunks, order, flight)
        cost_s = workload.message_cost_s * (len(needs.host) / len(self.room) - 1)
        ports_s = np.diff(needs.offsets) @ chunks.size.astype(float) / self.port_rate
        if max(cost_s, ports_s) >= to_beat_s or (
            shape != "free" and least_time_s(needs, self.latency_s) >= to_beat_s
        ):
            return None
        problem = Problem(self.arcs, chunks, needs, flight, self.room, detours)
        passes = int(np.clip(SEARCH_WORK // (work if detours else work // 8 + 1), 2, 8))
        trees = grow_trees(problem, haste, max(self.bound_s, cost_s), passes, self.options.expired)
        if trees is None or len(trees.sends) > MAX_LISTED_SENDS:
            return None
        if trees.peak_s - workload.message_cost_s >= to_beat_s:
            return None
        timer = Timer(self._draft(chunks, trees, shape))
        if timer.left_ps.max() >= to_beat_s * PS_PER_S:
            return None
        position = np.zeros(len(flight), np.int64)
        position[order] = np.arange(len(order))
        timer.find_order(position)
        if _finish_s(timer) < CLOSE * to_beat_s:
            _polish(timer, self.options, self.bound_s, min(4 * len(trees.sends), TIMING_WORK // 4))
        if self.may_crowd:
            timer.try_rounds()
        return timer

    def in_rounds(self, to_beat_s: float) -> Schedule | None:
        """The best shallow shape, a round at a time: what is affordable on thousands of hosts."""
        chunks, flight = cut_chunks(self.workload, 1), self.latency_s
        order, best = topology_order(self.workload, flight), None
        for shape in SHALLOW if self.all_direct else ():
            needs = list_needs(shape, chunks, order, flight)
            if least_time_s(needs, flight) >= to_beat_s or self.options.expired():
                continue
            problem = Problem(self.arcs, chunks, needs, flight, self.room, detours=False)
            trees = grow_trees(problem, HASTES[-1], to_beat_s, 1, self.options.expired)
            if trees is None or trees.peak_s - self.workload.message_cost_s >= to_beat_s:
                continue
            timer = Timer(self._draft(chunks, trees, shape))
            timer.try_rounds()
            if _finish_s(timer) < to_beat_s:
                best, to_beat_s = timer.schedule(), _finish_s(timer)
        return best

    def _draft(self, chunks: Chunks, trees: Trees, shape: Shape) -> Schedule:
        """The trees as a schedule whose times only say which send waits for which."""
        offsets, links, route = routes_of(self.arcs, trees.sends[:, :PARENT])
        inward = self.workload.collective == "reduce-scatter"
        sequence = np.arange(len(route)) * (-1 if inward else 1)
        return assemble(
            self.workload,
            chunks,
            (offsets, links),
            (trees.sends[:, CHUNK], route),
            (sequence, sequence),
            self.certificate,
            f"list scheduling, {shape} shape",
        )

    def _chunk_counts(self) -> list[int]:
        if self.options.chunks:
            return [self.options.chunks]
        least = least_chunk_bytes(self.workload, self.options, self.bound_s)
        most = min(
            MAX_DELIVERIES_TO_SPLIT // self.deliveries, -(-self.workload.traffic.max() // least)
        )
        return [1] + [count for count in (2, 4, 8, 16, 32, 64) if count <= most]
