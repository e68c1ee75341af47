"""Turn epochs into picoseconds: each lasts as long as its fullest link needs.

Where messages have a cost, a host's sends start one message apart, so an epoch begins with a ramp.
The sends of the epoch before may run on into that ramp for as long as their links have room.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.kernel import inner
from timeweave.model.limits import MAX_TIME_PS
from timeweave.model.topology import PS_PER_S
from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.packing import Packing
from timeweave.plan.alltoall.traffic import Traffic
from timeweave.plan.build import ROUTES_AT_ONCE
from timeweave.plan.ragged import offsets_of, take_rows

RAMP_STEPS = 64  # the most messages by which a send may outlast its epoch


class Sends(NamedTuple):
    """One for each leg of each chunk, in that order."""

    route: np.ndarray
    size: np.ndarray
    epoch: np.ndarray
    onward: np.ndarray  # whether the next send passes on what this one delivers
    may_linger: np.ndarray  # past the end of its epoch
    start_ps: np.ndarray  # from the start of its epoch, until the last step
    end_ps: np.ndarray  # from the end of its epoch, likewise


class _Links(NamedTuple):
    ps_per_byte: np.ndarray
    use: np.ndarray  # zero between calls
    ramp_use: np.ndarray  # link x step of the next epoch's ramp: the share of its rate in use
    ramp_routes: np.ndarray


def time_epochs(traffic: Traffic, packing: Packing) -> Sends:
    workload, legs = traffic.workload, traffic.legs
    message_ps = workload.message_cost_ps
    latest_s = (traffic.time_s * packing.peak + traffic.relay_latency_s * packing.epochs) * 1.01
    if (latest_s + workload.message_cost_s * len(packing.epoch)) * PS_PER_S > MAX_TIME_PS:
        raise InputError(f"this all-to-all would take {latest_s:.3g} s, too long for a schedule")

    _, route = take_rows(legs.offsets, legs.route, packing.path)
    onward = np.ones(len(route), bool)
    onward[packing.offsets[1:] - 1] = False
    # Lingering must not delay the next leg, nor overfill the buffer that the chunk is leaving.
    may_linger = ~onward | (np.diff(packing.epoch, append=0) > 1)
    may_linger &= ~np.roll(onward, 1) | (packing.buffer_peak <= 0.5)[legs.route_source[route]]
    size = np.repeat(packing.size, np.diff(packing.offsets))
    sends = Sends(route, size, packing.epoch, onward, may_linger, *np.zeros((2, len(size)), int))

    rate = np.where(workload.rate > 0, workload.rate, np.inf)
    ramp = (len(rate), RAMP_STEPS if message_ps else 0)
    links = _Links(PS_PER_S / rate, np.zeros(len(rate)), np.zeros(ramp), np.zeros(ramp, np.int32))
    # A host's sends start in a shuffled order, so that no link gets only late ones.
    order = np.random.default_rng(0).permutation(len(size)) if message_ps else np.arange(len(size))
    keys = packing.epoch[order].astype(np.min_scalar_type(packing.epochs))  # these sort by radix
    order = order[np.argsort(keys, kind="stable")]
    firsts = offsets_of(np.bincount(packing.epoch, minlength=packing.epochs))
    length_ps, begin_ps = np.zeros((2, packing.epochs), np.int64)
    started = np.zeros(len(workload.in_job), np.int64)
    _size_epochs(legs, sends, order, firsts, links, message_ps, started, length_ps)
    _chain_epochs(legs, sends, order, firsts, length_ps, begin_ps)
    return sends


@inner
def _size_epochs(
    legs: Legs,
    sends: Sends,
    order: np.ndarray,
    firsts: np.ndarray,
    links: _Links,
    message_ps: int,
    started: np.ndarray,
    length_ps: np.ndarray,
) -> None:
    """Last epoch first, since how long a send may linger depends on the next epoch's rates."""
    next_steps = 0
    for epoch in range(len(length_ps) - 1, -1, -1):
        members, ramp_ps = order[firsts[epoch] : firsts[epoch + 1]], 0
        if len(members) == 0:
            next_steps = 0
            continue
        busy_ps = max(1, int(np.ceil(_fullest_link(legs, sends, members, links, -1))))
        length_ps[epoch] = busy_ps
        if message_ps == 0:
            continue

        for send in members:
            source = legs.route_source[sends.route[send]]
            sends.start_ps[send] = started[source] * message_ps
            started[source] += 1
            ramp_ps = max(ramp_ps, started[source] * message_ps)
        for send in members:
            started[legs.route_source[sends.route[send]]] = 0
        least = max(busy_ps, ramp_ps)
        for send in members:
            if sends.may_linger[send]:
                rate = sends.size[send] / (least - sends.start_ps[send])
                steps = _linger(legs, sends.route[send], rate, next_steps, links)
                sends.end_ps[send] = steps * message_ps
        too_short, enough = least - 1, least + ramp_ps
        while enough - too_short > max(1, enough >> 14):
            middle = (too_short + enough) // 2
            if _fullest_link(legs, sends, members, links, middle) <= 1:
                enough = middle
            else:
                too_short = middle
        length_ps[epoch], next_steps = enough, min(ramp_ps // message_ps, RAMP_STEPS)
        _record_ramp(legs, sends, members, links, enough, message_ps, next_steps)


@inner
def _fullest_link(
    legs: Legs, sends: Sends, members: np.ndarray, links: _Links, length_ps: int
) -> float:
    """The largest share of a link's rate in an epoch of that length; its busy time if -1."""
    most = 0.0
    for send in members:
        route, lasts_ps = sends.route[send], length_ps + sends.end_ps[send] - sends.start_ps[send]
        amount = sends.size[send] / (lasts_ps if length_ps >= 0 else 1)
        for link in legs.route_links[legs.route_offsets[route] : legs.route_offsets[route + 1]]:
            links.use[link] += amount * links.ps_per_byte[link]
            most = max(most, links.use[link])
    if len(members) * 16 > len(links.use):  # cheaper than visiting the routes again
        for link in range(len(links.use)):
            links.use[link] = 0
        return most
    for send in members:
        route = sends.route[send]
        for link in legs.route_links[legs.route_offsets[route] : legs.route_offsets[route + 1]]:
            links.use[link] = 0
    return most


@inner
def _record_ramp(
    legs: Legs,
    sends: Sends,
    members: np.ndarray,
    links: _Links,
    length_ps: int,
    message_ps: int,
    steps: int,
) -> None:
    for link in range(len(links.use)):
        for step in range(steps):
            links.ramp_use[link, step], links.ramp_routes[link, step] = 0, 0
    for send in members:
        rate = sends.size[send] / (length_ps + sends.end_ps[send] - sends.start_ps[send])
        _occupy(legs, sends.route[send], rate, sends.start_ps[send] // message_ps, steps, links)


@inner
def _linger(legs: Legs, route: int, rate: float, steps: int, links: _Links) -> int:
    """Take the route's links for as many steps of the ramp as they have room, and say how many."""
    begin, last = legs.route_offsets[route], legs.route_offsets[route + 1] - 1
    for crossing in range(begin, last + 1):
        link, is_port = legs.route_links[crossing], begin < last and crossing in (begin, last)
        for step in range(steps):
            crowded = is_port and links.ramp_routes[link, step] >= ROUTES_AT_ONCE
            if crowded or links.ramp_use[link, step] + rate * links.ps_per_byte[link] > 1:
                steps = step
                break
    _occupy(legs, route, rate, steps - steps, steps, links)  # a literal 0 would compile it again
    return steps


@inner
def _occupy(legs: Legs, route: int, rate: float, first: int, end: int, links: _Links) -> None:
    for link in legs.route_links[legs.route_offsets[route] : legs.route_offsets[route + 1]]:
        for step in range(first, end):
            links.ramp_use[link, step] += rate * links.ps_per_byte[link]
            links.ramp_routes[link, step] += 1


@inner
def _chain_epochs(
    legs: Legs,
    sends: Sends,
    order: np.ndarray,
    firsts: np.ndarray,
    length_ps: np.ndarray,
    begin_ps: np.ndarray,
) -> None:
    """An epoch begins once the one before has ended and what it passes on has arrived."""
    now = 0
    for epoch in range(len(length_ps)):
        begin = max(now, begin_ps[epoch])
        now = begin + length_ps[epoch]
        for send in order[firsts[epoch] : firsts[epoch + 1]]:
            sends.start_ps[send] += begin
            sends.end_ps[send] += now
            if sends.onward[send]:
                arrival = sends.end_ps[send] + legs.route_latency_ps[sends.route[send]]
                wanted, later = arrival - sends.start_ps[send + 1], sends.epoch[send + 1]
                begin_ps[later] = max(begin_ps[later], wanted)
