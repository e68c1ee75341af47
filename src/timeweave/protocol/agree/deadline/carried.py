"""The dates that a call brings from before an agent's restart.

No agent watches a group while it resumes, and the next generation starts with no history. So the
clients keep the call's dates, and tell them to the next agent.
"""

from __future__ import annotations

from math import inf

from timeweave.protocol.agree.deadline.clocks import Clocks


class Carried:
    def __init__(self) -> None:
        self._restarted: set[str] = set()
        self.called_s = self.late_s = self.alive_s = self._contact_s = inf
        self.all_called = False

    def add(self, now: float, clocks: Clocks) -> None:
        """As one client tells them."""
        if clocks.ready_s:
            self.late_s = min(self.late_s, now - clocks.ready_s)
            self.alive_s = min(self.alive_s, now - clocks.away_s)
            self._contact_s = min(self._contact_s, now - clocks.unwatched_s)
            self._restarted.update(clocks.restarted)
            self.all_called |= clocks.moving
        if clocks.waited_s:
            self.called_s = min(self.called_s, now - clocks.waited_s)

    def note_commit(self) -> None:
        self.called_s = self.late_s = self.alive_s = self._contact_s = inf
        self.all_called = False

    def reached_s(self, host: str) -> float:
        """When that host was last known to be in reach, before this generation."""
        return -inf if host in self._restarted or self._contact_s == inf else self._contact_s
