"""Notices that an agent has itself stalled, when the silence of others proves nothing."""

from __future__ import annotations

from timeweave.protocol.limits import WAKING_S

STALL_TICKS = 4


class Vigil:
    def __init__(self, now: float, tick_s: float) -> None:
        self.tick_s = tick_s
        self._ticked_s = self._awake_s = now

    def tick(self, now: float) -> bool:
        """Whether this agent has listened for long enough to blame others."""
        if now > self._ticked_s + STALL_TICKS * self.tick_s:
            self._awake_s = now
        self._ticked_s = now
        return now > self._awake_s + WAKING_S
