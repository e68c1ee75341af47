"""Writes that survive power loss."""

from __future__ import annotations

import fcntl
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from timeweave.errors import InputError

FILES_FOLDER = "blobs"
PARTIAL_SUFFIX = ".partial"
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


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> None:
    """Create a private folder, and its parents, for good."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(mode=0o700, exist_ok=True)
        sync_folder(folder.parent)


def write_durably(path: Path, data: bytes) -> None:
    """After a crash, `path` has all of `data` or what it had before. Only its owner may read it."""
    descriptor, partial = tempfile.mkstemp(PARTIAL_SUFFIX, dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        os.replace(partial, path)
    finally:
        Path(partial).unlink(missing_ok=True)
    sync_folder(path.parent)


@contextmanager
def exclusive(folder: Path) -> Iterator[None]:
    """Keep every other controller out of a data folder."""
    make_folder(folder)
    with (folder / "lock").open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"a running controller is using {folder}") from None
        yield
