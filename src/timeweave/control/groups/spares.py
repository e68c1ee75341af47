"""Which waiting processes take which ranks, in a launch that has spares. No I/O.

A *place* is the ranks of one host. It moves to another host only whole, so ranks keep their order.

1. Any process of the launch that is not a member is *idle*: a spare, or one that was left out.
2. A place that lacks some ranks is filled by the idle processes of its own host, if they suffice.
3. Otherwise it moves to a host that has only idle processes, and what is left of it is left out.
4. While all places are whole, one on a drained host moves likewise. Such a host takes no place.
5. No process is left out in these ways if it holds the last copy of a part of the state.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import chain

from msgspec.structs import replace

from timeweave.model.membership import Member
from timeweave.remote.rendezvous import Join

Place = tuple[int, ...]


def places_of(members: Iterable[Member], vacant: Sequence[Place]) -> list[Place]:
    """All of a launch's. `vacant` are those that these members do not fill."""
    listed = set(chain(*vacant))
    return [*vacant, *(member.ranks for member in members if listed.isdisjoint(member.ranks))]


def lack_a_part(joins: Sequence[Join]) -> bool:
    return len({part for join in joins for part in join.holds}) < max(j.parts for j in joins)


class Spares:
    def __init__(
        self, places: Sequence[Place], idle: Iterable[Join], drained: Collection[str]
    ) -> None:
        self._places, self._drained = places, drained
        self._idle: dict[str, list[Join]] = defaultdict(list)
        for join in sorted(idle, key=lambda join: (join.generation >= 0, join.ranks)):
            self._idle[join.host].append(join)

    def seat(
        self, holders: Sequence[Join | Member], unfit: Collection[str] = (), may_oust: bool = True
    ) -> list[Join]:
        """Idle processes, each with the ranks that it is to take."""
        if not self._idle:
            return []
        host_of = {rank: each.host for each in holders for rank in each.ranks}
        taken = {*host_of.values(), *self._drained}
        due = [place for place in self._places if not host_of.keys() >= set(place)]
        due = due or [place for place in self._places if host_of[place[0]] in self._drained][:1]
        seated: list[Join] = []
        for place in due:
            own = next((host_of[rank] for rank in place if rank in host_of), "")
            options = [(own, [rank for rank in place if rank not in host_of])]
            if may_oust or not own:
                options += [(host, list(place)) for host in self._idle if host not in taken]
            for host, ranks in options:
                if host not in unfit and (joins := _fill(ranks, self._idle.get(host, []))):
                    taken.add(host)
                    seated += joins
                    break
        return seated

    def complete(self, kept: Sequence[Join], unfit: Collection[str] = ()) -> list[Join]:
        """The next generation's processes."""
        seated = self.seat(kept, unfit)
        moved = {rank for join in seated for rank in join.ranks}
        staying = [join for join in kept if moved.isdisjoint(join.ranks)]
        if not staying or (lack_a_part(staying) and not lack_a_part(kept)):
            return [*kept, *self.seat(kept, unfit, may_oust=False)]
        return staying + seated

    @property
    def hosts(self) -> set[str]:
        return set(self._idle)


def _fill(ranks: list[int], idle: Sequence[Join]) -> list[Join]:
    """Empty unless they take all of these ranks. A process that has had some keeps them."""
    seated = []
    for join in idle:
        if set(join.ranks).issubset(ranks):
            seated.append(join)
            ranks = [rank for rank in ranks if rank not in join.ranks]
    for join in [each for each in idle if each not in seated]:
        may_move = not join.keeps_ranks or join.generation < 0
        if may_move and len(join.ranks) <= len(ranks):
            seated.append(replace(join, ranks=tuple(ranks[: len(join.ranks)])))
            ranks = ranks[len(join.ranks) :]
    return [] if ranks else seated
