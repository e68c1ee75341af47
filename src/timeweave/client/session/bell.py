"""Waiting for another thread, in ways that survive Ctrl-C at any bytecode.

`threading.Condition`, and so `Event` and `Future`, take their lock in Python code. An exception
there leaves it held, and the thread that would have woken the waiter hangs.
"""

from __future__ import annotations

import _thread
import contextlib
import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Generic, TypeVar

T = TypeVar("T")

LONGEST_WAIT_S = 1e9  # a queue refuses one of over about 9e9 s


class Bell:
    """Change the state, then `ring`."""

    def __init__(self) -> None:
        self.waiters: dict[SimpleQueue[None], None] = {}

    def ring(self) -> None:
        for waiter in tuple(self.waiters):
            waiter.put(None)

    def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Whether the condition came to hold in time."""
        waiter: SimpleQueue[None] = SimpleQueue()
        due_s = None if timeout_s is None else time.monotonic() + min(timeout_s, LONGEST_WAIT_S)
        try:
            self.waiters[waiter] = None
            with contextlib.suppress(Empty):
                while not condition():
                    waiter.get(timeout=due_s and max(due_s - time.monotonic(), 0))
        finally:
            self.waiters.pop(waiter, None)
        return bool(condition())


class Shielded(Generic[T]):
    """Work that is done once and whole, on a thread where no signal's handler runs."""

    def __init__(self, work: Callable[[], T]) -> None:
        self._work, self._taken, self._bell = work, threading.Lock(), Bell()
        self._outcome: list[T] = []
        self.error: Exception | None = None

    def result(self) -> T:
        """It may be interrupted, and called again."""
        _thread.start_new_thread(self._run, ())
        self._bell.until(lambda: self._outcome or self.error)
        if self.error:
            raise self.error
        return self._outcome[0]

    def _run(self) -> None:
        if self._taken.acquire(blocking=False):
            try:
                self._outcome.append(self._work())
            except Exception as error:
                self.error = error
            self._bell.ring()
