"""For how long a process under `run` goes on asking for a place."""

from __future__ import annotations

import time
from math import inf

from timeweave.remote.rendezvous import Answer


class Rejoining:
    """Its time runs from the launch's last sign of life, or from the first word that it exists."""

    def __init__(self, timeout_s: float, has_launch: bool) -> None:
        self._timeout_s, self._seems_alive = timeout_s, False
        self.since_s = time.monotonic() if has_launch else inf

    def hear(self, answer: Answer, is_parting: bool) -> None:
        """A request that withdraws is answered at once, perhaps before any look at the launch."""
        self._seems_alive = answer.running or (is_parting and self._seems_alive)
        if answer.running or (answer.may_admit and self.since_s == inf):
            self.since_s = time.monotonic()

    def end_try(self) -> None:
        """If the last word was of life, this process may only have been paused since."""
        if self._seems_alive:
            self.since_s, self._seems_alive = time.monotonic(), False

    def last_s(self, try_s: float) -> float:
        """When a try must end. A short timeout still leaves it the usual length of one."""
        return self.since_s + max(self._timeout_s, try_s)

    @property
    def is_over(self) -> bool:
        return self.since_s == inf or time.monotonic() > self.since_s + self._timeout_s
