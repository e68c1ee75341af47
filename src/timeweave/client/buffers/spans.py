"""Finds which of many arrays may share bytes with another, without a look at each."""

from __future__ import annotations

from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

import numpy as np
from numpy.lib.array_utils import byte_bounds

T = TypeVar("T", bound=Hashable)

BUCKETS = 4093  # of each size


class Spans(Generic[T]):
    """An array of under 2**n bytes is listed by n, and by its first address in units of 2**n.

    It needs no lock, which a signal's handler could interrupt, since no bucket is ever removed.
    """

    def __init__(self) -> None:
        self._sizes: dict[int, dict[int, dict[T, None]]] = {}

    def bucket(self, array: np.ndarray) -> dict[T, None]:
        """Where to list what uses this array."""
        start, end = byte_bounds(array)
        bits = (end - start).bit_length()
        return self._sizes.setdefault(bits, {}).setdefault((start >> bits) % BUCKETS, {})

    def near(self, array: np.ndarray) -> Iterator[T]:
        start, end = byte_bounds(array)
        for bits, buckets in self._sizes.copy().items():
            first = (start >> bits) - 1
            count = (end >> bits) + 1 - first
            for key in range(first, first + count) if count < len(buckets) else buckets.copy():
                if (key - first) % BUCKETS < count and (bucket := buckets.get(key % BUCKETS)):
                    yield from bucket.copy()
