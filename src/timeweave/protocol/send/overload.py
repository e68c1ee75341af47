"""Keeps a host that is short of processor time from timing out a wide group's short step.

Its peers are then probably late for the same reason, as when all connect for a first step. Each
timeout costs a search and a connection, so every host would make all the others later still.
"""

from __future__ import annotations

from math import inf

from timeweave.protocol import tuning
from timeweave.protocol.liveness.timing import MANY_HOSTS
from timeweave.protocol.send.sending import Sending

STALLS = 8  # times as long as a timer was late, for which the overload is taken to last
LONGEST_S = 2.0  # of that, and of a frame's wait however long the overload lasts


class Overload:
    def __init__(self) -> None:
        self._until_s = -inf

    def note_wake(self, due_s: float, now: float) -> None:
        late_s = now - due_s - tuning.STALL_S
        self._until_s = max(self._until_s, now + min(STALLS * late_s, LONGEST_S))

    def least_age_s(self, sending: Sending, now: float) -> float:
        """Before which none of its frames times out."""
        if now < self._until_s and sending.brief and len(sending.dealer.choices.nodes) > MANY_HOSTS:
            return LONGEST_S
        return tuning.STALL_S
