"""Lets a process's idle subgroups resume a few at a time. No I/O.

Hundreds at once spend their time on Python's lock, and then on requests that time out. Every
process takes them in the order of their names, so ranks work on the same ones. But one may wait
long for a rank, so it makes room after a while: the later, the more of them are waiting so.
"""

from __future__ import annotations

import heapq
import threading
import time
from collections.abc import Callable

AT_ONCE = 8
HOLD_S, HOLD_EACH_S = 1.0, 0.2
MAX_EARLY = 16  # that go out of turn, as other ranks may be waiting to return from their last step


class Turns:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._wakes: dict[str, Callable[[], object]] = {}  # of those that have yet to resume
        self._first: list[str] = []
        self._early: set[str] = set()
        self._lingering: set[str] = set()  # idle ones that have made room

    def queue(self, name: str, wake: Callable[[], object], has_just_stepped: bool) -> None:
        with self._lock:
            self._wakes[name] = wake
            self._first = sorted((*self._first, name))[:AT_ONCE]
            if has_just_stepped and len(self._early) < MAX_EARLY:
                self._early.add(name)

    def is_due(self, name: str) -> bool:
        return name in self._first or name in self._early

    def note_wait(self, name: str, since_s: float, has_call: bool) -> None:
        """At each tick of one that is resuming."""
        due_s = since_s + HOLD_S + HOLD_EACH_S * len(self._lingering)
        if name in self._wakes and (has_call or time.monotonic() > due_s):
            self.leave(name)
            if not has_call:
                self._lingering.add(name)

    def leave(self, name: str) -> None:
        with self._lock:
            self._lingering.discard(name)
            self._wakes.pop(name, None)
            self._early.discard(name)
            before, self._first = self._first, heapq.nsmallest(AT_ONCE, self._wakes)
            wakes = [self._wakes[each] for each in self._first if each not in before]
        for wake in wakes:
            wake()
