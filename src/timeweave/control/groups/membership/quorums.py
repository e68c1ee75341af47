"""Which processes are enough to go on from a generation. No I/O.

`history` gives the rules, and `tests/control/test_one_history.py` tries them in every order.
"""

from __future__ import annotations

from collections.abc import Iterable, Set
from itertools import chain

import msgspec

from timeweave.model.membership import QUORUM

Places = tuple[tuple[int, ...], ...]  # a generation's rank ids, host by host


class Quorum(msgspec.Struct, frozen=True, array_like=True):
    """What is left of one generation's processes, in a later generation."""

    places: Places
    lost: frozenset[int] = frozenset()  # the ranks whose process is no longer a member
    ended: frozenset[int] = frozenset()  # those of them whose process was known to have ended

    @property
    def kept(self) -> frozenset[int]:
        return frozenset(chain(*self.places)) - self.lost

    def after(self, stayed: Set[int], ended: Set[int]) -> Quorum:
        """What one more reform leaves of them."""
        leaving = self.kept - stayed
        return Quorum(self.places, self.lost | leaving, self.ended | (leaving & ended))

    def holds(self, min_size: int) -> bool:
        """Whether those that are kept may go on. A process that has ended counts with them."""
        if self.lost == self.ended:
            return True
        counted = self.kept | self.ended
        hosts = sum(not counted.isdisjoint(place) for place in self.places)
        share = max(hosts / len(self.places), len(counted) / sum(map(len, self.places)))
        return bool(self.kept) and (share >= QUORUM or 0 < min_size <= len(counted))


def after_reform(
    unproven: Iterable[Quorum], places: Places, stayed: Set[int], ended: Set[int]
) -> tuple[Quorum, ...]:
    """The quorums that a reform must hold: that of its own generation, and the earlier ones."""
    return tuple(dict.fromkeys(it.after(stayed, ended) for it in (*unproven, Quorum(places))))


def may_have_gone_on(places: Places, doubted: Set[int], ended: Set[int], min_size: int) -> bool:
    """Whether the `doubted` ranks can have held a quorum, if the `ended` ones counted with them."""
    return bool(doubted) and Quorum(places).after(doubted, ended).holds(min_size)
