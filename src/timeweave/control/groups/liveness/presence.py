"""When each rank was last known to be alive, by its agent's word or its own. Kept for one term.

Every agent repeats its word every few seconds, so a repeat costs no work for each of its ranks.
"""

from __future__ import annotations

import time
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from math import inf

from timeweave.remote.rendezvous import Holding, Join, Seated, launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

MAX_GROUPS = 1 << 16
MEMORY_S = 60.0  # at least
HOLDING_LIFE_S = 1.5 * HEARTBEAT_EVERY_S


@dataclass(slots=True)
class _Report:
    """What a host has said, and when it last did."""

    host: str
    seats: Sequence[Seated]
    at_s: float


@dataclass(slots=True)
class _Places:
    at_s: float
    listed: Sequence[Holding]
    by_group: dict[str, list[Holding]] | None = None  # once somebody has asked


_UNHEARD = _Places(-inf, (), {})


class Sightings:
    def __init__(self) -> None:
        self._reports: dict[str, _Report] = {}  # each agent's latest, unless a rank has spoken
        self._in_group: dict[str, dict[int, tuple[_Report, Seated]]] = {}  # by name and rank
        self._in_launch: dict[str, dict[int, tuple[_Report, Seated]]] = {}
        self._host_s: dict[str, float] = {}
        self._places: dict[str, _Places] = {}  # by host
        self._swept_s = self._listening_s = self._beat_s = time.monotonic()

    def note_holdings(self, host: str, holdings: Sequence[Holding]) -> None:
        self._listening_s, self._beat_s = self.listening_s, time.monotonic()
        self._places[host] = _Places(self._beat_s, holdings)

    @property
    def listening_s(self) -> float:
        """Since when heartbeats have kept coming. If none does, this leader is the one cut off."""
        now_s = time.monotonic()
        return now_s if now_s > self._beat_s + HOLDING_LIFE_S else self._listening_s

    def holdings(
        self, host: str, group: str, since_s: float = -inf, life_s: float = HOLDING_LIFE_S
    ) -> list[Holding] | None:
        """The places in a group that this host's agent last listed. None if it has been silent."""
        places = self._places.get(host, _UNHEARD)
        if places.at_s <= max(since_s, time.monotonic() - life_s):
            return None
        if places.by_group is None:
            places.by_group = {}
            for each in places.listed:
                places.by_group.setdefault(each.group, []).append(each)
        return places.by_group.get(group, [])

    def heard_s(self, host: str) -> float:
        """When its agent last listed its places."""
        return self._places.get(host, _UNHEARD).at_s

    def seen_in(self, group: str) -> Collection[int]:
        return self._in_group.get(group, {}).keys()

    def note_seats(self, host: str, seats: Sequence[Seated]) -> None:
        """All that an agent knows to be alive."""
        if not seats:
            return
        report = self._reports.get(host)
        if report and report.seats == seats:
            report.at_s = self._host_s[host] = time.monotonic()
        else:
            self._reports[host] = self._note(host, seats)

    def note_resuming(self, join: Join) -> None:
        self._reports.pop(join.host, None)
        self._note(join.host, [Seated(join.group, join.generation, join.ranks, ended=True)])

    def _note(self, host: str, seats: Sequence[Seated]) -> _Report:
        report = _Report(host, seats, time.monotonic())
        if report.at_s > self._swept_s + MEMORY_S:
            self._sweep(report.at_s)
        self._host_s[host] = report.at_s
        for seat in seats:
            seen = dict.fromkeys(seat.ranks, (report, seat))
            self._in_group.setdefault(seat.group, {}).update(seen)
            if not seat.departed:
                self._in_launch.setdefault(launch_name(seat.group), {}).update(seen)
        return report

    def _sweep(self, now_s: float) -> None:
        self._swept_s, since_s = now_s, now_s - MEMORY_S
        self._reports = {host: it for host, it in self._reports.items() if it.at_s > since_s}
        self._host_s = {host: at_s for host, at_s in self._host_s.items() if at_s > since_s}
        self._places = {host: it for host, it in self._places.items() if it.at_s > since_s}
        for table in self._in_group, self._in_launch:
            for name, seen in list(table.items()):
                if not any(report.at_s > since_s for report, _ in seen.values()):
                    del table[name]

    def silent_s(self, group: str, ranks: Iterable[int], is_new: bool) -> float:
        """The longest silence among these. In a new subgroup, a place in any other will do."""
        seen = self._in_launch.get(launch_name(group)) if is_new else self._in_group.get(group)
        now_s, seen = time.monotonic(), seen or {}
        return max((now_s - seen[r][0].at_s if r in seen else inf for r in ranks), default=0)

    def host_silent_s(self, host: str) -> float:
        return time.monotonic() - self._host_s.get(host, -inf)

    def awaiting_reform(
        self, group: str, ranks: Iterable[int], within_s: float
    ) -> list[tuple[str, Seated]]:
        """Those that hold a generation of the group which has ended, or is in trouble, by host."""
        since_s, seen = time.monotonic() - within_s, self._in_group.get(group, {})
        recent = (each for each in map(seen.get, ranks) if each and each[0].at_s > since_s)
        return [(report.host, seat) for report, seat in recent if seat.ended or seat.troubled]
