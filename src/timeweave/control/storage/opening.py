"""Opens one controller's store and files: SQLite alone, or with etcd among several."""

from __future__ import annotations

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from timeweave.control.lifetimes import run_until_closed
from timeweave.control.storage.blobs import Blobs
from timeweave.control.storage.disk import FILES_FOLDER, exclusive
from timeweave.control.storage.files import LocalDisk
from timeweave.control.storage.lineage import LINEAGE_KEY
from timeweave.control.storage.origin import Origin
from timeweave.control.storage.replicated.store import open_replica
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import FORMAT_KEY, Store, new_epoch, why_unreadable
from timeweave.errors import TimeweaveError, Unavailable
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
    state.address_of(index)  # refuses an index that the cluster lacks
    count = len(state.controllers)
    async with AsyncExitStack() as stack:
        stack.enter_context(exclusive(data))
        local = SqliteStore(data / "store.sqlite", has_peers=count > 1)
        stack.callback(local.close)
        disk = LocalDisk(data / FILES_FOLDER, local.watchdog)
        origin = Origin(data, state.path, index)
        origin.check_store(local.describe().position)
        local.high_waters.append(origin.high_water)
        store: Store = local
        if count == 1:
            await _begin_alone(local, state.identity, origin)
            blobs = Blobs(store, disk)
        else:
            store, blobs = await open_replica(stack, state, index, data, listen, local, disk)
        run_until_closed(stack, blobs.keep_repaired())
        run_until_closed(stack, local.keep_checked())
        yield Storage(store, blobs)


async def _begin_alone(store: SqliteStore, cluster: str, origin: Origin) -> None:
    """Each start is an era, so that this disk's backups can be told apart if the cluster grows."""
    if refusal := why_unreadable(store.value(FORMAT_KEY)):
        raise TimeweaveError(refusal)
    position = store.describe().position
    epoch = {} if origin.is_original(position) else new_epoch()
    try:
        await store.commit(
            {LINEAGE_KEY: msgspec.msgpack.encode(position.continued(cluster))} | epoch
        )
    except Unavailable:  # on a full disk it can still give agents their schedules
        store.unsaved = epoch
    else:
        origin.renew(store.describe().position)
