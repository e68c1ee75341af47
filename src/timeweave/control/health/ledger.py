"""The seconds that each job has lost, by cause, for `why`. Kept for one term."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from cachetools import TTLCache
from msgspec.structs import replace

from timeweave.remote.health import GroupDelays, Lost, LostTo

KEPT_S, MAX_JOBS = 24 * 3600.0, 4096
FINE_S, FINE_PAGES = 2.0, 300  # the latest pages; older ones are joined
COARSE_S = 300.0
PAGE_LINES = 16  # the costliest, that are kept of a page when it is joined

Line = tuple[LostTo, str, int]  # as in `Lost`
Page = tuple[float, dict[Line, float]]  # from when, and its seconds


@dataclass
class _Book:
    fine: deque[Page] = field(default_factory=deque)
    coarse: deque[Page] = field(default_factory=lambda: deque(maxlen=int(KEPT_S / COARSE_S)))
    # For each cause: the group that loses most to it, its share of the time, and until when.
    worst: dict[LostTo, tuple[int, float, float]] = field(default_factory=dict)


class Ledger:
    def __init__(self) -> None:
        self._books: TTLCache[str, _Book] = TTLCache(MAX_JOBS, KEPT_S)

    def add(self, group: GroupDelays, losses: Iterable[Lost], now_s: float) -> None:
        """Groups that run side by side lose the same seconds, so only the worst one's count."""
        book = self._books[group.job] = self._books.get(group.job) or _Book()
        page = _page(book.fine, now_s, FINE_S)
        for it in (it for it in losses if it.lost_s > 0):
            worst_id, share, until_s = book.worst.get(it.cause, (0, 0.0, 0.0))
            if worst_id == group.group_id or it.lost_s > share * group.span_s or now_s > until_s:
                page[it.cause, it.where, it.rank] += it.lost_s
                share = it.lost_s / group.span_s
                book.worst[it.cause] = group.group_id, share, now_s + 1.2 * group.span_s
        if len(book.fine) > FINE_PAGES:
            began_s, old = book.fine.popleft()
            page = _page(book.coarse, began_s, COARSE_S)
            for line in sorted(old, key=old.__getitem__)[-PAGE_LINES:]:
                page[line] += old[line]

    def lost(self, job: str, within_s: float, now_s: float) -> list[Lost]:
        book, found = self._books.get(job) or _Book(), dict[tuple[LostTo, str], Lost]()
        for began_s, page in (it for it in (*book.coarse, *book.fine) if it[0] >= now_s - within_s):
            for (cause, where, rank), lost_s in page.items():
                it = found.get((cause, where)) or Lost(cause, 0.0, where)
                changes = {"lost_s": it.lost_s + lost_s, "rank": rank, "ago_s": now_s - began_s}
                found[cause, where] = replace(it, **changes)
        if uneven := [found.pop(key) for key in list(found) if key[0] == "uneven"]:
            # Hosts take turns at being the busiest, so only the most frequent one is named.
            lost_s, ago_s = sum(it.lost_s for it in uneven), min(it.ago_s for it in uneven)
            most = max(uneven, key=lambda it: it.lost_s)
            found["uneven", ""] = replace(most, lost_s=lost_s, ago_s=ago_s)
        return list(found.values())


def _page(pages: deque[Page], at_s: float, length_s: float) -> dict[Line, float]:
    if not pages or at_s >= pages[-1][0] + length_s:
        pages.append((at_s, defaultdict(float)))
    return pages[-1][1]
