"""Opens one controller's store and files: SQLite alone, or with etcd among several."""

from __future__ import annotations

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec

from timeweave.control.lifetimes import run_until_closed
from timeweave.control.storage.apart import apart
from timeweave.control.storage.blobs import Blobs
from timeweave.control.storage.disk import ETCD_FOLDER, FILES_FOLDER, STORE_FILE, exclusive
from timeweave.control.storage.files import LocalDisk
from timeweave.control.storage.lineage import LINEAGE_KEY, PENDING_KEY, RESTORED_KEY, Position
from timeweave.control.storage.replicated.etcd_process import room_to_keep
from timeweave.control.storage.replicated.store import open_replica
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import FORMAT_KEY, Store, new_epoch, why_unreadable
from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.remote.statedir import StateDir


@dataclass(frozen=True)
class Storage:
    store: Store
    blobs: Blobs


@asynccontextmanager
async def open_storage(
    state: StateDir, index: int, data: Path, listen: str | None = None, adopt: bool = False
) -> AsyncIterator[Storage]:
    """Enters at once. Calls raise Unavailable until `store.status()` says ready.

    One of several controllers also listens, under mutual TLS, on the two ports after its own, at
    `listen` or else its own address. A lone one takes another cluster's data only with `adopt`.
    """
    state.address_of(index)  # refuses an index that the cluster lacks
    opening = _open(state, index, data, listen, adopt)
    async with apart(opening) if len(state.controllers) > 1 else opening as (store, blobs):
        yield Storage(store, blobs)


@asynccontextmanager
async def _open(
    state: StateDir, index: int, data: Path, listen: str | None, adopt: bool
) -> AsyncIterator[tuple[Store, Blobs]]:
    count = len(state.controllers)
    async with AsyncExitStack() as stack:
        stack.enter_context(exclusive(data))
        local = SqliteStore(data / STORE_FILE, has_peers=count > 1)
        stack.callback(local.close)
        if count == 1 and not adopt:
            check_is_own(local.describe().position, state, data)
        reserve = partial(room_to_keep, data / ETCD_FOLDER) if count > 1 else int
        disk = LocalDisk(data / FILES_FOLDER, local.watchdog, reserve)
        store: Store = local
        if count == 1:
            await _begin_alone(local, state.identity)
            blobs = Blobs(store, disk)
        else:
            store, blobs = await open_replica(stack, state, index, data, listen, local, disk)
        run_until_closed(stack, blobs.keep_repaired())
        run_until_closed(stack, local.keep_checked())
        yield store, blobs


def check_is_own(position: Position, state: StateDir, data: Path) -> None:
    """Raises InputError if `data`, whose store is at `position`, is another cluster's.

    A store of a release up to 0.3 names no cluster.
    """
    # The `rekey` of release 0.5 listed no former secrets, but each start left one stamp in both.
    with suppress(OSError):
        if (state.path / "origin-0").read_bytes() == (data / "origin-seen").read_bytes():
            return
    if position.lineage and position.lineage[-1].cluster not in state.identities():
        raise InputError(
            f"{data} holds the data of another cluster than that of {state.path}: correct the "
            "folders, or pass --adopt once to take that data over, as after a `rekey` by "
            "release 0.5 or earlier"
        )


async def _begin_alone(store: SqliteStore, cluster: str) -> None:
    """Each start is an era, so that this disk's backups can be told apart if the cluster grows."""
    if refusal := why_unreadable(store.value(FORMAT_KEY)):
        raise TimeweaveError(refusal)
    lineage = store.describe().position.continued(cluster)
    changes = {LINEAGE_KEY: msgspec.msgpack.encode(lineage)} | new_epoch()
    if store.value(PENDING_KEY):
        changes[PENDING_KEY] = changes[RESTORED_KEY] = b""
    try:
        await store.commit(changes)
    except Unavailable:  # on a full disk it can still give agents their schedules
        store.unsaved = changes
