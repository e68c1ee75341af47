"""Keeps what the controllers know of the links near the estimates, for them to plan on."""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.blame import opposite
from timeweave.protocol.coordinate.links import Links

ALIKE = 0.6  # for a minor cable's two directions: a first estimate can be half too high
UNPROVEN_S = 60.0  # of steps, after which late echoes are put down to a latency that no file gave


class Beliefs:
    def __init__(self, links: Links) -> None:
        self._links = links
        self.told = np.ones(len(links.rate))  # each link's factor, as the controllers have it
        self._confirmed = self.told.copy()  # as they last said that they have it
        self._anchor = self.told.copy()  # as estimated when it last moved much
        self._steady_s = np.zeros(len(self.told))  # of steps since then

    @property
    def unproven(self) -> np.ndarray:
        """The links that wait for a prompt echo. Any sooner, it would only join their queue."""
        return self._links.unproven & (self.told == 0) & (self._steady_s > tuning.RELAPSE_S)

    def adopt(self, told: np.ndarray) -> None:
        """Take the controllers' word for the links that this coordinator has not measured."""
        links = self._links
        # Another coordinator has seen these work. One that few hosts follow might never.
        is_back = links.dead & (self.told == 0) & (self._confirmed == 0) & (told > 0)
        news, self.told = (told != self.told) & ~links.measured | is_back, told
        self._confirmed = told.copy()
        links.dead[news] = told[news] == 0
        links.unproven |= links.dead
        living = news & ~links.dead
        links.rate[living] = (told * links.nominal)[living]

    def news(self, took_s: float) -> dict[int, float]:
        """The factors to tell them now."""
        links, factors = self._links, self._links.factors
        factors = np.where(abs(factors - 1) < tuning.LASTING_CHANGE, 1, factors)
        # A cable that is about as slow both ways is planned for once, at the lower estimate.
        lower = np.minimum(factors, opposite(factors))
        is_minor = links.minor | opposite(links.minor) & (factors < tuning.SLOW)
        factors = np.where(is_minor & (lower > ALIKE * factors), lower, factors)
        moved = _differ(factors, self._anchor)
        self._anchor[moved] = factors[moved]
        self._steady_s = (self._steady_s + took_s * (~links.unsettled | (self.told == 0))) * ~moved
        was_slow = links.dead & links.crawled & ~links.aside
        was_slow |= opposite(was_slow)  # its answers wait in that queue
        usual_s = np.maximum(tuning.LASTING_FRAMES * links.frame_s, tuning.LASTING_S).clip(0, 2)
        dead_s = np.minimum(usual_s, tuning.DEAD_S) + tuning.LATEST * links.longest_queue_s
        dead_s[was_slow] = tuning.LONGEST_QUEUE_S
        # No frame may take a link that its plan avoids, so its return is as urgent as its end.
        is_back = (self.told == 0) & (factors == 1) & links.switches.is_trunk
        usual_s[is_back] = usual_s[is_back].clip(0, tuning.DEAD_S)
        lasting = self._steady_s > np.where(links.dead, dead_s, usual_s)
        off = _differ(factors, self.told) | ((factors == 1) & (self.told != 1))
        may_crawl = links.unproven & (self.told == 0) & (self._steady_s < UNPROVEN_S)
        off &= ~(may_crawl & (factors > tuning.SLOW))
        if not (off & lasting).any():
            return {}
        # Links that changed together are told together, since each telling may cost a solve.
        changed = np.flatnonzero(
            off & (lasting | (self._steady_s > tuning.TOLD_ALONG * usual_s) & ~links.dead)
        )
        self.told[changed] = factors[changed].round(3)
        links.measured[changed] = True
        return dict(zip(changed.tolist(), self.told[changed].tolist(), strict=True))


def _differ(one: np.ndarray, other: np.ndarray) -> np.ndarray:
    return abs(one - other) > tuning.LASTING_CHANGE * np.maximum(one, other)
