"""Collapse time: the best static flow, and link prices that prove how good it is."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice

import numpy as np

from timeweave.errors import InputError
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.ascent import Point, ascend, dot
from timeweave.plan.alltoall.network import offered_network, physical_network
from timeweave.plan.alltoall.router import Router, busy_time, port_times
from timeweave.plan.options import Options

TOLERANCE = 5e-4
ROUGH = 1e-2  # how well a stage is balanced if the bound is still far off
RELAY_GAIN = 3e-3  # relays cost epochs and buffers, so they must save more than this
MEAN_PRICES_NATS = (2, 6, 16, 32, 64, 128, 256, 512)  # what an average byte pays, stage by stage
STEPS_PER_STAGE = 72
STEPS_PER_CHECK = 24
PATIENCE_STEPS = 100  # by which the tolerance has doubled
MOST_ARC_VISITS = 2e10  # for one network: about a minute of one core
RELAY_PRICE_NATS = 1.0
BUFFER_TURNS = 256  # how often a plan may refill each relay's buffer,
BUFFER_TURNS_IN_ALL = 60_000  # or all of them together, if that is more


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


def best_flow(workload: Workload, options: Options) -> tuple[Flow, np.ndarray]:
    """The flow to schedule, and the certificate. Relays are used only where they pay."""
    certificate = port_certificate(workload)
    best: Flow | None = None
    relay_delay_s = 2 * _usual_latency_s(workload)
    for router in _routers(workload, options):
        flow = _balance(workload, router, certificate, options)
        if best is None or flow.time_s * (1 + RELAY_GAIN) + relay_delay_s < best.time_s:
            best = flow
        if (
            best.time_s <= certificate.bound_s * (1 + RELAY_GAIN) + relay_delay_s
            or options.expired()
        ):
            break
    else:
        # The route table or the operator's constraints bind, and the bound knows of neither.
        topology, ideal = workload.topology, certificate.router
        if topology.switches or router.hashed_ways > 1 or (router.relays != ideal.relays).any():
            _balance(workload, ideal, certificate, options)
    assert best is not None
    return replace(best, time_s=busy_time(best.load, workload.rate).max()), certificate.price


def bound_prices(workload: Workload, options: Options) -> np.ndarray:
    """A price for each link, which makes the lower bound as high as it can be."""
    certificate = port_certificate(workload)
    _require_connected(workload, certificate.router)
    _balance(workload, certificate.router, certificate, options)
    return certificate.price


def quick_flow(workload: Workload) -> tuple[Flow, np.ndarray]:
    """Short paths in proportion to their rates, and a certificate from the links that they fill."""
    flow = _unpriced(workload, next(_routers(workload, Options())), RELAY_PRICE_NATS)
    certificate = port_certificate(workload)
    certificate.offer(busy_time(flow.load, workload.rate) > 0.7 * flow.time_s, flow.time_s)
    return flow, certificate.price


def fewest_relays_flow(workload: Workload, options: Options) -> Flow:
    return _unpriced(workload, next(_routers(workload, options)), 1000 * RELAY_PRICE_NATS)


def _unpriced(workload: Workload, router: Router, relay_nats: float) -> Flow:
    """Only relays have a price, and the more so the smaller their buffers are."""
    buffer = np.maximum(workload.topology.relay_buffer, 1)
    cramped = np.log(np.maximum(workload.demand.max() / buffer, 1))
    price = np.concatenate([np.zeros(len(workload.rate)), relay_nats + 4 * cramped])
    _, load = router.soft_flow(price)
    return Flow(router, price, load, busy_time(load, workload.rate).max())


def port_certificate(workload: Workload) -> Certificate:
    """The bound from the busiest host's own ports, which is always positive."""
    topology, rate = workload.topology, workload.rate
    router = Router(workload, physical_network(workload), _may_relay(workload), ideal=True)
    certificate = Certificate(router, rate)
    for end, seconds in zip((topology.tail, topology.head), port_times(workload), strict=True):
        ports = (end == seconds.argmax()) & (rate > 0)
        if ports.any():
            certificate.consider(ports.astype(float), seconds.max())
    return certificate


def _usual_latency_s(workload: Workload) -> float:
    """Of a route of two links."""
    return 2 * float(np.median(workload.topology.latency_ps)) / PS_PER_S


def _may_relay(workload: Workload) -> np.ndarray:
    return ~np.isin(np.arange(len(workload.in_job)), workload.no_relay)


def _routers(workload: Workload, options: Options) -> Iterator[Router]:
    """The offered network without relays and then with them, where it joins every pair."""
    network, buffer = offered_network(workload), workload.topology.relay_buffer
    direct = Router(workload, network, np.zeros(len(buffer), bool))
    if direct.unreachable() is None:
        yield direct
    if options.chunks is not None:
        roomy = _may_relay(workload) & (buffer >= workload.demand.max() / options.chunks)
        if (router := Router(workload, network, roomy)).unreachable() is None:
            yield router
            return
    router = Router(workload, network, _may_relay(workload) & (buffer > 0))
    _require_connected(workload, router)
    yield router


def _require_connected(workload: Workload, router: Router) -> None:
    if (pair := router.unreachable()) is not None:
        origin, target = (workload.topology.names[host] for host in pair)
        raise InputError(
            f"{origin} cannot reach {target} over the routes and relays that this job may use"
        )


def _balance(workload: Workload, router: Router, proof: Certificate, options: Options) -> Flow:
    """The best flow on one network. Its prices are offered to `proof`."""
    rate = np.where(workload.rate > 0, workload.rate, workload.rate.max(initial=1.0))
    unlimited = np.full(len(router.relays), rate.sum())
    flow = _descend(workload, router, np.concatenate([rate, unlimited]), proof, options)
    if router is proof.router:
        return flow
    # A buffer can be refilled only so often, which makes it a link with a rate.
    turns = max(
        BUFFER_TURNS, BUFFER_TURNS_IN_ALL / max(1, int(np.count_nonzero(flow.load[len(rate) :])))
    )
    turn_s = max(flow.time_s / turns, 2 * _usual_latency_s(workload))
    relay_rate = np.minimum(np.maximum(workload.topology.relay_buffer, 1) / turn_s, unlimited)
    if (flow.load[len(rate) :] / relay_rate).max() > flow.time_s:
        flow = _descend(workload, router, np.concatenate([rate, relay_rate]), proof, options)
    return flow


def _descend(
    workload: Workload, router: Router, capacity: np.ndarray, proof: Certificate, options: Options
) -> Flow:
    """Raise the prices stage by stage until the busiest resource's time meets a bound."""
    price = np.zeros(len(capacity))
    _, load = router.soft_flow(price)
    level_s = float((load / capacity).max())
    best = Flow(router, price, load, level_s)
    price = (load / capacity / level_s) ** 8
    warm = options.warm_prices
    if warm is not None and len(warm) == len(workload.rate) and dot(warm, workload.rate) > 0:
        warm = np.pad(np.where(workload.rate > 0, warm, 0), (0, len(router.relays)))
        price = price / dot(price, capacity) + warm / dot(warm, capacity)

    own = proof if router is proof.router else Certificate(router, workload.rate)
    volume, steps = workload.demand.sum(dtype=float), 0

    unnoticed_s = 0 if own is proof else _usual_latency_s(workload) / 10

    def is_proven() -> bool:
        tolerance = TOLERANCE * (1 + (steps / PATIENCE_STEPS) ** 2)
        return best.time_s <= max(own.bound_s, proof.bound_s) * (1 + tolerance) + unnoticed_s

    earlier = np.zeros(len(capacity))
    for stage, mean_price in enumerate(MEAN_PRICES_NATS):
        options.progress("balancing links", stage / len(MEAN_PRICES_NATS))
        # Part of a price only offsets hops, and stays; the rest grows in step with the mean.
        worth = mean_price * volume / level_s
        growth = np.maximum(price - earlier, 0) if stage > 1 else price
        start = price if stage else earlier
        start = start + growth * max(worth - dot(start, capacity), 0) / dot(growth, capacity)
        earlier, near = (price if stage else earlier), False
        points = ascend(router, capacity, level_s / worth, start)
        for step, point in enumerate(islice(points, STEPS_PER_STAGE), 1):
            if (time_s := float((point.load / capacity).max())) < best.time_s:
                best = Flow(router, point.price, point.load, time_s)
            steps += 1
            spent = steps * router.work > MOST_ARC_VISITS or options.expired()
            settled = spent or _is_balanced(point, capacity, TOLERANCE / 2 if near else ROUGH)
            if settled or step % STEPS_PER_CHECK == 0:
                own.offer(point.price, best.time_s / (1 + TOLERANCE))
                if stage:
                    own.offer(np.maximum(point.price - earlier, 0), best.time_s / (1 + TOLERANCE))
            if spent or is_proven():
                break
            if settled:
                if near or max(own.bound_s, proof.bound_s) * (1 + 2 * ROUGH) < best.time_s:
                    break
                near = True
        if spent or is_proven() or not (point.price > earlier).any():
            break
        price, level_s = point.price, min(point.level_s, best.time_s)
    if own is not proof and own.bound_s > proof.bound_s:
        proof.offer(own.price, own.bound_s * (1 - 1e-9))
    return best


def _is_balanced(point: Point, capacity: np.ndarray, tolerance: float) -> bool:
    busiest_s = (point.load / capacity).max()
    return dot(point.price, point.load) * (1 + tolerance) > busiest_s * dot(point.price, capacity)
