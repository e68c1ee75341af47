"""asyncio, and the controllers' `time`, on the simulated clock."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import Context
from types import SimpleNamespace

from benchmarks.simulated.library import substituted
from benchmarks.simulated.network import Network


class EventLoop(asyncio.BaseEventLoop):
    """It never runs by itself: its callbacks are among the network's events."""

    def __init__(self, network: Network, adopt: Callable[[Callable], Callable]) -> None:
        """`adopt` is given each callback that is no task's, and returns what to call instead."""
        super().__init__()
        self._network, self._tasks, self._adopt = network, set(), adopt

    def time(self) -> float:
        return self._network.now

    def call_at(self, when: float, callback: Callable, *args, context: Context | None = None):
        handle = asyncio.TimerHandle(when, callback, args, self, context)

        def run() -> None:
            if not handle.cancelled():
                handle._run()

        self._network.at(when, run if context is not None else self._adopt(run))
        return handle

    def call_soon(self, callback: Callable, *args, context: Context | None = None):
        return self.call_at(self.time(), callback, *args, context=context)

    def run_in_executor(self, executor: object, func: Callable, *args) -> asyncio.Future:
        future = self.create_future()
        future.set_result(func(*args))
        return future

    def call_exception_handler(self, context: dict) -> None:
        if "handle" in context:
            raise context["exception"]

    def start(self, errand: Coroutine) -> asyncio.Task:
        """If it fails, so does the simulation."""
        task = self.create_task(errand)
        self._tasks.add(task)
        task.add_done_callback(self._finish)
        return task

    def _finish(self, task: asyncio.Task) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.result()

    @contextmanager
    def running(self) -> Iterator[None]:
        clock = SimpleNamespace(monotonic=self.time, time=self.time)
        asyncio._set_running_loop(self)
        try:
            with substituted("timeweave.control", time, clock):
                try:
                    yield
                finally:
                    for task in asyncio.all_tasks(self):
                        task.cancel()
                    self._network.run(self.time(), lambda: not asyncio.all_tasks(self))
        finally:
            asyncio._set_running_loop(None)
            self.close()
