"""What a send or a receive gives back."""

from __future__ import annotations

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np

from timeweave.client.buffers.marks import Copies, Unseen, mark, put_back
from timeweave.client.session.bell import Bell
from timeweave.client.session.entry import tries_from_entry
from timeweave.client.session.errors_met import Book, Way
from timeweave.client.session.ledger import OpenCall
from timeweave.client.session.pending import Notifier, Owner, Receipt
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.model.cause import Cause
from timeweave.model.membership import Departure

CHECK_S = 0.25


Use: TypeAlias = "OpenCall | Transfer"  # of a buffer


class Failure(NamedTuple):
    """Why a route has ended, or all of a process's messages."""

    reason: str
    unreachable: tuple[str, ...] = ()  # the hosts to blame, which a reform must hear of
    departure: Departure = Departure.NONE
    cause: Cause | None = None  # None if it is this process's own doing


class _Message(NamedTuple):
    source: int  # a rank id
    tag: int
    data: bytes


class Unreceived(_Message):
    """A message whose send counts, and which no receive took before the group failed."""

    subgroup: Any = None  # the closed `Group` that it was sent in, if a parent hands it over


@dataclass(eq=False, slots=True)
class Arrival:
    """A message that counts, and is not yet in a receive's array."""

    source: int
    tag: int
    payload: np.ndarray
    receipt: Receipt
    is_taken: bool = False  # by a receive whose array is still in use


class _Hazards(Protocol):
    running_callbacks: set[object]
    unseen: Unseen[Any]

    def remove(self, transfer: Transfer) -> None: ...


class Carrier(Book, Protocol):
    """What a transfer needs of its group's `Pairs`."""

    @property
    def numbers(self) -> Iterator[int]: ...
    @property
    def hazards(self) -> _Hazards: ...
    @property
    def _channel(self) -> Owner: ...
    def name(self, rank: int) -> str: ...
    def check(self, transfer: Transfer, waited_since_s: float | None) -> None: ...
    def meet(self, transfer: Transfer) -> None: ...
    def note_seen(self, number: int) -> None: ...
    def note_raised_at(self, number: float) -> None: ...
    def note_blocked(self, transfer: Transfer, since_s: float) -> None: ...
    def abort_for(self, interruption: BaseException) -> None: ...


class Transfer(Notifier):
    """A send or a receive in flight. Until it is done, leave its array alone."""

    def __init__(
        self, pairs: Carrier, array: np.ndarray, peer: int | None, tag: int, incoming: bool
    ) -> None:
        super().__init__()
        self.array, self.tag, self.incoming = array, tag, incoming
        self.peer = peer  # in a receive from any rank, None until the message has come
        # The rest are for the group's own use.
        self.outs, self.datas = ([array], []) if incoming else ([], [array])
        self.behind: dict[Use, None] = {}  # those that have yet to succeed, before it may write
        self.arrival: Arrival | None = None  # its message, if that has come meanwhile
        self.unmet: Failure | None = None  # that has ended this, but not yet the others
        self.replaced: Copies = ()  # another group's result in its array, which a failure puts back
        self.is_awaited = self._is_seen = False
        self._polled_s: float | None = None
        self.started_s, self.number = time.monotonic(), next(pairs.numbers)
        self._pairs, self._bell = pairs, Bell()

    @property
    def counted(self) -> bool:
        """Whether it has returned, or a reform has found that it counts."""
        return isinstance(self.outcome, Receipt) or bool(self.doubt and self.doubt.counts)

    @property
    def pending(self) -> Transfer:
        """For the group's own use, as is `delivered`: the same as a collective's."""
        return self

    @property
    def _channel(self) -> Owner:
        return self._pairs._channel

    @property
    def _family(self) -> object:
        return self._channel._family

    @property
    def _running(self) -> set[object]:
        return self._pairs.hazards.running_callbacks

    @property
    def delivered(self) -> bool:
        return isinstance(self.outcome, OutcomeUnknown)

    @property
    def is_unseen(self) -> bool:
        return not (self._is_seen or self.has_had_callback)

    def done(self) -> bool:
        """A send's arrival timeout counts from the first poll. A receive may only be listening."""
        if self.outcome is None:
            self._polled_s = None if self.incoming else self._polled_s or time.monotonic()
            self._pairs.check(self, self._polled_s)
        return self._look() is not None

    def _look(self) -> Receipt | CollectiveError | None:
        if isinstance(outcome := self.outcome, CollectiveError):
            self._pairs.met.note(way := self._way_of_looking, self._pairs, self.number)
            if way is not Way.IN_CALLBACK:
                self._pairs.meet(self)
        elif outcome:
            self._is_seen = True
            self._pairs.note_seen(self.number)
            if self._was_interrupted:
                self._pairs.met.retract(self._pairs, self.number)
        return outcome

    @property
    def error(self) -> CollectiveError | None:
        """Why it failed; None if it succeeded or is still running."""
        return self._error() if isinstance(self._look(), CollectiveError) else None

    @tries_from_entry
    def wait(self) -> Receipt:
        """Block until it ends. Raises CollectiveError; Ctrl-C aborts the group."""
        try:
            self.join()
        except BaseException as interruption:
            super()._on_exception(interruption)
            raise
        if isinstance(self.outcome, Receipt):
            return self.outcome
        assert self.outcome
        if self._way_of_looking is not Way.IN_CALLBACK:
            self._pairs.note_raised_at(self.number)
        self._note_raising()
        raise self._error()

    @tries_from_entry
    def join(self) -> None:
        """Block until it ends, well or badly. The arrival timeout counts from now."""
        try:
            self._await_end()
            self._look()
        except BaseException as interruption:
            super()._on_exception(interruption)
            raise

    def let_end(self) -> None:
        """For the group's own use: `join` within another call, which is then the one to raise."""
        if self.outcome is None and self._way_of_looking is Way.IN_CALLBACK:
            raise CollectiveError(f"a callback cannot wait for the {self}, which uses its buffer")
        self._await_end()

    def _await_end(self) -> None:
        since_s = time.monotonic()
        while not self._bell.until(lambda: self.outcome is not None, CHECK_S):
            self._pairs.note_blocked(self, since_s)
            self.check(since_s)

    def check(self, waited_since_s: float) -> None:
        """For the group's own use. A wait for a receive is one for those ahead of it too."""
        ahead, seen = [self], {self}
        while ahead:
            if (each := ahead.pop()).outcome is None:
                each._pairs.check(each, waited_since_s)
                new = [it for it in each.behind.copy() if isinstance(it, Transfer)]
                ahead += [it for it in new if it not in seen]
                seen.update(new)

    def _abort_for(self, interruption: BaseException) -> None:
        self._pairs.note_raised_at(self.number)
        self._pairs.abort_for(interruption)

    def finish(self, outcome: Receipt | CollectiveError) -> None:
        """For the group's own use."""
        if isinstance(outcome, Receipt):
            if self.incoming:
                self._pairs.hazards.unseen.add(self)
            self._pairs.hazards.remove(self)
        elif type(outcome) is CollectiveError and not self.behind:  # else it never had its array
            mark(self.outs, [])
            put_back(self.replaced)
        self.behind, self.arrival, self.replaced = {}, None, ()
        self.outcome = outcome
        self._bell.ring()
        self.run_callbacks(on_own_thread=True)

    def release(self) -> None:
        """For the group's own use. It has failed, and its array is the program's alone."""
        self.array, self.outs, self.datas = np.empty(0, self.array.dtype), [], []

    def answers(self, source: int, tag: int) -> bool:
        """For the group's own use: whether this receive takes such a message."""
        return self.tag == tag and self.peer in (source, None) and not self.arrival

    def __str__(self) -> str:
        peer = "any rank" if self.peer is None else self._pairs.name(self.peer)
        return f"{'receive from' if self.incoming else 'send to'} {peer} with tag {self.tag}"
