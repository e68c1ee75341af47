"""Keeps a step below the links' `max_gbps`, before a coordinator's advice and between steps.

No queue shows that a ceiling has been passed, and a short step is over before any advice. So a step
opens no faster than its group's part of each such link allows, and what it has still not paid for
when it ends holds up the group's next step. Idle groups have parts too, which only a coordinator
can give to others. So a step that its part makes longer than a round takes advice, however small.
"""

from __future__ import annotations

from math import inf
from typing import NamedTuple

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.choices import Choices
from timeweave.pump.tables import HEADER_BYTES

ALWAYS_COUNTED = 8  # groups
SENDER_BYTES = 450  # that each sender adds to a step, however small: headers, an answer, a vote


class Need(NamedTuple):
    """A step's time at the tightest of its links' ceilings."""

    time_s: float = 0.0
    overhead: float = 0.0  # its `SENDER_BYTES`, of which advice knows nothing, over its frames


def planned_need(choices: Choices, scale: float) -> Need:
    """Of a call that is the plan's own, so many times as large: all hosts' bytes are known."""
    links = choices.part.links
    links = links[
        np.isin(links["link"], list(choices.capped.intersection(choices.part.sends.links)))
    ]
    return _need(choices, links["link"], links["bytes"] * scale, links["senders"])


def own_need(choices: Choices, sends: np.ndarray, planned: np.ndarray) -> Need:
    """Of any other call, in which each of a link's senders may have as much as this one."""
    paths = planned.copy()
    for peer in np.unique(sends["peer"][planned < 0]).tolist():
        paths[(planned < 0) & (sends["peer"] == peer)] = choices.any_for(peer)
    own, senders = np.zeros(len(choices.rate)), np.full(len(choices.rate), inf)
    for path, size in enumerate(np.bincount(paths, sends["length"] + HEADER_BYTES).tolist()):
        own[list(choices.listed[path])] += size
    senders[choices.part.links["link"]] = choices.part.links["senders"]
    links = np.array([link for link in choices.capped if own[link]], np.int64)
    senders = senders[links].clip(max=len(choices.nodes) - 1)
    return _need(choices, links, own[links] * senders, senders)


def _need(choices: Choices, links: np.ndarray, sizes: np.ndarray, senders: np.ndarray) -> Need:
    rate = choices.fabric.topology.ceiling[links] * choices.fabric.efficiency
    time_s = float(((sizes + senders * SENDER_BYTES) / rate).max(initial=0))
    frames_s = float((sizes / rate).max(initial=0))
    return Need(time_s, time_s / frames_s - 1 if frames_s else 0.0)


class Debts:
    """One host's, for each of its groups."""

    def __init__(self, hosts: int) -> None:
        self._hosts = hosts
        self._paid_s: dict[int, float] = {}  # when what it has sent is within its part

    def crowd(self, counted: int, group: int, sending: set[int], now: float) -> int:
        """The controllers have not `counted` new groups, but a host knows those of its own."""
        self._paid_s.setdefault(group, -inf)
        return max(counted, self.busy(sending, now))

    def busy(self, sending: set[int], now: float) -> int:
        return sum(at_s > now or k in sending for k, at_s in self._paid_s.items())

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
            return -min(wait_s, _longest_debt_s(span_s)) * speed, speed
        return min(lead, 1 - span_s * speed), speed

    def charge(self, group: int, began_s: float, time_s: float, advised_s: float) -> None:
        """`advised_s` is when advice had its timetable end, which knows better; or infinite."""
        paid_s = min(self._paid_s.get(group, -inf), began_s + _longest_debt_s(time_s))
        self._paid_s[group] = min(max(paid_s, began_s) + time_s, advised_s)


def _longest_debt_s(span_s: float) -> float:
    """A step of one frame has sent it half-way through its timetable, on average."""
    return max(tuning.LONGEST_DEBT_S, min(span_s, tuning.LONGEST_PACE_S) / 2)
