"""Divides something scarce among launches, so that none can use up what another needs."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

LAST_PARTS = 8


class Quota:
    """A launch may hold no more than it leaves free: half of `limit`, if it is alone.

    A few such launches would leave nothing, so the last quarter goes in far smaller parts.
    """

    def __init__(self, limit: int, held_by: Iterable[str] = ()) -> None:
        """Holders are named by their groups."""
        self._held = Counter(map(_launch, held_by))
        self._last = limit // 4
        self._free = limit - self._held.total()

    def take(self, group: str) -> bool:
        parts = 1 if self._free > self._last else LAST_PARTS
        if self._held[launch := _launch(group)] * parts >= self._free:
            return False
        self._held[launch] += 1
        self._free -= 1
        return True

    def give_back(self, group: str) -> None:
        self._held[launch := _launch(group)] -= 1
        self._free += 1
        if not self._held[launch]:
            del self._held[launch]


def _launch(group: str) -> str:
    """A group is named JOB:LAUNCH:NUMBER, and a slash leads to each of its subgroups."""
    root = group.partition("/")[0]
    return root.rpartition(":")[0] or root
