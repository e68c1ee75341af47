"""The SQLite file of a store's records, under one checksum for all of them and their revision.

SQLite checks its own structure, but not what a row says. The *seal* does. Releases up to 0.3 wrote
none: their files are read as they are, and sealed by the first commit, in its own transaction. A
trigger breaks the seal again if such a release writes to the file, as when an upgrade is undone.
"""

from __future__ import annotations

import contextlib
import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, reduce
from operator import xor
from pathlib import Path

import msgspec
import xxhash

from timeweave.control.storage.store import Entry
from timeweave.errors import TimeweaveError
from timeweave.remote.durable import sync_folder

_TABLES = (
    "CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)",
    "CREATE TABLE clock (id INTEGER PRIMARY KEY, revision INTEGER)",
    "INSERT INTO clock VALUES (0, 0)",
)
_UNSEALED = "unsealed"
_SEAL = (
    "CREATE TABLE seal (checksum TEXT, promise BLOB)",
    "INSERT INTO seal VALUES ('', x'')",
    "CREATE TRIGGER unseal AFTER UPDATE ON clock "
    f"BEGIN UPDATE seal SET checksum = '{_UNSEALED}', promise = x''; END",
)
_LAYOUTS = ((), _TABLES, _TABLES + _SEAL)
_SCHEMA = "SELECT type, name, tbl_name, sql FROM sqlite_master ORDER BY name"
# These say that the machine refused. Any other error is in the file.
_REFUSALS = ("BUSY", "CANTOPEN", "FULL", "IOERR", "LOCKED", "NOMEM", "PERM", "PROTOCOL")
_UNREADABLE = ("SQLITE_IOERR_READ", "SQLITE_IOERR_SHORT_READ", "SQLITE_IOERR_CORRUPTFS")


class DamagedStore(TimeweaveError):
    """The file is not what was written to it."""


@dataclass(frozen=True)
class Head:
    """All that the seal covers."""

    revision: int = 0
    digest: int = 0  # of the entries
    promise: bytes = b""

    @property
    def checksum(self) -> str:
        return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(self))


@dataclass
class Contents:
    head: Head = Head()
    entries: dict[str, Entry] = field(default_factory=dict)


def digest_of(entries: Iterable[Entry]) -> int:
    """The same in any order, so that a commit pays only for the entries that it changes."""
    rows = (msgspec.msgpack.encode((e.key, e.value, e.revision)) for e in entries)
    return reduce(xor, map(xxhash.xxh3_64_intdigest, rows), 0)


@cache
def _schema_of(statements: Sequence[str]) -> list[object]:
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.executescript(";".join(statements))
        return database.execute(_SCHEMA).fetchall()


class SealedFile:
    """Its methods block. They raise DamagedStore, or OSError if the machine refuses."""

    def __init__(self, path: Path | str) -> None:
        self.path = Path(path)
        self._database: sqlite3.Connection | None = None
        self._sealed = False

    def close(self) -> None:
        if self._database:
            self._database.close()
        self._database, self._sealed = None, False

    def read(self) -> Contents:
        """From the disk, and not from SQLite's cache."""
        with self._judging_errors():
            if not self._database:
                return _read(self._open())
            with contextlib.closing(sqlite3.connect(self.path, timeout=0)) as database:
                return _read(database)

    def write(
        self, before: Head, head: Head, entries: Iterable[Entry], deleted: Iterable[str] | None
    ) -> None:
        """One durable transaction. With no `deleted`, `entries` replace everything."""
        with self._judging_errors(), self._open() as database:
            if not self._sealed:
                database.execute("PRAGMA journal_mode = WAL")
                database.execute("PRAGMA synchronous = FULL")
                sync_folder(self.path.parent)
            database.execute("BEGIN IMMEDIATE")
            if not self._sealed:
                for statement in _LAYOUTS[-1][len(_layout(database)) :]:
                    database.execute(statement)
            moved = database.execute(
                "UPDATE clock SET revision = ? WHERE revision = ?", (head.revision, before.revision)
            )
            if moved.rowcount != 1:  # as if a commit that failed has reached the disk after all
                raise ValueError("it is not at the revision that was last written")
            if deleted is None:
                database.execute("DELETE FROM entries")
            database.executemany("DELETE FROM entries WHERE key = ?", zip(deleted or ()))
            rows = ((entry.key, entry.value, entry.revision) for entry in entries)
            database.executemany("REPLACE INTO entries VALUES (?, ?, ?)", rows)
            seal = (head.checksum, head.promise)
            database.execute("UPDATE seal SET checksum = ?, promise = ?", seal)
        self._sealed = True

    def _open(self) -> sqlite3.Connection:
        # A full disk has no room for the index by which several processes share the file.
        for mode in ("NORMAL", "EXCLUSIVE"):
            if self._database:
                break
            self._database = sqlite3.connect(
                self.path, isolation_level=None, check_same_thread=False
            )
            try:
                self._database.execute(f"PRAGMA locking_mode = {mode}")
                self._database.execute("PRAGMA schema_version")
            except sqlite3.OperationalError as error:
                self.close()
                if mode == "EXCLUSIVE" or not _name_of(error).startswith("SQLITE_IOERR_SHM"):
                    raise
        assert self._database
        return self._database

    @contextlib.contextmanager
    def _judging_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, ValueError, msgspec.ValidationError) as error:
            name = _name_of(error)
            if name.removeprefix("SQLITE_").startswith(_REFUSALS) and name not in _UNREADABLE:
                raise OSError(f"{self.path}: {error}") from error
            raise DamagedStore(f"the controller's store {self.path} is damaged: {error}") from error


class HighWater:
    """A file's last revision, kept beside it while it is open.

    SQLite takes damage in its log for the log's end, and opens at an earlier commit, which is
    sealed too. This needs no fsync: it is written after its commit, and may lag.
    """

    def __init__(self, store: Path) -> None:
        self._path = store.with_name(f"{store.name}-revision")

    def read(self) -> int:
        with contextlib.suppress(OSError, ValueError):
            revision, copy = map(int, self._path.read_bytes().split())
            return revision if revision == copy else 0
        return 0

    def write(self, revision: int) -> None:
        with contextlib.suppress(OSError):
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"%20d %20d\n" % (revision, revision))
            finally:
                os.close(descriptor)

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()


class ClosedMark:
    """Stands beside a file that was closed in order, and so has no log.

    If a backup is copied over what a crash left, SQLite would apply the crash's log to it.
    Releases up to 0.3 never take the mark away, so a log of theirs is the file's own.
    """

    def __init__(self, store: Path) -> None:
        self._store = store
        self._path, self._log = (store.with_name(f"{store.name}-{it}") for it in ("closed", "wal"))

    def put(self) -> None:
        with contextlib.suppress(OSError):
            if not self._log.exists():
                self._path.touch()

    def take(self) -> None:
        """Before the file is opened. Its first write syncs the folder."""
        has_log = self._path.exists() and self._log.exists() and self._log.stat().st_size
        if has_log and not _is_unsealed(self._store):
            raise DamagedStore(
                f"{self._log} is another store's log: empty the folder before you copy a store in"
            )
        self._path.unlink(missing_ok=True)


def _is_unsealed(store: Path) -> bool:
    """Whether an earlier release wrote last. A reader leaves the log as it is."""
    with (
        contextlib.suppress(sqlite3.Error, ValueError),
        contextlib.closing(sqlite3.connect(f"{store.absolute().as_uri()}?mode=ro", uri=True)) as it,
    ):
        has_seal = _layout(it) is _LAYOUTS[-1]
        return not has_seal or it.execute("SELECT checksum FROM seal").fetchall() == [(_UNSEALED,)]
    return False


def _name_of(error: Exception) -> str:
    return getattr(error, "sqlite_errorname", "")


def _layout(database: sqlite3.Connection) -> Sequence[str]:
    schema = database.execute(_SCHEMA).fetchall()
    for layout in _LAYOUTS:
        if schema == _schema_of(layout):
            return layout
    raise ValueError("its tables are not a store's")


def _read(database: sqlite3.Connection) -> Contents:
    (verdict,) = database.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise ValueError(verdict)
    if not (layout := _layout(database)):
        if database.execute("PRAGMA page_count").fetchone()[0] > 1:
            raise ValueError("its tables are gone")
        return Contents()

    def rows(table: str, columns: str, kind: object) -> list:
        found = database.execute(f"SELECT {columns} FROM {table}").fetchall()
        return msgspec.convert(found, list[kind], builtin_types=[bytes])  # type: ignore[valid-type]

    entries = [Entry(*row) for row in rows("entries", "*", tuple[str, bytes, int])]
    ((revision,),) = rows("clock", "revision", tuple[int])
    checksum, promise = _UNSEALED, b""
    if layout is _LAYOUTS[-1]:
        ((checksum, promise),) = rows("seal", "*", tuple[str, bytes])
    head = Head(revision, digest_of(entries), promise)
    if checksum not in (_UNSEALED, head.checksum):
        raise ValueError("its records do not match their checksum")
    if any(entry.revision > revision for entry in entries):
        raise ValueError("a record is later than the store")
    return Contents(head, {entry.key: entry for entry in entries})
