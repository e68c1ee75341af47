"""Balance the flow on one network: raise its prices in stages until its time meets a bound."""

from __future__ import annotations

from dataclasses import dataclass
from itertools import islice

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.alltoall.ascent import Point, ascend, dot
from timeweave.plan.alltoall.router import Router, usual_latency_s
from timeweave.plan.options import Options

TOLERANCE = 5e-4
ROUGH = 1e-2  # how well a stage is balanced if the bound is still far off
MEAN_PRICES_NATS = (2, 6, 16, 32, 64, 128, 256, 512)  # what an average byte pays, stage by stage
STEPS_PER_STAGE = 72
STEPS_PER_CHECK = 24
PATIENCE_STEPS = 100  # by which the tolerance has doubled
MOST_ARC_VISITS = 2e10  # about a minute of one core


@dataclass(frozen=True, eq=False)
class Flow:
    router: Router
    price: np.ndarray  # at which the router gives this flow
    load: np.ndarray  # bytes on each link, then through each host
    time_s: float  # of the busiest resource


class Certificate:
    """The link prices with the highest bound so far, on the network that `router` has."""

    def __init__(self, router: Router, rate: np.ndarray) -> None:
        self.router, self.rate = router, rate
        self.price, self.bound_s = np.zeros(len(rate)), -1.0

    def offer(self, price: np.ndarray, enough_s: float) -> None:
        """Try the prices, and the cuts that they suggest, until the bound is `enough_s`.

        Soft prices also pay for hops and entropy. Rounding them to 0 or 1 removes that noise.
        """
        price, tried = price[: len(self.rate)], 0
        for threshold in (0.5, 0.15, 0.03, None):
            trial = price if threshold is None else (price > threshold * price.max()).astype(float)
            if self.bound_s < enough_s and trial.sum() not in (0, tried):
                tried = trial.sum()
                self.consider(trial, self.router.cheapest(trial) / dot(trial, self.rate))

    def consider(self, price: np.ndarray, bound_s: float) -> None:
        if bound_s > self.bound_s:
            self.price, self.bound_s = price / price.max(), bound_s


class Balancer:
    """`proof` is the certificate on the physical network, and gets this network's best prices."""

    def __init__(
        self,
        workload: Workload,
        router: Router,
        capacity: np.ndarray,
        proof: Certificate,
        options: Options,
    ) -> None:
        self.workload, self.router, self.capacity = workload, router, capacity
        self.proof, self.options, self.steps = proof, options, 0
        self.own = proof if router is proof.router else Certificate(router, workload.rate)
        self.unnoticed_s = 0 if self.own is proof else usual_latency_s(workload) / 10
        free = np.zeros(len(capacity))
        _, load = router.soft_flow(free)
        self.best = Flow(router, free, load, float((load / capacity).max()))

    def run(self) -> Flow:
        """Part of a price only offsets hops and stays as it is; the rest grows with the mean.

        So each stage starts on the line through the results of the two before it.
        """
        capacity, volume = self.capacity, self.workload.demand.sum(dtype=float)
        price, growth, level_s = self.best.price, self._first_guess(), self.best.time_s
        for stage, mean_price in enumerate(MEAN_PRICES_NATS):
            self.options.progress("balancing links", stage / len(MEAN_PRICES_NATS))
            worth = mean_price * volume / level_s
            start = price + growth * max(worth - dot(price, capacity), 0) / dot(growth, capacity)
            point = self._settle(start, level_s / worth, price)
            growth = np.maximum(point.price - price, 0)
            if self._is_spent() or self._is_proven() or not growth.any():
                break
            price, level_s = point.price, min(point.level_s, self.best.time_s)
        if self.own.bound_s > self.proof.bound_s:
            self.proof.offer(self.own.price, self.own.bound_s * (1 - 1e-9))
        return self.best

    def _first_guess(self) -> np.ndarray:
        """The links that are busiest at no price and, with equal weight, the last plan's prices."""
        guess = (self.best.load / self.capacity / self.best.time_s) ** 8
        previous, rate = self.options.previous, self.workload.rate
        warm = previous.certificate if previous else np.zeros(0)
        if len(warm) != len(rate) or not dot(warm, rate) > 0:
            return guess
        warm = np.pad(np.where(rate > 0, warm, 0), (0, len(guess) - len(rate)))
        return guess / dot(guess, self.capacity) + warm / dot(warm, self.capacity)

    def _settle(self, start: np.ndarray, stiffness: float, earlier: np.ndarray) -> Point:
        """One stage. It is finished finely only if the bound shows that it may be the last."""
        tolerance = ROUGH
        points = ascend(self.router, self.capacity, stiffness, start)
        for step, point in enumerate(islice(points, STEPS_PER_STAGE), 1):
            self.steps += 1
            time_s = float((point.load / self.capacity).max())
            if time_s < self.best.time_s:
                self.best = Flow(self.router, point.price, point.load, time_s)
            earned = time_s * dot(point.price, self.capacity)
            balanced = dot(point.price, point.load) * (1 + tolerance) > earned
            spent = self._is_spent()
            if balanced or spent or step % STEPS_PER_CHECK == 0:
                enough_s = self.best.time_s / (1 + TOLERANCE)
                self.own.offer(point.price, enough_s)
                if earlier.any():
                    self.own.offer(np.maximum(point.price - earlier, 0), enough_s)
            if spent or self._is_proven():
                break
            if balanced:
                if tolerance < ROUGH or self._bound_s() * (1 + 2 * ROUGH) < self.best.time_s:
                    break
                tolerance = TOLERANCE / 2
        return point

    def _bound_s(self) -> float:
        return max(self.own.bound_s, self.proof.bound_s)

    def _is_proven(self) -> bool:
        tolerance = TOLERANCE * (1 + (self.steps / PATIENCE_STEPS) ** 2)
        return self.best.time_s <= self._bound_s() * (1 + tolerance) + self.unnoticed_s

    def _is_spent(self) -> bool:
        return self.steps * self.router.work > MOST_ARC_VISITS or self.options.expired()
