"""How the groups of a jointly planned job divide its part of each relay buffer.

A group's calls run one at a time, but different groups' run at once, whatever their kinds. So at
every moment, the largest *room* that each group has been given on a host must sum to no more than
the job has there. A group that comes late takes what is free, and grows as the others shrink.
One that is solved alone takes its even part at once and never grows, since its solves are slow.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from timeweave.control.state.records import Demand, Facts

# Beyond this, no group takes over half of a buffer. Most hosts are in two groups that hold sums,
# and the second then causes no replan.
AMPLE_BYTES = 64 << 20


class Offer(NamedTuple):
    """Bytes on each of a demand's hosts."""

    even: tuple[int, ...]  # its group's fair part
    free: tuple[int, ...]  # all that it may take now, if no other group grows
    safe: tuple[int, ...]  # what to plan for: it fits, in whatever order such plans are given
    is_alone: bool = False

    def admits(self, facts: Facts) -> bool:
        return self.is_alone or not _exceeds(facts.taken_rooms, self.free)

    def suits(self, facts: Facts) -> bool:
        """So every group ends with its even part, in whatever order they came."""
        if not facts.rooms:  # it was solved before its job was planned jointly
            return False
        could_grow = not self.is_alone and _exceeds(self.safe, facts.rooms)
        return not (could_grow or _exceeds(facts.taken_rooms, self.even))


def _exceeds(rooms: Sequence[int], limits: Sequence[int]) -> bool:
    return any(room > limit for room, limit in zip(rooms, limits, strict=False))


def holds_sums(demand: Demand) -> bool:
    """Whether its own hosts can need room. Joint paths pass through no others."""
    sums = demand.collective == "reduce-scatter" or demand.experts is not None
    return sums and len(demand.hosts) > 1


class Rooms:
    """What one job's demands have been given."""

    def __init__(self) -> None:
        self._taken: dict[Demand, tuple[int, ...]] = {}
        self._on: dict[str, dict[Demand, int]] = defaultdict(dict)

    def give(self, demand: Demand, taken: tuple[int, ...] | None) -> list[Demand]:
        """With None, it no longer counts. Returns the others whose offers may have changed."""
        if self._taken.get(demand) == taken:
            return []
        if taken is None:
            del self._taken[demand]
        else:
            self._taken[demand] = taken
        for position, host in enumerate(demand.hosts):
            if taken is None:
                del self._on[host][demand]
            else:
                self._on[host][demand] = taken[position] if taken else 0
        return [other for host in demand.hosts for other in self._on[host] if other is not demand]

    def offer(self, demand: Demand, buffers: Sequence[int], is_alone: bool = False) -> Offer:
        """`buffers` is what the job has on each of the demand's hosts."""
        even, free, safe = zip(*self._offers(demand, buffers, is_alone), strict=True)
        return Offer(even, free, safe, is_alone)

    def _offers(
        self, demand: Demand, buffers: Sequence[int], is_alone: bool
    ) -> Iterator[tuple[int, int, int]]:
        for host, whole in zip(demand.hosts, buffers, strict=True):
            groups = {demand.place: 0}
            for other, room in self._on[host].items():
                groups[other.place] = max(room, groups.get(other.place, 0))
            rooms, own = groups.values(), groups[demand.place]
            even, spare = whole // len(groups), max(whole - sum(rooms), 0)
            safe = min(even, max(whole // 2, AMPLE_BYTES))
            if own < even < max(rooms) and not is_alone:
                safe = min(safe, own + spare // sum(room < even for room in rooms))
            yield even, own + spare, safe
