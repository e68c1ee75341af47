"""Counts the hosts that have seen a commit, until no reform could miss it.

Half of a group's hosts, or half of its ranks, may go on without the rest. So a commit is safe once
those that have not seen it are fewer than half by both counts.
"""

from __future__ import annotations

from timeweave.protocol.calls import Roster


class Witnesses:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._unaware: set[int] = set()  # positions
        self._unaware_ranks = 0

    def reset(self) -> None:
        """There is a new commit, which nobody has seen."""
        self._unaware, self._unaware_ranks = set(range(len(self._roster.hosts))), self._roster.size

    def add(self, position: int) -> None:
        if position in self._unaware:
            self._unaware.remove(position)
            self._unaware_ranks -= len(self._roster.ranks(position))

    @property
    def enough(self) -> bool:
        roster = self._roster
        return 2 * len(self._unaware) < len(roster.hosts) and 2 * self._unaware_ranks < roster.size
