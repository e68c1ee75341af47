"""One disk's copies of the store's files, and fetching those that it lacks."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import os
import re
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Protocol, TypeVar

from timeweave.control.storage.disk import Watchdog
from timeweave.errors import InputError, Unavailable
from timeweave.model.schedule_file import version_of
from timeweave.remote.durable import PARTIAL_SUFFIX, make_folder, write_durably

T = TypeVar("T")

_NAME = re.compile(r"[0-9a-f]{8,128}")
_HASHED_AT_ONCE_BYTES = 256 << 10
_COPIES_AT_ONCE = 8
_ASK_ANOTHER_AFTER_S = 0.5
_RETRY_S = 0.1
_RECHECK_AFTER_S = 3600.0  # how long a copy's last good hash is trusted without a reader


class NoSuchBlob(InputError):
    """No such file was ever stored, or it has been deleted."""


class Lost(Unavailable):
    """Every working controller, and so a majority, has said that it has no sound copy."""


async def name_of(data: bytes) -> str:
    """A small file is hashed in less time than a thread takes to wake."""
    if len(data) < _HASHED_AT_ONCE_BYTES:
        return version_of(data)
    return await asyncio.to_thread(version_of, data)


class Disk(Protocol):
    """One controller's copies. Both methods may raise Unavailable."""

    async def write(self, name: str, data: bytes) -> None: ...

    async def read(self, name: str) -> bytes | None: ...


class LocalDisk:
    def __init__(
        self, folder: Path, watchdog: Watchdog | None = None, reserve: Callable[[], int] = int
    ) -> None:
        """`reserve` gives the bytes that its files must leave free on the disk."""
        self._reserve = reserve
        make_folder(folder)
        for partial in folder.glob(f"*{PARTIAL_SUFFIX}"):
            partial.unlink()
        self._folder, self._watchdog = folder, watchdog or Watchdog()
        self._lock = threading.Lock()  # orders a sweep against the files that it must spare
        self._wanted_s: dict[str, float] = {}
        self._checked_s: dict[str, float] = {}
        self._writing: dict[str, asyncio.Task[None]] = {}

    async def write(self, name: str, data: bytes) -> None:
        self._writing[name] = write = asyncio.create_task(self._run(self._write, name, data))
        try:
            await write
        except OSError as error:
            raise Unavailable(f"cannot write to {self._folder}: {error.strerror}") from error
        finally:
            self._writing.pop(name, None)

    async def read(self, name: str) -> bytes | None:
        """The file, or None if it is missing or damaged."""
        return await self._run(self._read, name)

    async def lacking(self, names: Sequence[str]) -> list[str]:
        """Those that are missing, or that fail a hash check which has come due.

        The others are safe from any sweep whose list was asked for earlier.
        """
        if writes := [self._writing[name] for name in names if name in self._writing]:
            await asyncio.wait(writes)
        return await asyncio.to_thread(self._lacking, names)

    def sweep(self, keep: set[str], listed_s: float) -> None:
        """Delete the files not in `keep`, but for those wanted since that list was asked for."""
        for name in filter(_NAME.fullmatch, self._present() - keep):
            with self._lock:
                if self._wanted_s.get(name, 0.0) < listed_s:
                    self._path(name).unlink(missing_ok=True)
                    self._wanted_s.pop(name, None)
                    self._checked_s.pop(name, None)

    async def _run(self, work: Callable[..., T], *arguments: object) -> T:
        return await self._watchdog.run(lambda: work(*arguments))

    def _present(self) -> set[str]:
        with self._watchdog.timing(), contextlib.suppress(FileNotFoundError):
            return set(os.listdir(self._folder))
        return set()

    def _lacking(self, names: Sequence[str]) -> list[str]:
        now_s = time.monotonic()
        with self._lock:
            self._wanted_s.update(dict.fromkeys(names, now_s))
        if len(names) > _COPIES_AT_ONCE:
            present = self._present()
        else:  # a commit's few, for which a listing would cost more
            present = {name for name in names if os.path.exists(self._path(name))}
        due_s = now_s - _RECHECK_AFTER_S
        doubted = (n for n in names if n not in present or self._checked_s.get(n, due_s) <= due_s)
        return [name for name in doubted if self._read(name) is None]

    def _path(self, name: str) -> Path:
        if not _NAME.fullmatch(name):
            raise NoSuchBlob(f"{name!r} is not a version")
        return self._folder / name

    def _write(self, name: str, data: bytes) -> None:
        if version_of(data) != name:
            raise Unavailable(f"file {name} was damaged on its way")
        with self._lock:
            self._wanted_s[name] = time.monotonic()
        with self._watchdog.timing(len(data)):
            make_folder(self._folder)
            if (kept := self._reserve()) and shutil.disk_usage(self._folder).free < kept + len(
                data
            ):
                raise OSError(errno.ENOSPC, "No space left, beyond what a restart needs")
            write_durably(self._path(name), data)
        self._checked_s[name] = time.monotonic()

    def _read(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError):
            with self._watchdog.timing():
                size_bytes = self._path(name).stat().st_size
            with self._watchdog.timing(size_bytes):
                data = self._path(name).read_bytes()
            if version_of(data) == name:
                self._checked_s[name] = time.monotonic()
                return data
        self._checked_s.pop(name, None)
        return None


class Fetcher:
    def __init__(
        self,
        local: LocalDisk,
        peers: Sequence[Disk],
        works: Callable[[Disk], bool] = lambda peer: True,
    ) -> None:
        self._local, self._peers, self._works = local, list(peers), works

    async def restore(self, names: Sequence[str]) -> dict[str, Unavailable]:
        """Fetch those that this disk lacks. Returns why, for each that no peer gave.

        Raises Unavailable if this disk refuses one.
        """
        failures: dict[str, Unavailable] = {}

        async def restore_some(lacking: Iterator[str]) -> None:
            for name in lacking:
                try:
                    data = await self.fetch(name)
                except Unavailable as error:
                    failures[name] = error
                else:
                    await self._local.write(name, data)

        if names and (lacking := await self._local.lacking(names)):
            shared = iter(lacking)
            copiers = [asyncio.create_task(restore_some(shared)) for _ in range(_COPIES_AT_ONCE)]
            try:
                await asyncio.gather(*copiers)
            finally:
                for copier in copiers:
                    copier.cancel()
        return failures

    async def insist(self, names: Iterable[str]) -> set[str]:
        """Go on until this disk has them all, but for the lost ones, which are returned."""
        wanted, lost = list(names), set[str]()
        while True:
            failures = await self.restore(wanted)
            lost.update(name for name, error in failures.items() if isinstance(error, Lost))
            if not (wanted := list(failures.keys() - lost)):
                return lost
            await asyncio.sleep(_RETRY_S)

    async def fetch(self, name: str) -> bytes:
        """The first good copy. The next peer is asked as soon as one fails or is slow."""
        unasked = list(filter(self._works, self._peers))
        certain = len(unasked) >= len(self._peers) // 2
        reads: dict[asyncio.Task[bytes | None], Disk] = {}
        try:
            while unasked or reads:
                if unasked:
                    peer = unasked.pop(0)
                    reads[asyncio.create_task(peer.read(name))] = peer
                done, _ = await asyncio.wait(
                    reads, timeout=_ASK_ANOTHER_AFTER_S, return_when=asyncio.FIRST_COMPLETED
                )
                for read in done:
                    peer = reads.pop(read)
                    try:
                        data = read.result()
                    except Unavailable:
                        certain = False
                        continue
                    if data is not None and await name_of(data) == name:
                        self._peers.sort(key=lambda other: other is not peer)  # ask it first next
                        return data
        finally:
            for read in reads:
                if not read.cancel():
                    read.exception()
        kind = Lost if certain else Unavailable
        raise kind(f"no controller within reach has an undamaged copy of version {name}")
