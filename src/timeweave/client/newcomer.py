"""Whether a process that was admitted to a group has got the others' state since. No I/O.

Only its program knows. Unless that says, there is one rule, over the group, its subgroups and their
messages: it has the state once every broadcast or receive that was to bring it data has returned,
and a call or a send with its own data counts. The reform that settles those in doubt applies it.

An error cuts the sharing short, whatever its verdict. And what a rank gives before anything has
been brought to it may be a request for the state, so that must be a collective, and must return.

If all are newcomers, they can be sharing only a checkpoint. That is over for good once a collective
counts after something has been brought, and a receive whose error nobody has met is no part of it.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from itertools import chain
from typing import NamedTuple

from timeweave.client.errors_met import Book, Entry
from timeweave.client.reformed import Unread

LEAST_KEPT = 16  # entries, before a look for those that no longer matter


class _Gift(NamedTuple):
    entry: Entry
    must_return: bool
    ends_sharing: bool


class _Receipt(NamedTuple):
    entry: Entry
    is_message: bool


class Newcomer:
    def __init__(self, has_keepers: bool = True) -> None:
        self._has_keepers = has_keepers
        self._has_asked = self._has_given = self._has_shared = False
        self._gifts: list[_Gift] = []  # that may yet make a difference
        self._receipts: dict[tuple[str, int], list[_Receipt]] = {}  # by group and generation
        self._noted, self._tidy_at = 0, LEAST_KEPT

    def note(
        self, place: tuple[str, int], entry: Entry, gives: bool, gets: bool, is_message: bool
    ) -> None:
        """A subgroup that has reformed on its own repeats what it failed to bring."""
        if self._has_shared:
            return
        is_early = self._has_keepers and not self._has_asked
        ends_sharing = not self._has_keepers and self._has_asked and not (is_message or gets)
        if gives and (ends_sharing or not (self._has_given or (is_message and is_early))):
            self._gifts.append(_Gift(entry, is_early, ends_sharing))
            self._noted += 1
        if gets:
            if place not in self._receipts:
                self._receipts = {p: e for p, e in self._receipts.items() if p[0] != place[0]}
            self._receipts.setdefault(place, []).append(_Receipt(entry, is_message))
            self._has_asked, self._noted = True, self._noted + 1
        if self._noted >= self._tidy_at:
            self._tidy()

    def _tidy(self) -> None:
        for entry, must_return, ends_sharing in self._gifts:
            if entry.has_returned if must_return else entry.verdict:
                self._has_given, self._has_shared = True, self._has_shared or ends_sharing
        self._gifts = [each for each in self._gifts if each.entry.verdict is None]
        self._receipts = {
            place: left
            for place, receipts in self._receipts.items()
            if (left := [each for each in receipts if not each.entry.has_returned])
        }
        self._noted = len(self._gifts) + sum(map(len, self._receipts.values()))
        self._tidy_at = 2 * self._noted + LEAST_KEPT

    def conditions(self, is_being_settled: Callable[[Book], bool]) -> list[Entry] | None:
        """What must count for it to have the state. None if it lacks that in any case."""
        self._tidy()
        lacks_some = any(
            self._has_keepers or not is_message or entry.book.met.has_raised_for(entry)
            for entry, is_message in chain(*self._receipts.values())
        )
        if self._has_shared or (self._has_given and not lacks_some):
            return []
        enough = (
            g.entry for g in self._gifts if g.ends_sharing or not (lacks_some or g.must_return)
        )
        return [entry for entry in enough if is_being_settled(entry.book)][:1] or None


class Standing:
    """Passes one generation's calls on to the newcomers that it, and its parents, have."""

    def __init__(
        self,
        lineage: tuple[str, ...] = ("",),
        generation: int = 0,
        newcomers: dict[str, Newcomer] | None = None,
        unread: deque[Unread] | None = None,
    ) -> None:
        """A launch's groups share the last two. `newcomers` has those in which this is one."""
        self.unread = deque() if unread is None else unread
        self.newcomers = {} if newcomers is None else newcomers
        self._lineage, self._place = lineage, (lineage[-1], generation)

    def note(self, book: Book, number: float, gives: bool, gets: bool, is_message: bool) -> None:
        for group in self._lineage:
            if newcomer := self.newcomers.get(group):
                newcomer.note(self._place, Entry(book, number), gives, gets, is_message)

    def note_data(self, may_share: bool) -> None:
        """A call that moves data has begun."""
        for unread in self.unread.copy():
            if unread.group in self._lineage:
                unread.follows_sharing = may_share
