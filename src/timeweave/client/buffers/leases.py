"""Shared memory for results that a call returns. It is used again once the caller drops it."""

from __future__ import annotations

import math
import weakref
from itertools import accumulate

import numpy as np

from timeweave.client.buffers.memory import allocate, is_shared
from timeweave.client.buffers.pool import Spares

MOST_SPARE = 16
ALIGNMENT_BYTES = 64
LEAST_SHARED_BYTES = 256 << 10  # less is copied in the time that a lease takes


class _Lease:
    """The base of every view of one lease, so it dies with the last of them."""

    def __init__(self, memory: np.ndarray) -> None:
        self.memory = memory
        self.__array_interface__ = memory.__array_interface__


class Leases:
    """Fresh shared memory costs a page fault for each page, here and in the agent."""

    def __init__(self, room: int = 4) -> None:
        """New memory holds up to `room` times its first length, for lengths that keep changing.

        Pages that nobody touches are free, until a failure has to take the memory back.
        """
        self._room = room
        self._spare: Spares[np.ndarray] = Spares(MOST_SPARE)

    def take(self, lengths: list[int]) -> list[np.ndarray]:
        starts = [0, *accumulate(length + -length % ALIGNMENT_BYTES for length in lengths)]
        memory = self._find(max(starts[-1], 1))
        lease = _Lease(memory)
        weakref.finalize(lease, self._spare.give, memory, len(memory)).atexit = False
        whole = np.asarray(lease)
        return [whole[at : at + length] for at, length in zip(starts, lengths, strict=False)]

    def empty(self, shape: int | tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        """An ordinary array, if it is small."""
        length = (shape if isinstance(shape, int) else math.prod(shape)) * dtype.itemsize
        if length < LEAST_SHARED_BYTES:
            return np.empty(shape, dtype)
        return self.take([length])[0].view(dtype).reshape(shape)

    def _find(self, length: int) -> np.ndarray:
        capacity = max(self._room << length.bit_length() - 1, 1 << (length - 1).bit_length())
        while (
            memory := self._spare.take(length, max(4 * self._room * length, 1 << 20))
        ) is not None:
            if is_shared(memory):
                return memory
        return allocate(capacity)
