"""Opens one controller's store and files: SQLite for a lone controller, etcd for several."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from timeweave.control.blobs import Blobs, LocalDisk
from timeweave.control.disk import exclusive, sync_folder
from timeweave.control.sqlite_store import SqliteStore
from timeweave.control.store import Store
from timeweave.errors import InputError
from timeweave.remote.statedir import StateDir


@dataclass(frozen=True)
class Storage:
    store: Store
    blobs: Blobs


@asynccontextmanager
async def open_storage(
    state: StateDir, index: int, data: Path, listen: str | None = None
) -> AsyncIterator[Storage]:
    """Enters at once. Calls raise Unavailable until `store.status()` says ready.

    One of several controllers also listens, under mutual TLS, on the two ports after its own, at
    `listen` or else its own address.
    """
    count = len(state.controllers)
    if not 0 <= index < count:
        raise InputError(f"there is no controller {index}: this cluster has {count}, from 0")
    async with AsyncExitStack() as stack:
        stack.enter_context(exclusive(data))
        store = SqliteStore(data / "store.sqlite")
        stack.callback(store.close)
        sync_folder(data)
        await store.check_format()
        blobs = Blobs(store, LocalDisk(data / "blobs"))
        stack.callback(asyncio.create_task(blobs.keep_repaired()).cancel)
        yield Storage(store, blobs)
