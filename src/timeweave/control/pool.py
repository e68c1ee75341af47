"""Warm worker processes, each task under a limit of time and memory.

Loading the planner takes seconds, so one process, the nursery, does it once and forks the workers.
A new worker then takes milliseconds, and they all share the planner's memory.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import socket
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from timeweave.control import tasks
from timeweave.errors import InputError, TimeweaveError

log = logging.getLogger(__name__)

WORKER_COMMAND = (sys.executable, "-P", "-m", "timeweave.control.worker")
WATCH_EVERY_S = 0.1
MAX_IDLE_BYTES = 1 << 30  # a worker that has grown past this is not kept

T = TypeVar("T")


class TaskFailed(TimeweaveError):
    """The task raised, or passed a limit."""


class WorkerDied(TaskFailed):
    """Perhaps through no fault of its task."""

    def __init__(self) -> None:
        super().__init__("the planner process died")


@dataclass
class _Worker:
    nursery: socket.socket
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    pid: int = 0

    async def read_number(self) -> int:
        return tasks.NUMBER.unpack(await self._read(tasks.NUMBER.size))[0]

    async def perform(self, task: tasks.Task, limit_s: float, limit_bytes: int) -> tasks.Reply:
        exchange = asyncio.create_task(self._exchange(task))
        try:
            # Counting looks, not the clock, spares a solve whose whole machine was paused.
            for _ in range(round(limit_s / WATCH_EVERY_S) + 1):
                await asyncio.wait([exchange], timeout=WATCH_EVERY_S)
                if exchange.done():
                    return exchange.result()
                if self.resident_bytes() > limit_bytes:
                    raise TaskFailed(f"the planner passed its limit of {limit_bytes >> 20} MiB")
            raise TaskFailed(f"the planner passed its limit of {limit_s:g} s")
        finally:
            exchange.cancel()

    def end(self) -> None:
        """The nursery kills it: only a parent knows that a process id has not been reused."""
        self.writer.transport.abort()
        with contextlib.suppress(OSError):
            self.nursery.send(tasks.NUMBER.pack(self.pid))

    def resident_bytes(self) -> int:
        try:
            pages = Path(f"/proc/{self.pid}/statm").read_text().split()[1]
        except OSError:
            return 0
        return int(pages) * os.sysconf("SC_PAGE_SIZE")

    async def _exchange(self, task: tasks.Task) -> tasks.Reply:
        data = msgspec.msgpack.encode(task)
        self.writer.write(tasks.NUMBER.pack(len(data)) + data)
        return msgspec.msgpack.decode(await self._read(await self.read_number()), type=tasks.Reply)

    async def _read(self, count: int) -> bytes:
        try:
            return await self.reader.readexactly(count)
        except (asyncio.IncompleteReadError, OSError):
            raise WorkerDied from None


class Pool:
    """It starts any task at once; callers limit how many they run, to about `lanes`."""

    def __init__(
        self, lanes: int, memory_limit_bytes: int, command: Sequence[str] = WORKER_COMMAND
    ) -> None:
        self.lanes = max(lanes, 2)
        self._limit_bytes = memory_limit_bytes
        self._idle: list[_Worker] = []
        self._nursery: socket.socket
        self._warm = asyncio.Event()
        self._keeper = asyncio.create_task(self._keep_nursery(command))

    @property
    def warm(self) -> bool:
        return self._warm.is_set()

    async def run(self, task: tasks.Task, into: type[T], limit_s: float) -> T:
        """Raises InputError if the task is at fault, else TaskFailed."""
        worker = await self._acquire()
        try:
            reply = await worker.perform(task, limit_s, self._limit_bytes)
        except BaseException:
            worker.end()
            raise
        if len(self._idle) < self.lanes and worker.resident_bytes() < MAX_IDLE_BYTES:
            self._idle.append(worker)
        else:
            worker.end()
        if reply.error:
            raise (InputError if reply.bad_input else TaskFailed)(reply.error)
        return msgspec.msgpack.decode(reply.answer, type=into)

    async def close(self) -> None:
        self._keeper.cancel()
        await asyncio.wait([self._keeper])
        while self._idle:
            self._idle.pop().end()

    async def _acquire(self) -> _Worker:
        while self._idle:
            worker = self._idle.pop()
            if not worker.reader.at_eof():
                return worker
            worker.end()
        await self._warm.wait()
        nursery, (ours, theirs) = self._nursery, socket.socketpair()
        with theirs, contextlib.suppress(OSError):  # a dead nursery shows as a dead worker
            socket.send_fds(nursery, [tasks.NUMBER.pack(0)], [theirs.fileno()])
        worker = _Worker(nursery, *await asyncio.open_unix_connection(sock=ours, limit=1 << 22))
        try:
            worker.pid = await worker.read_number()
        except BaseException:
            worker.end()
            raise
        return worker

    async def _keep_nursery(self, command: Sequence[str]) -> None:
        while True:
            try:
                await self._run_nursery(command)
                log.error("the planner's nursery died")
            except OSError as error:
                log.error("the planner's nursery did not start", extra={"error": str(error)})
            await asyncio.sleep(0.5)

    async def _run_nursery(self, command: Sequence[str]) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # Workers are the parallelism; BLAS threads would spin against them, and forbid a fork.
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        with ours:
            with theirs:
                process = await asyncio.create_subprocess_exec(
                    *command, stdin=theirs.fileno(), stdout=sys.__stderr__, env=environment
                )
            try:
                ours.setblocking(False)
                if await asyncio.get_running_loop().sock_recv(ours, 1):
                    self._nursery = ours
                    self._warm.set()
                await process.wait()
            finally:
                self._warm.clear()
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
