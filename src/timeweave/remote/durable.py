"""Writes that survive power loss."""

from __future__ import annotations

import os
import tempfile
from contextlib import suppress
from pathlib import Path

PARTIAL_SUFFIX = ".partial"


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(folder: Path) -> None:
    """All that can be read in it, and its own name. A copy by `cp` is only in memory at first."""
    for parent, _, names in os.walk(folder, followlinks=True):
        for path in filter(os.path.isfile, (Path(parent, name) for name in names)):
            with suppress(PermissionError, FileNotFoundError), path.open("rb") as file:
                os.fsync(file.fileno())
        with suppress(FileNotFoundError):
            sync_folder(Path(parent))
    for above in folder.resolve().parents:
        with suppress(OSError):  # it may be another's, or on a file system that cannot be written
            sync_folder(above)


def make_folder(folder: Path, mode: int = 0o700) -> None:
    """Create a private folder, and ordinary parents, for good."""
    if not folder.is_dir():
        make_folder(folder.parent, 0o777)
        folder.mkdir(mode, exist_ok=True)
        sync_folder(folder.parent)


def give_to_owner(descriptor: int, folder: Path) -> None:
    """What root writes belongs to the folder's owner, who must read it."""
    if not os.geteuid() and (its := folder.stat()).st_uid:
        with suppress(OSError):  # as where the owner is unknown to this user namespace
            os.fchown(descriptor, its.st_uid, its.st_gid)


def write_durably(path: Path, data: bytes) -> None:
    """After a crash, `path` has all of `data` or what it had before. Only its owner may read it."""
    descriptor, partial = tempfile.mkstemp(PARTIAL_SUFFIX, dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            give_to_owner(descriptor, path.parent)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        os.replace(partial, path)
    finally:
        Path(partial).unlink(missing_ok=True)
    sync_folder(path.parent)
