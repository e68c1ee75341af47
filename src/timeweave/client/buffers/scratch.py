"""Scratch memory for programs.

An agent can map only so many files, whatever their size. So small blocks are cut from a *slab*,
which all of a process's groups share, and which goes with the last of its blocks.
"""

from __future__ import annotations

import os
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np

from timeweave.client.buffers.memory import ALIGNMENT_BYTES, Pool, Region, Segment

SLAB_BYTES = 8 << 20  # untouched pages are free
MAX_SMALL_BYTES = SLAB_BYTES // 16


@dataclass(slots=True)
class _Cut(Region):
    """Part of a slab. Making an array of a segment is slow, so each slab has one."""

    slab: np.ndarray

    @property
    def array(self) -> np.ndarray:
        return self.slab[self.offset : self.offset + self.length]


class _Slabs:
    """It takes no lock, which a signal's handler could interrupt and then need in another group."""

    def __init__(self) -> None:
        self._rests: list[_Cut] = []  # of the newest, unless several threads have cut at once
        os.register_at_fork(after_in_child=self._rests.clear)

    def cut(self, length: int) -> _Cut:
        try:
            while (rest := self._rests.pop()).length < length:
                pass
        except IndexError:
            # It keeps its descriptor: to move it for a restarted agent would lose writes.
            segment = Segment(SLAB_BYTES)
            assert segment.file, "scratch memory is never detached"
            rest = _Cut(segment, segment.file, 0, SLAB_BYTES, np.asarray(segment))
        self._rests.append(replace(rest, offset=rest.offset + length, length=rest.length - length))
        return replace(rest, length=length)


_slabs = _Slabs()


class Scratch:
    """One group's. A block that is not given back, as after a failure, is never used again."""

    def __init__(self) -> None:
        self._pool = Pool()
        self._small: dict[int, list[_Cut]] = defaultdict(list)  # spare ones, by length

    def take(self, lengths: list[int]) -> tuple[Region, list[Region]]:
        """A block, and regions of these lengths in it."""
        total = 0
        for length in lengths:
            total += length + -length % ALIGNMENT_BYTES
        capacity = 1 << (max(total, ALIGNMENT_BYTES) - 1).bit_length()
        if capacity > MAX_SMALL_BYTES:
            regions = self._pool.take(lengths)
            return replace(regions[0], length=capacity), regions
        try:
            block = self._small[capacity].pop()
        except IndexError:
            block = _slabs.cut(capacity)
        regions, offset = [], block.offset
        for length in lengths:
            regions.append(_Cut(block.segment, block.file, offset, length, block.slab))
            offset += length + -length % ALIGNMENT_BYTES
        return block, regions

    def give_back(self, blocks: list[Region]) -> None:
        """The first will be the first to be taken again."""
        for block in reversed(blocks):
            if type(block) is _Cut:
                self._small[block.length].append(block)
            else:
                self._pool.give_back([block.segment])

    def clear(self) -> None:
        self._small = defaultdict(list)
        self._pool.clear()
