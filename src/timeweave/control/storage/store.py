"""The controllers' shared memory: a small, durable, linearizable map from names to bytes.

Every call either answers as the one true copy would at some moment during the call, or raises
`Unavailable`. A `commit` that raises `Unavailable` may or may not have happened.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass

from timeweave.control.waking import Signal
from timeweave.errors import InputError, TimeweaveError

FORMAT_VERSION = 6  # raise it in each release whose records gain a field or an encoding
FORMAT_KEY = "format"
# Releases up to 0.3 look at the format only as they start. None can read this as a record, so none
# can lead and write records back without the fields that it does not know.
BAR_KEY = "settings/"
BLOB_PREFIX = "blobs/"
EPOCH_KEY = "epoch"  # random, and new at every start of all controllers; see `groups.history`
LEADER_KEY = "leader"  # the index of a controller, which is named the leader while it is ready
MAX_COMMIT_BYTES = 1 << 20  # etcd takes 1.5 MiB a request; anything larger belongs in a blob
MAX_COMMIT_KEYS = 1024
ABSENT = 0  # the revision of a key that has no value


@dataclass(frozen=True)
class Entry:
    key: str
    value: bytes
    revision: int  # grows with each write to the key, and when all controllers recover at once


@dataclass(frozen=True)
class StoreStatus:
    ready: bool
    leader: int | None  # a controller's index. A hint for sharing out work, never a lock
    detail: str = ""  # why it is not ready, for an operator


def in_commits(
    changes: Iterable[tuple[str, bytes | None]], most_keys: int = MAX_COMMIT_KEYS
) -> Iterator[dict[str, bytes | None]]:
    """Split changes, in their order, into one or more commits that are within the limits."""
    commit: dict[str, bytes | None] = {}
    size_bytes = 0
    for key, value in changes:
        change_bytes = _size_bytes(key, value)
        if len(commit) == most_keys or size_bytes + change_bytes > MAX_COMMIT_BYTES:
            yield commit
            commit, size_bytes = {}, 0
        commit[key] = value
        size_bytes += change_bytes
    yield commit


def new_epoch() -> dict[str, bytes]:
    return {EPOCH_KEY: secrets.token_hex(8).encode()}


def format_in(stamp: bytes | None) -> int:
    return int(stamp or 1)


def why_unreadable(stamp: bytes | None) -> str:
    if (found := format_in(stamp)) <= FORMAT_VERSION:
        return ""
    return (
        f"the controllers' data has format {found}, and this release reads up to "
        f"{FORMAT_VERSION}: upgrade Timeweave"
    )


def _size_bytes(key: str, value: bytes | None) -> int:
    return len(key) + len(value or b"")


class Store(ABC):
    def __init__(self) -> None:
        self._changes: deque[tuple[int, str]] = deque(maxlen=4096)
        self._forgotten = 0  # changes up to this revision are no longer listed
        self._latest = 0
        self._changed = Signal()
        self.unsaved: dict[str, bytes] = {}  # what a full disk refused, and no term may lack

    @abstractmethod
    async def get(self, key: str) -> Entry | None: ...

    @abstractmethod
    async def scan(self, prefix: str) -> list[Entry]:
        """Every entry whose key starts with `prefix`, at one moment, in key order."""

    @abstractmethod
    async def revision(self) -> int:
        """A number that grows with every commit."""

    @abstractmethod
    async def status(self) -> StoreStatus:
        """Never raises, and answers within about a second."""

    @abstractmethod
    async def _commit(self, changes: Mapping[str, bytes | None], expect: Mapping[str, int]) -> bool:
        """`commit`, for arguments that are within the limits."""

    async def commit(
        self, changes: Mapping[str, bytes | None], expect: Mapping[str, int] | None = None
    ) -> bool:
        """Make all the changes (None deletes) if every key in `expect` is at that revision.

        Returns True once they are on a majority's disks, or False if none was made.
        """
        expect = expect or {}
        size_bytes = sum(_size_bytes(key, value) for key, value in changes.items())
        if size_bytes > MAX_COMMIT_BYTES or max(len(changes), len(expect)) > MAX_COMMIT_KEYS:
            raise InputError(
                f"the controllers store at most {MAX_COMMIT_BYTES} bytes and {MAX_COMMIT_KEYS} "
                f"keys at once, and this is {size_bytes} bytes in {len(changes)} keys"
            )
        return await self._commit(changes, expect)

    async def update(
        self, key: str, change: Callable[[bytes | None], bytes | None]
    ) -> bytes | None:
        """Replace a value by `change(value)` atomically. `change` may run several times."""
        while True:  # every lost round is another writer's progress
            entry = await self.get(key)
            old, revision = (entry.value, entry.revision) if entry else (None, ABSENT)
            new = change(old)
            if new == old or await self.commit({key: new}, {key: revision}):
                return new

    async def wait(self, prefix: str, after: int, timeout_s: float) -> int:
        """Sleep until a key under `prefix` has changed since revision `after`, or for `timeout_s`.

        It costs no request, never raises and may wake early. Returns the next call's `after`;
        take the first from `revision()`, before reading.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not self._changed_since(prefix, after):
                    after = self._latest
                    await self._changed.wait()
        return self._latest

    async def take_lead(self, index: int, changes: Mapping[str, bytes]) -> bool:
        """Make these changes as the new leader, and stamp the store with this release's format."""
        stamp = await self.get(FORMAT_KEY)
        if refusal := why_unreadable(stamp.value if stamp else None):
            raise TimeweaveError(refusal)
        marks = {FORMAT_KEY: b"%d" % FORMAT_VERSION, BAR_KEY: b"0", LEADER_KEY: b"%d" % index}
        return await self.commit(
            {**changes, **self.unsaved, **marks}, {FORMAT_KEY: stamp.revision if stamp else ABSENT}
        )

    def note_callers(self, heard: int, stranded: int) -> None:  # noqa: B027
        """How many callers this controller has served lately, and keeps turning away."""

    def _changed_since(self, prefix: str, after: int) -> bool:
        for revision, key in reversed(self._changes):
            if revision <= after:
                break
            if key.startswith(prefix):
                return True
        return not self._forgotten <= after <= self._latest

    def _announce(self, revision: int, keys: Iterable[str] | None) -> None:
        """Wake waiters for a commit. With no `keys`, anything may have changed up to it."""
        if keys is None:
            self._changes.clear()
            self._forgotten = revision  # it falls if a disk from another history is refilled
        for key in keys or ():
            if len(self._changes) == self._changes.maxlen:
                self._forgotten = max(self._forgotten, self._changes[0][0])
            self._changes.append((revision, key))
        self._latest = revision
        self._changed.notify()
