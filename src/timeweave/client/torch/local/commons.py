"""The memory that a host's ranks share: each one's two slots, and what it says about them."""

from __future__ import annotations

import contextlib
import mmap
import os

import numpy as np

from timeweave.agent.mapping import Mapping
from timeweave.client.buffers.memory import MemoryFile
from timeweave.signals import ignoring_system_errors, raise_if_handlers

SLOT_BYTES = 64 << 20  # untouched pages are free; a larger input goes through the agent
KEPT_BYTES = 1 << 20  # of an idle slot
WORD_BYTES = 64  # a cache line for each meeting's word


class Side:
    """For every other meeting."""

    def __init__(self, memory: np.ndarray, size: int) -> None:
        self.word = memory.ctypes.data
        numbers = memory[WORD_BYTES : _head_bytes(size)].view(np.int64)
        self.calls = numbers[:size].data  # each rank's, as a hash
        self.read = numbers[size : 2 * size].data  # the last meeting whose inputs each has read
        # The elements that each sends to every rank, and expects from it.
        self.sent, self.expected = numbers[2 * size :][: 2 * size * size].reshape(2, size, size)
        self._slots, self._size = memory[_head_bytes(size) :].data, size

    def inputs(self, elements: int, dtype: np.dtype) -> np.ndarray:
        """A row for each rank."""
        shape, strides = (self._size, elements), (SLOT_BYTES, dtype.itemsize)
        return np.ndarray(shape, dtype, self._slots, 0, strides)


class Commons:
    def __init__(self, descriptor: int, size: int, rank: int) -> None:
        """Raises MemoryError."""
        self._mapping, self._size, self._rank = Mapping(descriptor, _length(size)), size, rank
        self.sides = [Side(half, size) for half in np.split(np.asarray(self._mapping), 2)]
        self.sides[0].read[rank] = 1  # meetings count from 2, so this only says that it is here

    @property
    def is_whole(self) -> bool:
        """Whether every rank has found it."""
        return all(self.sides[0].read)

    def trim(self, meetings: list[int]) -> bool:
        """Give back this rank's slots, unless somebody has yet to read these meetings' inputs."""
        if any(min(side.read) < last for side, last in zip(self.sides, meetings, strict=True)):
            return False
        for side in self.sides:
            self._mapping.discard(self._slot(side) + KEPT_BYTES, SLOT_BYTES - KEPT_BYTES)
        return True

    def prepare(self, side: Side, length: int) -> None:
        """For a large input of this rank's."""
        self._mapping.enlarge_pages(self._slot(side) - self._mapping.address, length)

    def _slot(self, side: Side) -> int:
        return side.word + _head_bytes(self._size) + self._rank * SLOT_BYTES


def offer(size: int) -> tuple[MemoryFile | None, list[int]]:
    """A new file, and the numbers by which other processes `find` it for as long as it lives."""
    try:
        file = MemoryFile(_length(size))
    except OSError as error:
        raise_if_handlers(error)
        return None, [0, 0, 0, 0]
    status = os.fstat(file.descriptor)
    return file, [os.getpid(), file.descriptor, status.st_dev, status.st_ino]


def find(numbers: list[int], size: int, rank: int) -> Commons | None:
    """None if this process cannot reach it, as from another container."""
    pid, descriptor, *identity = numbers
    with ignoring_system_errors(MemoryError), contextlib.ExitStack() as stack:
        # In another container the numbers are another file's, which is not to be opened.
        path = os.open(f"/proc/{pid}/fd/{descriptor}", os.O_PATH)
        stack.callback(os.close, path)
        status = os.fstat(path)
        if [status.st_dev, status.st_ino] == identity:
            opened = os.open(f"/proc/self/fd/{path}", os.O_RDWR)
            stack.callback(os.close, opened)
            return Commons(opened, size, rank)
    return None


def _head_bytes(size: int) -> int:
    length = WORD_BYTES + 8 * 2 * size * (1 + size)
    return length + -length % mmap.PAGESIZE


def _length(size: int) -> int:
    return 2 * (_head_bytes(size) + size * SLOT_BYTES)
