"""Which call the `counted` of a reform is about: the one whose error the program met. No I/O.

A failure ends every open call, also some that the program has not looked at. So each error that
reaches the program is noted with the way in which it did, and the first of the plainest way wins.
"""

from __future__ import annotations

from enum import IntEnum
from typing import NamedTuple, NoReturn, Protocol

from timeweave.errors import OutcomeUnknown


class Way(IntEnum):
    CALL_RAISED = 0
    MESSAGE_RAISED = 1
    RAISED_ELSEWHERE = 2  # in a subgroup, or by a call from before the last reform
    POLLED = 3  # with `error`, `done()` or `join()`
    IN_CALLBACK = 4


class Book(Protocol):
    """Numbers one generation's collectives, or its messages."""

    unreachable: tuple[str, ...]  # the hosts that their failure is blamed on

    def verdict(self, number: float) -> bool | None:
        """Whether that one counts, or None while that is not known."""


class Entry(NamedTuple):
    book: Book
    number: float  # infinite for one that never began

    @property
    def verdict(self) -> bool | None:
        return self.book.verdict(self.number)


class Unknown:
    """In place of True or False. A loop that tests it cannot take it for either."""

    def __init__(self, reason: str) -> None:
        self.reason = reason

    def __bool__(self) -> NoReturn:
        raise OutcomeUnknown(f"it is not known whether the call that raised counts: {self.reason}")

    def __repr__(self) -> str:
        return "Unknown"


class ErrorsMet:
    """In one generation of a group."""

    def __init__(self, lineage: tuple[str, ...] = (), elsewhere: dict[str, Entry] | None = None):
        """`elsewhere` is shared by a launch's groups, and is emptied whenever a call starts."""
        self.elsewhere = {} if elsewhere is None else elsewhere
        self._lineage, self._is_over = lineage, False
        self._met: dict[Way, Entry] = {}

    @property
    def has_raised(self) -> bool:
        return any(way < Way.RAISED_ELSEWHERE for way in self._met.copy())

    def note(self, way: Way, book: Book, number: float) -> None:
        entry = Entry(book, number)
        if not self._is_over:
            self._met.setdefault(way, entry)
        if way < Way.RAISED_ELSEWHERE:
            for group in self._lineage if self._is_over else self._lineage[:-1]:
                self.elsewhere.setdefault(group, entry)

    def first(self) -> Entry | None:
        met = self._met.copy()
        if self._lineage and (entry := self.elsewhere.get(self._lineage[-1])):
            met[Way.RAISED_ELSEWHERE] = entry
        return met[min(met)] if met else None

    def close(self) -> None:
        self._is_over = True
        self._met.clear()
        for group in self._lineage[-1:]:
            self.elsewhere.pop(group, None)
