"""The leader's copy of the durable records, and the rule that keeps its answers true.

A leader starts its term by rewriting one key, and every later commit expects that key unchanged,
so a deposed leader can write nothing. Records change in memory at once and reach the store in
batches. In return, **nothing is told to anybody before `settle()` returns**. When a
commit fails, or its outcome is unknown, the term ends and its memory is thrown away.

Publishing is therefore: verify (a worker), `stored()` (the file, on a majority), set the record,
`settle()` (the pointer), acknowledge.
"""

from __future__ import annotations

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator, MutableMapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import msgspec

from timeweave.control.state.records import ClusterSettings, Group, Job, LinkFactors, Plan, Receipt
from timeweave.control.storage.blobs import blob_key
from timeweave.control.storage.files import name_of
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.store import (
    ABSENT,
    BAR_KEY,
    BLOB_PREFIX,
    MAX_COMMIT_BYTES,
    in_commits,
)
from timeweave.errors import InputError, Unavailable
from timeweave.remote.connection import Refused
from timeweave.remote.messages import Registration

TERM_KEY = "term"
PLAN_PREFIX = "plans/"
RECEIPT_PREFIX = "receipts/"
MAX_RECORD_BYTES = MAX_COMMIT_BYTES - 4096
STORE_ATTEMPTS = 3

T = TypeVar("T")


class Table(MutableMapping[str, T]):
    """The records under one prefix."""

    def __init__(self, catalog: Catalog, prefix: str, kind: type[T]) -> None:
        self._catalog, self._prefix, self._kind = catalog, prefix, kind
        self._rows: dict[str, T] = {}
        self._journals: list[dict[str, None]] = []

    def journal(self) -> dict[str, None]:
        """The names of the rows, to which every row that is written or deleted is added."""
        self._journals.append(dict.fromkeys(self._rows))
        return self._journals[-1]

    async def load(self) -> None:
        for entry in await self._catalog.store.scan(self._prefix):
            if entry.key != BAR_KEY:
                name = entry.key.removeprefix(self._prefix)
                self._rows[name] = msgspec.msgpack.decode(entry.value, type=self._kind)

    def __getitem__(self, name: str) -> T:
        return self._rows[name]

    def __setitem__(self, name: str, row: T) -> None:
        if self._rows.get(name) != row:
            data = msgspec.msgpack.encode(row)
            if len(data) > MAX_RECORD_BYTES:
                raise InputError(f"{self._prefix}{name} is too large to store: {len(data)} bytes")
            self._rows[name] = row
            self._write(name, data)

    def __delitem__(self, name: str) -> None:
        del self._rows[name]
        self._write(name, None)

    def __iter__(self) -> Iterator[str]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def _write(self, name: str, data: bytes | None) -> None:
        self._catalog.write(self._prefix + name, data)
        for journal in self._journals:
            journal[name] = None


class Catalog:
    def __init__(self, storage: Storage) -> None:
        self.store, self.blobs = storage.store, storage.blobs
        self.settings = Table(self, "settings/", ClusterSettings)
        self.agents = Table(self, "agents/", Registration)
        self.jobs = Table(self, "jobs/", Job)
        self.groups = Table(self, "running/", Group)
        self.plans = Table(self, PLAN_PREFIX, Plan)
        self.coordinators = Table(self, "coordinators/", tuple[str, ...])  # by the host served
        self.factors = Table(self, "factors/", LinkFactors)  # by the node that the links leave
        self.receipts = Table(self, RECEIPT_PREFIX, Receipt)  # by lane
        self._term, self._stamp = ABSENT, 0.0
        self._unsaved: dict[str, bytes | None] = {}
        self._waiters: list[asyncio.Future[None]] = []
        self._due = asyncio.Event()
        self._storing: Counter[str] = Counter()

    async def open(self, index: int = 0) -> None:
        """Depose every earlier leader, then read what they left."""
        token = secrets.token_bytes(16)
        await self.store.take_lead(index, {TERM_KEY: token})
        entry = await self.store.get(TERM_KEY)
        if entry is None or entry.value != token:
            raise Unavailable("another controller took the lead")
        self._term = entry.revision
        tables: list[Table[Any]] = [self.settings, self.agents, self.jobs, self.groups, self.plans]
        for table in (*tables, self.coordinators, self.factors, self.receipts):
            await table.load()
        published = (plan.published_at for plan in self.plans.values())
        self._stamp = max([0.0, *published, *(job.submitted_at for job in self.jobs.values())])

    def stamp(self) -> float:
        """Unix time, but always past every stamp in the records, which are ordered by these."""
        self._stamp = max(time.time(), self._stamp + 1e-6)
        return self._stamp

    @property
    def fence(self) -> dict[str, int]:
        """What every commit of this term must expect."""
        return {TERM_KEY: self._term}

    def write(self, key: str, value: bytes | None) -> None:
        self._unsaved[key] = value
        self._due.set()

    async def settle(self) -> None:
        """Return once every change so far is durable and this controller is known to lead."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        self._due.set()
        await waiter

    async def keep_saving(self) -> None:
        """Runs for the whole term. Raising ends the term, which cancels all who wait."""
        while True:
            await self._due.wait()
            self._due.clear()
            changes, self._unsaved = self._unsaved, {}
            waiters, self._waiters = self._waiters, []
            if changes:
                batches = in_commits(sorted(changes.items(), key=_safe_order))
                leads = all([await self.store.commit(b, self.fence) for b in batches])
            else:
                entry = await self.store.get(TERM_KEY)
                leads = entry is not None and entry.revision == self._term
            if not leads:
                raise Unavailable("another controller took the lead")
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(None)

    @asynccontextmanager
    async def stored(self, data: bytes) -> AsyncIterator[str]:
        """Put a file on a majority's disks. It is safe from `sweep` until the block ends."""
        name = await name_of(data)
        self._storing[name] += 1
        try:
            for attempts_left in reversed(range(STORE_ATTEMPTS)):
                await self.settle()  # an earlier deletion of this very file must land first
                try:
                    await self.blobs.put(data)
                    break
                except Unavailable as error:
                    if not attempts_left:
                        await self.settle()  # a lost quorum ends the term here, and is no refusal
                        raise Refused(f"not published: {error}", 507) from error
                    await asyncio.sleep(0.3)
            yield name
        finally:
            self._storing -= Counter([name])

    async def sweep(self) -> None:
        """Delete the files that no record names."""
        listed = await self.store.scan(BLOB_PREFIX)
        named = set(self._storing)
        named.update(wiring.file for row in self.settings.values() for wiring in row.wirings)
        named.update(file for row in self.settings.values() for file in row.files)
        named.update(it.matrix for job in self.jobs.values() for it in job.all_requested)
        named.update(job.pin.basis.topology for job in self.jobs.values() if job.pin)
        for plan in self.plans.values():
            named.update((plan.version, plan.demand.matrix, plan.topology))
        for key in {entry.key for entry in listed} - set(map(blob_key, named)):
            self.write(key, None)


def _safe_order(change: tuple[str, bytes | None]) -> tuple[bool, int]:
    """A job points to a plan, and both to files. No crash between commits may leave one dangling.

    So writes go first, plans before jobs; then deletions, from the jobs down to the files. A
    receipt says that all of its change was made, so it goes last.
    """
    key, value = change
    if key.startswith(RECEIPT_PREFIX):
        return True, 3
    depth = 2 if key.startswith(BLOB_PREFIX) else int(key.startswith(PLAN_PREFIX))
    return (True, depth) if value is None else (False, -depth)
