"""How records of any size, and changes of any extent, go into the store's small commits."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec
import zstandard

from timeweave.control.storage.store import MAX_COMMIT_BYTES, Entry, Store, in_commits

PIECE_PREFIX = "pieces/"  # what follows the first piece of a large record
REDO_PREFIX = "redo/"  # the pieces of a change that takes several commits
REDO_KEY = REDO_PREFIX + "whole"  # once this is there, that change has been made
PIECE_BYTES = MAX_COMMIT_BYTES * 7 // 8
MAX_KEY_LENGTH = MAX_COMMIT_BYTES // 16
COMPRESSED_FROM_BYTES = 16 << 10

Commit = Mapping[str, bytes | None]


def pieces_of(data: bytes) -> list[bytes]:
    if len(data) >= COMPRESSED_FROM_BYTES:
        data = zstandard.compress(data)
    return [data[at : at + PIECE_BYTES] for at in range(0, len(data), PIECE_BYTES)]


def joined(pieces: Iterable[bytes]) -> bytes:
    """No MessagePack map or array starts as compressed data does."""
    data = b"".join(pieces)
    return zstandard.decompress(data) if data.startswith(zstandard.FRAME_HEADER) else data


def piece_key(key: str, number: int) -> str:
    return f"{PIECE_PREFIX}{key}/{number:06}" if number else key


def by_record(further_pieces: Iterable[Entry]) -> dict[str, list[bytes]]:
    pieces = defaultdict(list)
    for entry in further_pieces:
        pieces[entry.key.removeprefix(PIECE_PREFIX).rpartition("/")[0]].append(entry.value)
    return pieces


def all_or_nothing(changes: Commit) -> list[Commit]:
    """The commits that make these changes. After a crash among them, `unfinished` has the rest."""
    if len(list(in_commits(changes.items()))) == 1:
        return [changes]
    pieces = pieces_of(msgspec.msgpack.encode(changes))
    redo = {f"{REDO_PREFIX}{number:06}": piece for number, piece in enumerate(pieces)}
    return [*in_commits([*redo.items(), (REDO_KEY, b"1")]), *_finishing(changes, redo)]


async def unfinished(store: Store) -> list[Commit]:
    redo = {entry.key: entry.value for entry in await store.scan(REDO_PREFIX)}
    changes = msgspec.msgpack.decode(joined(redo.values())) if redo.pop(REDO_KEY, b"") else {}
    return list(_finishing(changes, redo)) if redo else []


def _finishing(changes: Commit, redo: Iterable[str]) -> Iterator[Commit]:
    return in_commits([*changes.items(), *dict.fromkeys([REDO_KEY, *redo]).items()])
