"""Keeps an agent's callbacks short, however large its fabric and its groups are.

Work that grows with either is counted, at about what it costs in microseconds. No clock is read,
so a simulated history replays exactly. A loop stops once its callback's turn is used up, and a
later callback goes on with the rest.
"""

from __future__ import annotations

from timeweave.protocol import tuning


class Effort:
    def __init__(self) -> None:
        self._left_us = tuning.TURN_US

    def begin_turn(self) -> None:
        self._left_us = tuning.TURN_US

    def spend(self, cost_us: float) -> None:
        self._left_us -= cost_us

    @property
    def used_up(self) -> bool:
        return self._left_us <= 0
