"""One etcd cluster, as one controller uses it: its commits flow into the controller's mirror."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Iterable, Mapping

from timeweave.control.storage.blobs import stored_names
from timeweave.control.storage.files import Fetcher
from timeweave.control.storage.replicated.commits import MANIFEST_KEY, changes_in, with_manifest
from timeweave.control.storage.replicated.etcd_client import EtcdClient, Pair
from timeweave.control.storage.replicated.neighbours import Neighbours
from timeweave.control.storage.replicated.peers import GENERATION_SHIFT, Phase, generation_of
from timeweave.control.storage.replicated.roll_call import RollCall
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import ABSENT, Entry, in_commits
from timeweave.errors import Unavailable

log = logging.getLogger(__name__)

ANSWER_WITHIN_S = 4.0  # outlasts one election
PROBE_TIMEOUT_S = 1.0
KEPT_REVISIONS = 256
KEPT_BYTES = 4 << 20  # of history, past which only the last few revisions are kept
FEW_REVISIONS = 4
CATCH_UP_S = 30.0
SILENT_WATCH_S = 2.0
SNAPSHOTS = 3  # under steady deletions, each may list a file that has just gone


class Generation:
    """Takes and returns the store's revisions, which keep growing across generations."""

    def __init__(
        self,
        number: int,
        etcd: EtcdClient,
        mirror: SqliteStore,
        neighbours: Neighbours,
        fetcher: Fetcher,
    ) -> None:
        self.number, self.etcd = number, etcd
        self._mirror, self._neighbours, self._fetcher = mirror, neighbours, fetcher
        self._changed, self.roll_call = neighbours.changed, RollCall(number, neighbours)
        self._base = number << GENERATION_SHIFT
        self._durable, self._ended = 0, False
        self._compacted, self._due_s, self._history_bytes = 0, time.monotonic(), 0
        self._current_s = 0.0  # the mirror has everything that was committed before this time
        self._probes: deque[tuple[int, float]] = deque()  # revisions that it lacks, and their times
        self._listening: tuple[asyncio.Timeout, float] | None = None  # to the watch, and since when

    def end(self) -> None:
        """A write that lands later must not count, since the next generation may lack it."""
        self._ended = True

    async def load(self, values: Mapping[str, bytes]) -> None:
        """Fill a new etcd cluster."""
        for changes in in_commits(values.items()):
            await self.etcd.commit(changes, {}, 30.0)

    async def replace_mirror(self) -> None:
        """One transaction, so the mirror is at every moment a whole state of some generation."""
        lost = set[str]()
        for _ in range(SNAPSHOTS):
            asked_s, reply = time.monotonic(), await self.etcd.everything()
            entries = self._entries(reply.kvs)
            known, lost = lost, await self._fetcher.insist(stored_names(entries))
            if lost <= known:
                break
        await self._copy(reply.header.revision, entries, None)
        self._current_s = max(self._current_s, asked_s)

    async def follow(self) -> None:
        """Keep the mirror up with etcd. Raises if the disk refuses."""
        while True:
            with contextlib.suppress(TimeoutError):
                await self._follow_watch()
            log.info("reading the whole store again", extra={"after": self._mirror.latest})
            await self.replace_mirror()

    async def _follow_watch(self) -> None:
        """Until it ends, skips something, falls silent, or names a file that is gone."""
        after = self._mirror.latest - self._base
        async with contextlib.aclosing(self.etcd.watch(after + 1)) as batches:
            while True:
                async with asyncio.timeout(None) as timeout:
                    self._listening = timeout, time.monotonic()
                    try:
                        events = await anext(batches, None)
                    finally:
                        self._listening = None
                mixed = any(report.is_earlier for report in self._neighbours.reports.values())
                if not events or (changes := changes_in(events, after, mixed)) is None:
                    return
                entries = self._entries(filter(None, changes.values()))
                if await self._fetcher.insist(stored_names(entries)):
                    return
                self._history_bytes += sum(len(event.kv.value) for event in events)
                after = events[-1].kv.mod_revision
                await self._copy(after, entries, [k for k, pair in changes.items() if not pair])

    async def probe(self) -> None:
        """Ask a quorum for the latest revision, by which the mirror is then judged."""
        asked_s, revision = time.monotonic(), await self.etcd.revision(PROBE_TIMEOUT_S)
        if self._probes and self._probes[-1][0] == self._base + revision:
            asked_s = self._probes.pop()[1]
        self._probes.append((self._base + revision, asked_s))
        self.is_behind()
        if self._probes and self._listening:
            timeout, since_s = self._listening
            if time.monotonic() > max(since_s, self._probes[0][1]) + SILENT_WATCH_S:
                self._listening = None
                timeout.reschedule(0)

    def is_behind(self) -> bool:
        """Whatever the cause: a pause, a slow disk, or a large file to fetch."""
        while self._probes and self._probes[0][0] <= self._mirror.latest:
            self._current_s = max(self._current_s, self._probes.popleft()[1])
        return time.monotonic() > self._current_s + ANSWER_WITHIN_S

    async def compact(self) -> None:
        """Drop etcd's history, which only a mirror that is behind has any use for.

        One that is reading the whole store needs its revision to the last page, so it gets time.
        """
        kept = FEW_REVISIONS if self._history_bytes > KEPT_BYTES else KEPT_REVISIONS
        revision, now_s = self._mirror.latest - self._base - kept, time.monotonic()
        reports = [r for r in self._neighbours.reports.values() if r.phase is not Phase.WAITING]
        if revision < self._compacted + kept:
            self._due_s = now_s
        elif now_s > self._due_s + CATCH_UP_S or all(
            report.mirrored > self._base + revision for report in reports
        ):
            self._compacted, self._history_bytes = revision, 0
            with contextlib.suppress(Unavailable):
                await self.etcd.compact(revision)

    async def read_revision(self, within_s: float) -> int:
        """etcd's own. Asks again, as etcd may be starting, or have asked a leader that is dead."""
        deadline_s = time.monotonic() + within_s - PROBE_TIMEOUT_S
        while time.monotonic() < deadline_s:
            with contextlib.suppress(Unavailable):
                return await self.etcd.revision(PROBE_TIMEOUT_S)
            await asyncio.sleep(0.02)
        return await self.etcd.revision(PROBE_TIMEOUT_S)

    async def catch_up(self) -> None:
        """Wait until the mirror has everything that was committed before this call."""
        revision = self._base + await self.read_revision(ANSWER_WITHIN_S)
        if not await self._changed.until(lambda: self._mirror.latest >= revision, ANSWER_WITHIN_S):
            raise Unavailable("this controller's disk has fallen behind")

    async def commit(self, changes: Mapping[str, bytes | None], expect: Mapping[str, int]) -> bool:
        # An earlier generation's revision becomes negative, and matches nothing.
        own = {key: ABSENT if at == ABSENT else at - self._base for key, at in expect.items()}
        reply = await self.etcd.commit(with_manifest(changes), own, ANSWER_WITHIN_S)
        await self.wait_durable(self._base + reply.header.revision)
        if not (changes and reply.succeeded):  # it was only a read, so no mirror vouches for it
            await self.roll_call.require_majority(self.roll_call.begin(), ANSWER_WITHIN_S)
        return reply.succeeded

    async def wait_durable(self, revision: int) -> None:
        """Wait until a majority of the mirrors have fsynced `revision`."""
        if generation_of(revision) != self.number:
            raise Unavailable("the controllers are recovering")
        if not await self._changed.until(lambda: self.durable() >= revision, ANSWER_WITHIN_S):
            raise Unavailable("no majority of the controllers has written it to disk")

    def durable(self) -> int:
        """The highest revision known to have reached a majority of the mirrors."""
        reports = self._neighbours.reports.values()
        # A disk that has yet to join may have these very numbers from another history.
        others = [report.mirrored for report in reports if report.generation == self.number]
        here = [] if self._ended else sorted([self._mirror.latest, *others], reverse=True)
        if len(here) >= self._neighbours.majority:
            self._durable = max(self._durable, here[self._neighbours.majority - 1])
        return self._durable

    async def _copy(self, revision: int, entries: list[Entry], deleted: list[str] | None) -> None:
        await self._mirror.copy(self._base + revision, entries, deleted)
        self._changed.notify()

    def _entries(self, pairs: Iterable[Pair]) -> list[Entry]:
        entries = (Entry(pair.name, pair.value, self._base + pair.mod_revision) for pair in pairs)
        return [entry for entry in entries if entry.key != MANIFEST_KEY]
