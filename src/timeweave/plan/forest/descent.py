"""Run a search until it is near its bound, or stalls, or its work or its time is spent."""

from __future__ import annotations

import logging

import numpy as np

from timeweave.plan.forest import tuning
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.search import Search
from timeweave.plan.forest.strands import Strands

log = logging.getLogger(__name__)


class Descent:
    """Each round goes from soft prices to sharp ones, and the next may make deeper trees."""

    def __init__(self, search: Search, proof: Proof) -> None:
        self._search, self._proof = search, proof
        self._goal = tuning.SMALL_GOAL if search.is_small else tuning.GOAL
        if not search.shape.is_free:
            is_dear = search.is_warm or search.is_wide
            self._goal = tuning.DEAR_GOAL if is_dear else tuning.SHALLOW_GOAL
        self._cool, self._first_work = tuning.COOL, search.lanes.work
        self._most_work = float(np.clip(tuning.WORK_A_SEND * search.least_sends, *tuning.MOST_WORK))
        self._most_work *= 1 if search.shape.is_free else tuning.SHALLOW_WORK
        self._links = len(search.calls) * len(search.rate)
        self.best, self.time_s, self.finish_s = search.strands, np.inf, np.inf

    def run(self) -> Strands:
        """The best strands that it meets. The proof gets the best certificate."""
        search = self._search
        self._allow(0)
        self._keep()
        if search.is_warm:  # each route that a running group changes is a connection to open
            self.finish_s /= tuning.WORTH_A_CHANGE
        self._sharpen()
        for turn in range(tuning.ROUNDS if search.shape.is_free else 1):
            if self._is_done():
                self._keep()
                break
            before_s = self.finish_s
            search.options.progress("trees and routes", turn / tuning.ROUNDS)
            if turn:
                self._mix()
            price, soft_s = search.mean_price.copy(), search.usual_s
            self._polish()
            if not self._is_done() and soft_s > self._aim_s * (1 + self._goal) / 2:
                enough_s = search.time_s / self._goal
                self._proof.try_fills(search.fill / search.fill.max(), enough_s)
                self._proof.try_prices(price, enough_s, tuning.PRICE_STEPS * bool(turn))
                self._proof.try_prices(search.mean_price, enough_s)
            self._keep()
            log.debug("round %d: %.6g s over %.6g s", turn, search.time_s, self._proof.bound_s)
            if turn and self.finish_s > tuning.STALLED * before_s:
                break
            self._cool -= tuning.COOLING
            self._allow(turn + 1)
        return self.best

    @property
    def _aim_s(self) -> float:
        return max(self._proof.aim_s, self._search.shape.least_s)

    def _sharpen(self) -> None:
        search, proof, sharpness = self._search, self._proof, tuning.FIRST_SHARPNESS
        while sharpness < tuning.MIXING_SHARPNESS and not self._is_done():
            before_s = search.usual_s
            self._step(sharpness)
            gain = abs(1 - search.usual_s / before_s) * (search.usual_s > self._aim_s)
            if gain < tuning.SETTLED / sharpness:
                if search.usual_s > tuning.DOUBTED * self._aim_s:
                    proof.try_prices(search.mean_price, search.usual_s / tuning.DOUBTED)
                    self._allow(0)
                sharpness *= tuning.SHARPENING
                if sharpness > tuning.MIXING_SHARPNESS / 2:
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
        for sharpness in tuning.POLISHING:
            peaks_s = [np.inf] * 2
            while not self._is_done() and search.time_s < (1 - 0.1 / sharpness) * peaks_s[-2]:
                peaks_s.append(search.time_s)
                self._step(sharpness)
                search.refine(0.5 / sharpness, growth=0.04)

    def _step(self, sharpness: float) -> None:
        search = self._search
        search.step(sharpness, self._aim_s, self._cool, self._expired)
        found = (
            search.time_s * 1e3,
            search.usual_s * 1e3,
            self._aim_s * 1e3,
            search.strands.nodes,
            search.lanes.work / 1e6,
        )
        log.debug("%.0f: %.4f ms, usual %.4f aim %.4f, %d nodes, work %.0f", sharpness, *found)

    def _allow(self, turn: int) -> None:
        aim_s = self._aim_s
        excess_s = tuning.EXCESS_PART * (self._search.usual_s - aim_s)
        excess_s = excess_s if turn else min(excess_s, tuning.FIRST_FLIGHT_PART * aim_s)
        shape = self._search.shape
        hops = (shape.most_hops + turn) * shape.is_free
        self._search.allow(hops, max(tuning.FLIGHT_PART * aim_s, excess_s))

    def _keep(self) -> None:
        search = self._search
        finish_s = search.time_s + search.heights()[1].max()
        if finish_s < self.finish_s:
            self.time_s, self.finish_s = search.time_s, finish_s
            self.best = search.strands if self._is_done() else search.strands.snapshot()

    def _is_done(self) -> bool:
        search = self._search
        spent = (search.lanes.work - self._first_work) / self._most_work
        goal = self._goal + spent**0.5 * max(tuning.LATE_GOAL - self._goal, 0)
        is_near = min(search.time_s, self.time_s) <= goal * self._aim_s
        return is_near or spent > 1 or self._expired()

    def _expired(self) -> bool:
        if self._search.lanes.work < self._first_work + tuning.HURRIED_WORK:
            return False
        closing_s = tuning.CLOSING_S_PER_NODE * self._search.strands.nodes
        closing_s += tuning.CLOSING_S_PER_CALL_LINK * self._links
        return self._search.options.leaving(closing_s).expired()
