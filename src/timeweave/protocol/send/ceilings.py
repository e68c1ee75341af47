"""Keeps a step below the links' `max_gbps`, before a coordinator's advice and between steps.

No queue shows that a ceiling has been passed, and a short step is over before any advice. So a step
opens no faster than its group's part of each such link allows, and what it has still not paid for
when it ends holds up the group's next step. Idle groups have parts too, which only a coordinator
can give to others. So a step that its part makes longer than a round takes advice, however small.
"""

from __future__ import annotations

from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.choices import Choices
from timeweave.pump.tables import HEADER_BYTES

ALWAYS_COUNTED = 8  # groups
SENDER_BYTES = 450  # that each sender adds to a step, however small: headers, an answer, a vote


def planned_need_s(choices: Choices, scale: float) -> float:
    """Of a call that is the plan's own, so many times as large: all hosts' bytes are known."""
    links = choices.part.links
    links = links[
        np.isin(links["link"], list(choices.capped.intersection(choices.part.sends.links)))
    ]
    return _need_s(choices, links["link"], links["bytes"] * scale + links["senders"] * SENDER_BYTES)


def own_need_s(choices: Choices, sends: np.ndarray, planned: np.ndarray) -> float:
    """Of any other call, in which each of a link's senders may have as much as this one."""
    paths = planned.copy()
    for peer in np.unique(sends["peer"][planned < 0]).tolist():
        paths[(planned < 0) & (sends["peer"] == peer)] = choices.any_for(peer)
    own, senders = np.zeros(len(choices.rate)), np.full(len(choices.rate), inf)
    for path, size in enumerate(np.bincount(paths, sends["length"] + HEADER_BYTES).tolist()):
        own[list(choices.listed[path])] += size
    senders[choices.part.links["link"]] = choices.part.links["senders"]
    links = np.array([link for link in choices.capped if own[link]], np.int64)
    sizes = (own[links] + SENDER_BYTES) * senders[links].clip(max=len(choices.nodes) - 1)
    return _need_s(choices, links, sizes)


def _need_s(choices: Choices, links: np.ndarray, sizes: np.ndarray) -> float:
    """How long these bytes take at the tightest of the links' ceilings."""
    times_s = sizes / (choices.fabric.topology.ceiling[links] * choices.fabric.efficiency)
    return float(times_s.max(initial=0))


class Debts:
    """One host's, for each of its groups."""

    def __init__(self, hosts: int) -> None:
        self._hosts = hosts
        self._paid_s: dict[int, float] = {}  # when what it has sent is within its part

    def crowd(self, counted: int, group: int, sending: set[int], now: float) -> int:
        """The controllers have not `counted` new groups, but a host knows those of its own."""
        self._paid_s.setdefault(group, -inf)
        return max(counted, sum(at_s > now or k in sending for k, at_s in self._paid_s.items()))

    def part(self, need_s: float, crowd: int, sending: set[int], now: float) -> float:
        """The time of a step that needs so much of links which `crowd` groups divide.

        Most may be idle, which must not fail a step that gets no advice. However many there are, it
        is enough that each host's `sending` groups, and those in debt, keep to one host's part.
        """
        self._paid_s = {k: at_s for k, at_s in self._paid_s.items() if at_s > now or k in sending}
        busy, most = len(sending | self._paid_s.keys()), tuning.LONGEST_PACE_S / need_s
        return need_s * min(crowd, self._hosts * busy, max(ALWAYS_COUNTED, most))

    def opening(
        self, group: int, span_s: float, lead: float, speed: float, now: float
    ) -> tuple[float, float]:
        """The first position and speed of a timetable that must take so long."""
        speed = min(speed, 1 / span_s)
        if (wait_s := self._paid_s.get(group, -inf) - now) > 0:
            return -min(wait_s, tuning.LONGEST_DEBT_S) * speed, speed
        return min(lead, 1 - span_s * speed), speed

    def charge(self, group: int, began_s: float, time_s: float, advised_s: float) -> None:
        """`advised_s` is when advice had its timetable end, which knows better; or infinite."""
        paid_s = min(self._paid_s.get(group, -inf), began_s + tuning.LONGEST_DEBT_S)
        self._paid_s[group] = min(max(paid_s, began_s) + time_s, advised_s)
