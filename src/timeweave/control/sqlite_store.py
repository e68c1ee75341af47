"""The store of a lone controller: one SQLite file."""

from __future__ import annotations

import asyncio
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from timeweave.control.store import ABSENT, Entry, Store, StoreStatus
from timeweave.errors import TimeweaveError, Unavailable

T = TypeVar("T")

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB, revision INTEGER);
CREATE TABLE IF NOT EXISTS clock (id INTEGER PRIMARY KEY, revision INTEGER);
INSERT OR IGNORE INTO clock VALUES (0, 0);
"""
_LAST_CHARACTER = chr(0x10FFFF)


class SqliteStore(Store):
    """One thread runs every statement, which orders them and keeps fsync off the event loop."""

    def __init__(self, path: Path | str) -> None:
        super().__init__()
        try:
            self._database = sqlite3.connect(path, check_same_thread=False)
            self._database.executescript(_SCHEMA)
            self._announce(self._read_revision(), None)
        except sqlite3.Error as error:
            raise TimeweaveError(f"cannot open the controller's store {path}: {error}") from error
        self._thread = ThreadPoolExecutor(1, "store")

    def close(self) -> None:
        self._thread.shutdown()
        self._database.close()

    async def get(self, key: str) -> Entry | None:
        return next(iter(await self._between(key, key)), None)

    async def scan(self, prefix: str) -> list[Entry]:
        return await self._between(prefix, prefix + _LAST_CHARACTER)

    async def revision(self) -> int:
        return await self._run(self._read_revision)

    async def status(self) -> StoreStatus:
        return StoreStatus(ready=True, leader=0)

    async def _commit(self, changes: Mapping[str, bytes | None], expect: Mapping[str, int]) -> bool:
        loop = asyncio.get_running_loop()

        def commit() -> bool:
            if any(self._revision_of(key) != revision for key, revision in expect.items()):
                return False
            revision = self._write(changes)
            # From this thread, so that waiters hear even if the caller has been cancelled.
            loop.call_soon_threadsafe(self._announce, revision, list(changes))
            return True

        return await self._run(commit)

    def _write(self, changes: Mapping[str, bytes | None]) -> int:
        revision = self._read_revision() + 1
        with self._database as database:
            database.execute("UPDATE clock SET revision = ?", (revision,))
            for key, value in changes.items():
                if value is None:
                    database.execute("DELETE FROM entries WHERE key = ?", (key,))
                else:
                    database.execute(
                        "REPLACE INTO entries VALUES (?, ?, ?)", (key, value, revision)
                    )
        return revision

    def _read_revision(self) -> int:
        return self._database.execute("SELECT revision FROM clock").fetchone()[0]

    def _revision_of(self, key: str) -> int:
        row = self._database.execute(
            "SELECT revision FROM entries WHERE key = ?", (key,)
        ).fetchone()
        return row[0] if row else ABSENT

    async def _between(self, first: str, last: str) -> list[Entry]:
        query = "SELECT key, value, revision FROM entries WHERE key BETWEEN ? AND ? ORDER BY key"
        return await self._run(
            lambda: [Entry(*row) for row in self._database.execute(query, (first, last))]
        )

    async def _run(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
        except sqlite3.OperationalError as error:
            raise Unavailable(f"the controller's disk refused: {error}") from error
