"""The operator's file of grants. No controller or agent reads it: only commands send it to them."""

from __future__ import annotations

import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from timeweave.errors import InputError
from timeweave.remote.credentials import check_grants
from timeweave.remote.durable import write_durably
from timeweave.remote.grants import MAX_GRANTS


class GrantsFile(msgspec.Struct):
    cluster: str  # the identity of the secret that signed its grants
    allowed: list[str]
    revoked: list[str] = []

    def revoke(self, grants: Iterable[str]) -> None:
        revoked = dict.fromkeys((*self.revoked, *grants))
        self.allowed = [grant for grant in self.allowed if grant not in revoked]
        self.revoked = list(revoked)[-MAX_GRANTS:]


def read(path: Path, identity: str) -> GrantsFile:
    """A missing file is an empty one. Raises InputError if it is damaged, or another cluster's."""
    try:
        file = msgspec.json.decode(path.read_text("utf-8-sig"), type=GrantsFile)
        check_grants(*file.allowed, *file.revoked)
    except FileNotFoundError:
        return GrantsFile(identity, [])
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeError, RecursionError, InputError) as error:
        raise InputError(f"{path} is not a file of grants: {error}") from None
    if file.cluster != identity:
        raise InputError(f"{path} has the grants of another cluster, or from before a `rekey`")
    return file


@contextmanager
def editing(path: Path, identity: str) -> Iterator[GrantsFile]:
    """Save what the block changes, whole or not at all, while no other command edits the file.

    Raises InputError as `read` does, and OSError if the file cannot be written.
    """
    path = path.resolve()  # a link stays a link
    lock = os.open(path.with_name(f".{path.name}.lock"), os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        before = msgspec.json.encode(file := read(path, identity))
        yield file
        if (after := msgspec.json.encode(file)) != before:
            write_durably(path, msgspec.json.format(after) + b"\n")
    finally:
        os.close(lock)
