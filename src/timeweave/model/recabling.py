"""Which cable of a new topology is which of the old one's.

A link's name is its ends and its place among the cables between them. That place shifts when a
parallel cable is added, removed or listed elsewhere, so cables are told by their addresses, and
then by their rates and latencies. A cable that has gone has a *tag* of those for its place, below
GONE, by which it is known if it returns.
"""

from __future__ import annotations

import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable
from functools import cached_property

from timeweave.errors import InputError
from timeweave.model.topology import Link, Topology

Name = tuple[str, str, int]
Marks = tuple[tuple[str | None, ...], tuple[float | None, ...]]  # its addresses, and its figures
GONE = -1


class InDoubt(InputError):
    """Its message follows a verb, such as `avoids`."""


class Recabling:
    def __init__(self, old: Topology, new: Topology) -> None:
        self._topologies = old, new
        self._places: dict[frozenset[str], dict[int, int]] = {}

    def follow(self, name: Name) -> Name | None:
        """Its new name, with the place GONE if it has been removed. None if nothing shows which."""
        ends = frozenset(name[:2])
        old, new = (bundles.get(ends, []) for bundles in self._bundles)
        if name[2] >= len(old):
            return name  # it was absent already
        if ends not in self._places:
            self._places[ends] = _match(old, new)
        if name[2] < GONE:
            stayed = self._places[ends].values()
            back = (k for k, it in enumerate(new) if any(it[0]) or k not in stayed)
            return (*name[:2], next((k for k in back if _tag(new[k]) == name[2]), name[2]))
        place = self._places[ends].get(name[2])
        return None if place is None else (*name[:2], place)

    def follow_all(self, names: Collection[Name]) -> tuple[Name, ...]:
        """Their new names. One that is gone keeps its own only if it has nothing else to go by.

        Raises InDoubt if nothing shows which cable one of them is.
        """
        found, given = set(), set(names)
        for name in names:
            marks, later = (bundles.get(frozenset(name[:2]), []) for bundles in self._bundles)
            old, new = len(marks), len(later)
            chosen = [(*name[:2], place) in given for place in range(old)]
            # It does not matter which is which if all are named, or just those past the new end.
            plain = all(chosen) or chosen == [place >= new for place in range(old)]
            if (moved := self.follow(name) or (name if plain else None)) is None:
                raise InDoubt(
                    f"one of the cables between {name[0]} and {name[1]}, and nothing shows which "
                    "of them the new topology keeps"
                )
            if moved[2] == GONE:
                by_place = name[2] >= new and not any(marks[name[2]][0])
                moved = name if by_place else (*name[:2], _tag(marks[name[2]]))
            found.add(moved)
        return tuple(sorted(found))

    @cached_property
    def _bundles(self) -> list[dict[frozenset[str], list[Marks]]]:
        found: list[dict[frozenset[str], list[Marks]]] = [defaultdict(list), defaultdict(list)]
        for topology, bundles in zip(self._topologies, found, strict=True):
            for link in topology.links:
                bundles[frozenset((link.tail, link.head))].append(_marks(link))
        return found


def _marks(link: Link) -> Marks:
    """The same, whichever end the file names first."""
    way = 1 if link.tail < link.head else -1
    rates = link.gbps, (link.back_gbps or link.gbps) * link.duplex
    addresses = link.tail_address, link.head_address
    return addresses[::way], (*rates[::way], link.latency_us, link.max_gbps)


def _tag(marks: Marks) -> int:
    addresses, figures = marks
    told_by = addresses if any(addresses) else [it and float(it) for it in figures]
    return GONE - 1 - zlib.crc32(" ".join(str(it or "") for it in told_by).encode())


def _match(old: list[Marks], new: list[Marks]) -> dict[int, int]:
    """Each old place's new one. Those in doubt are left out."""
    if old == new[: len(old)]:
        return {place: place for place in range(len(old))}
    left, free, places = dict(enumerate(old)), dict(enumerate(new)), dict[int, int]()

    def pair_up(by: Callable[[Marks], Hashable]) -> None:
        for value in set(filter(None, map(by, left.values()))):
            olds, news = ([k for k in side if by(side[k]) == value] for side in (left, free))
            if len(olds) == len(news):
                for was, now in zip(olds, news, strict=True):
                    places[was] = now
                    del left[was], free[now]

    pair_up(lambda marks: any(marks[0]) and marks[0])
    figures = [Counter(marks[1] for marks in side.values()) for side in (left, free)]
    if len(left) != len(free) or figures[0] == figures[1]:  # otherwise rates have been edited
        pair_up(lambda marks: marks[1])
    if len(free) >= len(left):
        return places | dict(zip(left, free, strict=False))
    return places if free else places | dict.fromkeys(left, GONE)
