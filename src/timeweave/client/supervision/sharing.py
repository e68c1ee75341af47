"""Bytes and texts that supervisors pass to each other."""

from __future__ import annotations

import numpy as np

from timeweave.client.elastic.recovery import gather
from timeweave.client.group import Group


class Origins:
    """For each rank, what the process that began the launch as that rank was like at `Job()`.

    Every supervisor keeps all of them, since a rank's setup must be the same on any spare, even if
    no image of the rank has been made yet or is left.
    """

    def __init__(self, own: bytes) -> None:
        self._own, self._table = own, np.empty((0, 0), np.uint8)

    def share(self, group: Group) -> None:
        """All ranks call it before they start their workers."""
        widths, lengths = gather(group, np.array([self._table.shape[1], len(self._own)])).T
        if not widths.any():
            padded = self._own.ljust(lengths.max(), b"\0")
            self._table = gather(group, np.frombuffer(padded, np.uint8))
        elif not widths.all():
            shape = group.size, widths.max()
            table = self._table.copy() if self._table.size else np.empty(shape, np.uint8)
            group.broadcast(table, int(widths.argmax()))
            self._table = table

    def of(self, rank: int) -> bytes:
        """It may have zeros at its end."""
        return self._table[rank].tobytes()


def share_text(group: Group, text: str, has_one: np.ndarray) -> str:
    """That of the first rank that has one. All ranks call it, with the same flags."""
    root, data = int(np.flatnonzero(has_one)[0]), np.frombuffer(bytearray(text.encode()), np.uint8)
    group.broadcast(length := np.array([len(data)]), root)
    group.broadcast(data := data if group.rank == root else np.empty(length, np.uint8), root)
    return data.tobytes().decode()
