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
    count = len(state.controllers)
    async with AsyncExitStack() as stack:
        stack.enter_context(exclusive(data))
        local = SqliteStore(data / "store.sqlite", has_peers=count > 1)
        stack.callback(local.close)
        origin = Origin(data, state.path, index)
        # The `rekey` of release 0.5 listed no former secrets, but left its note of the data folder.
        if count == 1 and not (adopt or origin.was_last_used()):
            _check_is_own(local, state, data)
        disk = LocalDisk(data / FILES_FOLDER, local.watchdog)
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


def _check_is_own(store: SqliteStore, state: StateDir, data: Path) -> None:
    """A store of a release up to 0.3 names no cluster."""
    eras = store.describe().position.lineage
    if eras and eras[-1].cluster not in state.identities():
        raise InputError(
            f"{data} holds the data of another cluster than that of {state.path}: correct --data "
            "or --dir, or pass --adopt once to take that data over, as after a `rekey` by "
            "release 0.5 or earlier"
        )


async def _begin_alone(store: SqliteStore, cluster: str, origin: Origin) -> None:
    """Each start is an era, so that this disk's backups can be told apart if the cluster grows."""
    if refusal := why_unreadable(store.value(FORMAT_KEY)):
        raise TimeweaveError(refusal)
    position = store.describe().position
    lineage = position.continued(cluster, not origin.is_original(position))
    changes = {LINEAGE_KEY: msgspec.msgpack.encode(lineage)}
    if lineage[-1].is_restore:
        changes |= new_epoch()
    try:
        await store.commit(changes)
    except Unavailable:  # on a full disk it can still give agents their schedules
        store.unsaved = changes
    else:
        origin.renew(store.describe().position)
