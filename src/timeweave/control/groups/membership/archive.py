"""Keeps the number of stored group records bounded, since launches do not say when they end.

A launch whose record goes leaves a trace of 20 bytes, so that its name is known to have been used.
So does a subgroup that has had a step settled, which must not be settled again.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Iterable, Mapping

import msgspec
from cachetools import LRUCache
from xxhash import xxh3_64_intdigest

from timeweave.control.groups.membership.generations import Record
from timeweave.control.storage.store import (
    ABSENT,
    EPOCH_KEY,
    MAX_COMMIT_KEYS,
    Entry,
    Store,
    in_commits,
)
from timeweave.errors import Unavailable
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import RUN, launch_name, lineage

PREFIX = "generations/"
TRACES_PREFIX = "launches/"
FAREWELLS_PREFIX = "farewells/"
KEPT_RECORDS = 4096
FORGET_EVERY = 256  # new groups, starting with the first of a term
KEPT_BATCHES = 4096  # of traces, so up to a million launches
MAX_DECODED = 64
MAX_LISTED_IDS = 1 << 17  # beyond which they are listed anew, without the forgotten ones
FORGOTTEN = "forgotten"  # in place of a launch's id, so that none of its processes is a member

Traces = dict[int, tuple[int, int]]  # by the hash of a name: its last generation and step


def _decode(entry: Entry) -> Record:
    return msgspec.msgpack.decode(entry.value, type=Record)


def _kind(group: str, record: Record) -> tuple[str, int]:
    """Its owner and job, with which a launch's name begins, and its size."""
    return group.removesuffix(RUN).rpartition(":")[0], record.launch_size


def _needs_trace(record: Record) -> bool:
    group = record.membership.group
    return group == launch_name(group) or bool(record.settled) or record.last_step is not None


class Archive:
    def __init__(
        self, store: Store, running: Callable[[], Iterable[str]], fence: Mapping[str, int]
    ) -> None:
        self._store, self._running, self._fence = store, running, dict(fence)
        self._batches: dict[str, Traces] | None = None  # oldest first, once they have been read
        self._created = 0
        # A reform reads its record again and again, and a large one is slow to decode.
        self._decoded: LRUCache[str, tuple[bytes, Record]] = LRUCache(MAX_DECODED)
        self._epoch: str | None = None
        self._runs: dict[str, set[str]] | None = None  # by launch id, once any has been asked for
        self._unended: dict[tuple[str, int], dict[str, list[str]]] = {}  # their hosts, by `_kind`
        self._is_listed, self._listing = False, asyncio.Lock()

    async def epoch(self) -> str:
        """The store's, which changes only between two terms."""
        if self._epoch is None:
            self._epoch = b"".join(e.value for e in await self._store.scan(EPOCH_KEY)).decode()
        return self._epoch

    async def launches(self) -> list[Record]:
        """Oldest first."""
        entries = sorted(await self._store.scan(PREFIX), key=lambda entry: entry.revision)
        return [_decode(entry) for entry in entries if "/" not in entry.key.removeprefix(PREFIX)]

    async def runs_with(self, launch_id: str) -> list[Record]:
        """The records of the launches under `run` that have this id, or have had it."""
        await self._list_runs()
        groups = sorted((self._runs or {}).get(launch_id, ()))
        records = [(await self.read(group))[0] for group in groups]
        return [it for it in records if it and launch_id in (it.launch_id, *it.earlier)]

    async def runs_like(self, record: Record) -> dict[str, list[str]]:
        """The hosts of each other launch under `run` of its job and size that has not ended."""
        await self._list_runs()
        alike = self._unended.get(_kind(record.membership.group, record), {})
        return {group: hosts for group, hosts in alike.items() if group != record.membership.group}

    async def _list_runs(self) -> None:
        async with self._listing:
            if not self._is_listed:
                self._runs, self._unended = {}, {}
                for entry in await self._store.scan(PREFIX):
                    if entry.key.endswith(RUN):
                        self._list(entry.key.removeprefix(PREFIX), _decode(entry))
                self._is_listed = True

    def _list(self, group: str, record: Record) -> None:
        if self._runs is None or not group.endswith(RUN):
            return
        for launch_id in record.launch_id, *record.earlier:
            self._runs.setdefault(launch_id, set()).add(group)
        alike = self._unended.setdefault(_kind(group, record), {})
        alike[group] = [member.host for member in record.membership.members]
        if not record.is_open:
            del alike[group]
        if self._is_listed and len(self._runs) > MAX_LISTED_IDS:
            self._runs, self._is_listed = None, False

    async def read(self, group: str) -> tuple[Record | None, int]:
        """Its record, or what is left of it, with the revision."""
        if entry := await self._store.get(PREFIX + group):
            known = self._decoded.get(group)
            if not known or known[0] != entry.value:
                known = self._decoded[group] = entry.value, _decode(entry)
            return known[1], entry.revision
        key = xxh3_64_intdigest(group.encode())
        for traces in reversed((await self._read()).values()):
            if last := traces.get(key):
                return Record(Membership("", group, last[0], (), last[1], FORGOTTEN)), ABSENT
        return None, ABSENT

    async def write(self, group: str, record: Record, revision: int) -> bool:
        """False if it is no longer at that revision, or another controller leads."""
        key = PREFIX + group
        changes = {key: msgspec.msgpack.encode(record)}
        try:
            return await self._store.commit(changes, self._fence | {key: revision})
        finally:  # only now, since the first listing may be made meanwhile
            self._list(group, record)

    async def read_farewells(self, launch: str) -> bytes | None:
        entry = await self._store.get(FAREWELLS_PREFIX + launch)
        return entry.value if entry else None

    async def write_farewells(self, launch: str, value: bytes) -> bool:
        """Only beside a record, with which they go. False if this leader has been deposed."""
        if not await self._store.get(PREFIX + launch):
            return True
        return bool(await self._store.commit({FAREWELLS_PREFIX + launch: value}, self._fence))

    async def note_new_record(self) -> None:
        """Now and then, keep only the latest records.

        A running group's is rewritten before it gets old, and not just spared, since it is needed
        when the group has failed and no longer counts as running. So are those of its parents.
        """
        self._created += 1
        if (self._created - 1) % FORGET_EVERY:
            return
        entries = sorted(await self._store.scan(PREFIX), key=lambda entry: entry.revision)
        needed = {PREFIX + name for group in self._running() for name in lineage(group)}
        old = [entry for entry in entries[:-KEPT_RECORDS] if entry.key not in needed]
        await self._leave_traces(old)
        changes = dict.fromkeys((entry.key for entry in old), None) | {
            entry.key: entry.value for entry in entries[: -KEPT_RECORDS // 2] if entry.key in needed
        }
        if changes:
            revisions = {entry.key: entry.revision for entry in entries}
            for commit in in_commits(changes.items(), MAX_COMMIT_KEYS - len(self._fence)):
                expected = {key: revisions[key] for key in commit}
                await self._store.commit(commit, self._fence | expected)
        kept = {entry.key.removeprefix(PREFIX) for entry in entries if changes.get(entry.key, 1)}
        farewells = (entry.key for entry in await self._store.scan(FAREWELLS_PREFIX))
        if stale := [key for key in farewells if key.removeprefix(FAREWELLS_PREFIX) not in kept]:
            for commit in in_commits(dict.fromkeys(stale).items()):
                await self._store.commit(commit, self._fence)

    async def _read(self) -> dict[str, Traces]:
        if self._batches is None:
            entries = sorted(await self._store.scan(TRACES_PREFIX), key=lambda entry: entry.key)
            batches = {e.key: msgspec.msgpack.decode(e.value, type=Traces) for e in entries}
            self._batches = self._batches or batches
        return self._batches

    async def _leave_traces(self, entries: list[Entry]) -> None:
        lasts = (each.membership for each in map(_decode, entries) if _needs_trace(each))
        traces = {
            xxh3_64_intdigest(last.group.encode()): (last.generation, last.committed_step)
            for last in lasts
        }
        if not traces:
            return
        batches = await self._read()
        number = int(max(batches, default="0").removeprefix(TRACES_PREFIX)) + 1
        key, oldest = f"{TRACES_PREFIX}{number:012}", list(batches)[: 1 - KEPT_BATCHES]
        # Remembered first, since a trace does no harm while its record is there.
        batches[key] = traces
        changes = dict.fromkeys(oldest) | {key: msgspec.msgpack.encode(traces)}
        if not await self._store.commit(changes, self._fence | {key: ABSENT}):
            raise Unavailable("another controller leads")
        for each in oldest:
            del batches[each]
