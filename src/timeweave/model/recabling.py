"""Which cable of a new topology is which of the old one's.

A link's name is its ends and its place among the cables between them. That place shifts when a
parallel cable is added, removed or listed elsewhere, so cables are told by their addresses, and
then by their figures: rates, latency and ceiling. Two things are presumed, as no file can show
them. Cables that look alike keep their order, with new ones last. And where none is added, removed
or moved, a cable that looks different has been edited. Whatever else is open to two readings is in
doubt.

A cable that has gone has a *tag* for its place, below GONE, by which it is known if it returns.
"""

from __future__ import annotations

import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Hashable, Iterable, Sequence
from functools import cached_property
from itertools import pairwise
from operator import eq, le
from typing import NamedTuple

from timeweave.errors import InputError
from timeweave.model.names import named_links
from timeweave.model.topology import Link, Topology

Name = tuple[str, str, int]
GONE = EVERY = -1  # as the answer of `follow`; and in a name, for all links between its ends
_ADDRESS_BITS, _TWIN_BITS = 30, 14


class InDoubt(InputError):
    """Its message follows a verb, such as `avoids`."""


def is_named(link: Name, names: Container[Name]) -> bool:
    return link in names or (*link[:2], EVERY) in names


class Marks(NamedTuple):
    """Hashes of what a file says about a cable, the same whichever end it names first."""

    addresses: tuple[int, int]  # 0 for an end with none of its own
    figures: int

    def is_by_address(self, other: Marks) -> bool | None:
        """None if no end has an address in both."""
        common = [a == b for a, b in zip(self.addresses, other.addresses, strict=True) if a and b]
        return all(common) if common else None


class Recabling:
    def __init__(self, old: Topology, new: Topology) -> None:
        self._topologies = old, new
        self._followed: dict[frozenset[str], _Bundle] = {}

    def follow(self, name: Name) -> Name | None:
        """A present link's new name, with the place GONE if it is removed. None if in doubt."""
        place = self._bundle(name).places.get(name[2])
        return None if place is None else (*name[:2], place)

    def is_unchanged(self, name: Name) -> bool:
        bundle = self._bundle(name)
        place = bundle.places.get(name[2], GONE)
        return place != GONE and bundle.old[name[2]] == bundle.new[place]

    def follow_all(self, names: Collection[Name]) -> tuple[Name, ...]:
        """Their new names, or tags. Raises InDoubt if nothing shows which cable one of them is."""
        by_ends: dict[tuple[str, str], set[int]] = defaultdict(set)
        for tail, head, place in names:
            by_ends[tail, head].add(place)
        found: list[Name] = []
        for (tail, head), places in by_ends.items():
            try:
                found += ((tail, head, it) for it in self._bundle((tail, head, 0)).follow(places))
            except InDoubt as doubt:
                raise InDoubt(f"a cable between {tail} and {head}{doubt}") from None
        return tuple(sorted(found))

    def _bundle(self, name: Name) -> _Bundle:
        if (ends := frozenset(name[:2])) not in self._followed:
            self._followed[ends] = _Bundle(*(_marks(it.get(ends, ())) for it in self._cables))
        return self._followed[ends]

    @cached_property
    def _cables(self) -> list[dict[frozenset[str], list[Link]]]:
        found: list[dict[frozenset[str], list[Link]]] = [defaultdict(list), defaultdict(list)]
        for topology, bundles in zip(self._topologies, found, strict=True):
            for link in topology.links:
                bundles[frozenset((link.tail, link.head))].append(link)
        return found


def trace(topologies: Sequence[Topology]) -> dict[Name, Name | None]:
    """The name in the last topology of each link of the first, as `follow` gives it.

    Parallel cables are followed through all in between, or if that leaves a doubt, in one leap
    to a cable that looks the same.
    """
    leap = Recabling(topologies[0], topologies[-1])
    found = {name: leap.follow(name) for name in named_links(topologies[0])}
    if len(topologies) < 3:
        return found
    parallel = {name[:2] for it in topologies for name in named_links(it) if name[2]}
    names = {name: name for name in found if name[:2] in parallel}
    for old, new in pairwise(topologies):
        step = Recabling(old, new)
        for first, name in list(names.items()):
            try:
                moved = step.follow(name)
                names[first] = moved if moved and moved[2] != GONE else step.follow_all([name])[0]
            except InDoubt:
                del names[first]
                found[first] = found[first] if leap.is_unchanged(first) else None
    taken = set(names.values())
    found = {first: None if name in taken else name for first, name in found.items()}
    return found | {first: (*name[:2], max(name[2], GONE)) for first, name in names.items()}


class _Bundle:
    """The cables between two nodes, before and after."""

    LEAVING = ", and nothing shows which of the new topology's that is"
    RETURNING = " that is away, and nothing shows whether the new topology brings it back"

    def __init__(self, old: list[Marks], new: list[Marks]) -> None:
        self.old, self.new = old, new
        self.places = _match(old, new)  # each old place's new one, less those in doubt

    def follow(self, named: set[int]) -> set[int]:
        old, new, places = self.old, self.new, self.places
        found = {it for it in named if it >= len(old) or it == EVERY}  # 0.3 kept them by place
        leaving: dict[Marks, list[bool]] = {}  # for each of some twins, whether it is named
        for place in named.intersection(range(len(old))):
            if places.get(place, GONE) != GONE:
                if old[place].is_by_address(new[places[place]]) is False:
                    raise InDoubt(self.LEAVING)  # it has new addresses, or has been exchanged
                found.add(places[place])
                continue
            twins = [k for k, marks in enumerate(old) if marks == old[place]]
            kept = [] if place in places else self._unmatched
            if place not in places and not (
                named.issuperset(twins) and kept and all(new[k] == old[place] for k in kept)
            ):
                raise InDoubt(self.LEAVING)
            found.update(kept)
            leaving[_known_by(old[place])] = [k in named for k in twins[len(kept) :]]
        away = _read_tags(it for it in named if it < GONE)
        found |= self._welcome(away, found)
        for marks, flags in leaving.items():
            if (earlier := away.get(marks)) and not all(earlier + flags):
                raise InDoubt(self.LEAVING)
            away[marks] = away.get(marks, []) + flags
        return found | _write_tags(away)

    @cached_property
    def _unmatched(self) -> list[int]:
        return sorted(set(range(len(self.new))).difference(self.places.values()))

    def _welcome(self, away: dict[Marks, list[bool]], named: set[int]) -> set[int]:
        """The places of the named cables that are back, which are taken out of `away`."""
        new, back = self.new, set[int]()
        strangers = set(self._unmatched) - named
        for marks, flags in list(away.items()):
            if any(marks.addresses):
                alike = [k for k, it in enumerate(new) if marks.is_by_address(it)]
            else:
                alike = [k for k, it in enumerate(new) if it == marks]
            come = [k for k in alike if k in strangers]
            stayed = [(was, now) for was, now in self.places.items() if now in alike]
            edited = any(self.old[was] != new[now] for was, now in stayed)
            mistakable = come and any(now not in named for _, now in stayed)
            counted = len(come) in (0, len(flags)) or (all(flags) and len(come) < len(flags))
            if edited or mistakable or not counted:
                raise InDoubt(self.RETURNING)
            back.update(place for place, flag in zip(come, flags, strict=False) if flag)
            away[marks] = flags[len(come) :]
            strangers.difference_update(come)
        missing = [marks for marks, flags in away.items() if flags]
        if any(marks.is_by_address(new[k]) is None for marks in missing for k in strangers):
            raise InDoubt(self.RETURNING)
        return back


def _match(old: list[Marks], new: list[Marks]) -> dict[int, int]:
    if old == new[: len(old)] or len(old) == len(new) == 1:
        return {place: place for place in range(len(old))}
    left, free, places = dict(enumerate(old)), dict(enumerate(new)), dict[int, int]()

    def pair(was: int, now: int) -> None:
        if readdressed or old[was].is_by_address(new[now]) is not False:
            places[was] = now
            del left[was], free[now]

    def pair_alike(by: Callable[[Marks], Hashable], fit: Callable[[int, int], bool]) -> None:
        for value in set(map(by, left.values())):
            olds, news = ([k for k in side if by(side[k]) == value] for side in (left, free))
            for was, now in zip(olds, news, strict=False) if fit(len(olds), len(news)) else ():
                pair(was, now)

    known = [(k, n) for k in left for n in free if old[k].is_by_address(new[n])]
    readdressed = not known and len(old) == len(new)
    olds, news = (Counter(it[side] for it in known) for side in (0, 1))
    for was, now in known:
        if olds[was] == news[now] == 1:
            pair(was, now)
    in_place = len(old) == len(new) and all(was == now for was, now in places.items())
    if in_place and not _shifted([(old[k], new[k]) for k in left]):
        for place in list(left):
            pair(place, place)
    elif not in_place or _figures(left) == _figures(free):
        pair_alike(lambda marks: marks, le)
        if not all(any(any(it.addresses) for it in side) for side in (old, new)):
            pair_alike(lambda marks: marks.figures, eq)  # they have gained or lost their addresses
    for was, marks in left.items():
        others = all(marks.is_by_address(it) is False for it in free.values())
        if not free or (known and others and was not in free):
            places[was] = GONE
    return places


def _shifted(pairs: list[tuple[Marks, Marks]]) -> bool:
    """Whether what one place has lost, another has gained."""
    changed = [(was, now) for was, now in pairs if was != now]
    edited = [(was.figures, now.figures) for was, now in changed if was.figures != now.figures]
    return any({it[0] for it in some} & {it[1] for it in some} for some in (changed, edited))


def _figures(cables: dict[int, Marks]) -> Counter[int]:
    return Counter(marks.figures for marks in cables.values())


def _marks(cables: Sequence[Link]) -> list[Marks]:
    """An address that several of them have tells none."""
    uses = Counter(it for link in cables for it in (link.tail_address, link.head_address))
    found = []
    for link in cables:
        way = 1 if link.tail < link.head else -1
        one, other = (
            1 + zlib.crc32(it.encode()) % (2**_ADDRESS_BITS - 1) if it and uses[it] == 1 else 0
            for it in (link.tail_address, link.head_address)[::way]
        )
        rates = link.gbps, (link.back_gbps or link.gbps) * link.duplex
        figures = (*rates[::way], link.latency_us, link.max_gbps)
        text = " ".join(str(float(it) if it else "") for it in figures)
        found.append(Marks((one, other), zlib.crc32(text.encode())))
    return found


def _known_by(marks: Marks) -> Marks:
    """As much as a tag has room for."""
    return Marks(marks.addresses, 0) if any(marks.addresses) else marks


def _write_tags(away: dict[Marks, list[bool]]) -> set[int]:
    """A tag holds two addresses; or else figures, and which it is of how many twins."""
    tags = set()
    for ((one, other), figures), flags in away.items():
        for turn in (turn for turn, flag in enumerate(flags) if flag):
            by_figures = ((len(flags) - 1) << _TWIN_BITS | turn) << 32 | figures
            by_address = (1 << _ADDRESS_BITS | one) << _ADDRESS_BITS | other
            tags.add(GONE - 1 - (by_address if one or other else by_figures))
    return tags


def _read_tags(tags: Iterable[int]) -> dict[Marks, list[bool]]:
    away: dict[Marks, list[bool]] = {}
    for number in (GONE - 1 - tag for tag in tags):
        if number >> 2 * _ADDRESS_BITS:
            away[Marks(divmod(number % 4**_ADDRESS_BITS, 2**_ADDRESS_BITS), 0)] = [True]
            continue
        (more, turn), marks = divmod(number >> 32, 2**_TWIN_BITS), Marks((0, 0), number % 2**32)
        flags = away.setdefault(marks, [])
        flags += [False] * (more + 1 - len(flags))
        flags[turn] = True
    return away
