"""Gives a worker, once, each signal that is sent to its supervisor.

A launcher knows only the supervisor's id. But Ctrl-C and Slurm signal all of a task's processes, so
the worker has that signal already. The template tells the two cases apart: it keeps these signals
blocked, and passes one on only if it was not sent the same one.
"""

from __future__ import annotations

import os
import signal
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from types import FrameType
from typing import NoReturn

RELAYED = frozenset(
    signal.Signals[f"SIG{name}"]
    for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "URG", "WINCH")
)
ENDING = signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM
IGNORED_BY_DEFAULT = signal.SIGURG, signal.SIGWINCH
SWEEP_S = 0.05  # in which a launcher that signals a task's processes one by one reaches them all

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


class Relay:
    """Handles the supervisor's signals.

    While there is no worker, as on a spare, a signal does what it did before `Job()`. If the
    program's handler returns, the next worker gets the signal too, and so sets the same flags.
    """

    def __init__(self, notices: Connection) -> None:
        self._notices, self._held = notices, set[int]()
        self._find_worker: Callable[[], int] = lambda: 0
        self._recent = [set[int](), set[int]()]  # sent in the steps that a resume would make again
        self._before = {int(it): signal.getsignal(it) for it in RELAYED}
        for number in RELAYED:
            signal.signal(number, self._handle)
        unblock()

    def follow(self, find_worker: Callable[[], int]) -> None:
        """Call it for each new worker. `find_worker` gives its id, or 0 once it has ended."""
        self._find_worker = find_worker
        while self._held:
            self._recent[-1].add(number := self._held.pop())
            os.kill(find_worker(), number)

    def note_commit(self) -> None:
        self._recent = [self._recent[-1], set()]

    def repeat(self) -> None:
        """Call it once a worker has been killed, which may have undone what a signal began.

        Otherwise a rank would outlive a SIGTERM that had ended one of its peers a moment sooner.
        """
        recent, self._recent = self._recent, [set(), set()]
        for number in set().union(*recent):
            if number in ENDING or callable(self._before[number]):
                self._act(number, None)

    def close(self) -> None:
        for number, handler in self._before.items():
            signal.signal(number, signal.SIG_DFL if handler is None else handler)
        self._notices.close()

    def _handle(self, number: int, frame: FrameType | None) -> None:
        worker = self._find_worker()
        with suppress(OSError):
            self._notices.send((number, worker))
        if worker:
            self._recent[-1].add(number)
        else:
            self._act(number, frame)

    def _act(self, number: int, frame: FrameType | None) -> None:
        if callable(handler := self._before[number]):
            handler(number, frame)
            self._held.add(number)
        elif handler != signal.SIG_IGN and number not in IGNORED_BY_DEFAULT:
            die_of(number)
