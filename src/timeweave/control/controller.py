"""One controller: it follows the store's choice of leader, and runs a term whenever chosen."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

from timeweave.control.callers import Callers
from timeweave.control.leader import Leader
from timeweave.control.seed import Seed
from timeweave.control.state.catalog import Catalog
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.store import StoreStatus
from timeweave.control.workers.pool import Pool
from timeweave.control.workers.slices import Slices
from timeweave.errors import TimeweaveError, Unavailable
from timeweave.remote.admin import NO_PLANNER, Health
from timeweave.remote.release import RELEASE
from timeweave.remote.statedir import StateDir

log = logging.getLogger(__name__)

WATCH_EVERY_S = 0.1
RETRY_TERM_S = 0.3


class Controller:
    def __init__(
        self,
        index: int,
        storage: Storage,
        pool: Pool,
        seed: Seed,
        solve_limit_s: float,
        state: StateDir | None = None,
    ) -> None:
        self.index, self.slices = index, Slices(storage.blobs, pool)
        self.leader: Leader | None = None
        self._storage, self._pool, self._seed = storage, pool, seed
        self._state, self._solve_limit_s = state, solve_limit_s
        self._store_status = StoreStatus(False, None, "starting")
        self._trouble = "taking the lead"
        self._requests: set[asyncio.Timeout] = set()
        self._callers = Callers()

    def health(self) -> Health:
        store = self._store_status
        detail = ""
        if self._pool.cannot_start:
            detail = NO_PLANNER
        elif not store.ready or store.leader is None:
            detail = store.detail or "the controllers have no leader"
        elif store.leader == self.index and self.leader is None:
            detail = self._trouble
        elif not self._pool.warm:
            detail = "the planner is starting, and a first start compiles it"
        return Health(not detail, self.index, store.leader, detail, RELEASE)

    async def slice(self, version: str, host: str) -> bytes:
        """A follower that has just started would keep an agent from those that can answer."""
        if self.leader is None and not self._pool.warm:
            raise Unavailable("the planner is starting")
        return await self.slices.get(version, host)

    def note_caller(self, address: str) -> None:
        if self._store_status.leader == self.index:
            self._callers.hear(address)
        elif self._store_status.leader is not None:
            self._callers.turn_away(address)

    @contextlib.asynccontextmanager
    async def leading(self, caller: str) -> AsyncIterator[Leader]:
        """The present term. If it ends, the block is interrupted and raises Unavailable."""
        self.note_caller(caller)
        if self.leader is None:
            health = self.health()
            raise Unavailable(health.detail or f"controller {health.leader} leads")
        try:
            async with asyncio.timeout(None) as request:
                self._requests.add(request)
                try:
                    yield self.leader
                finally:
                    self._requests.discard(request)
        except TimeoutError:
            raise Unavailable(f"it stopped leading: {self._trouble}") from None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            term: asyncio.Task[None] | None = None
            while True:
                store = self._storage.store
                status = await store.status()
                if status.leader != self._store_status.leader:
                    self._callers = Callers()
                self._store_status = status
                store.note_callers(len(self._callers.heard), len(self._callers.stranded))
                if term and not term.done():
                    # A store that is merely slow names no leader; the term then checks for itself.
                    if status.leader not in (self.index, None):
                        self._trouble = f"controller {status.leader} was chosen"
                        term.cancel()
                elif status.ready and status.leader == self.index:
                    term = tasks.create_task(self._lead())
                await asyncio.sleep(WATCH_EVERY_S)

    async def _lead(self) -> None:
        catalog = Catalog(self._storage)
        try:
            await catalog.open(self.index)
            leader = Leader(
                self.index, catalog, self._pool, self.slices, self._solve_limit_s, self._state
            )
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(catalog.keep_saving())
                await leader.load(self._seed)
                tasks.create_task(leader.planning.run())
                tasks.create_task(leader.keep_house())
                self.leader, self._trouble = leader, "it is shutting down"
                log.info("leading")
                await asyncio.Event().wait()
        except* TimeweaveError as errors:
            self._trouble = str(errors.exceptions[0])
        except* Exception:  # the records are safe, so a new term is the best cure
            self._trouble = "an internal error; see the controller's log"
            log.exception("the term failed")
        finally:
            self.leader = None
            while self._requests:
                self._requests.pop().reschedule(0)
            log.warning("not leading", extra={"cause": self._trouble})
        await asyncio.sleep(RETRY_TERM_S)
