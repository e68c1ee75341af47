"""Threads for work that blocks. None delays an exit, and the want of one ends no agent.

Work that waits for the controllers must not wait for other such work, so each piece gets a thread
of its own where the system has one. Otherwise it takes its turn on the few that are always kept.
"""

from __future__ import annotations

import _thread
import asyncio
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")

KEPT_THREADS = 4  # two long polls, a heartbeat, and one for all else


def start_thread(work: Callable[[], object]) -> bool:
    """False if there is none to be had. `Thread.start` hangs if its thread finds no memory."""
    try:
        _thread.start_new_thread(work, ())
    except (RuntimeError, MemoryError):
        return False
    return True


class Crew:
    def __init__(self) -> None:
        self._jobs: deque[tuple[Callable[[], Any], Future[Any]]] = deque()
        self._posted = threading.Condition()
        self._idle = 0

    def hire(self) -> None:
        """While threads are to be had."""
        for _ in range(KEPT_THREADS):
            start_thread(self._serve)

    def run(self, work: Callable[..., T], *arguments: object) -> asyncio.Future[T]:
        result: Future[T] = Future()
        result.set_running_or_notify_cancel()
        with self._posted:
            self._jobs.append((partial(work, *arguments), result))
            self._posted.notify()
            short = len(self._jobs) > self._idle
        if short:
            start_thread(self._serve)
        return asyncio.wrap_future(result)

    def _serve(self) -> None:
        while job := self._next_job():
            try:
                job[1].set_result(job[0]())
            except Exception as error:
                job[1].set_exception(error)
            del job  # it may hold a rank's buffers

    def _next_job(self) -> tuple[Callable[[], Any], Future[Any]] | None:
        with self._posted:
            if not self._jobs and self._idle >= KEPT_THREADS:
                return None
            self._idle += 1
            self._posted.wait_for(lambda: self._jobs)
            self._idle -= 1
            return self._jobs.popleft()


crew = Crew()
