"""For how long a process under `run` goes on asking for a place."""

from __future__ import annotations

import time
from math import inf

from timeweave.remote.rendezvous import POLL_S, Answer


class Rejoining:
    """Its time runs from the launch's last sign of life, or from the first word that it exists."""

    def __init__(self, timeout_s: float, has_launch: bool) -> None:
        self._timeout_s, self._seems_alive = timeout_s, False
        self._was_alive, self._try_s = False, inf  # as the last try ended, with no word since
        self.since_s = time.monotonic() if has_launch else inf

    def hear(self, answer: Answer, is_parting: bool) -> None:
        """A request that withdraws is answered at once, perhaps before any look at the launch."""
        self._seems_alive = answer.running or (is_parting and self._seems_alive)
        self._was_alive &= is_parting
        if answer.running or (answer.may_admit and self.since_s == inf):
            self.since_s = time.monotonic()

    def end_try(self) -> None:
        """If the last word was of life, this process may only have been paused since.

        A word from the try before counts too, if this one has outlasted its own length.
        """
        was_paused = time.monotonic() > self.since_s + self._try_s + POLL_S
        if self._seems_alive or (self._was_alive and was_paused):
            self.since_s = time.monotonic()
        self._was_alive, self._seems_alive = self._seems_alive, False

    def last_s(self, try_s: float) -> float:
        """When a try must end. A short timeout still leaves it the usual length of one."""
        self._try_s = try_s
        return self.since_s + max(self._timeout_s, try_s)

    @property
    def is_over(self) -> bool:
        if self._was_alive:  # however short the timeout
            return False
        return self.since_s == inf or time.monotonic() > self.since_s + self._timeout_s
