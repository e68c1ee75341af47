"""A process's unfinished calls, which can be found by their memory.

It takes no lock, which a signal's handler could interrupt. Each change to a list or a dictionary
is one step of the interpreter, and readers take copies.
"""

from __future__ import annotations

import contextlib
import itertools
from bisect import bisect, insort
from collections.abc import Iterator

from timeweave.client.torch.ordering.operands import Footprint, Operands
from timeweave.client.torch.ordering.work import Work

MAX_UNSORTED = 8  # so few are quicker to compare one by one

Range = tuple[int, int, int]  # start, end, and its call's number


class _Ranges:
    """Each list has those of like length, so one that reaches an address starts shortly before."""

    def __init__(self) -> None:
        self._lists: dict[int, list[Range]] = {}

    def add(self, footprint: Footprint, number: int) -> None:
        for start, end in footprint.bounds:
            insort(self._lists.setdefault((end - start).bit_length(), []), (start, end, number))

    def discard(self, footprint: Footprint, number: int) -> None:
        for start, end in footprint.bounds:
            with contextlib.suppress(KeyError, ValueError):
                self._lists[(end - start).bit_length()].remove((start, end, number))

    def crossing(self, footprint: Footprint) -> Iterator[int]:
        for bits, changing in self._lists.copy().items():
            ranges = changing.copy()
            for low, high in footprint.bounds if ranges else ():
                near = ranges[bisect(ranges, (low - (1 << bits),)) : bisect(ranges, (high,))]
                yield from (number for _, end, number in near if end > low)


class Unfinished:
    def __init__(self) -> None:
        self._count = itertools.count()
        self.clear()

    def clear(self) -> None:
        self.numbers: dict[Work, int] = {}
        self._unsorted: dict[int, Work] = {}
        self._sorted: dict[int, Work] = {}
        self._written, self._read = _Ranges(), _Ranges()

    def __iter__(self) -> Iterator[Work]:
        """Oldest first."""
        return iter(self.numbers.copy())

    def add(self, work: Work) -> None:
        number = self.numbers[work] = next(self._count)
        self._unsorted[number] = work
        if len(self._unsorted) > MAX_UNSORTED:
            for number, each in self._unsorted.copy().items():
                self._sort(each, number)

    def widen(self, work: Work, operands: Operands) -> None:
        number = self.numbers[work]
        self._unsorted[number] = work  # first, so that it can be found throughout
        if self._sorted.pop(number, None):
            self._unsort(work, number)
        work.operands = operands

    def discard(self, work: Work) -> None:
        if (number := self.numbers.pop(work, None)) is not None:
            self._unsorted.pop(number, None)
            if self._sorted.pop(number, None):
                self._unsort(work, number)

    def near(self, operands: Operands) -> list[Work]:
        """All that clash with these, and a few more. Oldest first."""
        found = self._unsorted.copy()  # first, since a call moves from here to the others
        if self._sorted:
            crossing = self._written.crossing(operands.used), self._read.crossing(operands.written)
            for number in itertools.chain(*crossing):
                if work := self._sorted.get(number):
                    found[number] = work
        return [found[number] for number in sorted(found)]

    def _sort(self, work: Work, number: int) -> None:
        self._written.add(work.operands.written, number)
        self._read.add(work.operands.read, number)
        self._sorted[number] = work
        # Another thread has sorted it too, or it has ended meanwhile.
        if not self._unsorted.pop(number, None):
            self._unsort(work, number)
        if work not in self.numbers and self._sorted.pop(number, None) is not None:
            self._unsort(work, number)

    def _unsort(self, work: Work, number: int) -> None:
        self._written.discard(work.operands.written, number)
        self._read.discard(work.operands.read, number)
