"""Gives the program, once, each signal that is sent to its supervisor.

A launcher knows only the supervisor's id. But Ctrl-C and Slurm signal all of a task's processes, so
the worker has that signal already. The template tells the two cases apart: it keeps these signals
blocked, and passes one on only if it was not sent the same one.

The program's handlers run only in a worker that holds the job's state. The supervisor remembers the
step in which each signal came, and a worker that makes that step again gets the signal again.
"""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from multiprocessing.connection import Connection
from typing import Any, NoReturn

from timeweave.client.supervision.messages import Board

RELAYED = frozenset(
    signal.Signals[f"SIG{name}"]
    for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "URG", "WINCH")
)
ENDING = signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM
IGNORED_BY_DEFAULT = signal.SIGURG, signal.SIGWINCH
SWEEP_S = 0.05  # in which a launcher that signals a task's processes one by one reaches them all
PASSING_S = 0.2  # in which a signal that the supervisor has got reaches the worker
RECOVERY_S = 20.0  # for which a rank with no worker puts off a signal that asks it to end
MISSED_S = 30.0  # a rank is replaced this soon after its loss, so it has had any older signal
LOADING = -1  # in place of a step

_blocked_by_program: set[int] = set()


def block() -> None:
    """Before the template is forked."""
    _blocked_by_program.update(signal.pthread_sigmask(signal.SIG_BLOCK, RELAYED))


def unblock() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, RELAYED - _blocked_by_program)


def deliver(number: int, worker: int) -> None:
    """In the template, for each notice from a `Relay`. `worker` is 0 if there is none."""
    if not signal.sigtimedwait([number], SWEEP_S) and worker:
        with suppress(ProcessLookupError):
            os.kill(worker, number)


def die_of(number: int) -> NoReturn:
    """Ends this process as that signal's default action does."""
    signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    signal.raise_signal(number)
    os._exit(128 + number)  # a container's first process outlives its own signal


@dataclass
class _Got:
    """A signal. The worker has handled it in one of the steps from `first` to `last`."""

    number: int
    first: int
    last: int
    at_s: float = field(default_factory=time.monotonic)


class Relay:
    """Handles the supervisor's signals.

    While there is no worker, a signal that the program had no handler for at `Job()` has its
    default effect. Any other waits for the next worker.
    """

    def __init__(self, notices: Connection, board: Board) -> None:
        self._notices, self._board, self._got = notices, board, list[_Got]()
        self._find_worker: Callable[[], int] = lambda: 0
        self._is_spare, self._workers = True, 0
        self._before = {int(it): signal.getsignal(it) for it in RELAYED}
        for number in RELAYED:
            signal.signal(number, self._handle)
        unblock()

    def note_rank(self) -> None:
        self._is_spare = False
        self._got = [it for it in self._got if it.at_s > time.monotonic() - MISSED_S]

    def follow(
        self, find_worker: Callable[[], int], step: int | None
    ) -> tuple[tuple[int, int], ...]:
        """Call it for each new worker. `find_worker` gives its id, or 0 once it has ended.

        Returns the signals that a worker which resumes at `step` must handle, with their steps.
        """
        self._board.step, self._workers = LOADING, self._workers + 1
        self._find_worker = find_worker
        self.forget_before(step or 0)
        for it in self._got:
            if step is None or it.first <= step or it.number in ENDING:
                it.first = it.last = LOADING
        return tuple(dict.fromkeys((it.first, it.number) for it in self._got))

    def forget_before(self, step: int) -> None:
        self._catch_up()
        for it in [it for it in self._got if LOADING < it.last < step]:
            self._got.remove(it)

    def has_come_since(self, step: int) -> bool:
        self._catch_up()
        return any(not LOADING < it.last < step for it in self._got)

    @property
    def asks_to_end(self) -> bool:
        """Then there may be no next worker, and this one's last save is the only one."""
        return any(it.number in ENDING for it in self._got)

    def let_arrive(self) -> None:
        """Returns once the worker has got every signal."""
        latest_s = max((it.at_s for it in self._got), default=-inf)
        time.sleep(max(latest_s + PASSING_S - time.monotonic(), 0))

    def note_end_of_worker(self) -> None:
        """Call it once a worker has been killed, which may have undone what a signal began.

        Otherwise a rank would outlive a SIGTERM that had ended one of its peers a moment sooner.
        """
        self._board.step = LOADING
        for number in {it.number for it in self._got}.intersection(ENDING):
            self._do_without_worker(number)
        self._got = [it for it in self._got if it.number != signal.SIGALRM]  # its timer has gone

    def close(self) -> None:
        """The supervisor is about to exit, or to `give_back`."""
        self._workers += 1
        self._notices.close()
        for number in RELAYED:
            if callable(self._before[number]):  # which would save the untrained model
                signal.signal(number, signal.SIG_IGN)

    def give_back(self) -> None:
        """To the program's handlers, if it goes on with no Job."""
        for number, handler in self._before.items():
            signal.signal(number, signal.SIG_DFL if handler is None else handler)

    def _catch_up(self) -> None:
        now_s = time.monotonic()
        for it in self._got:
            if it.last == LOADING or it.at_s > now_s - PASSING_S:
                it.last = max(it.last, self._board.step)

    def _handle(self, number: int, _: object) -> None:
        worker = self._find_worker()
        with suppress(OSError):
            self._notices.send((number, worker))
        if not worker:
            self._do_without_worker(number)
        # A terminal's new size means nothing to the steps.
        if number not in IGNORED_BY_DEFAULT or not worker:
            step = self._board.step if worker else LOADING
            self._got.append(_Got(number, step, step))

    def _do_without_worker(self, number: int) -> None:
        handler = self._before[number]
        if not callable(handler) or handler is signal.default_int_handler:
            if handler != signal.SIG_IGN and number not in IGNORED_BY_DEFAULT:
                die_of(number)
        elif number in ENDING and self._is_spare:
            raise SystemExit(0)
        elif number in ENDING:
            workers = self._workers
            _start_timer(lambda: workers == self._workers and os._exit(128 + number))


class Deferral:
    """Keeps a new worker's signals from the program's handlers until its state has been loaded.

    Blocking them would not do, since the processes that the setup starts would inherit that.
    """

    def __init__(self, due: Iterable[tuple[int, int]], is_first: bool) -> None:
        """`due` are those to handle again, each with its step. `is_first` is as in `Start`."""
        self._is_first = is_first
        self._due, self._handlers = list(due), dict[int, Any]()
        self._set, self._get = _signal.signal, _signal.getsignal

    def begin(self) -> None:
        """It also catches the handlers that the program installs meanwhile."""
        for number in RELAYED - {signal.SIGALRM}:  # which the setup may use as its own timeout
            self._handlers[number] = self._get(number)
            if callable(self._handlers[number]):
                self._set(number, self._note)
        _signal.signal, _signal.getsignal = self._install, self._look_up
        os.register_at_fork(after_in_child=self.end)

    def end(self) -> None:
        _signal.signal, _signal.getsignal = self._set, self._get
        handlers, self._handlers = self._handlers, {}
        for number, handler in handlers.items():
            if callable(handler):
                self._set(number, handler)

    def raise_due(self, step: float) -> None:
        """Those of earlier steps."""
        while due := [it for it in self._due if it[0] < step]:
            self._due.remove(due[0])
            signal.raise_signal(due[0][1])

    def _install(self, number: int, handler: Any) -> Any:
        if number not in self._handlers:
            return self._set(number, handler)
        self._set(number, self._note if callable(handler) else handler)
        before, self._handlers[number] = self._handlers[number], handler
        return before

    def _look_up(self, number: int) -> Any:
        return self._handlers.get(number, self._get(number))

    def _note(self, number: int, _: object) -> None:
        if self._handlers.get(number) is signal.default_int_handler:
            if self._is_first:
                raise KeyboardInterrupt
            die_of(number)
        self._due.append((LOADING, number))
        if self._is_first and number in ENDING:  # it has nothing to save, and its setup may hang
            _start_timer(lambda: self._handlers and os._exit(128 + number))


def _start_timer(action: Callable[[], object]) -> None:
    timer = threading.Timer(RECOVERY_S, action)
    timer.daemon = True
    timer.start()
