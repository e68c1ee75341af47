"""The leader's copy of the durable records, and the rule that keeps its answers true.

A leader starts its term by rewriting one key, and every later commit expects that key unchanged,
so a deposed leader can write nothing. Records change in memory at once and reach the store in
batches, each of which a crash leaves whole or undone. So what is changed with no `await` between is
stored together. In return, **nothing is told to anybody before `settle()` returns**. When a
commit fails, or its outcome is unknown, the term ends and its memory is thrown away.

Publishing is therefore: verify (a worker), `stored()` (the file, on a majority), set the record,
`settle()` (the pointer), acknowledge.
"""

from __future__ import annotations

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator, MutableMapping
from contextlib import asynccontextmanager
from itertools import zip_longest
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from timeweave.control.state import saving
from timeweave.control.state.job import Answer, Company, Job, Request, Revision, row_of
from timeweave.control.state.records import (
    ClusterSettings,
    Demand,
    Group,
    HostFaults,
    LaunchMoves,
    LinkFactors,
    Plan,
    Receipt,
)
from timeweave.control.storage.blobs import blob_key
from timeweave.control.storage.files import name_of
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.store import ABSENT, BAR_KEY, BLOB_PREFIX
from timeweave.errors import InputError, Unavailable
from timeweave.remote.connection import Refused
from timeweave.remote.messages import Registration

TERM_KEY = "term"
JOB_PREFIX = "jobs/"
STORE_ATTEMPTS = 3

T = TypeVar("T")


class NotStored(Refused):
    """A majority's disks did not take a file. They may later."""


class Table(MutableMapping[str, T]):
    """The records under one prefix."""

    def __init__(self, catalog: Catalog, prefix: str, kind: type[T]) -> None:
        self._catalog, self._prefix, self._kind = catalog, prefix, kind
        self._rows: dict[str, T] = {}
        self._sizes: dict[str, list[int]] = {}  # of each row's pieces
        self._journals: list[dict[str, None]] = []

    def journal(self) -> dict[str, None]:
        """The names of the rows, to which every row that is written or deleted is added."""
        self._journals.append(dict.fromkeys(self._rows))
        return self._journals[-1]

    async def load(self, further_pieces: dict[str, list[bytes]]) -> None:
        for entry in await self._catalog.store.scan(self._prefix):
            if entry.key != BAR_KEY:
                name = entry.key.removeprefix(self._prefix)
                pieces = [entry.value, *further_pieces.get(entry.key, ())]
                self._rows[name] = msgspec.msgpack.decode(saving.joined(pieces), type=self._kind)
                self._resize(name, pieces)

    def __getitem__(self, name: str) -> T:
        return self._rows[name]

    def __setitem__(self, name: str, row: T) -> None:
        if self._rows.get(name) != row:
            if len(name) > saving.MAX_KEY_LENGTH:
                raise InputError(f"the name {name[:100]!r}... is too long to store")
            self._write(name, saving.pieces_of(msgspec.msgpack.encode(row)))
            self._rows[name] = row

    def __delitem__(self, name: str) -> None:
        del self._rows[name]
        self._write(name, [])

    def __iter__(self) -> Iterator[str]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def _resize(self, name: str, pieces: list[bytes]) -> None:
        self._catalog.size_bytes += sum(map(len, pieces)) - sum(self._sizes.pop(name, ()))
        if pieces:
            self._sizes[name] = list(map(len, pieces))

    def _write(self, name: str, pieces: list[bytes]) -> None:
        for number, (piece, _) in enumerate(zip_longest(pieces, self._sizes.get(name, ()))):
            self._catalog.write(saving.piece_key(self._prefix + name, number), piece)
        self._resize(name, pieces)
        for journal in self._journals:
            journal[name] = None


class _Revisions(Table[Revision]):
    """By `row_of`. They outlast their job, and no name has one number twice."""

    def append(self, job: str, revision: Revision) -> int:
        numbers = self._catalog.last_revisions
        numbers[job] = number = numbers.get(job, 0) + 1
        self[row_of(job, number)] = revision
        return number

    def numbered(self) -> list[tuple[str, int, Revision]]:
        """Each with its job and number, in order."""
        rows = ((row.rpartition("/"), revision) for row, revision in self.items())
        return sorted((job, int(number), revision) for (job, _, number), revision in rows)


class Catalog:
    def __init__(self, storage: Storage) -> None:
        self.store, self.blobs = storage.store, storage.blobs
        self.settings = Table(self, "settings/", ClusterSettings)
        self.agents = Table(self, "agents/", Registration)
        self.jobs = Table(self, JOB_PREFIX, Job)
        self.requests = Table(self, "requests/", Company)  # the unanswered ones, by `row_of`
        self.revisions = _Revisions(self, "revisions/", Revision)
        self.last_revisions = Table(self, "last-revisions/", int)  # by job
        self.groups = Table(self, "running/", Group)
        self.plans = Table(self, "plans/", Plan)
        self.coordinators = Table(self, "coordinators/", tuple[str, ...])  # by the host served
        self.factors = Table(self, "factors/", LinkFactors)  # by the node that the links leave
        self.receipts = Table(self, "receipts/", Receipt)  # by lane
        self.faults = Table(self, "faults/", HostFaults)  # by host
        self.moves = Table(self, "moves/", LaunchMoves)  # by the launch's name
        self.size_bytes = 0  # of all records, as stored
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
        await self._commit(await saving.unfinished(self.store))
        further_pieces = saving.by_record(await self.store.scan(saving.PIECE_PREFIX))
        for table in [it for it in vars(self).values() if isinstance(it, Table)]:
            await table.load(further_pieces)
        published = (plan.published_at for plan in self.plans.values())
        self._stamp = max([0.0, *published, *(job.submitted_at for job in self.jobs.values())])

    def stamp(self) -> float:
        """Unix time, but always past every stamp in the records, which are ordered by these."""
        self._stamp = max(time.time(), self._stamp + 1e-6)
        return self._stamp

    def put_job(self, name: str, job: Job) -> None:
        """With it go the requests that it no longer has. An empty one is removed."""
        tags = {it.tag for it in self.jobs.get(name, job).requests}
        for tag in tags.difference(it.tag for it in job.requests):
            del self.requests[row_of(name, tag)]
        if job.is_empty:
            self.jobs.pop(name, None)
        else:
            self.jobs[name], self._stamp = job, max(self._stamp, job.submitted_at)

    def company(self, job: str, request: Request) -> Company:
        return self.requests[row_of(job, request.tag)]

    def wanted(self, name: str) -> Company | None:
        """What a job's latest request asks for, if that is unanswered."""
        job = self.jobs.get(name)
        return self.company(name, job.latest) if job and job.requests else None

    def demands_in(self, answer: Answer) -> list[Demand]:
        return [self.plans[key].demand for key in answer.plans]

    def company_of(self, answer: Answer) -> Company:
        return Company(answer.shape, tuple(self.demands_in(answer)), answer.extent, answer.copies)

    def has(self, job: Job, company: Company, weight: float) -> bool:
        """Whether the job's present revision asked for just that."""
        return (self.company_of(job.answer), job.answered.weight) == (company, weight)

    def acknowledge(self, plans: Iterable[Plan]) -> None:
        for plan in plans:
            self.plans[plan.key] = replace(plan, acknowledged=True)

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
                await self._commit(saving.all_or_nothing(changes))
            elif (entry := await self.store.get(TERM_KEY)) is None or entry.revision != self._term:
                raise Unavailable("another controller took the lead")
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(None)

    async def _commit(self, commits: Iterable[saving.Commit]) -> None:
        for changes in commits:
            if not await self.store.commit(changes, self.fence):
                raise Unavailable("another controller took the lead")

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
                        raise NotStored(f"not published: {error}", 507) from error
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
        named.update(it.matrix for company in self.requests.values() for it in company.demands)
        named.update(pin.basis.topology for job in self.jobs.values() for pin in job.pins)
        for plan in self.plans.values():
            named.update((plan.version, plan.demand.matrix, plan.topology))
        for key in {entry.key for entry in listed} - set(map(blob_key, named)):
            self.write(key, None)
