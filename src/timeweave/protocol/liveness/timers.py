"""Named timers that cost almost nothing to set again, and a clock that notices its own stalls."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf

from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.chores import Chores
from timeweave.protocol.world import World


class Clock:
    def __init__(self, world: World) -> None:
        self.now, self.after = world.now, world.after
        self.chores = Chores(world.now)
        self.woke_s = -inf  # from its latest stall
        self.late_s = 0.0  # of the timer that ran last
        self.behind_s = -inf  # when one last was very late
        self._waking_s = timing.WAKING_S
        self._hiccups = deque([(-inf, 0.0)], timing.HICCUPS)  # when each ended, and its length

    def stood_still_s(self, since_s: float, most_s: float = timing.STALL_S) -> float:
        """For how long this agent is known to have been unable to listen, up to `most_s`.

        One that is always late does listen meanwhile, and `attentive` allows for a longer stall.
        """
        still_s = 0.0
        for end_s, for_s in reversed(self._hiccups):
            if end_s <= since_s or still_s >= most_s:
                break
            still_s += min(for_s, end_s - since_s)
        return min(still_s, most_s)

    @property
    def attentive(self) -> bool:
        """Whether this agent has listened for long enough that others' silence proves anything."""
        return self.now() > self.woke_s + self._waking_s

    def note_wake(self, planned_s: float) -> None:
        """An agent that keeps stalling must not put off every deadline for ever."""
        now = self.now()
        self.late_s = now - planned_s
        if self.late_s > timing.BEHIND_S:
            self.behind_s = now
        if (late_s := now - max(planned_s, self._hiccups[-1][0])) > timing.HICCUP_S:
            self._hiccups.append((now, late_s))
        if now > max(planned_s, self.woke_s) + timing.STALL_S:
            again = planned_s < self.woke_s + timing.STEADY_S
            shorter_s = max(self._waking_s / 2, timing.LEAST_WAKING_S)
            self.woke_s, self._waking_s = now, shorter_s if again else timing.WAKING_S


class Timer:
    """Runs its action once, at the time last set. Only moving it earlier troubles the world."""

    __slots__ = ("_action", "_clock", "_wake_s", "due_s")

    def __init__(self, clock: Clock, action: Callable[[], None]) -> None:
        self._clock = clock
        self._action: Callable[[], None] | None = action
        self.due_s = self._wake_s = inf

    def set(self, delay_s: float) -> None:
        self.due_s = due_s = self._clock.now() + delay_s
        if due_s < self._wake_s:
            self._wake_s = due_s
            self._clock.after(delay_s, partial(self._wake, due_s))

    def ensure(self, delay_s: float) -> None:
        """Set it, unless it is running."""
        if self.due_s == inf:
            self.set(delay_s)

    def cancel(self) -> None:
        self.due_s = inf

    def close(self) -> None:
        """Cancel it for good, and let go of its owner."""
        self._action = None

    def _wake(self, wake_s: float) -> None:
        if wake_s != self._wake_s or self._action is None:
            return
        self._wake_s, clock = inf, self._clock
        clock.note_wake(wake_s)
        if self.due_s <= max(wake_s, clock.now()):
            self.due_s = inf
            self._action()
        elif self.due_s < inf:
            self.set(self.due_s - clock.now())
