"""Which calls the `counted` of a reform is about: those whose errors the program saw. No I/O.

A failure ends every open call, also some that the program has not looked at. So each error that
reaches the program is noted, for the next reform of its group and of each parent. `counted` is
about the first call that raised. Where that could be more than one, all of them must agree:

1. Each thread's first collective and first message that raised, in each group.
2. After a start that was refused, also the next that raised, since that may have begun earlier.
3. If none raised, the first failures that were polled, or seen in a callback.
4. If a call has begun here since a subgroup's error, the program may have done with that error.
   So the subgroup's next error may be meant too, or none at all.
"""

from __future__ import annotations

import itertools
import threading
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, Protocol

from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import without_numbers

MAX_ELSEWHERE = 256  # errors in subgroups that the program has left behind

_order = itertools.count(1)


class Way(IntEnum):
    CALL_RAISED = 0
    MESSAGE_RAISED = 1
    POLLED = 2  # with `error`, `done()` or `join()`
    IN_CALLBACK = 3


class Book(Protocol):
    """Numbers one generation's collectives, or its messages."""

    unreachable: tuple[str, ...]  # the hosts that their failure is blamed on
    met: ErrorsMet

    def verdict(self, number: float) -> bool | None:
        """Whether that one counts, or None while that is not known."""

    def has_returned(self, number: float) -> bool:
        """Whether that one has ended well by itself, with no reform."""


class Entry(NamedTuple):
    book: Book
    number: float  # infinite for one that never began
    order: int = 0  # in which errors were met
    is_past: bool = False  # by rule 4

    @property
    def verdict(self) -> bool | None:
        return self.book.verdict(self.number)


class _Meeting(NamedTuple):
    """Of errors that are alike in all of this, only the first can matter."""

    asker: str  # the group whose reform it is for
    source: ErrorsMet
    way: Way
    thread: int
    is_refusal: bool  # of a call that would have returned a handle
    past: int = 0  # set by rule 4: a number of its own, so that it stands for no later error

    @property
    def has_raised(self) -> bool:
        return self.way < Way.POLLED

    @property
    def is_own(self) -> bool:
        """Not a subgroup's, nor from before the last reform."""
        return self.source.name == self.asker and not self.source.is_over


Errors = dict[_Meeting, Entry]  # oldest first


class ErrorsMet:
    """In one generation of a group."""

    def __init__(self, lineage: tuple[str, ...] = ("",), errors: Errors | None = None):
        """`errors` is shared by a launch's groups."""
        self.errors = {} if errors is None else errors
        self._lineage, self.name, self.is_over = lineage, lineage[-1], False
        self._raised: set[tuple[int, float]] = set()
        self.failure, self.cause = "", Cause()  # why the generation has ended
        self._is_fresh = False  # no call has begun, in any group, since an error here was met
        self._reformed = -1  # when it did, in the order of the errors
        self.started = self.waited = 0  # likewise its last start, and `join` with a timeout

    @property
    def has_raised(self) -> bool:
        return bool(self._raised)

    def has_raised_at(self, book: Book, number: float) -> bool:
        return (id(book), number) in self._raised

    @property
    def has_seen(self) -> bool:
        """Whether the program's own course has met an error, and not just a callback."""
        return any(
            each.way < Way.IN_CALLBACK
            if each.is_own and each.source is self
            else each.has_raised and not each.is_own
            for each in self.errors.copy()
        )

    @property
    def why_leaving(self) -> tuple[str, Cause | None]:
        """Words and fields to add, or those who lose this rank would hear only of a healthy one."""
        for each in reversed(self.errors.copy()):
            if (failed := each.source).failure and failed._reformed < 0:
                words = f", after this error: {without_numbers(failed.failure)}"
                return words, failed.cause.to_pass_on() if failed._is_fresh else None
        return "", None

    def note(self, way: Way, book: Book, number: float, is_refusal: bool = False) -> None:
        entry, thread = Entry(book, number, next(_order)), threading.get_ident()
        self._is_fresh = True
        if has_raised := way < Way.POLLED:
            self._raised.add((id(book), number))
        if not self.is_over:
            self._forget_earlier_generations()
        for asker in self._lineage if has_raised or not self.is_over else self._lineage[:-1]:
            if (first := _Meeting(asker, self, way, thread, False)) not in self.errors:
                self.errors.setdefault(first._replace(is_refusal=is_refusal), entry)
        if len(self.errors) > MAX_ELSEWHERE:
            others = (each for each in self.errors.copy() if not each.is_own)
            for each in sorted(others, key=lambda each: each.has_raised)[:-MAX_ELSEWHERE]:
                self.errors.pop(each, None)

    def note_start(self) -> None:
        """The program has gone on, also from an interrupted wait that has broken nothing."""
        self.started = next(_order)
        if not self.errors:
            return

        def is_done(each: _Meeting, entry: Entry) -> bool:
            has_succeeded = each.source is self and entry.book.has_returned(entry.number)
            is_answered = entry.order < each.source._reformed
            return (is_answered and each.asker == self.name) or (
                each.thread == thread and (has_succeeded or is_answered)
            )

        thread = threading.get_ident()
        self._forget_earlier_generations()
        self._drop(is_done)
        for each, entry in self.errors.copy().items():
            each.source._is_fresh = False
            is_ahead = each.asker == self.name and not (each.is_own or each.past)
            if is_ahead and (each.thread == thread or not each.has_raised):
                self.errors[each._replace(past=entry.order)] = entry._replace(is_past=True)
                self.errors.pop(each, None)

    def note_wait(self) -> None:
        self.waited = next(_order)

    def _forget_earlier_generations(self) -> None:
        self._drop(lambda each, _: each.source.name == self.name and each.source.is_over)

    def retract(self, book: Book, number: float) -> None:
        """A wait for it was interrupted, and the program has now seen that it succeeded."""
        self._raised.discard((id(book), number))
        self._drop(lambda _, entry: entry.book is book and entry.number == number)

    def _unanswered(self) -> Errors:
        return {each: it for each, it in self._met().items() if it.order > each.source._reformed}

    def _met(self) -> Errors:
        return {each: it for each, it in self.errors.copy().items() if each.asker == self.name}

    @property
    def is_answered(self) -> bool:
        """Whether subgroups' reforms have answered every error."""
        return not self._unanswered()

    def in_question(self) -> list[Entry]:
        """Rules 1 to 4. An error that a subgroup's reform has answered yields to any other."""
        met = self._unanswered() or self._met()
        if any(each.has_raised and not each.past for each in met):
            return [entry for each, entry in met.items() if each.has_raised]
        return list(met.values())

    def close(self, by_reform: bool = False) -> None:
        """The next generation may have begun."""
        self.is_over, self._reformed = True, next(_order) if by_reform else self._reformed
        self._drop(lambda each, _: each.asker == self.name and not each.is_own)

    def _drop(self, is_done: Callable[[_Meeting, Entry], bool]) -> None:
        for each, entry in self.errors.copy().items():
            if is_done(each, entry):
                self.errors.pop(each, None)
