"""Which call the `counted` of a reform is about: the one whose error the program met. No I/O.

A failure ends every open call, also some that the program has not looked at. So each error that
reaches the program is noted with the way in which it did, and the first of the plainest way wins.
What has raised on the thread that reforms comes before what has on any other.
"""

from __future__ import annotations

import threading
from collections.abc import Iterable
from enum import IntEnum
from math import inf
from typing import NamedTuple, NoReturn, Protocol

from timeweave.errors import OutcomeUnknown

MAX_ELSEWHERE = 256  # errors in subgroups that the program has left behind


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


Elsewhere = dict[
    tuple[str, str], Entry
]  # by the group whose reform it is for, and that which raised


class ErrorsMet:
    """In one generation of a group."""

    def __init__(self, lineage: tuple[str, ...] = ("",), elsewhere: Elsewhere | None = None):
        """`elsewhere` is shared by a launch's groups."""
        self.elsewhere = {} if elsewhere is None else elsewhere
        self._lineage, self._name, self._is_over = lineage, lineage[-1], False
        self._met: dict[tuple[Way, int], Entry] = {}  # by thread too
        self._raised: set[tuple[int, float]] = set()

    @property
    def has_raised(self) -> bool:
        return bool(self._raised)

    def has_raised_for(self, entry: Entry) -> bool:
        return (id(entry.book), entry.number) in self._raised

    @property
    def has_seen(self) -> bool:
        """Whether the program's own course has met an error, and not just a callback."""
        return any(way < Way.IN_CALLBACK for way, _ in self._met.copy()) or bool(self.elsewhere)

    def note(self, way: Way, book: Book, number: float) -> None:
        entry = Entry(book, number, threading.get_ident())
        if not self._is_over:
            self._met.setdefault((way, entry.thread), entry)
        if way < Way.RAISED_ELSEWHERE:
            self._raised.add((id(book), number))
            for asker in self._lineage if self._is_over else self._lineage[:-1]:
                self.elsewhere.setdefault((asker, self._name), entry)
            self._drop(list(self.elsewhere)[:-MAX_ELSEWHERE])

    def trace_refusal(self, book: Book, number: float) -> None:
        """This call has now raised too, and stands in for a later one that never began."""
        key = Way.CALL_RAISED, threading.get_ident()
        if (first := self._met.get(key)) and first.book is book and first.number == inf:
            self._met[key] = first._replace(number=number)

    def note_start(self) -> None:
        """A call has started in this group, so the program has dealt with what raised in it."""
        self._drop((asker, self._name) for asker in self._lineage)

    def in_question(self, thread: int) -> list[Entry]:
        """Several only if each is the first of another subgroup, since then any may be meant."""
        way = Way.RAISED_ELSEWHERE
        met = [(key[0], each) for key, each in self._met.copy().items()]
        met += [(way, each) for key, each in self.elsewhere.copy().items() if key[0] == self._name]
        met = [each for each in met if each[0] <= way and each[1].thread == thread] or met
        plainest = min((each[0] for each in met), default=way)
        entries = [entry for each, entry in met if each == plainest]
        return entries if plainest == way else entries[:1]

    def close(self) -> None:
        self._is_over = True
        self._met.clear()
        self._drop(key for key in list(self.elsewhere) if key[0] == self._name)

    def _drop(self, keys: Iterable[tuple[str, str]]) -> None:
        for key in keys:
            self.elsewhere.pop(key, None)
