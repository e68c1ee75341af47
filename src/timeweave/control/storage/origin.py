"""Whether a data folder is the very one that its controller last used, and not a copy of it.

A backup holds all that the original held, so nothing inside it can tell. But no copy keeps the time
at which a file's inode last changed, and the cluster's folder outlives a restore.
"""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

from timeweave.control.storage.disk import write_durably
from timeweave.control.storage.lineage import Position


class Origin:
    """Its methods block, and never raise: a mark that is missing only makes the disk a copy."""

    def __init__(self, data: Path, cluster_folder: Path, index: int) -> None:
        self._mark, self._seen = data / "origin", data / "origin-seen"
        self._note = cluster_folder / f"origin-{index}"

    def is_original(self, position: Position) -> bool:
        """`position` is the store's, which may have been replaced alone."""
        try:
            stamp, eras = self._stamp(), [era.token.encode() for era in position.lineage]
            is_noted = self._note.exists() and os.access(self._note.parent, os.W_OK)
            witnesses = (self._seen, self._note) if is_noted else (self._seen,)
            return self._mark.read_bytes() in eras and all(
                each.read_bytes() == stamp for each in witnesses
            )
        except OSError:
            return False

    def renew(self, position: Position) -> None:
        """Once the store is the one in force. The cluster's folder may be read-only."""
        with contextlib.suppress(OSError):
            write_durably(self._mark, position.token.encode())
            for witness in self._seen, self._note:
                write_durably(witness, self._stamp())

    def _stamp(self) -> bytes:
        return b"%d" % self._mark.stat().st_ctime_ns
