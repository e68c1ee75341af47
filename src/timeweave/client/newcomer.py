"""Whether a process that was admitted to a group has got the others' state since. No I/O.

Only its program knows. Unless that says, there is one rule, over the group, its subgroups and their
messages: it has the state once every broadcast or receive that was to bring it data has returned,
and a call or a send with its own data counts. The reform that settles those in doubt applies it.

An error cuts the sharing short, whatever its verdict. And what a rank gives before anything has
been brought to it may be a request for the state, so that must be a collective, and must return.
"""

from __future__ import annotations

from collections.abc import Callable

from timeweave.client.errors_met import Book, Entry

LEAST_KEPT = 16  # entries, before a look for those that no longer matter


class Newcomer:
    def __init__(self, has_keepers: bool = True) -> None:
        """With no keepers, nobody has a state to bring."""
        self._may_be_asking, self._has_given = has_keepers, False
        self._gifts: list[tuple[Entry, bool]] = []  # until one is enough; and if it must return
        self._receipts: dict[tuple[str, int], list[Entry]] = {}  # by group and generation
        self._noted, self._tidy_at = 0, LEAST_KEPT

    def note(
        self, place: tuple[str, int], entry: Entry, gives: bool, gets: bool, is_message: bool
    ) -> None:
        """A subgroup that has reformed on its own repeats what it failed to bring."""
        gives = gives and not (self._has_given or (is_message and self._may_be_asking))
        if gives:
            self._gifts.append((entry, self._may_be_asking))
        if gets:
            if place not in self._receipts:
                self._receipts = {p: e for p, e in self._receipts.items() if p[0] != place[0]}
            self._receipts.setdefault(place, []).append(entry)
            self._may_be_asking = False
        self._noted += gives + gets
        if self._noted >= self._tidy_at:
            self._tidy()

    def _tidy(self) -> None:
        self._has_given = self._has_given or any(
            each.has_returned if must_return else each.verdict for each, must_return in self._gifts
        )
        self._gifts = [each for each in self._gifts if each[0].verdict is None]
        self._receipts = {
            place: left
            for place, entries in self._receipts.items()
            if (left := [each for each in entries if not each.has_returned])
        }
        self._noted = len(self._gifts) + sum(map(len, self._receipts.values()))
        self._tidy_at = 2 * self._noted + LEAST_KEPT

    def conditions(self, is_being_settled: Callable[[Book], bool]) -> list[Entry] | None:
        """What must count for it to have the state. None if it lacks that in any case."""
        self._tidy()
        if self._receipts:
            return None
        in_doubt = (each for each, must_return in self._gifts if not must_return)
        return (
            [] if self._has_given else [e for e in in_doubt if is_being_settled(e.book)][:1] or None
        )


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

    def note(self, book: Book, number: float, gives: bool, gets: bool, is_message: bool) -> None:
        for group in self._lineage:
            if newcomer := self.newcomers.get(group):
                newcomer.note(self._place, Entry(book, number), gives, gets, is_message)
