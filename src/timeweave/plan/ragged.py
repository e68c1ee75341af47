"""Rows of unequal length, such as routes, kept as one array of values and the rows' offsets."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import chain

import numpy as np


def offsets_of(lengths: np.ndarray) -> np.ndarray:
    """Where each row starts, and the last one ends, when rows of these lengths are joined."""
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


def pack_rows(rows: Sequence[Sequence[int]]) -> tuple[np.ndarray, np.ndarray]:
    offsets = offsets_of(np.fromiter(map(len, rows), np.int64, len(rows)))
    return offsets, np.fromiter(chain.from_iterable(rows), np.int64, offsets[-1])


def take_rows(
    offsets: np.ndarray, values: np.ndarray, rows: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """The offsets and values of some rows."""
    starts = offsets[rows]
    lengths = offsets[rows + 1] - starts
    taken = offsets_of(lengths)
    return taken, values[np.repeat(starts - taken[:-1], lengths) + np.arange(taken[-1])]


def group_by(keys: np.ndarray, count: int) -> tuple[np.ndarray, np.ndarray]:
    """`(first, order)`, where `order[first[k] : first[k + 1]]` lists the positions of key k."""
    order = np.argsort(keys, kind="stable")
    return np.searchsorted(keys[order], np.arange(count + 1)), order
