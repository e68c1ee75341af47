"""Which processes are enough to go on from a generation. No I/O.

`history` gives the rules, and `tests/control/test_one_history.py` tries them in every order.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Set
from itertools import chain

import msgspec
from msgspec.structs import replace

from timeweave.model.membership import QUORUM

Places = tuple[tuple[int, ...], ...]  # a generation's rank ids, host by host
Origin = tuple[int, str]  # a generation's number and epoch, which together name it


class Quorum(msgspec.Struct, frozen=True, array_like=True):
    """What is left of one generation's processes, in a later generation."""

    places: Places
    lost: frozenset[int] = frozenset()  # the ranks whose process is no longer a member
    ended: frozenset[int] = frozenset()  # those of them whose process was known to have ended
    origin: Origin = (-1, "")
    seats: tuple[tuple[int, int], ...] = ()  # each rank that was taken back, and the one it has now

    @property
    def kept(self) -> frozenset[int]:
        return frozenset(chain(*self.places)) - self.lost

    def after(self, stayed: Set[int], ended: Set[int]) -> Quorum:
        """What one more reform leaves of them."""
        seats = dict(self.seats)
        leaving = {rank for rank in self.kept if seats.get(rank, rank) not in stayed}
        dying = {rank for rank in leaving if seats.get(rank, rank) in ended}
        staying = tuple(seat for seat in self.seats if seat[0] not in leaving)
        return replace(self, lost=self.lost | leaving, ended=self.ended | dying, seats=staying)

    def taking_back(self, seats: Mapping[int, int]) -> Quorum:
        """The processes that had these ranks in its generation are members again, as those."""
        lost = self.lost - self.ended
        back = {old: new for old, new in sorted(seats.items()) if old in lost}
        return replace(self, lost=self.lost.difference(back), seats=(*self.seats, *back.items()))

    def holds(self, min_size: int) -> bool:
        """Whether those that are kept may go on. A process that has ended counts with them."""
        if self.lost == self.ended:
            return True
        counted = self.kept | self.ended
        hosts = sum(not counted.isdisjoint(place) for place in self.places)
        share = max(hosts / len(self.places), len(counted) / sum(map(len, self.places)))
        return bool(self.kept) and (share >= QUORUM or 0 < min_size <= len(counted))


def after_reform(
    unproven: Iterable[Quorum], places: Places, origin: Origin, stayed: Set[int], ended: Set[int]
) -> tuple[Quorum, ...]:
    """The quorums that a reform must hold: that of its own generation, and the earlier ones."""
    return tuple(it.after(stayed, ended) for it in (*unproven, Quorum(places, origin=origin)))


def may_have_gone_on(places: Places, doubted: Set[int], ended: Set[int], min_size: int) -> bool:
    """Whether the `doubted` ranks can have held a quorum, if the `ended` ones counted with them."""
    return bool(doubted) and Quorum(places).after(doubted, ended).holds(min_size)
