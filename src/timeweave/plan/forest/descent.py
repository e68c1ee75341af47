"""Run a search until it is near its bound, or stalls, or its work or its time is spent."""

from __future__ import annotations

import logging
import time

import numpy as np

from timeweave.plan.forest import tuning
from timeweave.plan.forest.closing import Closing
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.search import Search
from timeweave.plan.forest.strands import Strands
from timeweave.plan.options import Options

log = logging.getLogger(__name__)


class Descent:
    """Each round goes from soft prices to sharp ones, and the next may make deeper trees."""

    def __init__(self, search: Search, proof: Proof) -> None:
        self._search, self._proof = search, proof
        self._goal = tuning.GOAL
        if not search.shape.is_free:
            is_dear = search.is_warm or search.is_wide
            self._goal = tuning.DEAR_GOAL if is_dear else tuning.SHALLOW_GOAL
        self._cool, self._first_work = tuning.COOL, search.lanes.work
        self._began_s = time.monotonic()
        self._budget = float(np.clip(tuning.WORK_A_SEND * search.least_sends, *tuning.MOST_WORK))
        self._budget *= 1 if search.shape.has_guests else tuning.SHALLOW_WORK
        self._budget = min(self._budget, tuning.MENDING_WORK if search.options.mends else np.inf)
        self._round_work, self._most_work = 0, self._budget
        self._closing = Closing(search)
        self.best, self.time_s, self.finish_s = search.strands, np.inf, np.inf

    def run(self) -> Strands:
        """The best strands that it meets. The proof gets the best certificate."""
        search = self._search
        self._allow(0)
        self._keep()
        if search.is_warm:  # each route that a running group changes is a connection to open
            self.finish_s /= tuning.WORTH_A_CHANGE
        self._sharpen()
        search.admit_guests()
        for turn in range(tuning.ROUNDS if search.shape.is_free else 1):
            before = self.finish_s / self._proof.bound_s
            search.options.progress("trees and routes", turn / tuning.ROUNDS)
            if turn:
                self._mix()
            price, soft_s = search.mean_price.copy(), search.usual_s
            self._polish()
            if (
                not (self._is_near() or self._expired())
                and soft_s > self._aim_s * (1 + self._goal) / 2
            ):
                self._prove(price, effort=2 if turn else 1)
            self._keep()
            log.debug("round %d: %.6g s over %.6g s", turn, search.time_s, self._proof.bound_s)
            if turn and self.finish_s / self._proof.bound_s > tuning.STALLED * before:
                break
            self._round_work = search.lanes.work - self._first_work
            if self._is_near() or self._round_work > tuning.MOST_WORK[1] * 0.8 or self._expired():
                break
            self._most_work = min(self._round_work + self._budget, tuning.MOST_WORK[1])
            self._cool -= tuning.COOLING
            self._allow(turn + 1)
        if search.shape.is_free and not self._expired():
            spare = tuning.MERGED_FILL * self.time_s * search.rate - self._load
            self.best.merge(spare.clip(0).round())
        return self.best

    @property
    def _aim_s(self) -> float:
        return max(self._proof.aim_s, self._search.shape.least_s)

    def _sharpen(self) -> None:
        search, proof, sharpness = self._search, self._proof, tuning.FIRST_SHARPNESS
        parts = iter(tuning.SHARPENING_PARTS)
        until, has_guests = next(parts), search.is_small or not search.shape.is_free
        if has_guests:
            search.admit_guests()
        while sharpness < tuning.MIXING_SHARPNESS and not self._is_done():
            before_s = search.usual_s
            self._step(sharpness)
            if search.shape.is_free and search.time_s > (1 + 1 / sharpness) * search.usual_s:
                search.refine(0.5 / sharpness, growth=tuning.PEAKS_GROWTH)
            gain = abs(1 - search.usual_s / before_s) * (search.usual_s > self._aim_s)
            if gain < tuning.SETTLED / sharpness or self._progress() > until:
                if search.usual_s > tuning.TOO_FULL * self._aim_s and not has_guests:
                    has_guests = True
                    search.admit_guests()
                    continue
                if search.usual_s > tuning.DOUBTED * self._aim_s:
                    proof.try_prices(search.mean_price, search.usual_s / tuning.DOUBTED, effort=0)
                    self._allow(0)
                sharpness, until = sharpness * tuning.SHARPENING, next(parts, 1.0)
                if (
                    sharpness > tuning.MIXING_SHARPNESS / 2
                    or search.time_s > (1 + 2 / sharpness) * search.usual_s
                ):
                    search.refine(0.5 / sharpness, growth=0.25)

    def _mix(self) -> None:
        for number in range(tuning.MIXING_PASSES):
            if self._is_done():
                return
            self._step(tuning.MIXING_SHARPNESS)
            if number % 6 == 5:
                self._search.refine(0.25 / tuning.MIXING_SHARPNESS, growth=0.25)

    def _polish(self) -> None:
        search = self._search
        for left, sharpness in zip(
            range(len(tuning.POLISHING), 0, -1), tuning.POLISHING, strict=True
        ):
            peaks_s, until = [np.inf] * 2, 1 - (1 - self._progress()) * (1 - 1 / left)
            while not self._is_done() and search.time_s < (1 - 0.1 / sharpness) * peaks_s[-2]:
                peaks_s.append(search.time_s)
                self._step(sharpness)
                search.refine(0.5 / sharpness, growth=0.04)
                if self._progress() > until:
                    break

    def _prove(self, soft_price: np.ndarray, effort: int) -> None:
        search, enough_s = self._search, self._search.time_s / self._late_goal()
        self._proof.try_fills(search.fill / search.fill.max(), enough_s)
        if soft_price.any():
            self._proof.try_prices(soft_price, enough_s, effort)
            self._proof.try_prices(search.mean_price, enough_s)

    def _step(self, sharpness: float) -> None:
        search = self._search
        search.step(sharpness, self._aim_s, self._cool, self._expired)
        found = search.time_s, search.usual_s, self._aim_s, search.strands.nodes, self._spent()
        log.debug(
            "sharpness %.0f: %.5g s, usually %.5g, aim %.5g; %d nodes; %.2f spent",
            sharpness,
            *found,
        )

    def _allow(self, turn: int) -> None:
        aim_s = self._aim_s
        excess_s = tuning.EXCESS_PART * (self._search.usual_s - aim_s)
        excess_s = excess_s if turn > 1 else min(excess_s, tuning.FIRST_FLIGHT_PART * aim_s)
        shape = self._search.shape
        hops = (shape.most_hops + turn) * shape.is_free
        self._search.allow(hops, max(tuning.FLIGHT_PART * aim_s, excess_s))

    def _keep(self) -> None:
        search = self._search
        finish_s = search.time_s + search.heights()[1].max()
        if finish_s < self.finish_s:
            self.time_s, self.finish_s, self._load = search.time_s, finish_s, search.lanes.load
            self.best = search.strands if self._is_done() else search.strands.snapshot()

    def _spent(self) -> float:
        """The part of this round's work."""
        done = self._search.lanes.work - self._first_work
        return (done - self._round_work) / (self._most_work - self._round_work)

    def _progress(self) -> float:
        """The part of its work or of its time that has gone, so that sharp prices get their turn.

        The clock counts only if the work would clearly outlast the time, which cuts it short.
        """
        options, spent = self._hurried(), self._spent()
        if options.deadline is None:
            return spent
        taken_s = time.monotonic() - self._began_s
        if (part := taken_s / (taken_s + options.left_s())) < max(
            spent, tuning.SHARPENING_PARTS[0]
        ):
            return spent
        options.cut_short.set()
        return part

    def _late_goal(self) -> float:
        spent = min((self._search.lanes.work - self._first_work) / self._budget, 1)
        return self._goal + spent * max(tuning.LATE_GOAL - self._goal, 0)

    def _is_near(self) -> bool:
        return min(self._search.time_s, self.time_s) <= self._late_goal() * self._aim_s

    def _is_done(self) -> bool:
        return self._is_near() or self._spent() > 1 or self._expired()

    def _expired(self) -> bool:
        is_hurried = self._search.lanes.work < self._first_work + tuning.HURRIED_WORK
        return not is_hurried and self._hurried().expired()

    def _hurried(self) -> Options:
        """With a deadline that leaves time for what follows the search. The proof keeps it too."""
        self._proof.reserve_s = closing_s = self._closing.time_s()
        return self._search.options.leaving(
            closing_s + self._proof.checking_s * self._search.shape.is_free
        )
