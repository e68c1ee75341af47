"""Keeps what a controller cannot use, as a data folder under `set-aside`, for an operator."""

from __future__ import annotations

import contextlib
import logging
import os
import secrets
import shutil
from pathlib import Path

from timeweave.control.storage.disk import FILES_FOLDER
from timeweave.remote.durable import PARTIAL_SUFFIX, make_folder, sync_folder

log = logging.getLogger(__name__)


def files_in(data: Path) -> set[str]:
    with contextlib.suppress(FileNotFoundError):
        return {n for n in os.listdir(data / FILES_FOLDER) if not n.endswith(PARTIAL_SUFFIX)}
    return set()


def make(data: Path, name: str) -> Path:
    """A folder that has this disk's schedules, whatever is swept later."""
    folder = data / "set-aside" / name
    make_folder(folder / FILES_FOLDER)
    for file in files_in(data) - files_in(folder):
        paths = data / FILES_FOLDER / file, folder / FILES_FOLDER / file
        with contextlib.suppress(FileNotFoundError):
            try:
                os.link(*paths)
            except OSError:  # not every file system has links
                shutil.copyfile(*paths)
    sync_folder(folder / FILES_FOLDER)
    log.warning("setting data aside", extra={"folder": str(folder)})
    return folder


def move(store: Path) -> None:
    """SQLite's log goes first, since it would be applied to the next file of that name."""
    folder = make(store.parent, f"damaged-{secrets.token_hex(4)}")
    for file in sorted(store.parent.glob(f"{store.name}*"), reverse=True):
        file.replace(folder / file.name)
    sync_folder(folder)
    sync_folder(store.parent)
