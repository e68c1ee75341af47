"""When each rank was last known to be alive, by its agent's word or its own. Kept for one term."""

from __future__ import annotations

import time
from collections.abc import Collection, Iterable, Sequence
from math import inf
from typing import NamedTuple

from cachetools import TTLCache

from timeweave.remote.rendezvous import PAUSE_S, Holding, Join, Seated, launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

MAX_GROUPS = 1 << 16
MEMORY_S = 60.0
HOLDING_LIFE_S = 1.5 * HEARTBEAT_EVERY_S


class Sighting(NamedTuple):
    at_s: float
    host: str
    seat: Seated


class Sightings:
    def __init__(self) -> None:
        self._in_group: TTLCache[str, dict[int, Sighting]]
        self._in_launch: TTLCache[str, dict[int, Sighting]]
        self._in_group, self._in_launch = (
            TTLCache(MAX_GROUPS, MEMORY_S, time.monotonic) for _ in range(2)
        )
        self._host_s: TTLCache[str, float] = TTLCache(MAX_GROUPS, MEMORY_S, time.monotonic)
        self._holdings: TTLCache[str, tuple[float, dict[str, list[Holding]]]]  # by host, and when
        self._holdings = TTLCache(MAX_GROUPS, PAUSE_S, time.monotonic)

    def note_holdings(self, host: str, holdings: Sequence[Holding]) -> None:
        by_group: dict[str, list[Holding]] = {}
        for each in holdings:
            by_group.setdefault(each.group, []).append(each)
        self._holdings[host] = time.monotonic(), by_group

    def holdings(
        self, host: str, group: str, since_s: float = -inf, life_s: float = HOLDING_LIFE_S
    ) -> list[Holding] | None:
        """The places in a group that this host's agent last listed. None if it has been silent."""
        at_s, holdings = self._holdings.get(host, (-inf, {}))
        return holdings.get(group, []) if at_s > max(since_s, time.monotonic() - life_s) else None

    def holdings_below(self, host: str, launch: str) -> list[Holding]:
        """The same for all subgroups of a launch."""
        _, holdings = self._holdings.get(host, (-inf, {}))
        below = (places for group, places in holdings.items() if group.startswith(f"{launch}/"))
        return [each for places in below for each in places]

    def heard_s(self, host: str) -> float:
        """When its agent last listed its places."""
        return self._holdings.get(host, (-inf,))[0]

    def seen_in(self, group: str) -> Collection[int]:
        return self._in_group.get(group, {}).keys()

    def note(self, host: str, seat: Seated) -> None:
        self._host_s[host] = now_s = time.monotonic()
        seen = dict.fromkeys(seat.ranks, Sighting(now_s, host, seat))
        tables = [(self._in_group, seat.group), (self._in_launch, launch_name(seat.group))]
        for table, name in tables[: 1 if seat.departed else 2]:
            ranks = table[name] = table.get(name, {})
            ranks.update(seen)

    def note_resuming(self, join: Join) -> None:
        self.note(join.host, Seated(join.group, join.generation, join.ranks, ended=True))

    def silent_s(self, group: str, ranks: Iterable[int], is_new: bool) -> float:
        """The longest silence among these. In a new subgroup, a place in any other will do."""
        seen = self._in_launch.get(launch_name(group)) if is_new else self._in_group.get(group)
        now_s, seen = time.monotonic(), seen or {}
        return max((now_s - seen[rank].at_s if rank in seen else inf for rank in ranks), default=0)

    def host_silent_s(self, host: str) -> float:
        return time.monotonic() - self._host_s.get(host, -inf)

    def awaiting_reform(self, group: str, within_s: float) -> list[Sighting]:
        """Of processes that hold a generation of the group which has ended, or is in trouble."""
        since_s, seen = time.monotonic() - within_s, self._in_group.get(group, {})
        recent = (each for each in seen.values() if each.at_s > since_s)
        return [each for each in recent if each.seat.ended or each.seat.troubled]
