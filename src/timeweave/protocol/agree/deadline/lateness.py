"""Proof that some rank had not yet made a call, which alone starts a client's timer again."""

from __future__ import annotations

from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Absence


class Lateness:
    def __init__(self) -> None:
        self.proven_s = -inf  # when some rank was last known not to have called
        self._answers: dict[int, tuple[float, float]] = {}  # by host: when asked, and when heard

    def note(self, absence: Absence, arrived_s: float) -> None:
        """An agent that has just woken or resumed may answer before it has read its ranks' calls.

        So an answer counts only once a later one has said the same.
        """
        if absence.called:
            return
        answer = absence.asked_s, arrived_s
        asked_s, heard_s = self._answers.setdefault(absence.source, answer)
        if arrived_s > heard_s + limits.WATCH_S / 2:
            self.proven_s, self._answers[absence.source] = max(self.proven_s, asked_s), answer
