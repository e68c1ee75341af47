"""Who reaches this controller, by address. A leader cannot see who fails to, but followers can."""

from __future__ import annotations

import time

from cachetools import TTLCache

from timeweave.remote.connection import MAX_SILENCE_S, SILENCE_S

MAX_CALLERS = 1 << 15
HEARD_FOR_S = 6.0
STRANDED_AFTER_S = 4.0  # of coming back, although it was told who leads
STRANDED_FOR_S = 3.0  # after its last try
RETURNS_WITHIN_S = MAX_SILENCE_S + 2 * SILENCE_S  # it waits for the leader in between


class Callers:
    """For as long as one controller is the leader."""

    def __init__(self) -> None:
        self.heard: TTLCache[str, None] = TTLCache(MAX_CALLERS, HEARD_FOR_S)
        self.stranded: TTLCache[str, None] = TTLCache(MAX_CALLERS, STRANDED_FOR_S)
        self._first_s: TTLCache[str, float] = TTLCache(MAX_CALLERS, RETURNS_WITHIN_S)

    def hear(self, address: str) -> None:
        self.heard[address] = None

    def turn_away(self, address: str) -> None:
        now_s = time.monotonic()
        first_s = self._first_s[address] = self._first_s.get(address, now_s)
        if now_s > first_s + STRANDED_AFTER_S:
            self.stranded[address] = None
