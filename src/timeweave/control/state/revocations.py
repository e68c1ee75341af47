"""The names whose grants have been withdrawn."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

import msgspec

from timeweave.control.state.cluster import ClusterState
from timeweave.control.storage.store import NOTED_PREFIX, Store
from timeweave.errors import TimeweaveError
from timeweave.model.documents import require
from timeweave.remote.connection import SILENCE_S, Controllers
from timeweave.remote.credentials import check_name, later_than, next_revocation
from timeweave.remote.messages import digest
from timeweave.remote.statedir import StateDir
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, Heartbeat

log = logging.getLogger(__name__)

MAX_NAMES = 8192  # they are one record, which must fit in one of etcd's requests
RETRY_S = 0.2
SPREAD_S = 1.5 * HEARTBEAT_EVERY_S  # in which every agent that is well has saved one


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
        self.tag = digest(tuple(self.names.items())) if self.names else ""
        self._serials = {self.tag: 0}  # of this term's tags
        self._saved: dict[str, int] = {}  # by host, the serial of what is on its disk

    async def load(self) -> None:
        """A store that was restored from a backup lacks the later ones, but the folder has them."""
        if self._state:
            self.merge(await asyncio.to_thread(self._state.revocations))

    async def recall(self, store: Store) -> None:
        """The other controllers' folders have them too, and the last recovery has gathered them."""
        if self._state and (noted := await store.get(NOTED_PREFIX + self._state.identity)):
            self.merge(msgspec.msgpack.decode(noted.value, type=dict[str, int]))

    def merge(self, noted: dict[str, int]) -> None:
        if later := later_than(self.names, noted):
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

    def hear(self, heartbeat: Heartbeat) -> None:
        self._saved[heartbeat.agent.host] = self._serials.get(heartbeat.saved, -1)

    async def spread(self, name: str) -> int:
        """Copy a revocation to where a restore does not reach. Returns to how many places."""
        state, cluster, serial = self._state, self._cluster, self._serials[self.tag]
        due_s = time.monotonic() + SPREAD_S
        noted = False
        if state:
            noted = await asyncio.to_thread(state.note_revocation, name, self.names[name])
        lacking = [host.name for host in cluster.topology.hosts if cluster.is_live(host.name)]
        while lacking and time.monotonic() < due_s:
            await asyncio.sleep(RETRY_S)
            lacking = [host for host in lacking if self._saved.get(host, -1) < serial]
        return noted + sum(saved >= serial for saved in self._saved.values())

    def _store(self, names: dict[str, int]) -> None:
        self._cluster.change(revoked=tuple(names.items()), revoked_under=self._secret_hash)
        self.names, self.tag = names, digest(self._cluster.settings.revoked)
        self._serials[self.tag] = len(self._serials)
