"""Files too large for the store, named by their hash and kept on every controller's disk.

The store lists them under `blob_key(name)`. The order that makes a file durable:

1. List it as pending, so that no controller sweeps a copy away.
2. Write and fsync it on a majority.
3. List it as stored, provided that its listing has not changed since step 1.

A controller that missed the file fetches it before it copies step 3, so every disk has what it
lists. Each also replaces the copies that rot, and deletes the unlisted ones.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterable, Sequence

from timeweave.control.storage.batching import Swapper
from timeweave.control.storage.files import Disk, Fetcher, LocalDisk, Lost, NoSuchBlob, name_of
from timeweave.control.storage.store import ABSENT, Entry, Store
from timeweave.control.storage.store import BLOB_PREFIX as PREFIX
from timeweave.errors import Unavailable

log = logging.getLogger(__name__)

_PENDING, _STORED = b"pending", b"stored"
_ABANDONED_AFTER_S = 600.0
_REPAIR_EVERY_S = 5.0


def blob_key(name: str) -> str:
    """Deleting this key deletes the file everywhere. Delete the file's pointers no later."""
    return PREFIX + name


def stored_names(entries: Iterable[Entry]) -> list[str]:
    listings = (entry for entry in entries if entry.key.startswith(PREFIX))
    return [entry.key.removeprefix(PREFIX) for entry in listings if entry.value == _STORED]


class Blobs:
    def __init__(
        self,
        store: Store,
        local: LocalDisk,
        peers: Sequence[Disk] = (),
        fetcher: Fetcher | None = None,
    ) -> None:
        self._store, self._local, self._peers = store, local, list(peers)
        self._fetcher = fetcher or Fetcher(local, peers)
        self.lost: set[str] = set()  # on no disk when last looked for
        self._swap = Swapper(store).swap
        self._repairing = asyncio.Lock()
        self._writes: set[asyncio.Task[None]] = set()
        self._pending_since_s: dict[tuple[str, int], float] = {}

    async def put(self, data: bytes) -> str:
        """Store a file, and return its name once it is fsynced on a majority of the controllers."""
        name = await name_of(data)
        key = blob_key(name)
        while True:  # every lost round is another writer's progress
            listed = await self._store.get(key)
            if listed is None:
                await self._swap(key, _PENDING, ABSENT)
                continue
            await self._write_majority(name, data)
            if listed.value == _PENDING:
                unchanged = await self._swap(key, _STORED, listed.revision)
            else:
                unchanged = await self._store.commit({}, {key: listed.revision})
            if unchanged:
                self.lost.discard(name)
                return name

    async def guard(self, name: str) -> dict[str, int]:
        """Add this to `expect` when committing a pointer, so that it fails if the file has gone."""
        listed = await self._store.get(blob_key(name))
        if listed is None or listed.value != _STORED:
            raise NoSuchBlob(f"the controllers hold no version {name}")
        return {listed.key: listed.revision}

    async def get(self, name: str) -> bytes:
        """The file, checked against its name. A missing or damaged copy is replaced by a peer's."""
        if (data := await self._local.read(name)) is None:
            try:
                await self.guard(name)
                data = await self._fetcher.fetch(name)
            except (Lost, NoSuchBlob):
                self.lost.add(name)
                raise
            with contextlib.suppress(Unavailable):  # a full disk need not stop a reader
                await self._local.write(name, data)
        self.lost.discard(name)
        return data

    async def repair(self) -> dict[str, str]:
        """Make this disk match the list. Returns why, for each file that it could not restore."""
        async with self._repairing:
            return await self._repair()

    async def _repair(self) -> dict[str, str]:
        listed_s = time.monotonic()
        listed = {entry.key.removeprefix(PREFIX): entry for entry in await self._store.scan(PREFIX)}
        await asyncio.to_thread(self._local.sweep, set(listed), listed_s)

        failures = await self._fetcher.restore(stored_names(listed.values()))
        self.lost = {name for name, error in failures.items() if isinstance(error, Lost)}

        pending = [(e.key, e.revision) for e in listed.values() if e.value == _PENDING]
        self._pending_since_s = {put: self._pending_since_s.get(put, listed_s) for put in pending}
        for (key, revision), since_s in self._pending_since_s.items():
            if listed_s - since_s > _ABANDONED_AFTER_S:
                await self._store.commit({key: None}, {key: revision})
        return {name: str(error) for name, error in failures.items()}

    async def keep_repaired(self) -> None:
        seen = 0
        reported: dict[str, str] = {}
        while True:
            with contextlib.suppress(Unavailable, OSError):
                failures = await self.repair()
                for name in failures.keys() - reported.keys():
                    log.warning("cannot restore version %s yet: %s", name, failures[name])
                reported = failures
            await asyncio.sleep(0.25)  # one pass covers a burst of changes
            seen = await self._store.wait(PREFIX, seen, _REPAIR_EVERY_S)

    async def _write_majority(self, name: str, data: bytes) -> None:
        disks: list[Disk] = [self._local, *self._peers]
        writes = [asyncio.create_task(disk.write(name, data)) for disk in disks]
        for write in writes:  # the slowest ones finish in the background
            self._writes.add(write)
            write.add_done_callback(self._forget)
        needed = len(disks) // 2 + 1
        written, refusals = 0, []
        for done in asyncio.as_completed(writes):
            try:
                await done
                written += 1
            except Unavailable as error:
                refusals.append(str(error))
            if written == needed:
                return
            if len(disks) - len(refusals) < needed:
                break
        raise Unavailable(f"a majority of controllers could not store it: {'; '.join(refusals)}")

    def _forget(self, write: asyncio.Task[None]) -> None:
        self._writes.discard(write)
        if not write.cancelled():
            write.exception()
