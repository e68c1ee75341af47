"""Counts the hosts that have seen a commit, until the rest are too few to reform without one."""

from __future__ import annotations

from timeweave.model.membership import QUORUM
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
        return self._roster.membership.share(len(self._unaware), self._unaware_ranks) < QUORUM
