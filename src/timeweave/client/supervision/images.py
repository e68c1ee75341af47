"""The memory in which a worker hands its state to its supervisor, and a new worker finds it."""

from __future__ import annotations

import mmap
import os
import pickle
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from timeweave.machine import memory_file

SECTIONS = 4  # of an image, each sharded in its own way; the last is each rank's own
HEAD_BYTES = 16  # the length of the whole section, and that of its list of entries


class Entry(NamedTuple):
    name: str
    pieces: list[np.ndarray]  # of bytes; an entry that has been read has one
    is_checked: bool = True
    is_plain: bool = False  # a dict or a list, in which a program may record anything


class SharedSection:
    """Make it before the fork. It grows as needed, and only one process may use it at a time."""

    def __init__(self) -> None:
        self._file, self._memory = memory_file("timeweave-image"), np.empty(0, np.uint8)

    def room(self, size_bytes: int) -> np.ndarray:
        """Its first so many bytes."""
        if (length := os.fstat(self._file).st_size) < size_bytes:
            os.ftruncate(self._file, length := size_bytes)
        if len(self._memory) < size_bytes:
            self._memory = np.frombuffer(mmap.mmap(self._file, length), np.uint8)
        return self._memory[:size_bytes]

    def write(self, entries: Sequence[Entry]) -> None:
        listed = [(it.name, sum(map(len, it.pieces)), *it[2:]) for it in entries]
        text = np.frombuffer(pickle.dumps(listed), np.uint8)
        body = [text, *(piece for it in entries for piece in it.pieces)]
        head = np.array([HEAD_BYTES + sum(map(len, body)), len(text)], np.int64)
        np.concatenate([head.view(np.uint8), *body], out=self.room(int(head[0])))

    def whole(self) -> np.ndarray:
        """All that was last written."""
        return self.room(int(self.room(HEAD_BYTES).view(np.int64)[0]))

    def read(self) -> Iterator[Entry]:
        """Their pieces are views of the shared memory."""
        data = self.whole()
        start = HEAD_BYTES + int(data[:HEAD_BYTES].view(np.int64)[1])
        for name, length, *kind in pickle.loads(data[HEAD_BYTES:start].tobytes()):
            yield Entry(name, [data[start : start + length]], *kind)
            start += length

    def free(self) -> None:
        os.ftruncate(self._file, 0)


Image = list[SharedSection]


def new_image() -> Image:
    return [SharedSection() for _ in range(SECTIONS)]
