"""What a spare does with the answers that it gets while it waits for a rank."""

from __future__ import annotations

import time
from math import inf

from timeweave.errors import CollectiveError
from timeweave.remote.rendezvous import Answer, Join

DESERTED_S = 10.0  # in which ranks that are all started again would have formed a generation
STARTING_S = 30.0  # in which the rest of a launch that is started again would have come


class Deserted(CollectiveError):
    """Its launch has ended without finishing."""


class Idle:
    def __init__(self, request: Join, timeout_s: float) -> None:
        # A process that finds its launch deserted from the first may be starting it again.
        self._limit_s = max(min(timeout_s, STARTING_S), DESERTED_S) if request.is_spare else inf
        self._deserted_s = inf

    def hear(self, answer: Answer) -> None:
        """Raises Deserted once the answers have said for long enough that all ranks have left."""
        if not answer.deserted:
            if answer.running or (answer.noted and not answer.may_admit) or answer.membership:
                self._limit_s = DESERTED_S
            self._deserted_s = inf
            return
        self._deserted_s = min(self._deserted_s, now_s := time.monotonic())
        if now_s > self._deserted_s + self._limit_s:
            raise Deserted("this spare's job has ended in an error: its ranks have left")
