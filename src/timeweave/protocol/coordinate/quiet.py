"""Lengthens rounds while nothing changes, since reports are most of what agents then do."""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.links import Links
from timeweave.protocol.coordinate.traffic import Traffic


class Quiet:
    def __init__(self) -> None:
        self._factors = self._keys = self._speeds = np.zeros(0)  # of the last round
        self._changes, self.was_quiet = 0, False

    def interrupt(self) -> None:
        """A host has met trouble, which may take a round to show."""
        self._factors = np.zeros(0)

    def times(self, may_rest: bool, links: Links, traffic: Traffic, round_s: float) -> float:
        """How many usual rounds the next may last; 0 unless it is quiet."""
        if not may_rest:
            self.was_quiet = False
            return 0.0
        flows, factors = traffic.flows, links.factors
        paced, changes, self._changes = flows["paced"], self._changes, traffic.changes
        keys, speeds = flows["key"][paced], flows["speed"][paced]
        is_same = np.array_equal(factors, self._factors) and np.array_equal(keys, self._keys)
        is_same &= changes == traffic.changes
        is_same = is_same and np.allclose(speeds, self._speeds, tuning.QUIET_SPEED, 0)
        self._factors, self._keys, self._speeds = factors, keys, speeds
        # When a step ends, the others need new speeds.
        left = ((1 - flows["position"][paced]) / speeds).min(initial=np.inf) / round_s
        times = min(float(left), tuning.QUIET_TIMES, tuning.LONGEST_ROUND_S / round_s)
        self.was_quiet = is_same and len(keys) > 0 and times > 2
        return times * self.was_quiet
