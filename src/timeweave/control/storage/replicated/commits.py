"""Checks that what etcd's watch gave is whole commits, and the very next ones.

A watch that falls behind a compaction can skip commits, or a commit's deletions, and say nothing.
So every commit also writes a *manifest* of itself. Each has the next revision, as it has an event.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from itertools import groupby

import msgspec

from timeweave.control.storage.replicated.etcd_client import Event, Pair

MANIFEST_KEY = "~manifest"


class _Manifest(msgspec.Struct, array_like=True):
    puts: int
    deleted: list[str]  # named, since deleting an absent key makes no event


def with_manifest(changes: Mapping[str, bytes | None]) -> Mapping[str, bytes | None]:
    deleted = [key for key, value in changes.items() if value is None]
    manifest = msgspec.msgpack.encode(_Manifest(len(changes) - len(deleted), deleted))
    return {**changes, MANIFEST_KEY: manifest} if changes else changes


def changes_in(events: Sequence[Event], after: int, mixed: bool) -> dict[str, Pair | None] | None:
    """Each key's last state, or None if anything is missing since etcd's revision `after`.

    `mixed` says that a controller of release 0.3 or earlier may be writing, with no manifests.
    """
    changes: dict[str, Pair | None] = {}
    commits = groupby(events, lambda event: event.kv.mod_revision)
    for expected, (revision, of_commit) in enumerate(commits, after + 1):
        commit = {e.kv.name: e.kv if e.type == "PUT" else None for e in of_commit}
        pair = commit.pop(MANIFEST_KEY, None)
        if revision != expected or not (pair or mixed):
            return None
        if pair:
            manifest = msgspec.msgpack.decode(pair.value, type=_Manifest)
            if manifest.puts != sum(put is not None for put in commit.values()):
                return None
            commit.update(dict.fromkeys(manifest.deleted))
        changes.update(commit)
    return changes
