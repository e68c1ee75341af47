"""Which calls a generation makes. Every rank draws the same ones from the same key."""

from __future__ import annotations

import itertools
import os
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import get_args

import numpy as np

from tests.promises import record

PACKS = bool(os.environ.get("PACKING"))
SHORT = bool(os.environ.get("SHORT"))  # a few shapes, one call at a time, so that agents lease
BLOCK_BYTES = 8 * (8209 if PACKS else 2039)  # short calls are never packed
BRIEF_BLOCK_BYTES = 8 * 61  # its frames are small enough to share packets, and its steps to overlap
REPEATED_BLOCK_BYTES = 8 * 16411 if os.environ.get("PACED") else BRIEF_BLOCK_BYTES  # if SHORT
LONG_BLOCK_BYTES = int(os.environ.get("LONG_BLOCK_BYTES") or 0)  # of calls that take seconds
HEAVY_BYTES = 2_400_007  # enough to be copied on several threads
KINDS = get_args(record.Kind)
OPENING = KINDS[:4]  # after these, no call is of a new kind, so none needs a controller
REDUCTIONS = ("reduce-scatter", "all-reduce")
LONG_KINDS = ("all-to-all", "all-to-all", "varying", "all-reduce")
MOST_IN_FLIGHT = 8
SHORT_REPEATS = 60  # calls of one kind in a row, since each new version makes agents learn it anew


@dataclass(frozen=True)
class Order:
    index: int
    kind: record.Kind
    block_bytes: int
    seed: int
    heavy: bool = False
    floats: bool = False
    head: bytes = b""  # its input begins with this, if it gathers the update of a step

    @property
    def dtype(self) -> type:
        if self.floats:
            return np.float32 if self.seed % 2 else np.float16
        return np.int64 if self.kind in REDUCTIONS else np.uint8

    def root(self, size: int) -> int:
        return self.seed % size

    def message_bytes(self) -> list[int]:
        """Of three messages, which travel with their headers or after them."""
        return np.random.default_rng(self.seed).choice([8, 1000, BLOCK_BYTES], 3).tolist()

    def counts(self, rank: int, size: int) -> tuple[np.ndarray, np.ndarray]:
        """The elements in each block of the output and of the input."""
        block = self.block_bytes // np.dtype(self.dtype).itemsize
        match self.kind:
            case "varying":
                matrix = self._matrix(size)
                return matrix[:, rank], matrix[rank]
            case "all-to-all":
                counts = [block] * size, [block] * size
            case "all-gather":
                counts = [block] * size, [block]
            case "reduce-scatter":
                counts = [block], [block] * size
            case "all-reduce":  # of a length that the ranks do not divide
                counts = [block * size - 1], [block * size - 1]
            case "broadcast":
                counts = [block * size - 1], [block * size - 1]
            case "barrier":
                counts = [], []
        return np.array(counts[0], int), np.array(counts[1], int)

    def _matrix(self, size: int) -> np.ndarray:
        shared = np.random.default_rng(self.seed)
        popularity = shared.uniform(0.3, 1.7, size) * (shared.random(size) > 0.1)
        matrix = (2 * self.block_bytes * popularity * shared.random((size, size))).astype(int)
        matrix[shared.random(size) < 0.1] = 0
        if self.heavy:  # one pair, and the blocks that some ranks keep
            keepers = shared.choice(size, min(size, 4), replace=False)
            matrix[tuple(shared.integers(size, size=2))] = HEAVY_BYTES // 2
            matrix[keepers, keepers] = HEAVY_BYTES
        return matrix


def batches(key: list[int]) -> Iterator[list[Order]]:
    """The calls of a batch are in flight together.

    Once the opening is over, a batch ends by making each of its reductions again, on floats.
    """
    indexes = itertools.count()
    for batch in _drawn(key, indexes):
        again = [o for o in batch if o.kind in REDUCTIONS and o.index >= len(OPENING)]
        batch += [replace(order, index=next(indexes), floats=True) for order in again]
        yield from ([order] for order in batch) if SHORT else [batch]


def _drawn(key: list[int], indexes: Iterator[int]) -> Iterator[list[Order]]:
    """Most faults land early in a generation, so one in three has only brief calls throughout."""
    shared = np.random.default_rng(key)

    def order(kind: record.Kind, block_bytes: int, heavy: bool = False) -> Order:
        return Order(next(indexes), kind, block_bytes, int(shared.integers(1 << 62)), heavy)

    def several(most: int, block_bytes: int) -> list[Order]:
        drawn = shared.integers(len(KINDS), size=shared.integers(2, most + 1))
        return [order(KINDS[number], block_bytes) for number in drawn]

    opening = [OPENING[number] for number in shared.permutation(len(OPENING))]
    if LONG_BLOCK_BYTES:
        yield [order(kind, BRIEF_BLOCK_BYTES) for kind in opening]
        while True:  # an all-reduce has two steps, each with far less to move
            kind = LONG_KINDS[shared.integers(len(LONG_KINDS))]
            yield [order(kind, LONG_BLOCK_BYTES)]
            yield several(3, BLOCK_BYTES)
    if SHORT:
        yield [order(kind, REPEATED_BLOCK_BYTES) for kind in opening]
        while True:
            kind = KINDS[shared.integers(len(KINDS))]
            yield [order(kind, REPEATED_BLOCK_BYTES) for _ in range(SHORT_REPEATS)]
    if shared.random() < 1 / 3:
        yield [order(kind, BRIEF_BLOCK_BYTES) for kind in opening]
        while True:
            yield several(MOST_IN_FLIGHT, BRIEF_BLOCK_BYTES)
    for kind in opening:  # the first is light, as it times the going on
        heavy = kind == "varying" and kind != opening[0] and shared.random() < 0.7
        yield [order(kind, BLOCK_BYTES, heavy)]
    while True:
        draw = shared.random()
        if draw < 0.3:
            yield several(MOST_IN_FLIGHT, BRIEF_BLOCK_BYTES)
        elif draw < 0.4:
            yield several(3, BLOCK_BYTES)
        elif draw < 0.5:
            yield [order("varying", BLOCK_BYTES, heavy=True)]
        else:
            yield [order(KINDS[shared.integers(len(KINDS))], BLOCK_BYTES)]
