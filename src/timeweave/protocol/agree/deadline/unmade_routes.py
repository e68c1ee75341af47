"""Routes that a rank of this host will never make, because its messages have ended.

The other end of such a route waits in a group that this agent has never heard of. It learns why
from the answer to its summons, which is repeated at once if it came before the end.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable

from cachetools import FIFOCache, TTLCache

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Summons, Verdict

REMEMBERED_ENDS = 1 << 16  # one for each rank in each generation that it has left


class Unmade:
    def __init__(self, now: Callable[[], float]) -> None:
        self._ends: FIFOCache[tuple[str, int], Verdict] = FIFOCache(REMEMBERED_ENDS)
        self._asked: TTLCache[str, dict[int, Summons]]  # by family, and by group
        self._asked = TTLCache(limits.REMEMBERED_GROUPS, 3 * limits.SUMMONS_S, now)

    def end(self, family: str, ranks: Iterable[int], verdict: Verdict) -> list[Summons]:
        """Returns the summonses that may have a new answer. A rank's first verdict stands."""
        for rank in ranks:
            self._ends.setdefault((family, rank), verdict)
        return list(self._asked.get(family, {}).values())

    def verdict_for(self, summons: Summons) -> Verdict | None:
        if not (family := summons.family):
            return None
        asked = self._asked[family] = self._asked.get(family, {})
        asked[summons.group] = summons
        return next(filter(None, (self._ends.get((family, rank)) for rank in summons.ranks)), None)
