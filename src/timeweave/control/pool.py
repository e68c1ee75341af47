"""Warm worker processes, each task under a limit of time and memory."""

from __future__ import annotations

import asyncio
import contextlib
import heapq
import itertools
import logging
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from timeweave.control import tasks
from timeweave.errors import InputError, TimeweaveError

log = logging.getLogger(__name__)

WORKER_COMMAND = (sys.executable, "-P", "-m", "timeweave.control.worker")
KEPT_WARM = 2
WATCH_EVERY_S = 0.1
START_LIMIT_S = 900.0  # the very first start compiles the planner

T = TypeVar("T")


class TaskFailed(TimeweaveError):
    """The task raised, or passed a limit."""


class WorkerDied(TaskFailed):
    """Perhaps through no fault of its task."""


class _Worker:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process

    async def receive(self) -> tasks.Reply:
        assert self.process.stdout
        try:
            header = await self.process.stdout.readexactly(tasks.LENGTH.size)
            data = await self.process.stdout.readexactly(*tasks.LENGTH.unpack(header))
        except asyncio.IncompleteReadError:
            raise WorkerDied("the planner process died") from None
        return msgspec.msgpack.decode(data, type=tasks.Reply)

    async def perform(self, task: tasks.Task, limit_s: float, limit_bytes: int) -> tasks.Reply:
        assert self.process.stdin
        data = msgspec.msgpack.encode(task)
        self.process.stdin.write(tasks.LENGTH.pack(len(data)) + data)
        reply = asyncio.create_task(self.receive())
        # Counting looks, not the clock, spares a solve whose whole machine was paused.
        try:
            for _ in range(round(limit_s / WATCH_EVERY_S) + 1):
                await asyncio.wait([reply], timeout=WATCH_EVERY_S)
                if reply.done():
                    return reply.result()
                if self._resident_bytes() > limit_bytes:
                    raise TaskFailed(f"the planner passed its limit of {limit_bytes >> 20} MiB")
            raise TaskFailed(f"the planner passed its limit of {limit_s:g} s")
        finally:
            reply.cancel()

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()

    def _resident_bytes(self) -> int:
        try:
            pages = Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]
        except OSError:
            return 0
        return int(pages) * os.sysconf("SC_PAGE_SIZE")


class Pool:
    """It grows with the load, and keeps one idle worker ahead of it, since a start takes seconds.

    There is one more worker than there are `lanes` for solves, so that slices never wait for one.
    """

    def __init__(
        self, lanes: int, memory_limit_bytes: int, command: Sequence[str] = WORKER_COMMAND
    ) -> None:
        self.lanes = max(lanes, 2)
        self.warm = False
        self._limit_bytes, self._command = memory_limit_bytes, command
        self._lives: set[asyncio.Task[None]] = set()
        self._starting = 0
        self._closed = False
        self._idle: list[_Worker] = []
        self._waiters: list[tuple[int, int, asyncio.Future[_Worker]]] = []
        self._arrivals = itertools.count()
        self._grow()

    @property
    def size(self) -> int:
        return len(self._lives) - self._starting

    async def run(self, task: tasks.Task, into: type[T], limit_s: float, priority: int = -1) -> T:
        """Lower priorities go first. Raises InputError if the task is at fault, else TaskFailed."""
        worker = await self._acquire(priority)
        try:
            reply = await worker.perform(task, limit_s, self._limit_bytes)
        except BaseException:
            worker.kill()
            raise
        self._release(worker)
        if reply.error:
            raise (InputError if reply.bad_input else TaskFailed)(reply.error)
        return msgspec.msgpack.decode(reply.answer, type=into)

    async def close(self) -> None:
        self._closed = True
        for life in self._lives:
            life.cancel()
        await asyncio.gather(*self._lives, return_exceptions=True)

    async def _acquire(self, priority: int) -> _Worker:
        if self._idle:
            worker = self._idle.pop()
            self._grow()
            return worker
        waiter: asyncio.Future[_Worker] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, next(self._arrivals), waiter))
        self._grow()
        try:
            return await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release(waiter.result())
            raise

    def _release(self, worker: _Worker) -> None:
        while self._waiters:
            waiter = heapq.heappop(self._waiters)[-1]
            if not waiter.done():
                waiter.set_result(worker)
                return
        self._idle.append(worker)

    def _grow(self) -> None:
        # The first worker starts alone, so that the others find its compiled kernels on disk.
        most = 0 if self._closed else self.lanes + 1 if self.warm else 1
        while len(self._lives) < most and (
            len(self._lives) < KEPT_WARM or len(self._idle) + self._starting <= len(self._waiters)
        ):
            self._starting += 1
            life = asyncio.create_task(self._live())
            self._lives.add(life)
            life.add_done_callback(self._replace)

    def _replace(self, life: asyncio.Task[None]) -> None:
        self._lives.discard(life)
        self._grow()

    async def _live(self) -> None:
        """One worker's whole life."""
        worker = None
        try:
            try:
                process = await asyncio.create_subprocess_exec(
                    *self._command,
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                    limit=1 << 22,
                    # Workers are the parallelism; BLAS threads on top would spin against them.
                    env={"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", **os.environ},
                )
                worker = _Worker(process)
                await asyncio.wait_for(worker.receive(), START_LIMIT_S)
            except (OSError, WorkerDied) as error:
                log.error("a planner process did not start", extra={"error": str(error)})
                await asyncio.sleep(1)
                return
            finally:
                self._starting -= 1
            self.warm = True
            self._release(worker)
            self._grow()
            await process.wait()
        finally:
            if worker:
                if worker in self._idle:
                    self._idle.remove(worker)
                worker.kill()
                await worker.process.wait()
