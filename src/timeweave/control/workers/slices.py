"""Each host's slice of a version, cut once by workers and then served from memory."""

from __future__ import annotations

import asyncio
from collections import OrderedDict

from timeweave.control.storage.blobs import Blobs
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool, TaskFailed
from timeweave.errors import Unavailable
from timeweave.remote.connection import Refused

CACHE_BYTES = 256 << 20
CUT_LIMIT_S = 300.0


class Slices:
    def __init__(self, blobs: Blobs, pool: Pool) -> None:
        self._blobs, self._pool = blobs, pool
        self._cuts: OrderedDict[str, asyncio.Task[dict[str, bytes]]] = OrderedDict()
        self._sizes_bytes: dict[str, int] = {}  # of the cuts that are done
        self._held_bytes = 0
        self._lanes = asyncio.Semaphore(pool.lanes)

    def prepare(
        self, version: str, cut: dict[str, bytes] | None = None
    ) -> asyncio.Task[dict[str, bytes]]:
        """Start cutting, unless that is done or under way, or the solve has `cut` it."""
        if version not in self._cuts:
            self._cuts[version] = asyncio.create_task(self._cut(version, cut))
            self._cuts[version].add_done_callback(lambda task: self._account(version, task))
        self._cuts.move_to_end(version)
        return self._cuts[version]

    async def get(self, version: str, host: str) -> bytes:
        """Compressed with Zstandard, in two frames."""
        slices = await asyncio.shield(self.prepare(version))
        if host not in slices:  # it has nothing to do, so it rarely asks
            slices = await self._run(tasks.Cut(await self._blobs.get(version), version, host=host))
        if host not in slices:
            raise Refused(f"version {version} has no host {host!r}", 404)
        return slices.get(tasks.SHARED, b"") + slices[host]

    async def _cut(self, version: str, done: dict[str, bytes] | None) -> dict[str, bytes]:
        return done or await self._run(tasks.Cut(await self._blobs.get(version), version))

    async def _run(self, task: tasks.Cut) -> dict[str, bytes]:
        try:
            async with self._lanes:
                return await self._pool.run(task, dict[str, bytes], CUT_LIMIT_S)
        except TaskFailed as error:
            raise Unavailable(f"cannot cut version {task.version}: {error}") from error

    def _account(self, version: str, cut: asyncio.Task[dict[str, bytes]]) -> None:
        if cut.cancelled() or cut.exception():
            del self._cuts[version]
            return
        self._sizes_bytes[version] = sum(map(len, cut.result().values()))
        self._held_bytes += self._sizes_bytes[version]
        while self._held_bytes > CACHE_BYTES and len(self._sizes_bytes) > 1:
            oldest = next(old for old in self._cuts if old in self._sizes_bytes and old != version)
            self._held_bytes -= self._sizes_bytes.pop(oldest)
            del self._cuts[oldest]
