"""Give every send of fixed trees an interval, by list scheduling.

Sends are placed in order of priority, each in the interval and at the rate that end soonest, in any
gap that earlier ones left. The priorities then improve by scheduling backwards from the finish and
forwards again, which packs the sends that matter (Valls' justification), and by random shakes.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace
from math import ceil
from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.schedule import Schedule
from timeweave.plan.build import GOLDEN, route_ends
from timeweave.plan.small.bookings import Bookings, empty_bookings, narrowest, take
from timeweave.plan.small.rounds import time_in_rounds
from timeweave.plan.small.sends import Sends, untimed

NEVER_PS = 2**62
MAX_ROUNDS = 12
SLOWEST_SHARE = 1 / 6  # of a route's rate: slower sends would crowd a port with routes
PATIENT_RETRIES = 12  # before a chunk that does not fit the buffers is delayed as a whole


class Times(NamedTuple):
    start_ps: np.ndarray
    end_ps: np.ndarray
    finish_ps: int


@inner
def _soonest(sends: Sends, book: Bookings, send: int, start_ps: int) -> tuple[int, int]:
    """The free interval that ends first, from `start_ps` on."""
    route, work = sends.route[send], sends.size[send] * 1e12
    top = sends.route_rate[route]
    floor, shortest_ps = top * SLOWEST_SHARE, ceil(work / top)
    best_start_ps, best_end_ps = start_ps, NEVER_PS
    while start_ps + shortest_ps < best_end_ps:
        if sends.cost_ps:
            free, until_ps = narrowest(
                book, sends.sender[send], start_ps, start_ps + sends.cost_ps, 0.5
            )
            if free == 0:
                start_ps = until_ps
                continue
        rate, end_ps, retry_ps = top, start_ps + shortest_ps, NEVER_PS
        k, stop = sends.route_offsets[route], sends.route_offsets[route + 1]
        while k < stop and end_ps < best_end_ps:
            free, until_ps = narrowest(book, sends.route_links[k], start_ps, end_ps, floor)
            k += 1
            if free < rate * (1 - 1e-8):  # slower means longer, so every link is asked again
                rate, retry_ps, k = free, until_ps, sends.route_offsets[route]
                end_ps = start_ps + ceil(work / rate) if rate else NEVER_PS
        if end_ps < best_end_ps:
            best_start_ps, best_end_ps = start_ps, end_ps
        if retry_ps == NEVER_PS:
            break
        start_ps = max(retry_ps, start_ps + 1)
    return best_start_ps, best_end_ps


@inner
def _book(sends: Sends, book: Bookings, send: int, start_ps: int, end_ps: int, sign: float) -> None:
    route, rate = sends.route[send], sends.size[send] * 1e12 / (end_ps - start_ps)
    for k in range(sends.route_offsets[route], sends.route_offsets[route + 1]):
        take(book, sends.route_links[k], start_ps, end_ps, sign * rate)
    if sends.cost_ps:
        take(book, sends.sender[send], start_ps, start_ps + sends.cost_ps, sign)


@inner
def _hold(sends: Sends, book: Bookings, group: np.ndarray, times: np.ndarray, retries: int) -> bool:
    """Book one chunk's relay buffers, or else delay the sends around those that are full."""
    start_ps, end_ps, floor_ps, from_ps, to_ps = times[0], times[1], times[2], times[4], times[5]
    for send in group:
        from_ps[send], to_ps[send] = start_ps[send], end_ps[send]
    for send in group:
        parent = sends.parent[send]
        if parent >= 0:
            from_ps[parent] = min(from_ps[parent], start_ps[send])
            to_ps[parent] = max(to_ps[parent], end_ps[send])
    fits, size = True, float(sends.size[group[0]])
    for send in group:
        if sends.buffer[send] >= 0:
            free, until_ps = narrowest(book, sends.buffer[send], from_ps[send], to_ps[send], size)
            if free == 0:
                fits = False
                for other in group:
                    if send in (other, sends.parent[other]) or retries > PATIENT_RETRIES:
                        floor_ps[other] = max(floor_ps[other], until_ps)
    for send in group:
        if fits and sends.buffer[send] >= 0:
            take(book, sends.buffer[send], from_ps[send], to_ps[send], size)
    return fits


@kernel
def _place(
    sends: Sends, book: Bookings, order: np.ndarray, backwards: bool, whole_chunks: bool
) -> np.ndarray:
    """Returns a row of starts and a row of ends. Backwards, latency comes before a send."""
    times = np.zeros((6, len(order)), np.int64)
    start_ps, end_ps, floor_ps, ready_ps = times[0], times[1], times[2], times[3]
    inward = sends.inward != backwards
    first = retries = 0
    while first < len(order):
        after, chunk = first + 1, sends.chunk[order[first]]
        while whole_chunks and after < len(order) and sends.chunk[order[after]] == chunk:
            after += 1
        group = order[first:after]
        for send in group:
            parent, latency_ps = sends.parent[send], sends.route_latency_ps[sends.route[send]]
            earliest_ps = ready_ps[send if inward or parent < 0 else parent]
            earliest_ps = max(earliest_ps + latency_ps * backwards, floor_ps[send])
            start_ps[send], end_ps[send] = _soonest(sends, book, send, earliest_ps)
            _book(sends, book, send, start_ps[send], end_ps[send], 1.0)
            done_ps = end_ps[send] + latency_ps * (not backwards)
            if not inward:
                ready_ps[send] = done_ps
            elif parent >= 0:
                ready_ps[parent] = max(ready_ps[parent], done_ps)
        if whole_chunks and not _hold(sends, book, group, times, retries):
            retries += 1
            for send in group:
                _book(sends, book, send, start_ps[send], end_ps[send], -1.0)
                ready_ps[send] = 0
        else:
            first, retries = after, 0
    return times[:2]


@kernel
def _accumulate(parent: np.ndarray, inward: bool, base: np.ndarray, gap: np.ndarray) -> np.ndarray:
    """Raise each send's value to its gap above those of the sends that it waits for."""
    value = base.copy()
    for k in range(len(value)):
        send = len(value) - 1 - k if inward else k
        if parent[send] >= 0:
            before, after = (send, parent[send]) if inward else (parent[send], send)
            value[after] = max(value[after], value[before] + gap[after])
    return value


class Timer:
    """Searches the orders of one schedule's sends, and keeps the best times.

    The schedule's own times need only run in the order of each chunk's tree.
    """

    def __init__(self, schedule: Schedule) -> None:
        self.given, sends = untimed(schedule)
        self.sends = sends
        self.max_steps = 512 if len(sends.size) < 20_000 else 96
        self.latency_ps = sends.route_latency_ps[sends.route]
        work_ps = self.latency_ps + sends.size * 1e12 / sends.route_rate[sends.route]
        self.left_ps = _accumulate(sends.parent, not sends.inward, work_ps, work_ps)
        hop = np.ones(len(work_ps))
        self.level = _accumulate(sends.parent, sends.inward, hop, hop)
        self.best = Times(sends.size, sends.size, NEVER_PS)
        # Placing send by send could fill buffers in a cycle, so where they can fill up, all of a
        # chunk's sends are placed together.
        held = sends.buffer >= 0
        passing = np.bincount(sends.buffer[held], sends.size[held], len(sends.capacity))
        self.whole_chunks = bool((passing > sends.capacity).any())
        self.rng = np.random.default_rng(0)

    def schedule(self) -> Schedule:
        start_ps, end_ps, _ = self.best
        return replace(self.given, send_start_ps=start_ps, send_end_ps=end_ps, epochs=0)

    def keep_order(self) -> None:
        self._forwards(self.given.send_start_ps)

    def find_order(self, position: np.ndarray) -> None:
        """Try longest remaining work first, then rounds. `position` puts the hosts in a line.

        Ties go to a scrambled distance along that line, so sends that are placed together have
        different senders and receivers, and a mix of near and far ones.
        """
        sends, topology = self.sends, self.given.workload.topology
        if self.given.workload.collective == "all-to-all":
            stride = position[self.given.chunk_target] - position[self.given.chunk_origin]
            stride = stride[sends.chunk]
        else:
            source, target = route_ends(topology, sends.route_offsets, self.given.route_links)
            stride = (position[target] - position[source])[sends.route]
        turn = stride % (position.max() + 1) * GOLDEN % 1
        self._forwards(turn * self.left_ps.max() / 8 - self.left_ps)
        self._forwards(self.level + turn)

    def try_rounds(self) -> None:
        """Also try each level of the trees all at once, which may put many routes on a port."""
        if not self.whole_chunks and self.level.max() <= MAX_ROUNDS:
            start_ps, end_ps = time_in_rounds(self.sends, self.level)
            finish_ps = int((end_ps + self.latency_ps).max())
            if finish_ps < self.best.finish_ps:
                self.best = Times(start_ps, end_ps, finish_ps)

    def improve(self, rounds: int, good_enough_ps: float, expired: Callable[[], bool]) -> None:
        times = self.best
        for _ in range(rounds):
            if self.best.finish_ps <= good_enough_ps or expired():
                return
            before_ps = self.best.finish_ps
            _, end_ps = self._pass(-(times.end_ps + self.latency_ps), backwards=True)
            times = self._forwards(-end_ps)
            if times.finish_ps >= before_ps:
                shake_ps = self.rng.normal(0, 10 ** self.rng.uniform(-2.5, -0.7), len(end_ps))
                times = self.best._replace(end_ps=self.best.end_ps + shake_ps * before_ps)

    def _forwards(self, priority: np.ndarray) -> Times:
        start_ps, end_ps = self._pass(priority, backwards=False)
        times = Times(start_ps, end_ps, int((end_ps + self.latency_ps).max()))
        if times.finish_ps <= self.best.finish_ps:
            self.best = times
        return times

    def _pass(self, priority: np.ndarray, backwards: bool) -> np.ndarray:
        sends, whole_chunks = self.sends, self.whole_chunks and not backwards
        priority = priority.astype(float)
        gap = np.full(len(priority), 1e-9 * (1 + np.abs(priority).max()))
        priority = _accumulate(sends.parent, sends.inward != backwards, priority, gap)
        if whole_chunks:
            mean = np.bincount(sends.chunk, priority) / np.bincount(sends.chunk)
            order = np.lexsort((priority, sends.chunk, mean[sends.chunk]))
        else:
            order = np.argsort(priority, kind="stable")
        book = empty_bookings(sends.capacity, self.max_steps)
        return _place(sends, book, order, backwards, whole_chunks)
