"""Which call the `counted` of a reform is about: the one whose error the program met. No I/O.

A failure ends every open call, also some that the program has not looked at. So each error that
reaches the program is noted, for the next reform of its group and of each parent. There is one
rule, for collectives and messages, in a group and below it:

1. Only the plainest errors are looked at: those that raised on the thread that reforms, else on any
   thread, else those that were polled, else old ones, else those seen in a callback. Of these, the
   group's own. A subgroup's is old once that has reformed, or once the thread that met it, or the
   one that reforms, has started a call in the group.
2. Each group's first is meant, and a collective that raised comes before a message.
3. A start that is refused raises ahead of its turn: had the fault come later, the program might
   have waited for another call first. So each group's first collective and first message may be
   meant too, if they raised after it.
4. A thread that has gone on may have done with an old error. One that a reform has answered is
   forgotten. Beside any other, that subgroup's latest may be meant, or none at all.
5. If the verdicts of all that may be meant differ, the answer is unknown.
"""

from __future__ import annotations

import itertools
import threading
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, NoReturn, Protocol

from timeweave.errors import OutcomeUnknown
from timeweave.remote.rendezvous import without_numbers

MAX_ELSEWHERE = 256  # errors in subgroups that the program has left behind

_order = itertools.count()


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
    is_refusal: bool = False  # of a call that would have returned a handle

    @property
    def verdict(self) -> bool | None:
        return self.book.verdict(self.number)

    @property
    def has_returned(self) -> bool:
        """To the program, which an exception may have prevented."""
        return self.book.has_returned(self.number) and not self.book.met.has_raised_for(self)


class _NoCalls:
    """A program that means no call expects to hear that it counts."""

    unreachable: tuple[str, ...] = ()
    met: ErrorsMet

    def verdict(self, number: float) -> bool:
        return True

    has_returned = verdict


NO_CALL = Entry(_NoCalls(), 0)


class Unknown:
    """In place of True or False. A loop that tests it cannot take it for either."""

    def __init__(self, reason: str) -> None:
        self.reason = reason

    def __bool__(self) -> NoReturn:
        raise OutcomeUnknown(f"it is not known whether the call that raised counts: {self.reason}")

    def __repr__(self) -> str:
        return "Unknown"


class _Meeting(NamedTuple):
    """Of errors that are alike in all of this, only the first can matter."""

    asker: str  # the group whose reform it is for
    source: ErrorsMet
    way: Way
    thread: int
    is_refusal: bool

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
        self.failure = ""  # why the generation has ended
        self._reformed = -1  # when it did, in the order of the errors
        self._started: dict[int, int] = {}  # likewise, each thread's last call
        self._latest: Entry | None = None

    @property
    def has_raised(self) -> bool:
        return bool(self._raised)

    def has_raised_for(self, entry: Entry) -> bool:
        return (id(entry.book), entry.number) in self._raised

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
    def why_leaving(self) -> str:
        """Words to add, or those who lose this rank would hear only of a healthy one."""
        sources = (each.source for each in reversed(self.errors.copy()))
        cause = next((it.failure for it in sources if it.failure and it._reformed < 0), "")
        return cause and f", after this error: {without_numbers(cause)}"

    def note(self, way: Way, book: Book, number: float, is_refusal: bool = False) -> None:
        entry, thread = Entry(book, number, next(_order), is_refusal), threading.get_ident()
        self._latest = entry
        if has_raised := way < Way.POLLED:
            self._raised.add((id(book), number))
        if not self.is_over:
            self._forget_earlier_generations()
        for asker in self._lineage if has_raised or not self.is_over else self._lineage[:-1]:
            self.errors.setdefault(_Meeting(asker, self, way, thread, is_refusal), entry)
        if len(self.errors) > MAX_ELSEWHERE:
            others = (each for each in self.errors.copy() if not each.is_own)
            for each in sorted(others, key=lambda each: each.has_raised)[:-MAX_ELSEWHERE]:
                self.errors.pop(each, None)

    def note_start(self) -> None:
        """The program has gone on, also from an interrupted wait that has broken nothing."""

        def is_done(each: _Meeting, entry: Entry) -> bool:
            has_succeeded = each.source is self and entry.book.has_returned(entry.number)
            return each.thread == thread and (has_succeeded or entry.order < each.source._reformed)

        self._started[thread := threading.get_ident()] = next(_order)
        self._forget_earlier_generations()
        self._drop(is_done)

    def _forget_earlier_generations(self) -> None:
        self._drop(lambda each, _: each.source.name == self.name and each.source.is_over)

    def retract(self, book: Book, number: float) -> None:
        """A wait for it was interrupted, and the program has now seen that it succeeded."""
        self._raised.discard((id(book), number))
        self._drop(lambda _, entry: entry.book is book and entry.number == number)

    def in_question(self, thread: int) -> list[Entry]:
        """Rules 1 to 4."""

        def has_gone_on(each: _Meeting) -> bool:
            started = max(self._started.get(it, -1) for it in (thread, each.thread))
            return not each.is_own and met[each].order < started

        def plainness(each: _Meeting) -> tuple[bool, ...]:
            is_old = has_gone_on(each) or met[each].order < each.source._reformed
            is_here = each.has_raised and each.thread == thread
            unseen = each.way is Way.IN_CALLBACK
            return unseen, is_old, not each.has_raised, not is_here, not each.is_own

        met = {each: entry for each, entry in self.errors.copy().items() if each.asker == self.name}
        for each in [it for it in met if has_gone_on(it) and met[it].order < it.source._reformed]:
            del met[each]
        plainest = min(map(plainness, met), default=None)
        firsts: dict[ErrorsMet, _Meeting] = {}
        for each in sorted(met, key=lambda each: each.way):
            if plainness(each) == plainest:
                firsts.setdefault(each.source, each)
        refusals = [each for each in firsts.values() if each.is_refusal]
        old = [each.source._latest or NO_CALL for each in firsts.values() if has_gone_on(each)]
        return [*(met[each] for each in firsts.values()), *old, *[NO_CALL] * bool(old)] + [
            entry
            for each, entry in met.items()
            if each.has_raised
            if any(each.thread == it.thread and entry.order > met[it].order for it in refusals)
        ]

    def close(self, by_reform: bool = False) -> None:
        """The next generation may have begun."""
        self.is_over, self._reformed = True, next(_order) if by_reform else self._reformed
        self._drop(lambda each, _: each.asker == self.name and not each.is_own)

    def _drop(self, is_done: Callable[[_Meeting, Entry], bool]) -> None:
        for each, entry in self.errors.copy().items():
            if is_done(each, entry):
                self.errors.pop(each, None)
