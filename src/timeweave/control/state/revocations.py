"""The names whose grants have been withdrawn."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable

import msgspec

from timeweave.control.state.cluster import ClusterState
from timeweave.control.storage.store import NOTED_PREFIX, Store
from timeweave.errors import TimeweaveError
from timeweave.model.documents import require
from timeweave.remote.connection import SILENCE_S, Controllers
from timeweave.remote.credentials import check_name, next_revocation
from timeweave.remote.messages import digest
from timeweave.remote.statedir import StateDir

log = logging.getLogger(__name__)

MAX_NAMES = 8192  # they are one record, which must fit in one of etcd's requests
RETRY_S = 0.2


async def remind_leader(state: StateDir, has_leader: Callable[[], bool]) -> None:
    """Once, of those in this controller's folder, which a recovery without it has missed."""
    noted = await asyncio.to_thread(state.revocations)
    while noted:
        await asyncio.sleep(RETRY_S)
        if has_leader():
            with contextlib.suppress(TimeweaveError), contextlib.closing(Controllers(state)) as api:
                await asyncio.to_thread(
                    lambda: api.call("PUT", "/v1/revocations", noted, timeout_s=2 * SILENCE_S)
                )
                return


class Revocations:
    def __init__(self, cluster: ClusterState, state: StateDir | None) -> None:
        self._cluster, self._state = cluster, state
        self._secret_hash = digest(state.token("api")) if state else ""
        settings = cluster.settings
        # A new secret voids all grants, so the list then starts afresh.
        self.names = dict(settings.revoked) if settings.revoked_under == self._secret_hash else {}
        self.tag = digest(tuple(self.names.items()))

    async def load(self) -> None:
        """A store that was restored from a backup lacks the later ones, but the folder has them."""
        if self._state:
            self.merge(await asyncio.to_thread(self._state.revocations))

    async def recall(self, store: Store) -> None:
        """The other controllers' folders have them too, and the last recovery has gathered them."""
        if self._state and (noted := await store.get(NOTED_PREFIX + self._state.identity)):
            self.merge(msgspec.msgpack.decode(noted.value, type=dict[str, int]))

    def merge(self, noted: dict[str, int]) -> None:
        if later := {name: at for name, at in noted.items() if at > self.names.get(name, 0)}:
            for name, number in later.items():
                check_name(name)
                require(number < 1 << 63, f"{number} is not a grant's number")
            self._store(dict(list((self.names | later).items())[:MAX_NAMES]))

    def revoke(self, name: str) -> int:
        """Returns the number of the last grant that is void."""
        check_name(name)
        names = self.names | {name: next_revocation(self.names.get(name, 0))}
        require(len(names) <= MAX_NAMES, f"{MAX_NAMES} names are revoked: run `timeweave rekey`")
        self._store(names)
        log.info("revoked", extra={"credential": name})
        return names[name]

    async def note(self, name: str) -> None:
        if self._state:
            await asyncio.to_thread(self._state.note_revocation, name, self.names[name])

    def _store(self, names: dict[str, int]) -> None:
        self._cluster.change(revoked=tuple(names.items()), revoked_under=self._secret_hash)
        self.names, self.tag = names, digest(self._cluster.settings.revoked)
