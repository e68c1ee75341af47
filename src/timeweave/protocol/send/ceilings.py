"""Keeps a step below the links' `max_gbps`, before a coordinator's advice and between steps.

No queue shows that a ceiling has been passed, and a short step is over before any advice. So a step
opens no faster than its part of each such link allows, and what it has still not paid for when it
ends holds up this host's next step on that link.
"""

from __future__ import annotations

from collections.abc import Mapping
from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.choices import Choices
from timeweave.pump.tables import HEADER_BYTES

Times = Mapping[int, float]  # by link with a ceiling, the seconds that a step needs of it
ALWAYS_COUNTED = 8  # groups


def planned_times(choices: Choices, scale: float) -> Times:
    """Of a call that is the plan's own, so many times as large: all hosts' bytes are known."""
    links = choices.part.links
    links = links[
        np.isin(links["link"], list(choices.capped.intersection(choices.part.sends.links)))
    ]
    return _times(choices, links["link"], links["bytes"] * scale)


def own_times(choices: Choices, sends: np.ndarray, planned: np.ndarray) -> Times:
    """Of any other call, in which each of a link's senders may have as much as this one."""
    paths = planned.copy()
    for peer in np.unique(sends["peer"][planned < 0]).tolist():
        paths[(planned < 0) & (sends["peer"] == peer)] = choices.any_for(peer)
    own, senders = np.zeros(len(choices.rate)), np.full(len(choices.rate), inf)
    for path, size in enumerate(np.bincount(paths, sends["length"] + HEADER_BYTES).tolist()):
        own[list(choices.listed[path])] += size
    senders[choices.part.links["link"]] = choices.part.links["senders"]
    links = np.array([link for link in choices.capped if own[link]], np.int64)
    return _times(choices, links, own[links] * senders[links].clip(max=len(choices.nodes) - 1))


def among(times: Times, crowd: int, hosts: int, open_here: int) -> Times:
    """When so many groups divide the links. Most may be idle, which must not fail a step.

    However many there are, it is enough that each host's open steps keep to one host's part.
    """
    longest_s = max(*times.values(), 1e-9)
    parts = min(
        crowd, max(ALWAYS_COUNTED, min(hosts * open_here, tuning.LONGEST_PACE_S / longest_s))
    )
    return {link: time_s * parts for link, time_s in times.items()}


def _times(choices: Choices, links: np.ndarray, sizes: np.ndarray) -> Times:
    times_s = sizes / (choices.fabric.topology.ceiling[links] * choices.fabric.efficiency)
    return dict(zip(links.tolist(), times_s.tolist(), strict=True))


class Debts:
    """One host's."""

    def __init__(self) -> None:
        self._paid_s: dict[int, float] = {}  # by link: when what was sent is within its ceiling

    def opening(
        self, times: Times, share: float, lead: float, speed: float, now: float
    ) -> tuple[float, float]:
        """A step's first position and speed. It is this `share` of its timetable."""
        span_s = max(times.values()) / share
        speed = min(speed, 1 / max(span_s, 1e-9))
        wait_s = max(self._paid_s.get(link, -inf) for link in times) - now
        if wait_s > 0:
            return -min(wait_s, tuning.LONGEST_DEBT_S) * speed, speed
        return min(lead, 1 - span_s * speed), speed

    def charge(self, times: Times, began_s: float, span_s: float) -> None:
        """`span_s` is what its timetable took. Advice knows better, if it made that shorter."""
        for link, time_s in times.items():
            paid_s = min(self._paid_s.get(link, -inf), began_s + tuning.LONGEST_DEBT_S)
            self._paid_s[link] = max(paid_s, began_s) + min(time_s, span_s)
