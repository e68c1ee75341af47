"""Share each pair's grains among a few routes, so that the fullest link ends soonest.

A link's price rises exponentially with its fill. Pair by pair, grains move from dear routes to the
cheapest until their prices meet, which lowers the sum of all prices.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.graph import NO_LINK
from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan.build import route_ends
from timeweave.plan.joint import tuning
from timeweave.plan.joint.tuning import NEW_ROUTE_GAIN
from timeweave.plan.joint.ways import Ways
from timeweave.plan.options import Options

UP, DOWN, PATH = range(3)  # the columns of a route; NO_LINK fills up those after its last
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


class Heritage(NamedTuple):
    """The routes of a running schedule."""

    pair: np.ndarray  # that each would serve, or -1
    part: np.ndarray  # of its pair's bytes
    offsets: np.ndarray
    links: np.ndarray


class Start(NamedTuple):
    load: np.ndarray  # bytes on each link, of the calls that are not being planned
    heritages: Iterable[Heritage] = ()


class Prices(NamedTuple):
    fill: np.ndarray
    per_byte: np.ndarray  # what a byte adds to the fill
    price: np.ndarray  # of a byte
    sharpness: float
    top: float
    hot: float  # a pair whose links all have a lower fill is left alone
    # A port's price is nothing beside a full link's, yet a hot host needs its ports used in
    # proportion. So a route's price may be multiplied by the squares of its ports' fills.
    evens_ports: bool = False


def prices_of(fill: np.ndarray, per_byte: np.ndarray, sharpness: float, hot: float) -> Prices:
    top = max(float(fill.max()), 1.0)
    price = per_byte * np.exp(sharpness * (fill / top - 1))
    return Prices(fill, per_byte, price, sharpness / top, top, hot)


def heritage_of(
    before: Schedule, workload: Workload, source: np.ndarray, target: np.ndarray, first_pair: int
) -> Heritage:
    """For a call whose pairs have these ends, and are numbered from `first_pair`."""
    routes, seat = (before.route_offsets, before.route_links), workload.position + 1
    count = len(workload.hosts) + 1
    number = np.full(count**2, -1)
    number[seat[source] * count + seat[target]] = first_pair + np.arange(len(source))
    source, target = route_ends(workload.topology, *routes)
    ends, size = seat[source] * count + seat[target], before.route_bytes
    return Heritage(number[ends], size / np.bincount(ends, size).clip(min=1)[ends], *routes)


def balance(
    ways: Ways, pairs: Pairs, rate: np.ndarray, aim_s: float, start: Start, options: Options
) -> Flow:
    """The best flow found. It stops near `aim_s`, which no flow can beat."""
    shape = len(pairs.grains), min(tuning.SLOTS, pairs.grains.max() + 1)
    routes = np.full((*shape, PATH + ways.paths.shape[1]), NO_LINK, np.int32)
    per_byte = np.append(1 / np.where(rate > 0, rate * aim_s, np.inf), 0)
    flow = Flow(routes, np.zeros(shape, np.int32), np.append(start.load, 0) * per_byte)

    def prices(sharpness: float, hot: float = tuning.HOT) -> Prices:
        return prices_of(flow.fill, per_byte, sharpness, hot)

    for heritage in start.heritages:
        inherit(heritage, pairs, flow, per_byte)
    rng, new = np.random.default_rng(0), flow.grains[:, 0] == 0
    wide, warm = len(new) > tuning.MANY_PAIRS, not new.all()
    if wide:
        needy = _shuffled(np.flatnonzero(flow.grains[:, 0] < pairs.grains), rng)
        lay(ways, pairs, flow, prices(tuning.WIDE_SHARPNESS)._replace(evens_ports=True), needy)
    else:
        # A skew scales only the varying bytes, so those are made even on their own before the rest.
        # Agents may run any call alone, so for them the rest is made even too, where it has room.
        for chosen, evened in (pairs.varying, True), (~pairs.varying, options.streamed):
            lay(ways, pairs, flow, prices(tuning.FIRST_SHARPNESS), np.flatnonzero(chosen))
            laid = np.flatnonzero(chosen & new)
            for turn, sharpness in enumerate(tuning.SPREADING * (evened and not options.expired())):
                level(ways, pairs, flow, prices(sharpness, hot=0.0), rng.permutation(laid), turn)

    close, stalled = tuning.NEAR if wide or warm else tuning.CLOSE, 0
    if flow.fill.max() <= close:
        return flow
    # To copy a wide flow would take as long as a pass, and its tiny moves do not overshoot.
    best, least = flow if wide else Flow(*map(np.copy, flow)), flow.fill.max()
    first_sharpness = tuning.WIDE_SHARPNESS if wide or warm else tuning.FIRST_SHARPNESS
    for turn in range(tuning.WIDE_PASSES if wide else tuning.MOST_PASSES):
        if least <= close or stalled > tuning.PATIENCE:
            break
        if (turn + 1) * len(pairs.grains) > tuning.HURRIED_VISITS and options.expired():
            break
        options.progress("joint paths", turn / tuning.MOST_PASSES)
        sharpness = min(first_sharpness * tuning.SHARPENING**turn, tuning.MOST_SHARPNESS)
        hot = max(close, 1 + (least - 1) / 4) if wide else 1.0 if warm else tuning.HOT
        chosen = on_hot_links(flow, hot)
        order = _shuffled(chosen, rng) if wide else rng.permutation(chosen)
        level(ways, pairs, flow, prices(sharpness, hot), order, turn)
        gained = least - flow.fill.max()
        stalled = 0 if gained > 1e-4 or sharpness < tuning.MOST_SHARPNESS else stalled + 1
        if gained > 0:
            best, least = flow if wide else Flow(*map(np.copy, flow)), flow.fill.max()
        if wide and gained < tuning.SLIGHT:
            break
    return best


def _shuffled(chosen: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """A few neighbours stay together, since they share lines of the processor's cache."""
    runs = rng.permutation(-(-len(chosen) // tuning.NEIGHBOURS)) * tuning.NEIGHBOURS
    places = (runs[:, None] + np.arange(tuning.NEIGHBOURS)).ravel()
    return chosen[places[places < len(chosen)]]


@kernel
def on_hot_links(flow: Flow, hot: float) -> np.ndarray:
    pairs, slots, width = flow.routes.shape
    is_hot = np.zeros(pairs, np.bool_)
    for pair in range(pairs):
        for slot in range(slots):
            for column in range(width * (flow.grains[pair, slot] > 0)):
                is_hot[pair] |= flow.fill[flow.routes[pair, slot, column]] >= hot
    return np.flatnonzero(is_hot)


@kernel
def inherit(heritage: Heritage, pairs: Pairs, flow: Flow, per_byte: np.ndarray) -> None:
    """Each route that still works keeps its part of its pair's grains. One slot stays free."""
    for number, pair in enumerate(heritage.pair):
        first, stop = heritage.offsets[number], heritage.offsets[number + 1]
        works = pair >= 0 and stop - first <= flow.routes.shape[2]
        for hop in range(first, stop):
            works &= per_byte[heritage.links[hop]] > 0
        if not works:
            continue
        slot, left = 0, pairs.grains[pair]
        while flow.grains[pair, slot]:
            slot, left = slot + 1, left - flow.grains[pair, slot]
        grains = min(int(heritage.part[number] * pairs.grains[pair] + 0.5), left)
        if not grains or slot + 1 == flow.grains.shape[1]:
            continue
        flow.grains[pair, slot] = grains
        for hop in range(first, stop):
            column = UP if hop == first else DOWN if hop == stop - 1 else PATH + hop - first - 1
            link = flow.routes[pair, slot, column] = heritage.links[hop]
            flow.fill[link] += grains * pairs.grain_bytes[pair] * per_byte[link]


@kernel
def lay(ways: Ways, pairs: Pairs, flow: Flow, prices: Prices, order: np.ndarray) -> None:
    for pair in order:
        _lay_pair(ways, pairs, pair, flow, prices)


@inner
def _lay_pair(ways: Ways, pairs: Pairs, pair: int, flow: Flow, prices: Prices) -> None:
    """The grains that have no route yet. Each new route is on ports that the others left."""
    routes, grains = flow.routes[pair], flow.grains[pair]
    held, left = 0, pairs.grains[pair]
    while grains[held]:
        held, left = held + 1, left - grains[held]
    slots = min(1 if held else pairs.first_slots[pair], left)
    for slot in range(held, held + slots):
        for taken in routes[: slot if pairs.varying[pair] and not held else 0]:
            prices.price[taken[UP]] *= 1e3
            prices.price[taken[DOWN]] *= 1e3
        cheapest(ways, pair, prices, slot + pair, routes[slot])
        grains[slot] = (left + slot - held) // slots
        add(routes[slot], grains[slot] * pairs.grain_bytes[pair], prices)
    for slot in range(slots - 1):
        add(routes[slot], 0.0, prices)


@kernel
def level(
    ways: Ways, pairs: Pairs, flow: Flow, prices: Prices, order: np.ndarray, turn: int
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
    prices: Prices,
    turn: int,
    offer: np.ndarray,
) -> None:
    routes, grains, grain_bytes = flow.routes[pair], flow.grains[pair], pairs.grain_bytes[pair]
    best, free, least, fullest = -1, -1, np.inf, 0.0
    for slot in range(len(grains)):
        if not grains[slot]:
            free = slot
            continue
        for link in routes[slot]:
            fullest = max(fullest, prices.fill[link])
        cost = cost_of(routes[slot], prices.price)
        if cost < least:
            best, least = slot, cost
    if fullest < prices.hot:
        return
    offered = cheapest(ways, pair, prices, pair + turn, offer) if free >= 0 else np.inf
    if offered < NEW_ROUTE_GAIN * least:
        best = free
        for column in range(len(offer)):
            routes[best, column] = offer[column]
    pour(routes, grains, best, grain_bytes, prices)


@inner
def pour(
    routes: np.ndarray, grains: np.ndarray, best: int, grain_bytes: float, prices: Prices
) -> None:
    """Move grains from each of a pair's dearer routes to one."""
    for slot in range(len(grains)):
        if slot == best or not grains[slot]:
            continue
        size = step_bytes(routes[slot], routes[best], prices)
        moved = int(min(size / grain_bytes + 0.5, grains[slot]))
        if moved:
            moved = int(min(moved, _room_bytes(routes[slot], routes[best], prices) / grain_bytes))
        if moved > 0:
            grains[slot] -= moved
            grains[best] += moved
            add(routes[slot], -moved * grain_bytes, prices)
            add(routes[best], moved * grain_bytes, prices)


@inner
def _room_bytes(old: np.ndarray, new: np.ndarray, prices: Prices) -> float:
    """What may move before a link of the new route is fuller than any of the old one's was.

    A thin link that is idle costs nothing at sharp prices, yet one grain may overfill it.
    """
    fullest, room = 0.0, np.inf
    for link in old:
        fullest = max(fullest, prices.fill[link])
    for link in new:
        if link == NO_LINK:
            break
        if not _has(old, link):
            room = min(room, (fullest + 1e-9 - prices.fill[link]) / prices.per_byte[link])
    return room


@inner
def _has(route: np.ndarray, link: int) -> bool:
    for own in route:
        if own == link or own < 0:
            return own == link
    return False


@inner
def step_bytes(old: np.ndarray, new: np.ndarray, prices: Prices) -> float:
    """What to move until two routes' prices meet, by Newton's step on their logarithms."""
    dear, falls = _apart(old, new, prices)
    cheap, rises = _apart(new, old, prices)
    if not dear > cheap > 0:
        return np.inf if dear > cheap else 0.0
    return np.log(dear / cheap) / (prices.sharpness * (falls / dear + rises / cheap))


@inner
def cheapest(ways: Ways, pair: int, prices: Prices, salt: int, route: np.ndarray) -> float:
    """Write the cheapest of a sample of the pair's routes, and return its price."""
    ports, least, best_path, salt = ways.ports, np.inf, -1, ways.sampled * salt
    source, target, price = ports.source[pair], ports.target[pair], prices.price
    for up in ports.outs[ports.first_out[source] : ports.first_out[source + 1]]:
        if ports.far_end[up] < 0:
            if ports.far_end[up] == -1 - target and price[up] < least:
                least, route[UP], route[DOWN], best_path = price[up], up, NO_LINK, -1
            continue
        for down in ports.ins[ports.first_in[target] : ports.first_in[target + 1]]:
            ends, factor = price[up] + price[down], 1.0
            if prices.evens_ports:
                factor = ((prices.fill[up] + 1e-4) * (prices.fill[down] + 1e-4)) ** 2
            if ends * factor >= least:
                continue
            trunk = ways.trunk[ports.far_end[down], ports.far_end[up]]
            first = ways.first_path[trunk]
            count = ways.first_path[trunk + 1] - first
            salt += 7
            at = salt % max(count, 1)
            for _ in range(min(ways.sampled, count)):
                cost = (ends + cost_of(ways.paths[first + at], price)) * factor
                if cost < least:
                    least, route[UP], route[DOWN], best_path = cost, up, down, first + at
                at = at + 1 if at + 1 < count else 0
    hops = ways.paths.shape[1] * (best_path >= 0)
    for hop in range(len(route) - PATH):
        route[PATH + hop] = ways.paths[best_path, hop] if hop < hops else NO_LINK
    return least


@inner
def cost_of(links: np.ndarray, price: np.ndarray) -> float:
    total = 0.0
    for link in links:
        if link == NO_LINK:
            break
        total += price[link]
    return total


@inner
def add(route: np.ndarray, size: float, prices: Prices) -> None:
    for link in route:
        if link != NO_LINK:
            prices.fill[link] += size * prices.per_byte[link]
            exponent = min(prices.sharpness * (prices.fill[link] - prices.top), STEEPEST)
            prices.price[link] = prices.per_byte[link] * np.exp(exponent)


@inner
def _apart(route: np.ndarray, other: np.ndarray, prices: Prices) -> tuple[float, float]:
    """The price of the links that only `route` takes, and its growth a byte over the sharpness."""
    total = slope = 0.0
    for link in route:
        if link == NO_LINK:
            break
        if not _has(other, link):
            total += prices.price[link]
            slope += prices.price[link] * prices.per_byte[link]
    return total, slope
