"""A lone controller's store, or one controller's copy of a replicated store.

The records are checked as they are read from the disk, once, and all answers come from memory. So
a disk that rots or hangs under a running controller changes no answer, and is written anew.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import msgspec

from timeweave.control.storage import aside
from timeweave.control.storage.disk import HUNG, Watchdog
from timeweave.control.storage.lineage import (
    LINEAGE_KEY,
    OVERRULED_KEY,
    PENDING_FOR_S,
    PENDING_KEY,
    RESTORED_KEY,
    Copy,
    Lineage,
    Position,
    Restoration,
)
from timeweave.control.storage.sealed_file import (
    ClosedMark,
    Contents,
    DamagedStore,
    Head,
    HighWater,
    SealedFile,
    digest_of,
)
from timeweave.control.storage.store import ABSENT, BLOB_PREFIX, Entry, Store, StoreStatus
from timeweave.errors import TimeweaveError, Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")

CHECK_EVERY_S = 300.0  # so that disks which rot one after the other never make a majority


class SqliteStore(Store):
    """One thread makes every change, which orders them and keeps fsync off the event loop."""

    def __init__(self, path: Path | str, has_peers: bool = False) -> None:
        """With peers to refill it, a damaged file counts as empty. Otherwise DamagedStore."""
        super().__init__()
        self.watchdog = Watchdog()
        self._file, self._on_disk = SealedFile(path), path != ":memory:"
        self._data = self._file.path.parent
        self._high_water = HighWater(self._file.path)
        self._closed = ClosedMark(self._file.path)
        self._alone = self._on_disk and not has_peers  # to peers, an earlier state is an old disk
        self._lock = threading.Lock()  # over the contents, which are changed only by the thread
        self._contents = Contents()
        self._damaged = self._unwritten = False  # the file is still to be set aside; to be filled
        try:
            if self._on_disk:
                self._closed.take()
            self._contents = self._file.read()
            if self._alone and self.latest < self._high_water.read():
                raise DamagedStore(f"the controller's store {path} has lost its latest commits")
        except OSError as error:
            raise TimeweaveError(f"cannot open the controller's store {error}") from error
        except DamagedStore as error:
            self._file.close()
            if not has_peers:
                raise DamagedStore(f"{error}. Restore a backup") from error
            self._note_damage(error)
        self._orphans = aside.files_in(self._data) if self._on_disk and not self.latest else set()
        if self._orphans and not has_peers:
            self._file.close()
            raise DamagedStore(
                f"the controller's store {path} is empty, but it has schedules: restore a "
                f"backup, or empty {self._data} to start afresh"
            )
        self._announce(self.latest, None)
        self._thread = ThreadPoolExecutor(1, "store")

    def close(self) -> None:
        """What a controller leaves when it stops in order is a backup, so it is checked."""
        self._thread.shutdown()
        with contextlib.suppress(OSError, DamagedStore):
            self._check()
        self._file.close()
        if self._alone:
            self._high_water.remove()
        if self._on_disk:
            self._closed.put()

    async def get(self, key: str) -> Entry | None:
        with self._lock:
            return self._contents.entries.get(key)

    async def scan(self, prefix: str) -> list[Entry]:
        with self._lock:
            entries = self._contents.entries
            return [entries[key] for key in sorted(k for k in entries if k.startswith(prefix))]

    async def revision(self) -> int:
        return self.latest

    async def status(self) -> StoreStatus:
        if self.watchdog.stalled:
            return StoreStatus(False, None, HUNG)
        return StoreStatus(ready=True, leader=0)

    @property
    def latest(self) -> int:
        """The last revision that is on this disk."""
        with self._lock:
            return self._contents.head.revision

    def value(self, key: str) -> bytes | None:
        with self._lock:
            entry = self._contents.entries.get(key)
        return entry.value if entry else None

    def describe(self) -> Copy:
        with self._lock:
            head, lineage = self._contents.head, self._contents.entries.get(LINEAGE_KEY)
            unproven = [] if lineage else list(self._contents.entries.values())
        position = Position.of(lineage.value if lineage else None, head.revision)
        pending, restored = self.value(PENDING_KEY) or b"", self._record(RESTORED_KEY, Restoration)
        return Copy(
            position,
            Position.of(head.promise, 0).lineage,
            head.digest,
            self._damaged and not head.revision,
            bool(self._orphans),
            frozenset((entry.revision, digest_of([entry])) for entry in unproven),
            pending,
            self._record(OVERRULED_KEY, tuple[str, ...]),
            bool(pending) and abs(time.time() - restored.made_at) > PENDING_FOR_S,
            restored.replaced,
        )

    def _record(self, key: str, kind: type[T]) -> T:
        value = self.value(key)
        return msgspec.msgpack.decode(value, type=kind) if value else kind()

    async def copy(self, revision: int, entries: list[Entry], deleted: list[str] | None) -> None:
        """Follow another store to `revision`. With no `deleted`, `entries` replace everything."""
        loop = asyncio.get_running_loop()

        def follow() -> None:
            if deleted is None and self._on_disk:
                self._keep_what_would_be_lost(revision, entries)
            self._apply(loop, revision, entries, deleted)

        await self._run(follow)

    async def promise(self, lineage: Lineage) -> None:
        """Record which era is about to begin, until the next commit."""
        promise = msgspec.msgpack.encode(lineage)
        await self._run(lambda: self._write(replace(self._contents.head, promise=promise), [], []))

    async def keep_checked(self) -> None:
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            with contextlib.suppress(Unavailable):
                await self._run(self._check)

    async def _commit(self, changes: Mapping[str, bytes | None], expect: Mapping[str, int]) -> bool:
        loop = asyncio.get_running_loop()

        def commit() -> bool:
            for key, revision in expect.items():
                entry = self._contents.entries.get(key)
                if (entry.revision if entry else ABSENT) != revision:
                    return False
            if changes:
                revision = self.latest + 1
                entries = [Entry(k, v, revision) for k, v in changes.items() if v is not None]
                self._apply(loop, revision, entries, [k for k, v in changes.items() if v is None])
            return True

        return await self._run(commit)

    def _apply(
        self,
        loop: asyncio.AbstractEventLoop,
        revision: int,
        entries: list[Entry],
        deleted: list[str] | None,
    ) -> None:
        old, digest = self._contents.entries, digest_of(entries)
        keys = None if deleted is None else [*deleted, *(entry.key for entry in entries)]
        if keys is not None:
            digest ^= self._contents.head.digest ^ digest_of(old[k] for k in keys if k in old)
        self._write(Head(revision, digest), entries, deleted)
        # From this thread, so that waiters hear even if the caller has been cancelled.
        loop.call_soon_threadsafe(self._announce, revision, keys)

    def _write(self, head: Head, entries: Sequence[Entry], deleted: Sequence[str] | None) -> None:
        with self.watchdog.timing(sum(len(entry.value) for entry in entries)):
            try:
                self._mend()
                self._file.write(self._contents.head, head, entries, deleted)
            except DamagedStore as error:
                self._note_damage(error)
                self._mend()
                self._file.write(self._contents.head, head, entries, deleted)
            if self._alone:
                self._high_water.write(head.revision)
        with self._lock:
            self._contents.head, held = head, self._contents.entries
            for key in list(held) if deleted is None else deleted:
                held.pop(key, None)
            held.update((entry.key, entry) for entry in entries)

    def _check(self) -> None:
        if self._on_disk and self.latest:
            try:
                if not self._unwritten and self._file.read().head != self._contents.head:
                    raise DamagedStore(f"the controller's store {self._file.path} was changed")
            except DamagedStore as error:
                self._note_damage(error)
            self._mend()

    def _note_damage(self, error: DamagedStore) -> None:
        log.warning("the store is damaged", extra={"cause": str(error)})
        self._damaged = self._unwritten = True

    def _mend(self) -> None:
        if self._damaged:
            self._file.close()
            aside.move(self._file.path)
            self._damaged = False
        if self._unwritten:
            self._write_all(self._file)
            self._unwritten = False

    def _write_all(self, file: SealedFile) -> None:
        file.write(file.read().head, self._contents.head, self._contents.entries.values(), None)

    def _keep_what_would_be_lost(self, revision: int, entries: list[Entry]) -> None:
        values = {entry.key: entry.value for entry in entries}
        position, held = self.describe().position, self._contents.entries
        # Two clusters of earlier releases differ only in what they hold.
        doubtful = not position.lineage and any(
            key.startswith(BLOB_PREFIX) and key not in values for key in held
        )
        if doubtful or not position.leads_to(Position.of(values.get(LINEAGE_KEY), revision)):
            folder = aside.make(self._data, f"other-history-{self._contents.head.checksum}")
            with contextlib.closing(SealedFile(folder / self._file.path.name)) as file:
                self._write_all(file)
        elif not self._damaged and any(BLOB_PREFIX + name not in values for name in self._orphans):
            aside.make(self._data, "unlisted-files")
        self._orphans = set()

    async def _run(self, work: Callable[[], T]) -> T:
        try:
            if self._alone:  # no peer takes over, so its callers are told why
                return await self.watchdog.run(work, self._thread)
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
        except (OSError, DamagedStore) as error:
            raise Unavailable(f"the controller's disk refused: {error}") from error
