"""Counts the groups whose long steps share a host's ports, and so take longer than planned."""

from __future__ import annotations

from math import inf

from timeweave.protocol.send.sending import Sending

RECOUNT_S = 0.25  # each of a thousand groups may be asking


class Crowd:
    """A step counts from when all of its hosts have called until it has no more to move here."""

    def __init__(self) -> None:
        self._steps: dict[int, set[Sending]] = {}  # by group
        self._counted_s = -inf

    def add(self, sending: Sending) -> None:
        self._steps.setdefault(sending.flow.party.roster.id, set()).add(sending)

    def remove(self, sending: Sending) -> None:
        group = sending.flow.party.roster.id
        if left := self._steps.pop(group, set()) - {sending}:
            self._steps[group] = left

    def size(self, now: float) -> int:
        if len(self._steps) > 1 and now > self._counted_s + RECOUNT_S:
            self._counted_s = now
            for sending in [it for steps in self._steps.values() for it in steps if it.is_done]:
                self.remove(sending)
        return len(self._steps)
