"""Whether this host has processor time to spare for probes, by how late its timers go off."""

from __future__ import annotations

import asyncio
from math import exp, inf

LOOK_S = 0.1  # between timers, while anyone asks
MEMORY_S = 3.0
PROMPT_S, BUSY_S = 0.003, 0.01  # timers are late by a millisecond on any machine


class Leisure:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._late_s, self._due_s, self._noted_s = 0.0, -inf, -inf

    @property
    def late_s(self) -> float:
        """The most lately. A timer that has yet to go off counts too."""
        now_s = self._loop.time()
        if self._due_s <= self._noted_s:
            self._due_s = now_s + LOOK_S
            self._loop.call_later(LOOK_S, self._note)
        return max(self._remembered_s(now_s), now_s - self._due_s)

    def _remembered_s(self, now_s: float) -> float:
        return self._late_s * exp((self._noted_s - now_s) / MEMORY_S)

    def _note(self) -> None:
        now_s = max(self._loop.time(), self._due_s)
        # One long stall, as for a new schedule, must not slow tracing for long.
        late_s = min(now_s - self._due_s, 2 * BUSY_S)
        before_s = self._remembered_s(now_s)
        self._late_s, self._noted_s = max(before_s, (before_s + late_s) / 2), now_s
