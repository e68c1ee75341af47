"""Shared memory that waits to be used again, since fresh memory costs a fault for each page.

What waits for long is given back to the system. If it is then missed, the next waits for longer.
"""

from __future__ import annotations

import contextlib
import os
import threading
import weakref
from collections import deque
from dataclasses import dataclass
from functools import cache
from time import monotonic, sleep
from typing import Generic, TypeVar

LEAST_WAIT_S, LONGEST_WAIT_S, SWEEP_S = 5.0, 120.0, 1.0

T = TypeVar("T")


@dataclass(eq=False, slots=True)
class _Spare(Generic[T]):
    memory: T
    length: int
    since_s: float


class Spares(Generic[T]):
    """It takes no lock, so that a finalizer may give to it."""

    def __init__(self, most: int) -> None:
        self._waiting: deque[_Spare[T]] = deque(maxlen=most)
        self._wait_s = LEAST_WAIT_S
        self._dropped: deque[tuple[int, float]] = deque(maxlen=most)  # lengths, and since when
        _swept().append(weakref.ref(self))

    def give(self, memory: T, length: int) -> None:
        self._waiting.append(_Spare(memory, length, monotonic()))

    def take(self, least: int, most: int) -> T | None:
        """The latest whose length is in this range."""
        for spare in reversed(self._waiting.copy()):
            if least <= spare.length <= most and self._claim(spare):
                return spare.memory
        for length, since_s in reversed(self._dropped.copy()):
            if least <= length <= most:
                if (needed_s := 2 * (monotonic() - since_s)) <= LONGEST_WAIT_S:
                    self._wait_s = max(self._wait_s, needed_s)
                break
        return None

    def sweep(self, now_s: float) -> None:
        for spare in self._waiting.copy():
            if now_s > spare.since_s + self._wait_s and self._claim(spare):
                self._dropped.append((spare.length, spare.since_s))

    def clear(self) -> None:
        self._waiting.clear()

    def _claim(self, spare: _Spare[T]) -> bool:
        try:
            self._waiting.remove(spare)
        except ValueError:
            return False
        return True


@cache
def _swept() -> list[weakref.ref[Spares]]:
    everyone: list[weakref.ref[Spares]] = []

    def sweep(reference: weakref.ref[Spares]) -> None:
        if spares := reference():
            spares.sweep(monotonic())
        else:
            everyone.remove(reference)

    def serve() -> None:
        while True:
            sleep(SWEEP_S)
            for reference in everyone.copy():
                sweep(reference)

    with contextlib.suppress(RuntimeError):
        threading.Thread(target=serve, name="timeweave-spares", daemon=True).start()
    return everyone


os.register_at_fork(after_in_child=_swept.cache_clear)
