"""Sets a cable aside when it dies again soon after it came back.

Each death loses the frames in flight and costs a replan, which is more than a short life repays.
So such a cable stays dead until echoes have crossed it, with no break, for longer than it last
lived. A cable that nothing can stand in for is used whenever it works.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning


class Flaps:
    """Its arrays go by cable, and its arguments by link."""

    def __init__(self, link_count: int) -> None:
        cables = link_count // 2
        self._was_dead = np.zeros(cables, bool)
        self._steady_s = np.full(cables, -np.inf)  # since when it has worked; inf while it does not
        self._hold_s = np.zeros(cables)  # for which it must work before it is used
        self._unanswered = np.zeros(link_count, np.int64)  # echoes in a row

    def review(self, dead: np.ndarray, dispensable: np.ndarray, now: float) -> np.ndarray:
        """Returns whether each link is set aside."""
        is_dead, is_needed = dead[::2] | dead[1::2], ~(dispensable[::2] & dispensable[1::2])
        died, was_dead, self._was_dead = is_dead & ~self._was_dead, self._was_dead, is_dead
        lived_s = now - self._steady_s[died]
        self._hold_s[died] = np.where(lived_s < tuning.FLAP_S, _hold_s(lived_s), 0)
        self._steady_s[died] = np.inf
        self._steady_s[was_dead & ~is_dead] = self._steady_s[was_dead & ~is_dead].clip(max=now)
        # All of a paused host's ports die together, which says nothing of its cables.
        self._hold_s[is_dead & is_needed], self._steady_s[is_dead & is_needed] = 0, -np.inf
        return (is_dead & (self._hold_s > 0)).repeat(2)

    def note_sent(self, link: int, now: float) -> None:
        cable = link // 2
        self._unanswered[link] += 1
        is_waiting = self._hold_s[cable] and self._steady_s[cable] < np.inf
        if is_waiting and self._unanswered[link] > tuning.MISSED_ECHOES:
            self._hold_s[cable] = _hold_s(min(now - self._steady_s[cable], tuning.FLAP_S))
            self._steady_s[cable] = np.inf

    def is_steady(self, link: int, now: float) -> bool:
        """An echo has crossed this link. Returns whether the link may be used again."""
        cable, self._unanswered[link] = link // 2, 0
        self._steady_s[cable] = min(self._steady_s[cable], now)
        if now >= self._steady_s[cable] + self._hold_s[cable]:
            self._hold_s[cable] = 0
        return not self._hold_s[cable]


def _hold_s(lived_s: np.ndarray | float) -> np.ndarray:
    return np.maximum(tuning.FLAP_LIVES * lived_s, tuning.LEAST_STEADY_S)
