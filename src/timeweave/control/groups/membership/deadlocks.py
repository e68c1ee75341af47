"""Finds processes that are blocked in each other's groups, as after calls in opposite orders.

One that is stuck at a group's step needs each member that has not called that step, or has yet to
make the group. A ring of such needs can never open: each of its processes has to return before the
one behind it can. A process that any of several steps would let go on is in a ring only if none of
those can ever end.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from itertools import chain
from typing import NamedTuple

from cachetools import TTLCache

from timeweave.remote.rendezvous import STUCK_EVERY_S, Join, Stuck, Wait

KEPT_S = 3 * STUCK_EVERY_S
MOST_GROUPS = MOST_RANKS = 1 << 16

_Place = tuple[int, int, int]  # where processes are stuck. All those at one place need the same
_Need = tuple[tuple[int, ...], _Place]  # a process's rank ids, and where it is stuck
_Needs = dict[_Place, list[list[_Need]]]  # for each step that would let them go on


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
        awaited = {each.group for each in own.waits}
        for group in own.called:
            away = self._away[join.group, group] = self._away.get((join.group, group), {})
            if group in awaited:
                away.pop(join.ranks, None)
            else:
                away[join.ranks] = _Entry(own, now_s)
        # A wait that was last heard of before this one began may have failed since.
        needs = self._needs(join.group, own, since_s=now_s - min(own.waited_s, KEPT_S))
        if any(len(each) > 1 for each in needs.values()):
            _keep_the_hopeless(needs)
        paths, seen = [(_place(own), join.ranks)], set[_Place]()
        for place, path in paths:
            for ranks, other in chain(*needs.get(place, ())):
                if ranks == join.ranks and other in needs:
                    return tuple(sorted(path))
                if other not in seen:
                    seen.add(other)
                    paths.append((other, path + ranks))
        return ()

    def _needs(self, launch: str, own: Stuck, since_s: float) -> _Needs:
        """Of all that it waits for, directly or not."""
        needs, found = _Needs(), [own]
        for stuck in found:
            if (place := _place(stuck)) not in needs:
                needs[place] = []
                for wait in stuck.waits:
                    needed = [
                        (ranks, it)
                        for ranks, (it, heard_s) in self._elsewhere(launch, wait)
                        if heard_s >= since_s and it.called.get(wait.group, -1) < wait.step
                    ]
                    needs[place].append([(ranks, _place(it)) for ranks, it in needed])
                    found += (it for _, it in needed)
        return needs

    def _elsewhere(self, launch: str, wait: Wait) -> Iterator[tuple[tuple[int, ...], _Entry]]:
        """The members of its group that are stuck in another."""
        yield from self._away.get((launch, wait.group), {}).items()
        for rank in wait.members:
            it = self._latest.get((launch, rank))
            if it and wait.group != it[1].stuck.group and wait.group not in it[1].stuck.called:
                yield it


def _place(stuck: Stuck) -> _Place:
    return stuck.group, stuck.step, len(stuck.alternatives)


def _keep_the_hopeless(needs: _Needs) -> None:
    """A place stays if each of its steps needs a process at a place that stays."""

    def has_hope(steps: list[list[_Need]]) -> bool:
        return not all(any(other in needs for _, other in needed) for needed in steps)

    count = 0
    while count != (count := len(needs)):
        for place in reversed([*needs]):  # the farthest first, so that a chain goes in one pass
            if has_hope(needs[place]):
                del needs[place]
