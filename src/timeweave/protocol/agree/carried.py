"""The dates that a call brings from before an agent's restart.

No agent watches a group while it resumes, and the next generation starts with no history. So the
clients keep the call's own date, and when all hosts were last known to be in reach. That is only a
suspicion, and fails nothing. It passes to a silence that is there from the start, and hearing every
host ends it. Until then it outlasts any number of restarts.
"""

from __future__ import annotations

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.clocks import Clocks
from timeweave.protocol.agree.pace import Pace
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import Trouble


class Carried:
    def __init__(self, formed_s: float) -> None:
        self.called_s = self.date_s = inf  # of the first step
        self.planned_s = 0.0  # for its first try, if known. A new plan may allow for a slow link
        self._heard_s, self._silent_by_s = inf, formed_s + limits.UNPROVEN_S
        self._away_s = inf  # in its place, for the next
        self._restarted: set[str] = set()
        self._formed_s = formed_s
        self.pace = Pace()  # of the open call. Only the root judges by it

    def add(self, now: float, clocks: Clocks) -> None:
        """As one client tells them."""
        if clocks.away_s:
            self._heard_s = min(self._heard_s, now - clocks.unwatched_s)
            self._away_s = min(self._away_s, now - clocks.away_s)
            self._restarted.update(clocks.restarted)
        if clocks.waited_s:
            self.called_s = min(self.called_s, now - clocks.waited_s)
        if clocks.slow_s:
            self.planned_s = max(self.planned_s, clocks.planned_s)
            self.date_s = min(self.date_s, now - clocks.slow_s)
            # A step that moves later has waited for a late rank.
            until_s = inf if clocks.moving else self._formed_s + limits.TRIAL_S
            self.pace.rerun(now - clocks.slow_s, until_s, clocks.planned_s, clocks.troubled)

    def note_commit(self) -> None:
        self._heard_s = self._away_s = self.called_s = self.date_s = inf
        self.planned_s = 0.0

    def note_heard(self, heard_s: float) -> None:
        """All whom this host watches have been alive since then."""
        if heard_s > self._silent_by_s:
            self._heard_s = self._away_s = inf

    def unproven_since_s(self, now: float) -> float:
        """Infinite once a silence would have shown."""
        unproven = now < self._silent_by_s + timing.WARN_S
        return self._leave_time(self._heard_s, limits.ROOT_GIVES_UP_S) if unproven else inf

    def silence(self, trouble: Trouble, hosts: Iterable[str], longest_s: float) -> Trouble:
        """Of one of these hosts. It may be a pause that is new, so it has all the time there is."""
        known_s = self._heard_s if self._restarted.isdisjoint(hosts) else self._away_s
        since_s = self._leave_time(known_s, longest_s)
        if not since_s < trouble.since_s <= self._silent_by_s:
            return trouble
        limit_s = min(trouble.due_s - since_s, longest_s)
        return replace(trouble, since_s=since_s, limit_s=limit_s, slack_s=0.0)

    def _leave_time(self, since_s: float, longest_s: float) -> float:
        """However long the restart took, hosts get time to answer."""
        return max(since_s, self._silent_by_s + timing.WARN_S - longest_s)
