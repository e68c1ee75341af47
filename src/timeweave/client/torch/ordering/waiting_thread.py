"""One thread for any number of waits. It runs only while there are some."""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from queue import Empty, SimpleQueue

POLL_S = 0.25

Wake = Callable[[], object]


class Usher:
    """A job is a generator that yields where it would block. It goes on when woken, or polled."""

    def __init__(self) -> None:
        self._jobs: dict[object, Iterator[object]] = {}
        self._woken: SimpleQueue[object] = SimpleQueue()
        self._running = threading.Lock()

    def add(self, job: Callable[[Wake], Iterator[object]]) -> None:
        wake = partial(self._woken.put, key := object())
        try:
            self._jobs[key] = job(wake)
            wake()
            if not self._running.locked():
                threading.Thread(target=self._run, name="timeweave-torch", daemon=True).start()
        except BaseException:
            self._jobs.pop(key, None)
            raise

    def _run(self) -> None:
        while self._jobs and self._running.acquire(blocking=False):
            try:
                while self._jobs:
                    self._serve_until(time.monotonic() + POLL_S)
                    for key in self._jobs.copy():
                        self._advance(key)
            finally:
                self._running.release()

    def _serve_until(self, due_s: float) -> None:
        with contextlib.suppress(Empty):
            while self._jobs and (left_s := due_s - time.monotonic()) > 0:
                self._advance(self._woken.get(timeout=left_s))

    def _advance(self, key: object) -> None:
        if (job := self._jobs.get(key)) and next(job, key) is key:
            self._jobs.pop(key, None)
