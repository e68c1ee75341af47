"""Finds out, off the path of the steps, whether a process waits to join a launch under `run`."""

from __future__ import annotations

import threading
from collections.abc import Callable

from timeweave.client.bell import Bell

ASK_EVERY_S = 0.25  # the least time between two questions


class Lookout:
    """One generation's. Only its rank 0 asks, and only while the launch lacks a rank."""

    def __init__(self) -> None:
        self.has_seen = False
        self._is_closed, self._bell = False, Bell()

    def start(self, somebody_waits: Callable[[], bool]) -> None:
        def look() -> None:
            pause_s = 0.0
            while not (self.has_seen or self._bell.until(lambda: self._is_closed, pause_s)):
                self.has_seen, pause_s = somebody_waits(), ASK_EVERY_S

        threading.Thread(target=look, name="timeweave-lookout", daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        self._bell.ring()
