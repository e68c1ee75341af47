"""A binary heap of (tick, code) rows in a plain array, for kernels. The caller keeps its size."""

from __future__ import annotations

import numpy as np

from timeweave.kernel import inner


@inner
def _sift_up(heap: np.ndarray, hole: int, tick: int, code: int) -> None:
    while hole and heap[(hole - 1) >> 1, 0] > tick:
        parent = (hole - 1) >> 1
        heap[hole, 0], heap[hole, 1] = heap[parent, 0], heap[parent, 1]
        hole = parent
    heap[hole, 0], heap[hole, 1] = tick, code


@inner
def push(heap: np.ndarray, size: int, tick: int, code: int) -> int:
    """Returns the new size."""
    _sift_up(heap, size, tick, code)
    return size + 1


@inner
def drop_first(heap: np.ndarray, size: int) -> int:
    """Remove row 0, the earliest, and return the new size.

    The hole sinks all the way to a leaf, which needs no branch that a processor could mispredict.
    """
    size, hole = size - 1, 0
    while 2 * hole + 2 <= size:
        child = 2 * hole + 1
        child += heap[child + 1, 0] < heap[child, 0]
        heap[hole, 0], heap[hole, 1] = heap[child, 0], heap[child, 1]
        hole = child
    _sift_up(heap, hole, heap[size, 0], heap[size, 1])
    return size
