"""Which call the `counted` of a reform is about: the one whose error the program met. No I/O.

A failure ends every open call, also some that the program has not looked at. So each error that
reaches the program is noted with the way in which it did, and the first of the plainest way wins.
What has raised on the thread that reforms comes before what has on any other.

A start that is refused raises ahead of its turn: had the fault come later, the program might have
waited for that call first, or for another. So what raises after it is in question too.
"""

from __future__ import annotations

import itertools
import threading
from collections.abc import Iterable
from enum import IntEnum
from typing import Any, NamedTuple, NoReturn, Protocol

from timeweave.errors import OutcomeUnknown

MAX_ELSEWHERE = 256  # errors in subgroups that the program has left behind

_order = itertools.count()


class Way(IntEnum):
    CALL_RAISED = 0
    MESSAGE_RAISED = 1
    RAISED_ELSEWHERE = 2  # in a subgroup, or by a call from before the last reform
    POLLED = 3  # with `error`, `done()` or `join()`
    IN_CALLBACK = 4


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
    thread: int = 0  # that met its error
    order: int = 0  # in which errors were met
    is_refusal: bool = False  # of a call that would have returned a handle

    @property
    def verdict(self) -> bool | None:
        return self.book.verdict(self.number)

    @property
    def has_returned(self) -> bool:
        """To the program, which an exception may have prevented."""
        return self.book.has_returned(self.number) and not self.book.met.has_raised_for(self)


class Unknown:
    """In place of True or False. A loop that tests it cannot take it for either."""

    def __init__(self, reason: str) -> None:
        self.reason = reason

    def __bool__(self) -> NoReturn:
        raise OutcomeUnknown(f"it is not known whether the call that raised counts: {self.reason}")

    def __repr__(self) -> str:
        return "Unknown"


# By the group whose reform it is for, that which raised, and whether it is a refusal.
Elsewhere = dict[tuple[str, str, bool], Entry]


class ErrorsMet:
    """In one generation of a group."""

    def __init__(self, lineage: tuple[str, ...] = ("",), elsewhere: Elsewhere | None = None):
        """`elsewhere` is shared by a launch's groups."""
        self.elsewhere = {} if elsewhere is None else elsewhere
        self._lineage, self._name, self._is_over = lineage, lineage[-1], False
        self._met: dict[tuple[Way, int, bool], Entry] = {}  # by thread, and if a refusal
        self._raised: set[tuple[int, float]] = set()

    @property
    def has_raised(self) -> bool:
        return bool(self._raised)

    def has_raised_for(self, entry: Entry) -> bool:
        return (id(entry.book), entry.number) in self._raised

    @property
    def has_seen(self) -> bool:
        """Whether the program's own course has met an error, and not just a callback."""
        return any(key[0] < Way.IN_CALLBACK for key in self._met.copy()) or bool(self.elsewhere)

    def note(self, way: Way, book: Book, number: float, is_refusal: bool = False) -> None:
        entry = Entry(book, number, threading.get_ident(), next(_order), is_refusal)
        if not self._is_over:
            self._met.setdefault((way, entry.thread, is_refusal), entry)
        if way < Way.RAISED_ELSEWHERE:
            if not (self._raised or self._is_over):
                self.note_start()  # what raised before its last reform has been dealt with
            self._raised.add((id(book), number))
            for asker in self._lineage if self._is_over else self._lineage[:-1]:
                if (asker, self._name, False) not in self.elsewhere:
                    self.elsewhere.setdefault((asker, self._name, is_refusal), entry)
            self._drop(list(self.elsewhere)[:-MAX_ELSEWHERE])

    def retract(self, book: Book, number: float) -> None:
        """A wait for it was interrupted, and another has now returned."""
        self._raised.discard((id(book), number))
        tables: tuple[dict[Any, Entry], ...] = self._met, self.elsewhere
        for table in tables:
            for key, each in table.copy().items():
                if each.book is book and each.number == number:
                    table.pop(key, None)

    def note_start(self) -> None:
        """A call has started in this group, so the program has dealt with what raised in it."""
        self._drop(itertools.product(self._lineage, [self._name], [False, True]))

    def in_question(self, thread: int) -> list[Entry]:
        """Several if any may be meant: the first of each subgroup, or what follows a refusal."""
        way = Way.RAISED_ELSEWHERE
        met = [(key[0], each) for key, each in self._met.copy().items()]
        met += [(way, each) for key, each in self.elsewhere.copy().items() if key[0] == self._name]
        met = [each for each in met if each[0] <= way and each[1].thread == thread] or met
        plainest = min((each[0] for each in met), default=way)
        entries = [entry for each, entry in met if each == plainest]
        if plainest == way or not entries:
            return entries
        first, raised = entries[0], (entry for each, entry in met if each <= way)
        later = (e for e in raised if e.thread == first.thread and e.order > first.order)
        return [first, *later] if first.is_refusal else [first]

    def close(self) -> None:
        self._is_over = True
        self._met.clear()
        self._drop(key for key in list(self.elsewhere) if key[0] == self._name)

    def _drop(self, keys: Iterable[tuple[str, str, bool]]) -> None:
        for key in keys:
            self.elsewhere.pop(key, None)
