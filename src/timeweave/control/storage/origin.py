"""Whether a data folder is the very one that its controller last used, and not a copy of it.

A backup holds all that the original held, so nothing inside it can tell. But a file that is copied
gets a new time of its inode's last change, and the cluster's folder outlives a restore. A restore
may skip the files that have not changed, so one of them changes with every commit.
"""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

from timeweave.control.storage.lineage import Position
from timeweave.control.storage.sealed_file import HighWater
from timeweave.remote.durable import sync_folder, write_durably


class Origin:
    """Its methods block, and never raise: a mark that is missing only makes the disk a copy."""

    def __init__(self, data: Path, cluster_folder: Path, index: int) -> None:
        self._mark, self._seen = data / "origin", data / "origin-seen"
        self._note = cluster_folder / f"origin-{index}"
        self.high_water = HighWater(self._mark)  # for the store to write after each commit

    def check_store(self, position: Position) -> None:
        """Before its first commit, which would hide that it has been taken back."""
        with contextlib.suppress(OSError):
            if self.high_water.is_as_written() and self.high_water.read() <= position.revision:
                return
        with contextlib.suppress(OSError):
            self._mark.unlink()
            sync_folder(self._mark.parent)

    def is_original(self, position: Position) -> bool:
        """`position` is the store's, which may have been replaced alone."""
        try:
            stamp, eras = self._stamp(), [era.token.encode() for era in position.lineage]
            witnesses = (self._seen, self._note) if self._has_note() else (self._seen,)
            return self._mark.read_bytes() in eras and all(
                each.read_bytes() == stamp for each in witnesses
            )
        except OSError:
            return False

    def was_last_used(self) -> bool:
        """Whether the cluster's folder notes this data folder, or one of which it is a copy."""
        try:
            return self._note.read_bytes() == self._seen.read_bytes()
        except OSError:
            return False

    def is_replaced(self) -> bool:
        """Whether the cluster's folder notes that another has been used since."""
        try:
            return self._has_note() and self._note.read_bytes() != self._seen.read_bytes()
        except OSError:
            return False

    def renew(self, position: Position) -> None:
        """Once the store is the one in force. The cluster's folder may be read-only."""
        with contextlib.suppress(OSError):
            write_durably(self._mark, position.token.encode())
            for witness in self._seen, self._note:
                write_durably(witness, self._stamp())

    def _has_note(self) -> bool:
        return self._note.exists() and os.access(self._note.parent, os.W_OK)

    def _stamp(self) -> bytes:
        return b"%d" % self._mark.stat().st_ctime_ns
