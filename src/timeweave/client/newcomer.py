"""Whether a process that was admitted to a group has got the others' state since. No I/O.

Only its program knows. Unless that says, there is one rule, over the group, its subgroups and their
messages: it has the state once a call or a send with its own data counts, and so does every
broadcast or receive that was to bring it data. The reform that settles those in doubt applies it.
"""

from __future__ import annotations

from collections.abc import Callable

from timeweave.client.errors_met import Book, Entry

LEAST_KEPT = 16  # entries, before a look for those that no longer matter


class Newcomer:
    def __init__(self) -> None:
        self._has_given = False
        self._gifts: list[Entry] = []  # until one of them counts
        self._receipts: dict[tuple[str, int], list[Entry]] = {}  # by group and generation
        self._noted, self._tidy_at = 0, LEAST_KEPT

    def note(self, place: tuple[str, int], entry: Entry, gives: bool, gets: bool) -> None:
        """A subgroup that has reformed on its own repeats what it failed to bring."""
        if gets:
            if place not in self._receipts:
                self._receipts = {p: e for p, e in self._receipts.items() if p[0] != place[0]}
            self._receipts.setdefault(place, []).append(entry)
        if gives and not self._has_given:
            self._gifts.append(entry)
        elif not gets:
            return
        self._noted += 1
        if self._noted >= self._tidy_at:
            self._tidy()

    def _tidy(self) -> None:
        self._has_given = self._has_given or any(each.verdict for each in self._gifts)
        self._gifts = [e for e in self._gifts if not self._has_given and e.verdict is not False]
        self._receipts = {
            place: left
            for place, entries in self._receipts.items()
            if (left := [each for each in entries if not each.verdict])
        }
        self._noted = len(self._gifts) + sum(map(len, self._receipts.values()))
        self._tidy_at = 2 * self._noted + LEAST_KEPT

    def conditions(self, is_being_settled: Callable[[Book], bool]) -> list[Entry] | None:
        """What must count for it to have the state. None if it lacks that in any case."""
        self._tidy()
        needed = [each for entries in self._receipts.values() for each in entries]
        if not self._has_given:
            if not (gifts := [each for each in self._gifts if is_being_settled(each.book)]):
                return None
            needed.append(gifts[0])
        in_doubt = all(each.verdict is None and is_being_settled(each.book) for each in needed)
        return needed if in_doubt else None


class Standing:
    """Passes one generation's calls on to the newcomers that it, and its parents, have."""

    def __init__(
        self,
        lineage: tuple[str, ...] = ("",),
        generation: int = 0,
        newcomers: dict[str, Newcomer] | None = None,
    ) -> None:
        """`newcomers` is shared by a launch's groups. It has those in which this process is one."""
        self.newcomers = {} if newcomers is None else newcomers
        self._lineage, self._place = lineage, (lineage[-1], generation)

    def note(self, book: Book, number: float, gives: bool, gets: bool) -> None:
        for group in self._lineage:
            if newcomer := self.newcomers.get(group):
                newcomer.note(self._place, Entry(book, number), gives, gets)
