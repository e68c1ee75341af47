"""Share each pair's grains among a few routes, so that the fullest link ends soonest.

A link's price rises exponentially with its fill. Pair by pair, grains move from dear routes to the
cheapest until their prices meet, which lowers the sum of all prices.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.graph import NO_LINK
from timeweave.plan.joint import tuning
from timeweave.plan.joint.tuning import NEW_ROUTE_GAIN, SAMPLED_PATHS, SLOTS
from timeweave.plan.joint.ways import Ways
from timeweave.plan.options import Options

UP, DOWN, PATH = range(3)  # the columns of a route
STEEPEST = 100.0  # of a price's exponent, so that it stays finite


class Pairs(NamedTuple):
    grain_bytes: np.ndarray
    grains: np.ndarray
    first_slots: np.ndarray  # how many routes each starts on
    varying: np.ndarray


class Flow(NamedTuple):
    routes: np.ndarray  # [pair, slot, column]
    grains: np.ndarray  # [pair, slot]
    fill: np.ndarray  # each link's time, over the time aimed at; one more entry is NO_LINK's


class _Prices(NamedTuple):
    fill: np.ndarray
    per_byte: np.ndarray  # what a byte adds to the fill
    price: np.ndarray  # of a byte
    sharpness: float
    top: float
    hot: float  # a pair whose links all have a lower fill is left alone


def balance(ways: Ways, pairs: Pairs, rate: np.ndarray, aim_s: float, options: Options) -> Flow:
    """The best flow found. It stops near `aim_s`, which no flow can beat."""
    shape = len(pairs.grains), SLOTS
    routes = np.full((*shape, PATH + ways.paths.shape[1]), NO_LINK, np.int32)
    flow = Flow(routes, np.zeros(shape, np.int32), np.zeros(len(rate) + 1))
    per_byte = np.append(1 / np.where(rate > 0, rate * aim_s, np.inf), 0)

    def prices(sharpness: float, hot: float = tuning.HOT) -> _Prices:
        top = max(float(flow.fill.max()), 1.0)
        price = per_byte * np.exp(sharpness * (flow.fill / top - 1))
        return _Prices(flow.fill, per_byte, price, sharpness / top, top, hot)

    # A skew scales only the varying bytes, so those are made even on their own before the rest.
    rng, varying = np.random.default_rng(0), np.flatnonzero(pairs.varying)
    _lay(ways, pairs, flow, prices(tuning.FIRST_SHARPNESS), varying)
    for turn, sharpness in enumerate(tuning.SPREADING if not options.expired() else ()):
        _level(ways, pairs, flow, prices(sharpness, hot=0.0), rng.permutation(varying), turn)
    _lay(ways, pairs, flow, prices(tuning.FIRST_SHARPNESS), np.flatnonzero(~pairs.varying))
    best, stalled = Flow(*map(np.copy, flow)), 0
    for turn in range(tuning.MOST_PASSES):
        if best.fill.max() <= tuning.CLOSE or stalled > tuning.PATIENCE:
            break
        if (turn + 1) * len(pairs.grains) > tuning.HURRIED_VISITS and options.expired():
            break
        options.progress("joint paths", turn / tuning.MOST_PASSES)
        sharpness = min(tuning.FIRST_SHARPNESS * tuning.SHARPENING**turn, tuning.MOST_SHARPNESS)
        _level(ways, pairs, flow, prices(sharpness), rng.permutation(len(pairs.grains)), turn)
        gained = best.fill.max() - flow.fill.max()
        stalled = 0 if gained > 1e-4 or sharpness < tuning.MOST_SHARPNESS else stalled + 1
        if gained > 0:
            best = Flow(*map(np.copy, flow))
    return best


@kernel
def _lay(ways: Ways, pairs: Pairs, flow: Flow, prices: _Prices, order: np.ndarray) -> None:
    """A pair's first routes are laid one after another, each on ports that the others left."""
    for pair in order:
        slots, total, routes = pairs.first_slots[pair], pairs.grains[pair], flow.routes[pair]
        for slot in range(slots):
            _cheapest(ways, pair, prices.price, slot + pair, routes[slot])
            flow.grains[pair, slot] = (total + slot) // slots
            _add(routes[slot], flow.grains[pair, slot] * pairs.grain_bytes[pair], prices)
            for taken in routes[: slot + 1 if pairs.varying[pair] else 0]:
                prices.price[taken[UP]] *= 1e3
                prices.price[taken[DOWN]] *= 1e3
        for slot in range(slots):
            _add(routes[slot], 0.0, prices)


@kernel
def _level(
    ways: Ways, pairs: Pairs, flow: Flow, prices: _Prices, order: np.ndarray, turn: int
) -> None:
    offer = np.empty(flow.routes.shape[2], np.int32)
    for pair in order:
        _visit(ways, pairs, pair, flow, prices, turn, offer)


@inner
def _visit(
    ways: Ways,
    pairs: Pairs,
    pair: int,
    flow: Flow,
    prices: _Prices,
    turn: int,
    offer: np.ndarray,
) -> None:
    routes, grains, grain_bytes = flow.routes[pair], flow.grains[pair], pairs.grain_bytes[pair]
    best, free, least, fullest = -1, -1, np.inf, 0.0
    for slot in range(SLOTS):
        if not grains[slot]:
            free = slot
            continue
        for link in routes[slot]:
            fullest = max(fullest, prices.fill[link])
        cost = _cost(routes[slot], prices.price)
        if cost < least:
            best, least = slot, cost
    if fullest < prices.hot:
        return
    offered = _cheapest(ways, pair, prices.price, pair + turn, offer) if free >= 0 else np.inf
    if offered < NEW_ROUTE_GAIN * least:
        best = free
        for column in range(len(offer)):
            routes[best, column] = offer[column]
    for slot in range(SLOTS):
        if slot == best or not grains[slot]:
            continue
        dear, falls = _apart(routes[slot], routes[best], prices)
        cheap, rises = _apart(routes[best], routes[slot], prices)
        if dear > cheap > 0:  # Newton's step on the logarithms of the two prices
            size = np.log(dear / cheap) / (prices.sharpness * (falls / dear + rises / cheap))
            moved = int(min(size / grain_bytes + 0.5, grains[slot]))
            if moved:
                grains[slot] -= moved
                grains[best] += moved
                _add(routes[slot], -moved * grain_bytes, prices)
                _add(routes[best], moved * grain_bytes, prices)


@inner
def _cheapest(ways: Ways, pair: int, price: np.ndarray, salt: int, route: np.ndarray) -> float:
    """Write the cheapest of a sample of the pair's routes, and return its price."""
    least, best_way, best_path = np.inf, -1, -1
    for way in range(ways.first_way[pair], ways.first_way[pair + 1]):
        ports = price[ways.up[way]] + price[ways.down[way]]
        if ports >= least:
            continue
        first = ways.first_path[ways.trunk[way]]
        count = ways.first_path[ways.trunk[way] + 1] - first
        at = (SAMPLED_PATHS * salt + 7 * way) % count
        for _ in range(min(SAMPLED_PATHS, count)):
            cost = ports + _cost(ways.paths[first + at], price)
            if cost < least:
                least, best_way, best_path = cost, way, first + at
            at = at + 1 if at + 1 < count else 0
    route[UP], route[DOWN] = ways.up[best_way], ways.down[best_way]
    for hop in range(ways.paths.shape[1]):
        route[PATH + hop] = ways.paths[best_path, hop]
    return least


@inner
def _cost(links: np.ndarray, price: np.ndarray) -> float:
    total = 0.0
    for link in links:
        total += price[link]
    return total


@inner
def _add(route: np.ndarray, size: float, prices: _Prices) -> None:
    for link in route:
        if link != NO_LINK:
            prices.fill[link] += size * prices.per_byte[link]
            exponent = min(prices.sharpness * (prices.fill[link] - prices.top), STEEPEST)
            prices.price[link] = prices.per_byte[link] * np.exp(exponent)


@inner
def _apart(route: np.ndarray, other: np.ndarray, prices: _Prices) -> tuple[float, float]:
    """The price of the links that only `route` takes, and its growth a byte over the sharpness."""
    total = slope = 0.0
    for link in route:
        shared = False
        for theirs in other:
            shared |= theirs == link
        if not shared:
            total += prices.price[link]
            slope += prices.price[link] * prices.per_byte[link]
    return total, slope
