"""Offers a call's idle seats to other hosts, drawn at random from near its own."""

from __future__ import annotations

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.graph import NO_LINK
from timeweave.plan.joint.balance import UP, Flow
from timeweave.plan.joint.detours import Relays, near_switch
from timeweave.plan.joint.grafts import Forest


@kernel
def invite(
    forest: Forest,
    seated: np.ndarray,
    summed: np.ndarray,
    relays: Relays,
    flow: Flow,
    calls: np.ndarray,
    seed: int,
) -> None:
    """`seated[call, seat]` is a host, or -1. It changes that, and the ends of the seat's pairs."""
    np.random.seed(seed)
    ports = relays.ways.ports
    for call in calls:
        count, members, first = forest.hosts[call], forest.members[call], forest.first_pair[call]
        inner, outer = (
            (ports.target, ports.source) if summed[call] else (ports.source, ports.target)
        )
        for seat in range(members, count):
            if flow.grains[first + seat * count : first + (seat + 1) * count].any():
                continue
            guest = _near_host(relays, seated[call, np.random.randint(0, members)])
            if not relays.able[call, guest] or (seated[call] == guest).any():
                continue
            seated[call, seat] = guest
            for member in range(members):
                for near, far in (member, seat), (seat, member):
                    pair = first + far * count + near
                    inner[pair], outer[pair] = seated[call, near], seated[call, far]
                    flow.routes[pair, 0, UP] = NO_LINK


@kernel
def _near_host(relays: Relays, host: int) -> int:
    ports = relays.ways.ports
    outs = ports.outs[ports.first_out[host] : ports.first_out[host + 1]]
    far = ports.far_end[outs[np.random.randint(0, len(outs))]]
    if far < 0:
        return -1 - far
    last = near_switch(relays, far)
    downs = relays.downs[relays.first_down[last] : relays.first_down[last + 1]]
    return relays.head[downs[np.random.randint(0, len(downs))]] if len(downs) else host
