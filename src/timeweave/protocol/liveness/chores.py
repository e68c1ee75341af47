"""Limits how often a host's groups, taken together, repeat their questions and their looks.

Each group with an open call does both several times a second. A few hundred would leave the agent
and its root no time for the calls that they are waiting for.
"""

from __future__ import annotations

from collections.abc import Callable

CHORE_S = 0.002  # between two on average, so that they take about a tenth of a core
BURST_S = 0.2  # of them may be done at once
LONGEST_WAIT_S = 2.0


class Chores:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now, self._paid_s = now, float("-inf")

    def count(self) -> None:
        now_s = self._now()
        self._paid_s = min(max(self._paid_s, now_s - BURST_S) + CHORE_S, now_s + LONGEST_WAIT_S)

    def wait_s(self, usual_s: float, most_s: float = LONGEST_WAIT_S) -> float:
        """Until a group's next one. It is the usual time unless the host has too many."""
        return max(usual_s, min(self._paid_s - self._now(), most_s))
