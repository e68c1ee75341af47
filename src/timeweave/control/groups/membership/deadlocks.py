"""Finds processes that are blocked in each other's groups, as after calls in opposite orders.

One that is stuck at a group's step needs each member that has not called that step, or has yet to
make the group. A ring of such needs can never open: each of its processes has to return before the
one behind it can.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import NamedTuple

from cachetools import TTLCache

from timeweave.remote.rendezvous import STUCK_EVERY_S, Join, Stuck

KEPT_S = 3 * STUCK_EVERY_S
MOST_GROUPS = MOST_RANKS = 1 << 16


class _Entry(NamedTuple):
    stuck: Stuck
    heard_s: float


class Rings:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        # By launch and group, and then by ranks: the members that are stuck in another group.
        self._away: TTLCache[tuple[str, int], dict[tuple[int, ...], _Entry]]
        self._away = TTLCache(MOST_GROUPS, KEPT_S, now)
        self._latest: TTLCache[tuple[str, int], tuple[tuple[int, ...], _Entry]]
        self._latest = TTLCache(MOST_RANKS, KEPT_S, now)  # by launch and rank id

    def through(self, join: Join) -> tuple[int, ...]:
        """The rank ids of a ring that holds this process, if there is one."""
        if not (own := join.stuck):
            return ()
        now_s = self._now()
        for rank in join.ranks:
            self._latest[join.group, rank] = join.ranks, _Entry(own, now_s)
        for group in own.called:
            away = self._away[join.group, group] = self._away.get((join.group, group), {})
            if group == own.group:
                away.pop(join.ranks, None)
            else:
                away[join.ranks] = _Entry(own, now_s)
        # A wait that was last heard of before this one began may have failed since.
        since_s = now_s - min(own.waited_s, KEPT_S)
        paths, seen = [(own, join.ranks)], set[tuple[int, int]]()
        for stuck, path in paths:
            for ranks, (it, heard_s) in self._elsewhere(join.group, stuck):
                if heard_s >= since_s and it.called.get(stuck.group, -1) < stuck.step:
                    if ranks == join.ranks:
                        return tuple(sorted(path))
                    if (it.group, it.step) not in seen:
                        seen.add((it.group, it.step))
                        paths.append((it, path + ranks))
        return ()

    def _elsewhere(self, launch: str, stuck: Stuck) -> Iterator[tuple[tuple[int, ...], _Entry]]:
        """The members of its group that are stuck in another."""
        yield from self._away.get((launch, stuck.group), {}).items()
        for rank in stuck.members:
            it = self._latest.get((launch, rank))
            if it and stuck.group != it[1].stuck.group and stuck.group not in it[1].stuck.called:
                yield it
