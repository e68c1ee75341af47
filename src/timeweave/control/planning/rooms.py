"""How the groups of a job divide its part of each relay buffer.

A group's calls run one at a time, but different groups' run at once, whatever their kinds. So at
every moment, the largest *room* that each group has been given on a host must sum to no more than
the job has there. A group that comes late takes what is free, and grows as the others shrink.
One that is solved alone takes its even part at once and never grows, since its solves are slow.
It may also relay through hosts outside it, and takes the same part of each of those.
So a new group is not told its schedule while one that it meets has yet to *shrink*.

Groups on the very same hosts share their schedules, so that room counts once for each of them.
Both rules apply only to a *tight* job, whose calls are large enough to fill a buffer together.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from timeweave.control.state.records import Demand, Facts, Place, Plan
from timeweave.model.topology import Topology

# Beyond this, no group takes over half of a buffer. Most hosts are in two groups that hold sums,
# and the second then causes no replan.
AMPLE_BYTES = 64 << 20
MOST_SUMS = 4  # times a demand's bytes on a host: its calls may be larger, and its sums wider


class Offer(NamedTuple):
    """Bytes on each of a demand's hosts."""

    even: tuple[int, ...]  # its group's fair part
    free: tuple[int, ...]  # all that it may take now, if no other group grows
    safe: tuple[int, ...]  # what to plan for: it fits, in whatever order such plans are given
    is_alone: bool = False
    outside_parts: int = 1  # what to plan for: the most groups on any other host, with its own
    outside_groups: int = 1  # the most on those that it relays through now

    def after(self, held: Facts) -> Offer:
        """One that must shrink grows nowhere, or two groups could displace each other for ever."""
        if not (self.is_alone and held.rooms) or self.suits(held):
            return self
        parts = max(self.outside_parts, held.outside_parts)
        return self._replace(safe=tuple(map(min, self.safe, held.rooms)), outside_parts=parts)

    def admits(self, facts: Facts) -> bool:
        return self.is_alone or not _exceeds(facts.taken_rooms, self.free)

    def suits(self, facts: Facts) -> bool:
        """So every group ends with its even part, in whatever order they came."""
        if self.is_alone and not len(facts.buffers.at):
            return True
        could_grow = not self.is_alone and _exceeds(self.safe, facts.rooms)
        return not (could_grow or self.is_passed_by(facts))

    def is_passed_by(self, facts: Facts) -> bool:
        had_fewer_rivals = not facts.rooms or facts.outside_parts < self.outside_groups
        return had_fewer_rivals or _exceeds(facts.taken_rooms, self.even)


def _exceeds(rooms: Sequence[int], limits: Sequence[int]) -> bool:
    return any(room > limit for room, limit in zip(rooms, limits, strict=False))


def holds_sums(demand: Demand) -> bool:
    """Whether its relays can need room. The pump itself bounds what they only pass on."""
    sums = demand.collective == "reduce-scatter" or demand.experts is not None
    return sums and len(demand.hosts) > 1


def outside_rooms(plan: Plan, topology: Topology) -> dict[str, int]:
    """What a plan may fill on the hosts outside its group."""
    if plan.facts.wiring != topology.wiring:
        return {}
    own, (hosts, buffers) = set(plan.demand.hosts), plan.facts.buffers
    rooms = zip(
        (topology.names[it] for it in hosts), buffers // plan.facts.outside_parts, strict=True
    )
    return {host: int(room) for host, room in rooms if host not in own}


class Rooms:
    """What one job's demands have been given."""

    def __init__(self) -> None:
        self._taken: dict[Demand, tuple[int, ...]] = {}
        self._on: dict[str, dict[Demand, int]] = defaultdict(dict)
        self._lent: dict[Demand, Mapping[str, int]] = {}
        self._places: Counter[Place] = Counter()
        self._groups: dict[Place, dict[Demand, Collection[str]]] = defaultdict(dict)
        self._copies: dict[Place, int] = {}  # the most groups that each has had, rounded up
        self._most_bytes, self._is_tight = 0, False
        self._shrinking: set[Demand] = set()

    def has_others(self, demand: Demand) -> bool:
        """Whether another of the job's groups may hold sums."""
        return self._count(demand.place) > 1 or any(it != demand.place for it in self._places)

    def note_groups(self, demand: Demand, groups: Collection[str], least: int) -> list[Demand]:
        """With the `least` buffer of any relay. Returns others as `give` does."""
        own, place = self._groups[demand.place], demand.place
        before = self._is_tight, self._count(place)
        self._most_bytes += (len(groups) - len(own.pop(demand, ()))) * MOST_SUMS * demand.host_bytes
        if groups:
            own[demand] = groups
            copies = 1 << (len(set().union(*own.values())) - 1).bit_length()
            self._copies[place] = max(self._copies.get(place, 1), copies)
            self._is_tight |= self._most_bytes > least
        elif not own:
            del self._groups[place]
        if before == (self._is_tight, self._count(place)):
            return []
        met = self._met_by(demand) if before[0] else self._taken
        return [other for other in met if other != demand]

    def note_shrinking(self, demand: Demand, is_shrinking: bool) -> Collection[Demand]:
        """Returns those for which `is_crowded` may have changed."""
        if (is_shrinking and self._is_tight) == (demand in self._shrinking):
            return ()
        self._shrinking ^= {demand}
        return self._met_by(demand)

    def is_crowded(self, demand: Demand) -> bool:
        return bool(self._shrinking) and not self._shrinking.isdisjoint(self._met_by(demand))

    def _met_by(self, demand: Demand) -> dict[Demand, None]:
        hosts = *demand.hosts, *self._lent.get(demand, ())
        return dict.fromkeys(other for host in hosts for other in self._on[host])

    def _count(self, *places: Place) -> int:
        return sum(self._copies.get(it, 1) for it in places) if self._is_tight else len(places)

    def give(self, demand: Demand, taken: tuple[int, ...] | None) -> list[Demand]:
        """With None, it no longer counts. Returns the others whose offers may have changed."""
        if self._taken.get(demand) == taken:
            return []
        if taken is None:
            del self._taken[demand]
            self._places -= Counter([demand.place])
            if demand.place not in self._places:
                self._copies.pop(demand.place, None)
        else:
            self._places[demand.place] += demand not in self._taken
            self._taken[demand] = taken
        for position, host in enumerate(demand.hosts):
            if taken is None:
                del self._on[host][demand]
            else:
                self._on[host][demand] = taken[position] if taken else 0
        return [other for host in demand.hosts for other in self._on[host] if other is not demand]

    def lend(self, demand: Demand, rooms: Mapping[str, int]) -> list[Demand]:
        """As `give`, for the hosts outside its group."""
        before = self._lent.pop(demand, {})
        if rooms:
            self._lent[demand] = rooms
        for host in before.keys() - rooms.keys():
            del self._on[host][demand]
        for host, room in rooms.items():
            self._on[host][demand] = room
        changed = sorted(before.items() ^ rooms.items())
        return [other for host, _ in changed for other in self._on[host] if other is not demand]

    def offer(self, demand: Demand, buffers: Sequence[int], is_alone: bool = False) -> Offer:
        """`buffers` is what the job has on each of the demand's hosts."""
        even, free, safe = zip(*self._offers(demand, buffers, is_alone), strict=True)
        if not is_alone:
            return Offer(even, free, safe)
        groups = {
            host: self._count(*{demand.place, *(other.place for other in self._on[host])})
            for host in self._on.keys() - set(demand.hosts)
        }
        met = max((groups[host] for host in self._lent.get(demand, ())), default=1)
        return Offer(even, free, safe, True, max(groups.values(), default=1), met)

    def _offers(
        self, demand: Demand, buffers: Sequence[int], is_alone: bool
    ) -> Iterator[tuple[int, int, int]]:
        copies = self._copies if self._is_tight else {}
        for host, whole in zip(demand.hosts, buffers, strict=True):
            groups = {demand.place: 0}
            for other, room in self._on[host].items():
                groups[other.place] = max(room, groups.get(other.place, 0))
            counted = tuple((room, copies.get(place, 1)) for place, room in groups.items())
            yield _offer_on_host(whole, counted, is_alone)


@lru_cache(1024)  # most of a job's hosts are alike
def _offer_on_host(
    whole: int, groups: tuple[tuple[int, int], ...], is_alone: bool
) -> tuple[int, int, int]:
    """As in an `Offer`. Each set of twins has its room and its number, and the first asks."""
    (own, copies), taken = groups[0], sum(room * count for room, count in groups)
    even, spare = whole // sum(count for _, count in groups), max(whole - taken, 0)
    safe = min(even, max(whole // 2, AMPLE_BYTES))
    if own < even < max(room for room, _ in groups) and not is_alone:
        safe = min(safe, own + spare // sum(count for room, count in groups if room < even))
    return even, own + spare // copies, safe
