"""The least that an estimate may be in a fabric with bonds.

The estimator takes a busy link for one queue that is never idle. A bond is several, and when only
one is full, frames overtake each other, and a step ends with that one's frames alone. Its slope may
then be a tenth of the truth. So no estimate falls below what has lately crossed, by a plain count.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning


class Floors:
    def __init__(self, link_count: int) -> None:
        self._bytes, self._took_s = np.zeros((2, link_count))

    @property
    def rate(self) -> np.ndarray:
        return self._bytes / self._took_s.clip(1e-9)

    def add(self, size: np.ndarray, counted: np.ndarray, took_s: float, queue_s: float) -> None:
        """A round in which hosts had frames to send. Answers come in bunches, a queue apart."""
        kept = 1 - took_s / (tuning.FLOOR_ROUNDS * took_s + tuning.FLOOR_QUEUES * queue_s)
        self._bytes[counted] = kept * self._bytes[counted] + size[counted]
        self._took_s[counted] = kept * self._took_s[counted] + took_s
