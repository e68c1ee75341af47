"""Turn epochs into picoseconds: each lasts as long as its fullest link needs."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.model.topology import PS_PER_S
from timeweave.plan.alltoall.grid import Packing
from timeweave.plan.alltoall.traffic import Traffic
from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.network import offsets_of, take_rows
from timeweave.kernel import kernel


class Sends(NamedTuple):
    """One for each leg of each chunk, in that order."""

    route: np.ndarray
    size: np.ndarray
    onward: np.ndarray  # whether the next send passes on what this one delivers
    start_ps: np.ndarray
    end_ps: np.ndarray


def untimed_sends(traffic: Traffic, packing: Packing) -> Sends:
    _, route = take_rows(traffic.legs.offsets, traffic.legs.route, packing.path)
    onward = np.ones(len(route), bool)
    onward[packing.offsets[1:] - 1] = False
    size = np.repeat(packing.size, np.diff(packing.offsets))
    return Sends(route, size, onward, np.zeros_like(size), np.zeros_like(size))


def time_epochs(traffic: Traffic, packing: Packing) -> Sends:
    workload, sends = traffic.workload, untimed_sends(traffic, packing)
    epoch = packing.epoch.astype(np.min_scalar_type(packing.epochs))  # small keys sort by radix
    _time_epochs(
        traffic.legs,
        sends,
        packing.epoch,
        np.argsort(epoch, kind="stable"),
        offsets_of(np.bincount(epoch, minlength=packing.epochs)),
        PS_PER_S / np.where(workload.rate > 0, workload.rate, np.inf),
        message_cost_ps(traffic),
        len(workload.in_job),
    )
    return sends


def message_cost_ps(traffic: Traffic) -> int:
    return int(np.ceil(traffic.workload.message_cost_s * PS_PER_S))


@kernel
def _time_epochs(
    legs: Legs,
    sends: Sends,
    epoch_of: np.ndarray,
    by_epoch: np.ndarray,
    firsts: np.ndarray,
    ps_per_byte: np.ndarray,
    message_ps: int,
    hosts: int,
) -> None:
    """An epoch starts once the one before has ended and what it passes on has arrived.

    A host's sends start `message_ps` apart and end together, so a later one runs a little faster.
    """
    earliest = np.zeros(len(firsts), np.int64)
    started, use = np.zeros(hosts, np.int64), np.zeros(len(ps_per_byte))
    now = 0
    for epoch in range(len(firsts) - 1):
        members = by_epoch[firsts[epoch] : firsts[epoch + 1]]
        if len(members) == 0:
            continue
        now, latest = max(now, earliest[epoch]), 0
        started[:] = 0
        for send in members:
            source = legs.route_source[sends.route[send]]
            sends.start_ps[send] = now + started[source] * message_ps
            latest = max(latest, started[source] * message_ps)
            started[source] += 1

        # `short` is too short for the fullest link, and `long` is enough.
        busy = _fullest_link(legs, sends, members, ps_per_byte, -1, use)
        short = now + max(int(busy), latest + message_ps) - 1
        long = now + latest + max(int(np.ceil(busy)), message_ps, 1)
        while latest and long - short > max(1, (long - now) >> 14):
            middle = (short + long) // 2
            if _fullest_link(legs, sends, members, ps_per_byte, middle, use) <= 1:
                long = middle
            else:
                short = middle
        now = long
        for send in members:
            sends.end_ps[send] = now
            if sends.onward[send]:
                arrival = now + legs.route_latency_ps[sends.route[send]]
                earliest[epoch_of[send + 1]] = max(earliest[epoch_of[send + 1]], arrival)


@kernel
def _fullest_link(
    legs: Legs,
    sends: Sends,
    members: np.ndarray,
    ps_per_byte: np.ndarray,
    end_ps: int,
    use: np.ndarray,
) -> float:
    """The largest share of a link's rate if the sends end at `end_ps`; its busy time if -1."""
    use[:] = 0
    most = 0.0
    for send in members:
        route = sends.route[send]
        amount = sends.size[send] / (end_ps - sends.start_ps[send] if end_ps >= 0 else 1)
        for crossing in range(legs.route_offsets[route], legs.route_offsets[route + 1]):
            link = legs.route_links[crossing]
            use[link] += amount * ps_per_byte[link]
            most = max(most, use[link])
    return most
