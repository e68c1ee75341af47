"""The clocks that a call brings to a step: from before an agent's restart, or from its first step.

No agent watches a group while it resumes, and the next generation starts with no history. So the
clients keep the clocks, and a restart proves nothing: a trouble that is there from the start of the
next generation is dated from when all was last known to be well.

Likewise, if a call's first step is slow and its second trickles from the start, the links slowed in
the first.
"""

from __future__ import annotations

from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import Trouble


def is_slow(moved_s: float, planned_s: float) -> bool:
    return moved_s > 2 * planned_s + timing.HEARTBEAT_S


class Carried:
    def __init__(self, formed_s: float) -> None:
        self.called_s = inf  # of the first step
        self._well_s, self._moving, self._is_heard = inf, False, False
        self._silent_by_s, self._slow_by_s = formed_s + limits.UNPROVEN_S, -inf
        self._moves_by_s = inf  # or the step has waited for a late rank
        self.paused_s = -inf  # when the root last saw a host pause, which is no slowness
        self._spared_s = inf

    def add(self, now: float, unwatched_s: float, waited_s: float, moving: bool) -> None:
        """As one client tells them: see `ipc.Clocks`."""
        if unwatched_s:
            self._well_s = min(self._well_s, now - unwatched_s)
        if waited_s:
            self.called_s = min(self.called_s, now - waited_s)
        self._moving |= moving

    def note_heard(self, heard_s: float) -> None:
        """All whom this host watches have been alive since then."""
        self._is_heard |= heard_s > self._silent_by_s

    def note_moving(self, now: float, planned_s: float) -> None:
        """A step has begun to move. Hosts on healthy links hide a slow one until they are done."""
        if self._moving and now < self._moves_by_s:
            self._slow_by_s = now + limits.UNPROVEN_STEP_S + min(planned_s, timing.WARN_S)
        else:
            self._spared_s = inf
        self._moving = False

    def note_commit(self) -> None:
        self._well_s = self.called_s = self._spared_s = inf
        self._moving = False

    def note_first_step(self, began_s: float, now: float, planned_s: float) -> None:
        """It has committed, and its call has another."""
        if is_slow(now - began_s, planned_s) and self.paused_s < began_s:
            self._well_s, self._moving, self._moves_by_s = began_s, True, now + timing.WARN_S
            self._spared_s = began_s + planned_s + limits.ROOT_GIVES_UP_S

    def spares(self, now: float) -> bool:
        """Whether it is too late to fail a call's second step for what slowed its first."""
        return now > self._spared_s

    def unproven_since_s(self, now: float) -> float:
        """Infinite once every such trouble would have shown."""
        by_s = max(-inf if self._is_heard else self._silent_by_s, self._slow_by_s)
        unproven = now < by_s + timing.WARN_S
        return self._date(by_s, limits.SILENCE_S) if unproven else inf

    def silence(self, trouble: Trouble | None) -> Trouble | None:
        return self._backdate(trouble, self._silent_by_s)

    def slowness(self, trouble: Trouble | None, now: float) -> Trouble | None:
        return trouble if self.spares(now) else self._backdate(trouble, self._slow_by_s)

    def _backdate(self, trouble: Trouble | None, by_s: float) -> Trouble | None:
        if trouble and (since_s := self._date(by_s, trouble.limit_s)) < trouble.since_s <= by_s:
            return replace(trouble, since_s=since_s, slack_s=timing.MOST_SLACK_S)
        return trouble

    def _date(self, by_s: float, limit_s: float) -> float:
        """However long the restart took, hosts get time to answer."""
        return max(self._well_s, by_s + timing.WARN_S - limit_s)
