"""What a call gives back."""

from __future__ import annotations

import copy
import logging
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Any, Protocol, Self

from timeweave.client.session.doubt import Doubt
from timeweave.client.session.entry import tries_from_entry
from timeweave.client.session.errors_met import Book, Way
from timeweave.errors import CollectiveError, OutcomeUnknown, TimeweaveError

log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Receipt:
    versions: tuple[str, ...]  # the schedule that each of the call's steps ran
    fallback: bool  # whether any of them was a fallback
    step: int  # the number of its last step in the group
    # This host's, so they differ between ranks: the payload that it sent over links that are
    # worth packing for, and how many fewer bytes that took on the wire.
    packable_bytes: int = field(default=0, compare=False)
    saved_bytes: int = field(default=0, compare=False)

    @property
    def version(self) -> str:
        """The schedule that ran; in an all-reduce, the one that fixed the order of the sums."""
        return self.versions[0]


def joined(receipts: Sequence[Receipt], step: int) -> Receipt:
    """One for all the steps of a call, of which `step` was the last."""
    return Receipt(
        tuple(version for each in receipts for version in each.versions),
        any(each.fallback for each in receipts),
        step,
        sum(each.packable_bytes for each in receipts),
        sum(each.saved_bytes for each in receipts),
    )


def when_done(future: Future, action: Callable[[], object]) -> None:
    """A future keeps its callbacks, and with them a call's buffers, until a garbage collection."""
    once = [action]
    future.add_done_callback(lambda _: once.pop()())


def _call_back(callback: Callable[[Any], object], notifier: Notifier) -> None:
    callback(notifier)


def _is_calling_back() -> bool:
    """From the stack, since Ctrl-C could leave a flag set. It is asked only after a failure."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_code is _call_back.__code__ for frame, _ in frames)


# For each family under `run`: the callbacks that have yet to return, with their calls.
owed_callbacks: weakref.WeakKeyDictionary[Any, dict[object, Notifier]]
owed_callbacks = weakref.WeakKeyDictionary()


class Numbering(Book, Protocol):
    """What a handle reads and notes in its group's ledger."""

    seen: float
    awaited: float

    def step_of(self, number: float) -> float: ...
    def note_raised(self, step: float) -> None: ...


class _Callbacks(Protocol):
    running_callbacks: set[object]


class Owner(Protocol):
    """What a handle needs of its channel."""

    @property
    def ledger(self) -> Numbering: ...
    @property
    def hazards(self) -> _Callbacks: ...
    @property
    def _family(self) -> object: ...
    def check_process(self) -> None: ...
    def wait_for(self, pending: Pending, timeout_s: float | None) -> None: ...
    def abort(self, what_it_did: str) -> None: ...


class Notifier:
    """An outcome that is set once, and the callbacks that wait for it."""

    _was_interrupted = False  # in a wait
    has_raised = False  # to the thread that started it, which then decides what follows
    has_had_callback = False
    _owed: dict[object, Notifier]  # once it has a callback
    _told: weakref.ref[CollectiveError] | None = None
    # For the group's own use, if it ends in OutcomeUnknown:
    doubt: Doubt | None = None
    held: Any = None  # its result, which only the program's handle and errors keep

    def __init__(self) -> None:
        # These two are for the group's own use.
        self.outcome: Receipt | CollectiveError | None = None
        self.callbacks: list[Callable[[Any], object]] = []
        self._starter = threading.get_ident()

    @property
    def _family(self) -> object:
        raise NotImplementedError

    @property
    def _running(self) -> set[object]:
        """The process's callbacks that have begun, and have yet to return."""
        raise NotImplementedError

    def add_done_callback(self, callback: Callable[[Self], object]) -> None:
        """Run `callback` on the group's own thread when the call ends, or here if it has ended.

        It must not block. What it raises on that thread is logged.
        """
        # With no lock, which a signal's handler could interrupt: whoever takes it out runs it.
        self.has_had_callback = True
        if self.outcome is None:
            owed = self._owed = owed_callbacks.get(self._family, {})
            owed[callback := partial(callback)] = self
            self.callbacks.append(callback)
            if self.outcome is None:
                return
            try:
                self.callbacks.remove(callback)
            except ValueError:
                return
            owed.pop(callback, None)
        _call_back(callback, self)

    def run_callbacks(self, on_own_thread: bool) -> None:
        """For the group's own use, once `outcome` is set."""
        while self.callbacks:
            try:
                callback = self.callbacks.pop(0)
            except IndexError:
                return
            try:
                self._running.add(callback)
                _call_back(callback, self)
            except BaseException as error:
                if not on_own_thread and not isinstance(error, Exception):
                    raise
                log.exception("a call's callback failed")
            finally:
                self._owed.pop(callback, None)
                self._running.discard(callback)

    def _error(self) -> CollectiveError:
        """The program gets a copy, or the group would keep its traceback and all arrays there."""
        outcome = self.outcome
        assert isinstance(outcome, CollectiveError)
        if (error := self._told() if self._told else None) is None:
            self._told = weakref.ref(error := copy.copy(outcome))
            if isinstance(error, OutcomeUnknown):
                error.hold(self.doubt, self.held)
        return error

    def _note_raising(self) -> None:
        if threading.get_ident() == self._starter and not _is_calling_back():
            self.has_raised = True

    def _on_exception(self, error: BaseException) -> None:
        """In a wait. Call it through `super()`, which makes the wait a closure.

        Under a profiler, `tries_from_entry` works only for those.
        """
        self._was_interrupted = True
        self._abort_for(error)

    def _abort_for(self, error: BaseException) -> None:
        raise NotImplementedError

    @property
    def _way_of_looking(self) -> Way:
        return Way.IN_CALLBACK if _is_calling_back() else Way.POLLED


class Pending(Notifier):
    """A call in flight. Until it is done, leave its buffers alone."""

    outs: Sequence[Any] = ()  # for the group's own use, until the program has seen its end

    def __init__(self, channel: Owner) -> None:
        self._channel, self._starter = channel, threading.get_ident()
        self.outcome, self.callbacks = None, []  # in place of a call, on every call's path
        self.number: float = inf  # in its ledger, for the group's own use

    @property
    def _family(self) -> object:
        return self._channel._family

    @property
    def _running(self) -> set[object]:
        return self._channel.hazards.running_callbacks

    @property
    def step(self) -> float:
        """For the group's own use. A call that has failed counts if this step does."""
        return self._channel.ledger.step_of(self.number)

    @property
    def is_unseen(self) -> bool:
        """For the group's own use."""
        is_told = self.has_had_callback or self.number <= self._channel.ledger.seen
        return bool(self.outs) and not is_told

    def is_of(self, channel: object) -> bool:
        """For the group's own use."""
        return self._channel is channel

    def done(self) -> bool:
        if isinstance(outcome := self.outcome, CollectiveError):
            self._note_look()
        elif outcome is None:
            self._channel.check_process()
        else:
            self._note_success()
        return outcome is not None

    def _note_success(self) -> None:
        ledger, self.outs = self._channel.ledger, ()
        if ledger.seen < self.number < inf:
            ledger.seen = self.number
        if self._was_interrupted:
            ledger.met.retract(ledger, self.number)

    def _note_look(self) -> None:
        ledger = self._channel.ledger
        ledger.met.note(self._way_of_looking, ledger, self.number)

    @property
    def error(self) -> CollectiveError | None:
        """Why the call failed; None if it succeeded or is still running."""
        if not isinstance(self.outcome, CollectiveError):
            return None
        self._note_look()
        return self._error()

    @tries_from_entry
    def wait(self) -> Receipt:
        """Block until the call ends. Raises CollectiveError; Ctrl-C aborts the group."""
        try:
            if self.outcome is None:
                self._channel.wait_for(self, None)
            if type(outcome := self.outcome) is Receipt:
                self._note_success()
                return outcome
            self._note_raising()
            raise self._error()
        except BaseException as error:
            super()._on_exception(error)
            if _is_calling_back():
                self._note_look()
            else:
                self._note_raised(error)
            raise

    @tries_from_entry
    def join(self, timeout_s: float | None = None) -> bool:
        """Block until the call ends, well or badly. False if it has not after `timeout_s`."""
        try:
            self.let_end(timeout_s)
            if timeout_s and self.number < inf:
                self._channel.ledger.awaited = self.number
                self._channel.ledger.met.note_wait()
            return self.done()
        except BaseException as error:
            super()._on_exception(error)
            self._note_raised(error)
            raise

    def _note_raised(self, error: BaseException) -> None:
        """Unless it is only that this thread may not wait, and the call goes on."""
        if self.outcome is not None or not isinstance(error, TimeweaveError):
            self._channel.ledger.note_raised(self.number)

    def _abort_for(self, error: BaseException) -> None:
        """The call must not go on with buffers that the program now takes for its own."""
        if self.outcome is None and not isinstance(error, TimeweaveError):
            self._channel.abort(f"was interrupted by {type(error).__name__}")

    def let_end(self, timeout_s: float | None = None) -> None:
        """For the group's own use: `join` within another call, which is then the one to raise."""
        if self.outcome is None:
            self._channel.wait_for(self, timeout_s)
