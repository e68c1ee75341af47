"""What a spare does with the answers that it gets while it waits for a rank."""

from __future__ import annotations

import time
from collections.abc import Callable
from math import inf

from timeweave.errors import CollectiveError
from timeweave.remote.rendezvous import Answer, Join

DESERTED_S = 10.0  # in which ranks that are all started again would have formed a generation
LEAST_REST_S = 20.0  # so that a process is told of its job's end within 30 s
STARTING_S = 30.0  # in which the rest of a launch that is started again would have come


class Deserted(CollectiveError):
    """Its launch has ended without finishing."""


class Overtaken(Exception):
    """The job's further run has made a step, and so has no use for a process that is behind."""


def longest_rest_s(request: Join, run: int, rejoin_timeout_s: float) -> float:
    """For how long after this run ranks that live on may yet begin another."""
    return max(LEAST_REST_S, request.patience_s / 2, rejoin_timeout_s if run else 0)


class Idle:
    def __init__(
        self,
        request: Join,
        timeout_s: float,
        on_replaced: Callable[[], object] | None = None,
        is_behind: bool = False,
    ) -> None:
        """`on_replaced` is called if others hold the only ranks that this process can take."""
        self._on_replaced, self._is_behind = on_replaced, is_behind
        self._rest_s = longest_rest_s(request, request.run, timeout_s)
        # A process that finds its launch deserted from the first may be starting it again.
        self._limit_s = max(min(timeout_s, STARTING_S), DESERTED_S) if request.is_spare else inf
        self._deserted_s = inf
        self.has_seen_the_run = False

    def hear(self, answer: Answer) -> None:
        self.has_seen_the_run |= answer.may_admit
        if self._is_behind and answer.may_admit and not answer.is_opening:
            raise Overtaken
        if answer.replaced and self._on_replaced:
            self._on_replaced()
        if not answer.deserted:
            if answer.running or (answer.noted and not answer.may_admit) or answer.membership:
                self._limit_s = DESERTED_S
            self._deserted_s = inf
            return
        self._deserted_s = min(self._deserted_s, now_s := time.monotonic())
        if now_s > self._deserted_s + max(self._limit_s, self._rest_s if answer.resting else 0):
            raise Deserted("this spare's job has ended in an error: its ranks have left")
