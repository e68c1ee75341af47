"""What a reform's `counted` says. No I/O.

It is about the calls whose errors the program has met (see `errors_met`). If it has met none:

1. It is about a call that the program has given up waiting for.
2. Otherwise the program may mean any call whose end it has not seen, or no call. All must agree.
3. "No call" is false after the program's own exception or abort, which has kept it from its next
   call. In a planned reform it is true, but if another rank has lost a call it could be either.

The program may have done with an error or a wait, if it has since begun or waited for another call.
That then stands beside these, and never in their place.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple, cast

from timeweave.client.session.doubt import NOBODY_KNOWS, Doubt, Unknown, last_unwritten
from timeweave.client.session.errors_met import Book, Entry
from timeweave.client.session.ledger import Ledger
from timeweave.client.subgroups.descendants import Messages

DIFFERING = "the program may mean several calls, and only some count: ask each one's error"
NONE_RAISED = "none raised here, and the program may mean a call that counts or one that does not"
UNSETTLED = "it is a subgroup's, whose own reform() settles it"


class Meant(NamedTuple):
    """What the program may mean."""

    entries: list[Entry]
    no_call: bool = False
    gave_up: bool = False

    @classmethod
    def find(cls, books: Sequence[tuple[Ledger, Messages]], gave_up: bool) -> Meant:
        """`books` are the group's, and then its subgroups'."""
        met = books[0][0].met
        entries = met.in_question()
        last_error = max((each.order for each in entries), default=0)
        last_start = max(it.met.started for it, _ in books)
        is_past = all(each.is_past for each in entries) or (gave_up and last_start > last_error)

        def is_news(other: Entry) -> bool:
            """Not a call that was lost with one of those errors."""
            failed = (each.book.met for each in entries)
            return other.verdict is not False or other.book.met not in failed

        waits = (Entry(it, it.awaited, it.met.waited) for it, _ in books if it.awaited > it.seen)
        awaited = list(filter(is_news, waits))
        has_just_waited = any(each.order > last_start for each in awaited)
        unseen = (Entry(it, number) for both in books for it in both for number in it.unseen())
        others = [] if has_just_waited else list(filter(is_news, unseen))
        since = others if last_start > last_error else []
        if not (is_past or met.is_answered):
            later = [each for each in awaited if each.order > last_error]
            return cls(entries + later + since, False, gave_up)
        if has_just_waited and not entries:
            return cls(awaited, gave_up=True)
        if not (is_past or gave_up):
            return cls(entries + awaited + since)
        return cls(entries + awaited + others, True, gave_up)

    @property
    def has_lost_a_call(self) -> bool:
        return any(each.verdict is False and not each.is_past for each in self.entries)

    def books_in_doubt(self) -> list[Book]:
        return [each.book for each in self.entries if each.verdict is None]

    def counted(self, own: Sequence[Book], lost_call: bool) -> bool:
        """`lost_call` is whether any rank has."""
        verdicts = {each.verdict for each in self.entries}
        if self.no_call and self.gave_up:
            verdicts.add(False)
        elif self.no_call:
            verdicts |= {True, not lost_call}
        if verdicts in ({False}, {True}):
            return True in verdicts
        if unsettled := self.books_in_doubt():
            reason = NOBODY_KNOWS if set(own).intersection(unsettled) else UNSETTLED
        else:
            reason = NONE_RAISED if self.no_call else DIFFERING
        return cast(bool, Unknown(reason))

    def unwritten(self) -> Doubt | None:
        """A call that counts if these do, and whose result is not in its buffer."""
        for book, number, *_ in self.entries:
            if isinstance(book, Ledger) and (
                it := last_unwritten(book.unknown, book.step_of(number))
            ):
                return it
        return None
