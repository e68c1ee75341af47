"""Finds when a dead link or switch inside a bundle is back, where no route is known.

Frames cannot show that, as they are paced to what is left. But a datagram's hash is fixed. So the
coordinator sends itself small ones across slow bundles, and keeps repeating those that are always
lost. Such a way is a *hole*. When a hole's datagram returns, its bundle has healed.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from math import inf

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Way


@dataclass
class _Try:
    way: Way
    link: int
    sent: int = 0


class Holes:
    def __init__(self, way_across: Callable[[int], Way | None]) -> None:
        """`way_across` draws a way over a bundle, with a hash of its own."""
        self._way_across = way_across
        self._tries: dict[int, _Try] = {}
        self._serials, self._sent_s = count(), -inf

    def due(self, slow: list[int], now: float) -> list[tuple[Way, int, int]]:
        """The datagrams to send for these bundles: each one's way, serial, and which copy it is."""
        if now < self._sent_s + tuning.HOLE_GAP_S:
            return []
        self._sent_s, wanted = now, set(slow)
        self._tries = {serial: it for serial, it in self._tries.items() if it.link in wanted}
        for _ in range(min(tuning.NEW_HOLES, tuning.MOST_HOLES - len(self._tries)) * bool(slow)):
            link = slow[(serial := next(self._serials) % 2**32) % len(slow)]
            if way := self._way_across(link):
                self._tries[serial] = _Try(way, link)
        for it in self._tries.values():
            it.sent += 1
        return [(it.way, serial, min(it.sent, 255)) for serial, it in self._tries.items()]

    def hear(self, serial: int, copy: int) -> int | None:
        """The bundle that has healed, if this is the first to return of many copies."""
        it = self._tries.pop(serial, None)
        return it.link if it and copy > tuning.HOLE_LOSSES else None
