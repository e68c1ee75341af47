"""The schedules of a host's groups that have ended, on which their survivors can go on at once.

Every member keeps them, since any may be the next root.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from cachetools import LRUCache

from timeweave.model.membership import Membership
from timeweave.protocol.agree import limits
from timeweave.protocol.liveness.processes import launch_of, parent_generation
from timeweave.protocol.slices import Summary
from timeweave.remote.rendezvous import family_of


class Schedules(NamedTuple):
    """Published all-to-alls, each for all of a group's hosts and more."""

    direct: str = ""
    own: tuple[Summary, ...] = ()
    outdated: frozenset[str] = frozenset()  # others, which are fallbacks if it inherits them


NONE = Schedules()


class _Launch:
    def __init__(self) -> None:
        self.latest: Membership | None = None  # of the whole launch
        # Its generations, and apart from them its subgroups, of which there may be thousands.
        self.ended: list[deque[tuple[Membership, Schedules]]] = [
            deque(maxlen=limits.PREDECESSORS) for _ in range(2)
        ]


def _places(group: Membership) -> set[tuple[str, int]]:
    return {(member.host, rank) for member in group.members for rank in member.ranks}


def _is_subgroup(group: Membership) -> bool:
    return parent_generation(group) is not None


class Predecessors:
    def __init__(self) -> None:
        self._launches: LRUCache[tuple[str, str], _Launch] = LRUCache(limits.REMEMBERED_LAUNCHES)

    def note_start(self, group: Membership) -> None:
        if group.generation and not _is_subgroup(group):
            self._launch(group).latest = group

    def note_end(self, group: Membership, schedules: Schedules) -> None:
        """What was outdated for it is so for its heirs, after its own forebears are forgotten."""
        schedules = schedules._replace(outdated=self.schedules_for(group).outdated)
        self._launch(group).ended[_is_subgroup(group)].appendleft((group, schedules))

    def schedules_for(self, group: Membership) -> Schedules:
        """None unless it has just lost ranks. The controllers have a schedule for any other."""
        if family_of(group.group):
            return NONE
        found = list(self._find(group))
        larger = [each for old, each in found if old.size > group.size]
        outdated = frozenset(each.direct for each in larger)
        outdated = outdated.union(*(each.outdated for _, each in found))
        if not found or found[0][0].size == group.size:
            return Schedules(outdated=outdated)
        direct = next((each.direct for each in larger if each.direct), "")
        own = {summary.version: summary for each in larger for summary in each.own}
        return Schedules(direct, tuple(own.values()), outdated)

    def _find(self, group: Membership) -> Iterable[tuple[Membership, Schedules]]:
        """Its earlier generations, and subgroups of which the launch has kept just its ranks."""
        launch = self._launch(group)
        latest = launch.latest if _is_subgroup(group) else None
        if not (group.generation or latest):
            return
        places, kept = _places(group), _places(latest) if latest else set()
        for old, schedules in launch.ended[_is_subgroup(group)]:
            if old.size >= group.size:
                theirs = _places(old)
                if places == theirs & (places if old.group == group.group else kept):
                    yield old, schedules

    def _launch(self, group: Membership) -> _Launch:
        return self._launches.setdefault((launch_of(group), group.launch), _Launch())
