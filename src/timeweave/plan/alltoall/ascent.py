"""Prices that balance the soft flow, found by a projected quasi-Newton ascent of its dual.

With `G(p)` the sum of bytes x soft distance and `c` the capacities, the ascent maximises
`G(p) - stiffness * (p . c)^2 / 2` over `p >= 0`. At the maximum, every resource with a price is
busy for the same time, `stiffness * (p . c)`, and no other is busy for longer. The less stiff, the
higher the prices, the harder the paths, and the closer that time is to the optimum.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from timeweave.plan.alltoall.router import Router

MEMORY = 16
LONGEST_STEP_NATS = 4.0


class Point(NamedTuple):
    price: np.ndarray
    load: np.ndarray  # bytes on each resource
    objective: float
    gradient: np.ndarray
    level_s: float  # how long the priced resources should be busy


def dot(left: np.ndarray, right: np.ndarray) -> float:
    """Unlike BLAS, this rounds the same way whatever the number of threads."""
    return float(np.einsum("i,i", left, right))


def ascend(
    router: Router, capacity: np.ndarray, stiffness: float, price: np.ndarray
) -> Iterator[Point]:
    """Yield every point that is evaluated, without end."""

    def evaluate(price: np.ndarray) -> Point:
        distance, load = router.soft_flow(price)
        worth = dot(price, capacity)
        level_s = stiffness * worth
        gradient = load - level_s * capacity
        return Point(price, load, distance - level_s * worth / 2, gradient, level_s)

    history: deque[tuple[np.ndarray, np.ndarray]] = deque(maxlen=MEMORY)
    here = evaluate(price)
    yield here
    while True:
        free = np.flatnonzero((here.price > 0) | (here.gradient > 0))
        direction = np.zeros_like(price)
        direction[free] = _direction(here, free, history, capacity[free], stiffness)
        trust = max(LONGEST_STEP_NATS, here.price.max() / 2)
        direction *= trust / max(trust, np.abs(direction).max())
        for _ in range(4):
            there = evaluate(np.maximum(here.price + direction, 0))
            yield there
            step = there.price - here.price
            # The value jumps a little when two nodes change order, so the slopes may vouch for it.
            if there.objective >= here.objective or dot(here.gradient + there.gradient, step) >= 0:
                break
            direction *= 0.3
        else:
            history.clear()
        history.append((step, here.gradient - there.gradient))
        here = there


def _direction(
    here: Point,
    free: np.ndarray,
    history: deque[tuple[np.ndarray, np.ndarray]],
    capacity: np.ndarray,
    stiffness: float,
) -> np.ndarray:
    """L-BFGS on the free prices.

    The first guess at the curvature is each resource's bytes, which is about how many leave it for
    one more nat, plus the exact rank-one term of the stiffness.
    """
    reach = 1 / np.maximum(here.load[free], here.level_s * capacity / 2)
    pairs = []
    for step, change in history:
        step, change = step[free], change[free]
        if (curvature := dot(step, change)) > 1e-6 * dot(step, step / reach):
            pairs.append((step, change, curvature))
    if pairs:
        step, change, _ = pairs[-1]
        change = change - stiffness * dot(step, capacity) * capacity
        if (spread := dot(change, change * reach)) > 0:
            reach *= np.clip(dot(step, change) / spread, 0.1, 100)
    direction, weights = here.gradient[free], []
    for step, change, curvature in reversed(pairs):
        weights.append(dot(step, direction) / curvature)
        direction = direction - weights[-1] * change
    pull = reach * capacity
    direction = reach * direction - pull * dot(pull, direction) / (
        1 / stiffness + dot(pull, capacity)
    )
    for (step, change, curvature), weight in zip(pairs, reversed(weights), strict=True):
        direction += step * (weight - dot(change, direction) / curvature)
    return direction
