"""A controller's data folder: who may use it, and whether its disk answers."""

from __future__ import annotations

import asyncio
import fcntl
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from timeweave.errors import InputError, Unavailable
from timeweave.remote.durable import make_folder, sync_tree

T = TypeVar("T")

HUNG = "its disk does not answer"
LOOK_S = 0.1
STORE_FILE, FILES_FOLDER = "store.sqlite", "blobs"
ETCD_FOLDER = "etcd"
STALL_S = 5.0
SLOWEST_BYTES_PER_S = 2e6  # of a disk, or of the way to another controller's


class Watchdog:
    """Tells whether a disk hangs, from the calls on it that threads are waiting in."""

    def __init__(self) -> None:
        self._due_s: dict[object, float] = {}

    @property
    def stalled(self) -> bool:
        return time.monotonic() > min(self._due_s.copy().values(), default=float("inf"))

    @contextmanager
    def timing(self, size_bytes: int = 0) -> Iterator[None]:
        call = object()
        self._due_s[call] = time.monotonic() + STALL_S + size_bytes / SLOWEST_BYTES_PER_S
        try:
            yield
        finally:
            del self._due_s[call]

    async def run(self, work: Callable[[], T], thread: Executor | None = None) -> T:
        """Nobody waits for a disk that hangs, and no further thread is lost to it."""
        if not self.stalled:
            call = asyncio.get_running_loop().run_in_executor(thread, work)
            try:
                while not (call.done() or self.stalled):
                    await asyncio.wait([call], timeout=LOOK_S)
                if call.done():
                    return call.result()
            finally:
                call.cancel()
        raise Unavailable(HUNG)


@contextmanager
def exclusive(folder: Path) -> Iterator[None]:
    """Keep every other controller out of a data folder, and make what is in it durable."""
    make_folder(folder)
    with (folder / "lock").open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"a running controller is using {folder}") from None
        sync_tree(folder)
        yield
