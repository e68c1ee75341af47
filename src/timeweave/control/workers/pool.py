"""Warm worker processes, each task under a limit of time and memory.

Loading the planner takes seconds, so one process, the nursery, does it once and forks the workers.
A new worker then takes milliseconds, and they all share the planner's memory.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import os
import socket
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from timeweave.control.lifetimes import stop
from timeweave.control.workers import tasks
from timeweave.errors import InputError, TimeweaveError

log = logging.getLogger(__name__)

WORKER_COMMAND = (sys.executable, "-P", "-m", "timeweave.control.workers.worker")
WATCH_EVERY_S = 0.1
TAKE_UP_LIMIT_S = 15.0  # a fork takes milliseconds, so a nursery that needs this long is stuck
FROZEN_S = 10.0  # for which a worker may be stopped and get no processor time
PREPARE_LIMIT_S = 30.0
LOOK_EVERY_TASKS = 16  # at the memory of a worker whose tasks are all too short to be watched
DEATHS_ALLOWED = 2  # of workers that had taken the task up
FALSE_STARTS_ALLOWED = 3  # besides one for each idle worker
FAILED_STARTS_ALLOWED = 2  # of the nursery in a row, before it is said that it cannot start
MAX_IDLE_BYTES = 1 << 30  # a worker that has grown past this is not kept

T = TypeVar("T")


class TaskFailed(TimeweaveError):
    """The task raised, or passed a limit."""


class OverLimit(TaskFailed):
    """It needed more time or memory than a task may have."""


class NoWorker(TaskFailed):
    """Perhaps through no fault of the task, so a later try may succeed."""


class _WorkerDied(NoWorker):
    def __init__(self) -> None:
        super().__init__("the planner process died")


class _NotTakenUp(NoWorker):
    """The worker or its nursery was dead before the task came, or is stuck."""

    def __init__(self) -> None:
        super().__init__("no planner process took the task up")


@dataclass
class _Worker:
    nursery: socket.socket
    name: bytes
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    pid: int = 0  # known once it has taken its latest task up
    tasks_done: int = 0
    seen_bytes: int = 0  # resident, at the last look

    async def perform(self, request: bytes, limit_s: float, limit_bytes: int) -> tasks.Reply:
        known, self.pid = self.pid, 0
        exchange = asyncio.create_task(self._exchange(request))
        waited_s = worked_s = frozen_s = 0.0
        ticks: int | None = None
        try:
            # Counting looks, not the clock, spares a solve whose whole machine was paused.
            while not (await asyncio.wait([exchange], timeout=WATCH_EVERY_S))[0]:
                before, ticks = ticks, _ticks_if_stopped(self.pid or known)
                frozen_s = (frozen_s + WATCH_EVERY_S) * (ticks is not None and ticks == before)
                if frozen_s > FROZEN_S:
                    raise _WorkerDied if self.pid else _NotTakenUp
                if not self.pid:
                    if (waited_s := waited_s + WATCH_EVERY_S) > TAKE_UP_LIMIT_S:
                        raise _NotTakenUp
                elif self.resident_bytes() > limit_bytes:
                    raise OverLimit(f"the planner passed its limit of {limit_bytes >> 20} MiB")
                elif (worked_s := worked_s + WATCH_EVERY_S) > limit_s:
                    raise OverLimit(f"the planner passed its limit of {limit_s:g} s")
            self.tasks_done += 1
            if worked_s or self.tasks_done % LOOK_EVERY_TASKS == 0:
                self.seen_bytes = self.resident_bytes()
            return exchange.result()
        finally:
            exchange.cancel()

    def end(self) -> None:
        """The nursery kills it: only a parent knows that a process id has not been reused."""
        self.writer.transport.abort()
        with contextlib.suppress(OSError):
            self.nursery.send(self.name)

    def resident_bytes(self) -> int:
        try:
            pages = Path(f"/proc/{self.pid}/statm").read_text().split()[1]
        except OSError:
            return 0
        return int(pages) * os.sysconf("SC_PAGE_SIZE")

    async def _exchange(self, request: bytes) -> tasks.Reply:
        self.writer.write(tasks.NUMBER.pack(len(request)) + request)
        try:
            self.pid = await self._read_number()
            reply = await self.reader.readexactly(await self._read_number())
        except (asyncio.IncompleteReadError, OSError):
            raise (_WorkerDied if self.pid else _NotTakenUp) from None
        return msgspec.msgpack.decode(reply, type=tasks.Reply)

    async def _read_number(self) -> int:
        return tasks.NUMBER.unpack(await self.reader.readexactly(tasks.NUMBER.size))[0]


def _ticks_if_stopped(pid: int) -> int | None:
    """Its processor time. One that is throttled is nearly always stopped too, but gains some."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return int(fields[11]) + int(fields[12]) if fields[0] in "Tt" else None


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
        self._unfit = asyncio.Event()  # the nursery has ended, or should be ended
        self._names = itertools.count()
        self._starts = 0  # of the nursery since it was last warm, with the one under way
        self._keeper = asyncio.create_task(self._keep_nursery(command))

    @property
    def warm(self) -> bool:
        return self._warm.is_set()

    @property
    def cannot_start(self) -> bool:
        """It goes on trying all the same."""
        return self._starts - 1 > FAILED_STARTS_ALLOWED

    async def run(self, task: tasks.Task, into: type[T], limit_s: float) -> T:
        """Raises InputError if the task is at fault, else TaskFailed."""
        request, deaths, false_starts = msgspec.msgpack.encode(task), 0, 0
        reusable = not (isinstance(task, tasks.Solve) and task.idle)
        while True:
            try:
                reply = await self._try(request, limit_s, reusable)
                break
            except _WorkerDied:
                if (deaths := deaths + 1) > DEATHS_ALLOWED:
                    raise
            except _NotTakenUp:
                if (false_starts := false_starts + 1) > 2 * self.lanes + FALSE_STARTS_ALLOWED:
                    raise
        if reply.error:
            raise (InputError if reply.bad_input else TaskFailed)(reply.error)
        return msgspec.msgpack.decode(reply.answer, type=into)

    async def prepare(self, task: tasks.Prepare) -> None:
        """Have a worker ready for each lane. A failure here would show again in a real task."""
        request = msgspec.msgpack.encode(task)
        tries = (self._try(request, PREPARE_LIMIT_S, reusable=True) for _ in range(self.lanes))
        await asyncio.gather(*tries, return_exceptions=True)
        self._idle.sort(key=lambda it: it.tasks_done)  # the next task gets the fullest caches

    async def close(self) -> None:
        await stop(self._keeper)

    async def _try(self, request: bytes, limit_s: float, reusable: bool) -> tasks.Reply:
        while self._idle and _ticks_if_stopped(self._idle[-1].pid) is not None:
            self._idle.pop().end()  # a fork costs less than finding out whether it will wake
        new = not (reusable and self._idle)
        worker = await self._fork() if new else self._idle.pop()
        try:
            reply = await worker.perform(request, limit_s, self._limit_bytes)
        except BaseException as error:
            worker.end()
            if new and isinstance(error, _NotTakenUp) and worker.nursery is self._nursery:
                self._warm.clear()  # before its exit is noticed, which may take a while
                self._unfit.set()
            raise
        if reusable and len(self._idle) < 2 * self.lanes and worker.seen_bytes < MAX_IDLE_BYTES:
            self._idle.append(worker)
        else:
            worker.end()
        return reply

    async def _fork(self) -> _Worker:
        ours, theirs = socket.socketpair()
        with theirs:
            reader, writer = await asyncio.open_unix_connection(sock=ours, limit=1 << 22)
            try:
                await self._warm.wait()
            except BaseException:
                writer.transport.abort()
                raise
            name = tasks.NUMBER.pack(next(self._names))
            with contextlib.suppress(OSError):  # a dead nursery shows as a dead worker
                socket.send_fds(self._nursery, [name], [theirs.fileno()])
        return _Worker(self._nursery, name, reader, writer)

    async def _keep_nursery(self, command: Sequence[str]) -> None:
        while True:
            self._starts += 1
            try:
                await self._run_nursery(command)
                log.error("the planner's nursery died")
            except OSError as error:
                log.error("the planner's nursery did not start", extra={"error": str(error)})
            await asyncio.sleep(0.5)

    async def _run_nursery(self, command: Sequence[str]) -> None:
        began_s = time.monotonic()
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # Workers are the parallelism; BLAS threads would spin against them, and forbid a fork.
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        environment["MALLOC_ARENA_MAX"] = "1"  # or each passing thread keeps what it has freed
        with ours:
            with theirs:
                process = await asyncio.create_subprocess_exec(
                    *command, stdin=theirs.fileno(), stdout=sys.__stderr__, env=environment
                )
            unfit = asyncio.Event()
            exited = asyncio.create_task(process.wait())
            exited.add_done_callback(lambda _: unfit.set())
            try:
                ours.setblocking(False)
                if await asyncio.get_running_loop().sock_recv(ours, 1):
                    self._nursery, self._unfit, self._starts = ours, unfit, 0
                    self._warm.set()
                    log.info(
                        "planner ready", extra={"took_s": round(time.monotonic() - began_s, 1)}
                    )
                await unfit.wait()
            finally:
                self._warm.clear()
                while self._idle:
                    self._idle.pop().end()
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await exited
