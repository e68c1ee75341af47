"""Slows the healing of a host's only port, once that has seemed to heal and was slow again at once.

A cloud's cap is a token bucket, which passes megabytes at full speed. For so long, nothing tells it
from a port that has healed. So such a port's estimate may then double only once in a while, and the
bucket runs dry on the way. A port with parallels needs none of this, since frames can leave it.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning

DOUBLING_S = 1.0  # by the second doubling, a bucket of a second and a half has run dry
FREE_RISE = 1.5  # of an estimate, which may well be that much too low
FORGIVEN_S = 30.0  # of steps at its whole rate


class Relapses:
    def __init__(self, nominal: np.ndarray) -> None:
        self._slow_rate = tuning.SLOW * nominal
        self._was_slow, self._has_relapsed = np.zeros((2, len(nominal)), bool)
        self._whole_s, self._most_rate = np.full((2, len(nominal)), np.inf)

    def limit(self, rate: np.ndarray, is_only_port: np.ndarray, took_s: float) -> None:
        """Lowers in place the estimates that have risen too fast in this round."""
        self._most_rate *= 2 ** (took_s / DOUBLING_S)
        np.minimum(rate, self._most_rate, out=rate)
        is_slow = is_only_port & (rate < self._slow_rate)
        self._has_relapsed |= is_slow & ~self._was_slow & (self._whole_s < tuning.RELAPSE_S)
        self._was_slow, self._whole_s = is_slow, np.where(is_slow, 0, self._whole_s + took_s)
        self._has_relapsed &= self._whole_s < FORGIVEN_S
        most_rate = np.minimum(self._most_rate, FREE_RISE * rate)
        self._most_rate = np.where(is_slow & self._has_relapsed, most_rate, np.inf)
