"""Tells the links of a bundle apart, by the datagrams whose ways have been traced.

Scouts take ways at random, so each link that lives gets its part of them, and all meet the same
queues elsewhere. Units leave a slow link, so their shares show what it has left.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.units import Units


class Members:
    def __init__(self, leader: np.ndarray, rate: np.ndarray) -> None:
        self._leader, self._back = leader, np.arange(len(leader)) ^ 1
        self.has_others = self.summed(rate > 0) > 1
        self.set_rates(rate)
        self._seen = np.zeros((5, len(rate)))  # units, losses, scouts, their waits, and the squares
        self.missed = np.zeros(len(rate))  # scouts that should have crossed since anything did
        self.factor, self.is_losing = np.ones(len(rate)), np.zeros(len(rate), bool)

    def set_rates(self, rate: np.ndarray) -> None:
        """0 for a link that is spared."""
        self._count, self.part = self.summed(rate > 0), rate / self.summed(rate).clip(1e-30)
        self.kept_off = np.zeros(len(rate))  # its bundle's units since one crossed such a link

    def summed(self, by_link: np.ndarray) -> np.ndarray:
        """For each link, the sum over its bundle."""
        return np.bincount(self._leader, by_link, len(self._leader))[self._leader]

    def learn(self, traced: Units, doubted: np.ndarray) -> np.ndarray:
        """Returns the links that have healed. The units fairly sample only the `doubted`."""
        was_rated = self.factor < 1
        lost, wait = np.sign(traced.rows["bytes_per_s"]) * traced.is_lost, traced.wait
        columns = traced.is_data, lost, traced.is_scout, wait * traced.is_scout
        new = np.array([traced.total(it) for it in (*columns, wait**2 * traced.is_scout)])
        new *= np.bincount(doubted, minlength=len(self.part))
        strays = self.summed(new[0] * (self.part == 0))
        self.kept_off = (self.kept_off + self.summed(new[0])) * (strays == 0)
        is_silent = (new[0] + new[2] == 0) & (self.part > 0)
        self.missed = (self.missed + self.summed(new[2]) / self._count.clip(1)) * is_silent
        self.factor[(self.factor == 0) & ~is_silent] = 1
        is_cut = is_silent & is_silent[self._back] & (self.missed > 0)
        self.factor[self.missed + self.missed[self._back] * is_cut > tuning.SURE_UNITS] = 0

        # Each bundle remembers about so many units, however quickly they are traced.
        self._seen *= np.exp(-self.summed(new[0]) / (tuning.TRACED_EACH * self._count.clip(1)))
        self._seen += new
        units, losses, scouts, waits, squares = self._seen
        their_units, their_losses, their_scouts, their_waits, their_squares = (
            self.summed(each) - each for each in self._seen
        )
        share = units * (1 - self.part) / (their_units * self.part).clip(1e-9)
        longer = waits / scouts.clip(1e-9) - their_waits / their_scouts.clip(1e-9)
        variance = (squares + their_squares) / (scouts + their_scouts).clip(1e-9)
        variance -= ((waits + their_waits) / (scouts + their_scouts).clip(1e-9)) ** 2
        error = np.sqrt(variance.clip(0) * (1 / scouts.clip(1e-9) + 1 / their_scouts.clip(1e-9)))
        is_ripe = (units + their_units > tuning.TRACED_EACH * self._count / 2) & (self.factor > 0)
        is_ripe &= (self.part > 0) & (self._count > 1)
        is_losing = (losses > tuning.SURE_UNITS / 2) & (
            losses * (1 - self.part) > tuning.ODD_LOSSES * their_losses.clip(1) * self.part
        )
        queues = longer > np.maximum(tuning.LONG_WAIT, (tuning.SURE_DEVIATIONS - 1) * error)
        is_slow = is_ripe & (share < tuning.SLOW_USE) & queues
        is_far = abs(np.log(share.clip(1e-9) / self.factor.clip(1e-9))) > 2 * tuning.RERATED
        self.factor = np.where(is_slow & is_far, share.clip(tuning.LEAST_FACTOR), self.factor)
        # Ways come back to a healed link only slowly. Until then its queue is the shorter.
        is_prompt = -longer > np.maximum(tuning.LONG_WAIT / 2, (tuning.SURE_DEVIATIONS - 1) * error)
        is_prompt |= waits < tuning.LONG_WAIT / 4 * scouts
        is_prompt &= (scouts > tuning.SURE_UNITS / 2) & ~is_losing
        self.factor[is_ripe & ((share > tuning.USUAL_USE) | is_prompt)] = 1
        self.is_losing = is_losing & ~queues & (share < 1 / tuning.SLOW) | self.is_losing & (
            losses > their_losses.clip(1)
        )
        return np.flatnonzero(was_rated & (self.factor == 1))
