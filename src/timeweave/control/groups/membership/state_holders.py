"""Whether a generation would have `run`'s state, and who else may hold it. No I/O.

1. The *floor* is the number from which the last step that counts began. A state is *current* if all
   of its parts are held at one number that is not below the floor.
2. Of the generations that a reform could form, it takes the first with a current state.
3. If none has one, it waits for whoever may complete it: a process that is busy, silent, cut off or
   without its agent, whether it is a member or a *stray*, which an earlier reform has left out.
   The members say for how long.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from timeweave.model.custody import NOT_HELD, Number
from timeweave.model.membership import Member
from timeweave.remote.rendezvous import Join


class Stray(NamedTuple):
    member: Member
    newest: Number  # that it can hold
    origins: tuple[int, ...] = ()  # as in `Join`, in the order of its ranks; by default, those


def newest(joins: Iterable[Join]) -> Number:
    """Of any part."""
    return max((it.number for j in joins if j.custody for it in j.custody.held), default=NOT_HELD)


def fits(join: Join, ranks: Collection[int]) -> bool:
    return not join.custody or set(join.custody.unfit).isdisjoint(ranks)


class Custodian:
    """For one reform."""

    def __init__(self, floor: Number, came: Sequence[Join]) -> None:
        self._came = came
        self.floor = max([floor, *(join.custody.floor for join in came if join.custody)])
        self.has_state = any(join.custody for join in came)

    def are_current(self, joins: Iterable[Join]) -> bool:
        """Rule 1."""
        if not self.has_state:
            return True
        parts: dict[Number, set[int]] = defaultdict(set)
        counts: dict[Number, int] = defaultdict(int)
        for each in (it for join in joins if join.custody for it in join.custody.held):
            parts[each.number].update(each.parts)
            counts[each.number] = max(counts[each.number], each.of)
        return any(number >= self.floor and len(parts[number]) >= n for number, n in counts.items())

    def is_holder(self, join: Join) -> bool:
        return NOT_HELD < newest([join]) >= self.floor

    def choose(self, line_ups: Iterable[list[Join]]) -> list[Join]:
        """Rule 2. Failing that, the first."""
        first: list[Join] = []
        for line_up in line_ups:
            if self.are_current(line_up):
                return line_up
            first = first or line_up
        return first

    def must_wait(
        self, kept: Sequence[Join], away: Sequence[Stray], cut_off: Sequence[Join]
    ) -> bool:
        """Rule 3. Before the first step, a member that is cut off may have the best checkpoint."""
        return not self.are_current(kept) and (
            any(each.newest >= self.floor for each in away)
            or self.are_current(self._came)
            or bool(cut_off and self.floor.step < 0)
        )

    def strays(self, kept: Sequence[Join], away: Sequence[Stray]) -> tuple[Stray, ...]:
        """Of the next generation. None are if it has given up waiting for them."""
        if not (self.has_state and self.are_current(kept)):
            return ()
        tickets, latest = {join.ticket for join in kept}, newest(self._came)
        left = (j for j in self._came if j.ticket not in tickets and self.is_holder(j))
        strays = [
            Stray(Member(j.host, j.incarnation, j.ranks), newest([j]), j.origins) for j in left
        ]
        strays += (each._replace(newest=min(each.newest, latest)) for each in away)
        return tuple(each for each in strays if each.newest >= self.floor)
