"""A result in doubt that would overwrite its call's input, and so has not been written.

The reform that finds that the call counts writes it, and nothing does once that has returned.
It does not if the program has taken the buffer back, by changing it or passing it to another call.

The same bytes written again cannot be seen. A program can do without a subgroup's call and never
reform that group. So for a parent's reform, going on from the call's error takes the buffer back.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import cast

import numpy as np
from xxhash import xxh3_64

from timeweave.client.arguments import without_gaps
from timeweave.client.errors_met import Unknown
from timeweave.client.operations import Operation
from timeweave.errors import CollectiveError

TAKEN_BACK = "it does for the others, but its buffer here may be in use again, and was left alone"
PIECE_BYTES = 1 << 18  # of a strided array, so that a digest needs little memory


def _pieces(array: np.ndarray) -> Iterator[np.ndarray]:
    if array.flags.forc:
        yield array.ravel("K")
    elif array.nbytes:
        length = PIECE_BYTES // array.itemsize + 1
        for piece in np.nditer(array, ["external_loop", "buffered"], buffersize=length):
            yield np.ascontiguousarray(piece)


def _digest(arrays: list[np.ndarray]) -> int:
    digest = xxh3_64()
    views = (view for array in arrays for view in without_gaps(array))
    for piece in (each for view in views for each in _pieces(view) if each.nbytes):
        digest.update(piece.view(np.uint8).data)
    return digest.intdigest()


class Withheld:
    def __init__(self, operation: Operation) -> None:
        self.outs = operation.outs
        self._operation: Operation | None = operation
        self._left_as: int | None = None
        self.is_written = False
        self.is_passed_over = False  # the program had gone on when it began a parent's reform
        with contextlib.suppress(MemoryError):
            self._left_as = _digest(self.outs)

    def forfeit(self) -> None:
        """The program has taken the buffer back, or the call does not count."""
        self._operation, self.outs = None, []

    def write(self) -> None:
        """Unless the buffer has been taken back. It may be repeated."""
        try:
            if self._left_as is not None and self._left_as != _digest(self.outs):
                self.forfeit()
            if operation := self._operation:
                self._left_as = None
                operation.deliver()
                self.is_written = True
                self.forfeit()
        except MemoryError as error:
            raise CollectiveError("no memory to complete a call that counts") from error

    def counted(self) -> bool:
        """For a call that counts."""
        return self.is_written or cast(bool, Unknown(TAKEN_BACK))
