"""A link *flaps* if it has lately died twice.

It is used again as soon as it answers. But it is likely to fail again, so deals leave it to the
frames for which its parallels have no room, and its next silence is soon believed.
"""

from __future__ import annotations

import numpy as np

FLAPPING_S = 60.0  # of steps: between two deaths, and after the second
FLAPPING_USE = 0.92  # as deals see it: just enough to bind, so frames leave for emptier links
FLAPPING_PATIENCE = 0.5  # of the usual wait for proof


class Flaps:
    def __init__(self, link_count: int) -> None:
        self._was_cut = np.zeros(link_count, bool)
        self._died_s = np.full(link_count, -np.inf)
        self._now_s = 0.0
        self.links = np.zeros(link_count, bool)

    def learn(self, cut: np.ndarray, took_s: float) -> None:
        self._now_s += took_s
        died, self._was_cut = cut & ~self._was_cut, cut
        self.links = (self.links | died) & (self._now_s < self._died_s + FLAPPING_S)
        self._died_s[died] = self._now_s
