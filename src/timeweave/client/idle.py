"""What a spare does with the answers that it gets while it waits for a rank."""

from __future__ import annotations

import time
from collections.abc import Callable
from math import inf

from timeweave.errors import CollectiveError
from timeweave.remote.rendezvous import Answer

DESERTED_S = 10.0  # in which ranks that are all started again would have formed a generation


class Deserted(CollectiveError):
    """Its launch has ended without finishing."""


class Idle:
    def __init__(self, on_replaced: Callable[[], object] | None) -> None:
        """`on_replaced` is called if others hold the only ranks that this process can take."""
        self._on_replaced = on_replaced
        # A process that finds its launch deserted from the first may be starting it again.
        self._has_seen_launch, self._deserted_s = False, inf

    def hear(self, answer: Answer) -> None:
        if answer.replaced and self._on_replaced:
            self._on_replaced()
        if not answer.deserted:
            self._has_seen_launch |= answer.running or (answer.noted and not answer.may_admit)
            self._has_seen_launch |= bool(answer.membership)
            self._deserted_s = inf
        elif self._has_seen_launch:
            self._deserted_s = min(self._deserted_s, now_s := time.monotonic())
            if now_s > self._deserted_s + DESERTED_S:
                raise Deserted("this spare's job has ended in an error: its ranks have left")
