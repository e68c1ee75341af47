"""What a sample of datagrams says of each link that it crossed."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.protocol import tuning


class Units:
    """UNIT rows, and their paths end to end."""

    def __init__(self, rows: np.ndarray, links: np.ndarray, link_count: int) -> None:
        self.rows, self.links, self._link_count = rows, links, link_count
        hops = rows["hops"].astype(np.intp)
        self.owners, self.starts = np.arange(len(rows)).repeat(hops), np.cumsum(hops) - hops
        self.is_lost = np.isnan(rows["wait"])
        self.is_scout = rows["bytes_per_s"] == 0
        self.is_data = ~(self.is_lost | self.is_scout)
        self.wait = np.nan_to_num(rows["wait"].astype(float))

    def only(self, kept: np.ndarray) -> Units:
        return Units(self.rows[kept], self.links[kept[self.owners]], self._link_count)

    def total(self, values: np.ndarray) -> np.ndarray:
        """For each link, the sum over the units that crossed it."""
        return np.bincount(self.links, values[self.owners], self._link_count).astype(float)

    def most(self, by_link: np.ndarray) -> np.ndarray:
        """For each unit, the greatest value among its links."""
        return (
            np.maximum.reduceat(by_link[self.links], self.starts) if len(self.rows) else self.wait
        )

    def explained_by(self, harm: np.ndarray, weight: np.ndarray) -> np.ndarray:
        """For each link, the share of its units' harm that no other link explains better.

        The best of a path is the link that takes most off the sum of the squared harms.
        """
        summed = self.total(harm * weight)
        gain = summed.clip(0) ** 2 / self.total(weight).clip(1e-30)
        is_best = gain[self.links] >= self.most(gain)[self.owners] * (1 - tuning.TIED_GAIN)
        harms = (harm * weight).clip(0)
        own = np.bincount(self.links, harms[self.owners] * is_best, self._link_count)
        return own / self.total(harms).clip(1e-30)


class Reading(NamedTuple):
    """Each has a value for each link."""

    units: np.ndarray  # that arrived
    scouts: np.ndarray  # likewise
    surely: np.ndarray  # the share of its rate that it has carried, at the least
    use: np.ndarray  # the likely share, over that of a full link
    is_full: np.ndarray
    wait: np.ndarray  # the mean of its units
    is_held_up: np.ndarray  # that wait is long, and no other link explains it
    losses: np.ndarray  # units, less those that were only late
    doubts: np.ndarray  # the two added, which is the variance of that
    lost_share: np.ndarray  # of its bytes, if no other link explains those
    all_losses: float  # on any link

    @classmethod
    def of(cls, units: Units, reports: np.ndarray, rate: np.ndarray) -> Reading:
        """`reports` has for each unit how many its host has made."""
        size, is_data = units.rows["bytes_per_s"] / reports, units.is_data
        count, arrived = units.total(is_data), units.total(size * is_data)
        carried, wait = (
            arrived / rate.clip(1e-30),
            units.total(units.wait * is_data) / count.clip(1),
        )
        surely = carried * (1 - tuning.SURE_DEVIATIONS / np.sqrt(count.clip(1)))
        use = carried / np.clip(surely.max(), tuning.USUAL_USE, 1)
        # A link that carries much of its rate has a queue by right.
        is_steady = 2 * units.total(is_data & units.rows["is_steady"]) > count
        is_full = use > np.where(is_steady, tuning.SLOW_USE, tuning.SLOW_BURSTS)
        beyond = (units.wait - units.most(wait.clip(0) * is_full)) * is_data
        is_held_up = units.total(beyond) > tuning.LONG_WAIT * count
        is_held_up &= 2 * units.total(beyond > tuning.LONG_WAIT / 2) > count  # and not by a few
        is_held_up &= units.explained_by(beyond, is_data) > 1 / 2
        lost = np.sign(size) * units.is_lost
        is_own = units.explained_by(lost, abs(size)) > 1 / 2
        lost_size = units.total(lost * abs(size)).clip(0) * is_own
        losses = units.total(lost) * is_own, units.total(units.is_lost) * is_own
        share = lost_size / (arrived + lost_size).clip(1e-30)
        rates = surely, use, is_full, wait, is_held_up
        return cls(count, units.total(units.is_scout), *rates, *losses, share, lost.sum())
