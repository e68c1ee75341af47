"""When each of a host's ranks called a step, and what had kept it in other groups.

A rank that waits for a slow one in one group comes late to its next. So a vote says how long the
host's first and last ranks have spent in other groups' steps since this group's last. The root
excuses the latest rank by what it spent there beyond the earliest.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from cachetools import FIFOCache

from timeweave.protocol.calls import Roster
from timeweave.protocol.liveness.processes import launch_of

REMEMBERED_STEPS = 64  # of all of a host's groups; of earlier ones only the time in all is kept
REMEMBERED_LAUNCHES = 256


class Arrival(msgspec.Struct, frozen=True, array_like=True, gc=False):
    spread_us: int = 0  # from the call of the host's first rank to that of its last
    first_away_us: int = 0
    last_away_us: int = 0
    group: int = 0  # that kept the last rank longest
    step: int = 0  # its longest there


_ON_TIME = Arrival()  # of a lone rank that has been in no other group


class Attended(NamedTuple):
    launch: str
    group: int
    step: int
    called_s: dict[int, float]  # by rank id
    committed_s: float


class Log(deque[Attended]):
    """A host's latest steps, in the order of their commits."""

    def __init__(self) -> None:
        super().__init__(maxlen=REMEMBERED_STEPS)
        self._totals_s: FIFOCache[str, dict[int, float]] = FIFOCache(REMEMBERED_LAUNCHES)

    def totals_s(self, launch: str) -> dict[int, float]:
        """By rank id: its time in all steps so far. A launch's groups share this, and add to it."""
        return self._totals_s.setdefault(launch, {})


def new_log() -> Log:
    return Log()


class Attendance:
    """One group's, on one host. Ranks are given by their numbers in the group."""

    def __init__(self, roster: Roster, log: Log) -> None:
        self._launch, self._group, self._log = launch_of(roster.membership), roster.id, log
        self._totals_s = log.totals_s(self._launch)
        self._totals_then_s = dict(self._totals_s)  # at the last commit
        ids = roster.membership.members[roster.me].ranks
        self._ids = dict(zip(roster.ranks(roster.me), ids, strict=True))
        self.called_s: dict[int, float] = {}  # in the open step, by rank id; the earliest first
        self._since_s = float("-inf")  # the last commit

    def called(self, ranks: Iterable[int], now: float) -> None:
        for rank in ranks:
            self.called_s.setdefault(self._ids[rank], now)

    def committed(self, step: int, now: float) -> None:
        self._enter(step, self.called_s, now)
        self.called_s = {}

    def waited(self, step: int, waits_s: Iterable[tuple[Iterable[int], float]], now: float) -> None:
        """Many steps up to this one, as one. `waits_s` has some ranks, and their time in all."""
        called_s = {self._ids[rank]: now - wait_s for ranks, wait_s in waits_s for rank in ranks}
        self._enter(step, called_s, now)

    def _enter(self, step: int, called_s: dict[int, float], now: float) -> None:
        self._log.append(Attended(self._launch, self._group, step, called_s, now))
        for rank_id, at_s in called_s.items():
            self._totals_s[rank_id] = self._totals_s.get(rank_id, 0.0) + now - at_s
        self._since_s, self._totals_then_s = now, dict(self._totals_s)

    def arrival(self) -> Arrival:
        called_s, log = self.called_s, self._log
        if len(called_s) == 1 and log and log[-1].committed_s <= self._since_s:
            return _ON_TIME
        first, last = next(iter(called_s)), next(reversed(called_s))
        spread_us = int((called_s[last] - called_s[first]) * 1e6)
        away = self.away(last, called_s[last])
        return Arrival(
            spread_us, (away if first == last else self.away(first, called_s[first]))[0], *away
        )

    def away(self, rank_id: int, called_s: float) -> tuple[int, int, int]:
        """The last three fields of an `Arrival` whose last rank this is."""
        since_s = self._since_s
        by_group: dict[int, list[tuple[float, int]]] = {}
        earlier_s = self._totals_s.get(rank_id, 0.0) - self._totals_then_s.get(rank_id, 0.0)
        for launch, group, step, theirs_s, committed_s in reversed(self._log):
            if committed_s <= since_s:
                earlier_s = 0.0
                break
            if launch != self._launch or rank_id not in theirs_s:
                continue
            earlier_s -= committed_s - theirs_s[rank_id]
            # A step that was still open at a rank's call did not keep the rank from it.
            if committed_s <= called_s:
                away_s = committed_s - max(theirs_s[rank_id], since_s)
                by_group.setdefault(group, []).append((away_s, step))
        if not by_group:
            return 0, 0, 0
        totals_s = {group: sum(s for s, _ in steps) for group, steps in by_group.items()}
        group = max(totals_s, key=totals_s.__getitem__)
        earlier_s = max(min(earlier_s, self._log[0].committed_s - since_s), 0.0)
        return int((earlier_s + sum(totals_s.values())) * 1e6), group, max(by_group[group])[1]
