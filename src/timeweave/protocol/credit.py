"""Keeps the partial sums that a host holds in transit inside its relay buffer.

A chunk needs room for one running sum from its first arrival until it is passed on. That room is
granted in the order that the schedule takes it, from a pool no smaller than the schedule's own
peak; so the unfinished send that is planned to end first can always go, and nothing deadlocks.
A chunk's later senders wait for the one before them, unless the rest of the buffer has room to keep
their bytes until their turn.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import accumulate

from timeweave.protocol.slices import Edge


@dataclass(eq=False)
class Transit:
    size: int
    senders: list[Edge]  # in the order of the sum
    until_s: float  # when the schedule has passed it on
    granted: int = 0  # how many of the senders may send
    early: set[int] = field(default_factory=set)  # those that have room of their own

    @property
    def from_s(self) -> float:
        return min(edge.start_s for edge in self.senders)


class Credit:
    def __init__(
        self, transits: list[Transit], buffer_bytes: int, grant: Callable[[list[Edge]], None]
    ) -> None:
        changes = [(t.from_s, t.size) for t in transits] + [(t.until_s, -t.size) for t in transits]
        peak = max(accumulate(size for _, size in sorted(changes)), default=0)
        self._free = max(peak, buffer_bytes // 2)
        self._spare = buffer_bytes - self._free
        self._waiting = deque(sorted(transits, key=lambda transit: transit.from_s))
        self._grant = grant

    def admit(self) -> None:
        granted = []
        while self._waiting and self._waiting[0].size <= self._free:
            transit = self._waiting.popleft()
            self._free -= transit.size
            transit.granted = 1
            while transit.granted < len(transit.senders) and transit.size <= self._spare:
                self._spare -= transit.size
                transit.early.add(transit.granted)
                transit.granted += 1
            granted += transit.senders[: transit.granted]
        self._grant(granted)

    def added(self, transit: Transit, turn: int) -> None:
        """All of the bytes of a chunk's sender number `turn` are in its sum."""
        if turn in transit.early:
            self._spare += transit.size
        if transit.granted == turn + 1 < len(transit.senders):
            transit.granted += 1
            self._grant([transit.senders[turn + 1]])

    def passed_on(self, transit: Transit) -> None:
        self._free += transit.size
        self.admit()
