"""A result in doubt that would overwrite its call's input, and so has not been written.

Once the call has raised, the program may fill the buffer again, even with the same bytes. So a
reform writes nothing by itself. The result is written when the program asks whether the call
counts, which shows that it still wants it.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import cast

import numpy as np
from xxhash import xxh3_64

from timeweave.client.arguments import has_gaps
from timeweave.client.errors_met import Unknown
from timeweave.client.operations import Operation
from timeweave.errors import CollectiveError

TAKEN_BACK = "it does for the others, but its buffer here has been used since, and was left alone"
PIECE_BYTES = 1 << 18  # of a strided array, so that a digest needs little memory


def _pieces(array: np.ndarray) -> Iterator[np.ndarray]:
    """Without the gaps between its fields, which are not the call's."""
    if has_gaps(array.dtype):
        for name in array.dtype.names or ():
            yield from _pieces(array[name])
    elif array.flags.forc:
        yield array.ravel("K")
    elif array.nbytes:
        length = PIECE_BYTES // array.itemsize + 1
        for piece in np.nditer(array, ["external_loop", "buffered"], buffersize=length):
            yield np.ascontiguousarray(piece)


def _digest(arrays: list[np.ndarray]) -> int:
    digest = xxh3_64()
    for piece in (each for array in arrays for each in _pieces(array) if each.nbytes):
        digest.update(piece.view(np.uint8).data)
    return digest.intdigest()


class Withheld:
    def __init__(self, operation: Operation) -> None:
        self.outs = operation.outs
        self._operation: Operation | None = operation
        self._left_as: int | None = None
        self._is_written = False
        with contextlib.suppress(MemoryError):
            self._left_as = _digest(self.outs)

    def forfeit(self) -> None:
        """The program has taken the buffer back, or the call does not count."""
        self._operation, self.outs = None, []

    def claim(self) -> bool:
        """What `counted` is for a call that counts. It may be repeated, also after Ctrl-C."""
        try:
            if self._left_as is not None and self._left_as != _digest(self.outs):
                self.forfeit()
            if operation := self._operation:
                self._left_as = None
                operation.deliver()
                self._is_written = True
                self.forfeit()
        except MemoryError as error:
            raise CollectiveError("no memory to complete a call that counts") from error
        return self._is_written or cast(bool, Unknown(TAKEN_BACK))
