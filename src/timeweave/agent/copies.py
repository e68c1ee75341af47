"""Threads that copy large buffers, which numpy does without the interpreter's lock."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait

import numpy as np

from timeweave.protocol.world import Moves

THREADS = 2


class Copies:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._threads = ThreadPoolExecutor(THREADS, "copy")
        self._jobs: dict[Future[None], tuple[object, Callable[[], None]]] = {}

    def start(self, owner: object, moves: Moves, done: Callable[[], None]) -> None:
        job = self._threads.submit(_copy, moves)
        self._jobs[job] = owner, done
        job.add_done_callback(lambda job: self._loop.call_soon_threadsafe(self._finish, job))

    def release(self, owner: object) -> None:
        """Drop an owner's copies. Returns once none of them is under way."""
        if jobs := [job for job, entry in self._jobs.items() if entry[0] is owner]:
            wait([job for job in jobs if not job.cancel()])
            for job in jobs:
                del self._jobs[job]

    def _finish(self, job: Future[None]) -> None:
        if entry := self._jobs.pop(job, None):
            job.result()
            entry[1]()


def _copy(moves: Moves) -> None:
    for target, source in moves:
        np.frombuffer(target, np.uint8)[:] = np.frombuffer(source, np.uint8)
