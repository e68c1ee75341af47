"""Divides the links' allowances among the steps that are sending.

Speeds are max-min fair: each step takes a part of its busiest links in proportion to its weight,
and what one cannot use goes to the others.

A job waits for the last of its large steps, and one step alone seldom fills the links that they
share. So their parts go with the work that each has left, and they end together. A smaller step of
that job has a whole part, and so never waits for them. Many small steps that crowd one link are
as slow as a large one, and count as large.
"""

from __future__ import annotations

from functools import cached_property
from typing import NamedTuple

import numpy as np

from timeweave.protocol import tuning

FULL = 0.01  # a link with no more than this left
TRACE = 0.02  # of a flow's need of its busiest link; a full link that it needs less cannot stop it
# Of the longest step's time, after which a shorter peer may end. It costs the longest nothing, and
# the peer's last flights and its commit are then over before that ends.
SOONEST = 0.75
PASSES = 10  # after which each flow takes what its fullest link then allows


class Claims(NamedTuple):
    """The first three have a row for each link of each flow, and the others for each flow."""

    owner: np.ndarray
    link: np.ndarray
    load: np.ndarray
    job: np.ndarray
    weight: np.ndarray
    position: np.ndarray
    closing: np.ndarray


def share(claims: Claims, allowance: np.ndarray) -> np.ndarray:
    """Each flow's fair speed."""
    needs = _Needs(claims, allowance)
    speed = needs.fill(needs.longest_s)
    if needs.job.any():
        # Dealing leaves a light flow uneven, so its busiest link overstates what it takes of all.
        speed = needs.fill(needs.mean_s(speed))
    return speed


def steady_speeds(claims: Claims, allowance: np.ndarray) -> np.ndarray:
    """For one job's datagrams: speeds that need no new advice when another step ends.

    A step leaves time on each link for all that is left of its peers and of shorter steps, and for
    a part of far longer ones. A link then gets too much only for a short step, as windows allow.
    """
    left, owner = np.maximum(1 - claims.position, tuning.LEAST_LEFT), claims.owner
    need_s = claims.load * left[owner] / allowance[claims.link]
    alone_s = _greatest(need_s, owner).clip(1e-9)
    ranked, count = np.sort(alone_s), len(alone_s) + 1
    keys = claims.link * count + ranked.searchsorted(alone_s)[owner]
    order, peers = np.argsort(keys), ranked.searchsorted(tuning.PEERS * alone_s, "right")[owner]
    first, last, end = (
        keys[order].searchsorted(claims.link * count + k) for k in (0, peers, count)
    )
    whole, part = (np.append(0, np.cumsum(it[order])) for it in (need_s, need_s / alone_s[owner]))
    takes_s = whole[last] - whole[first] + tuning.PEERS * alone_s[owner] * (part[end] - part[last])
    return left / _greatest(takes_s, owner).clip(1e-9)


class _Needs:
    """A flow's *need* of a link is the time for which its whole step would fill it."""

    def __init__(self, claims: Claims, allowance: np.ndarray) -> None:
        self._claims, self._link_count = claims, len(allowance)
        self._link, self._owner = claims.link, claims.owner
        self._need_s = claims.load / allowance[self._link]
        self.longest_s = _greatest(self._need_s, self._owner).clip(1e-9)
        self.job = np.unique(claims.job, return_inverse=True)[1]

    def mean_s(self, speed: np.ndarray) -> np.ndarray:
        """Each flow's need of the links that these speeds make tight, weighted by that need."""
        link, owner = self._link, self._owner
        need_s = (
            self._need_s * (np.bincount(link, self._need_s * speed[owner]) > tuning.TIGHT)[link]
        )
        mean_s = np.bincount(owner, need_s**2) / np.bincount(owner, need_s).clip(1e-18)
        return np.maximum(mean_s, tuning.ROOMY * self.longest_s)

    def fill(self, size_s: np.ndarray) -> np.ndarray:
        """All speeds grow until links stop them.

        A link stops its flows if none of them meets a fuller one. Each pass finds all such links.
        """
        link, owner, growth = self._link, self._owner, self._weights(size_s) / size_s
        filling, held = self._need_s * growth[owner], self._need_s > TRACE * self.longest_s[owner]
        times, left = np.zeros(len(growth)), np.ones(self._link_count)
        for _ in range(PASSES):
            pressure = (np.bincount(link, filling, len(left)) / left)[link] * held
            worst = _greatest(pressure, owner, len(growth))
            np.divide(1, worst, times, where=worst > 0)
            stops = held & (pressure >= (1 - FULL) * _greatest(worst[owner] * held, link)[link])
            stopped = np.bincount(owner, stops)[owner] > 0
            if stopped.all():
                break
            taken = np.bincount(link, filling * times[owner] * stopped, len(left))
            left, going = np.maximum(left - taken, FULL), np.flatnonzero(~stopped)
            link, owner, filling, held = link[going], owner[going], filling[going], held[going]
        return times * growth

    def _weights(self, size_s: np.ndarray) -> np.ndarray:
        job, weights, closing = self.job, self._claims.weight, self._claims.closing
        if job.max() + 1 < len(job):
            takes_s = self._takes_s()
            length = takes_s / _greatest(takes_s, job)[job]
            large = length * tuning.PEERS >= 1
            left = np.maximum(1 - self._claims.position, tuning.LEAST_LEFT)
            left_s = size_s * left * large / np.maximum(length, SOONEST)
            parts = left_s / _greatest(left_s, job)[job]
            if not large.all():
                parts = np.where(large, parts, self._small_parts(parts / size_s, ~large / size_s))
            closing = np.where(large, _greatest(large & ~closing, job)[job] == 0, closing)
            weights = weights * parts / (self._crowding(parts) if job.any() else 1)
        return weights * np.where(closing, tuning.CLOSING_WEIGHT, 1)

    def _small_parts(self, large: np.ndarray, small: np.ndarray) -> np.ndarray:
        """Given speeds for the large flows alone, and for the small ones.

        A job's small flows together have as much of a link as its large ones, or all that those
        leave of it. So however many they are, they slow no large flow that needs under half.
        """
        pair, owner = self._pair if self.job.any() else self._link, self._owner
        theirs, own = (np.bincount(pair, self._need_s * it[owner])[pair] for it in (large, small))
        whole = _greatest(theirs, self.job[owner])[self.job[owner]]
        return 1 / _greatest(own / np.maximum(theirs, whole - theirs), owner).clip(1e-9)

    def _takes_s(self) -> np.ndarray:
        """About how long each flow would take, if its job's flows had equal parts of each link."""
        pair = self._pair if self.job.any() else self._link
        all_s, flows = np.bincount(pair, self._need_s)[pair], np.bincount(pair)[pair]
        return _greatest(np.minimum(all_s, flows * self._need_s), self._owner).clip(1e-9)

    @cached_property
    def _pair(self) -> np.ndarray:
        """One number for each link of each job."""
        pairs = self._link * len(self.job) + self.job[self._owner]
        return np.unique(pairs, return_inverse=True)[1]

    def _crowding(self, parts: np.ndarray) -> np.ndarray:
        """A job's weight is divided among those of its flows that meet on a busy link."""
        owner, pair = self._owner, self._pair
        use = self._need_s / self.longest_s[owner]
        taken = np.bincount(pair, use * parts[owner])[pair] * use
        return np.maximum(_greatest(taken, owner), parts)


def _greatest(values: np.ndarray, keys: np.ndarray, count: int = 0) -> np.ndarray:
    greatest = np.zeros(count or keys.max() + 1)
    np.maximum.at(greatest, keys, values)
    return greatest
