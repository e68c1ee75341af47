"""Finds the few cables that explain many late frames."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

MIN_EVIDENCE, MAX_EVIDENCE = 2, 12  # late frames that a cable must explain, by the group's size
EXPLAINS = 0.3  # and their share of all the late frames
MAX_CABLES = 8  # more than this is a slow machine or network, not a bad link


class Blame:
    def __init__(self, host_count: int) -> None:
        self._evidence = min(max(host_count // 8, MIN_EVIDENCE), MAX_EVIDENCE)
        self._late: list[tuple[float, list[int]]] = []  # until when it counts, and its cables

    def add(self, late: Iterable[list[int]], until_s: float) -> None:
        self._late += ((until_s, cables) for cables in late)

    def clear(self) -> None:
        self._late.clear()

    def culprits(self, known: set[int], now: float) -> set[int]:
        """Greedily, the cables beyond those `known`; all of them, where they tie."""
        found = set(known)
        while True:
            self._late = [(s, some) for s, some in self._late if s > now and found.isdisjoint(some)]
            counts = Counter(cable for _, cables in self._late for cable in cables)
            most = max(counts.values(), default=0)
            worst = {cable for cable, count in counts.items() if count == most}
            convincing = most >= max(self._evidence, EXPLAINS * len(self._late))
            if not convincing or len(found | worst) > MAX_CABLES:
                return found - known
            found |= worst
