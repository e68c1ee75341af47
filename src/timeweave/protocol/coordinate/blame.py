"""Finds the links at which frames wait, from the delays of frames that each crossed several.

It is a cumulative-sum test. A frame scores x = delay / patience - 1, kept within -1 and LATEST - 1.
A link's suspicion is the sum over the frames across it, which never falls below 0. Its blame is the
same sum, but a late frame adds only to the most suspect link of its path.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from timeweave.protocol import tuning

EXPLAINED = -0.5  # what a late frame scores for the other links of its path
MEMORY = 0.9  # of a link's usual delay, with each frame


def opposite(by_link: np.ndarray) -> np.ndarray:
    """For each link, the value of its cable's other direction."""
    return by_link.reshape(-1, 2)[:, ::-1].ravel()


@dataclass
class Samples:
    """Frames, and their paths."""

    delay_s: np.ndarray
    arrived: np.ndarray  # or else it is overdue, and it or its acknowledgement is still waiting
    hops: np.ndarray
    links: np.ndarray  # end to end

    def __post_init__(self) -> None:
        self.owners = np.repeat(np.arange(len(self.hops)), self.hops)
        self._starts = np.cumsum(self.hops) - self.hops

    def only(self, kept: np.ndarray) -> Samples:
        links = self.links[kept[self.owners]]
        return Samples(self.delay_s[kept], self.arrived[kept], self.hops[kept], links)

    def along(self, how: np.ufunc, by_link: np.ndarray) -> np.ndarray:
        """For each frame, one value from those of its links."""
        return how.reduceat(by_link[self.links], self._starts) if len(self.hops) else by_link[:0]

    def counting(self, known: np.ndarray) -> np.ndarray:
        """For each crossing: a frame that met a link known to hold frames up accuses no other."""
        return known[self.links] | ~self.along(np.logical_or, known)[self.owners]


class Blame:
    def __init__(self, link_count: int, has_bonds: bool) -> None:
        self._has_bonds = has_bonds  # then a link's other frames may have passed its queue
        self.level, self._suspicion = np.zeros((2, link_count))
        self.accused = np.zeros(link_count, bool)  # in the latest round
        self.least_s = np.zeros(link_count)  # delay of the latest arrivals: its queue is no more
        self.usual_s = np.zeros(link_count)  # of its last ten frames or so
        self.unused_s = np.zeros(link_count)  # since a frame last arrived or was overdue
        self._recent = np.zeros(link_count)  # frames
        self.mean_s = np.zeros(link_count)  # of those that it was blamed for

    @property
    def busy(self) -> np.ndarray:
        return self.level >= tuning.SURE

    def clear(self, links: int | slice | np.ndarray) -> None:
        self.level[links] = self._suspicion[links] = self.least_s[links] = 0

    def learn(
        self,
        samples: Samples,
        patience_s: np.ndarray,
        use: np.ndarray,
        slow: np.ndarray,
        took_s: float,
    ) -> np.ndarray:
        """Returns, for each link, whether it has some blame, and no less than before.

        Of two links that explain the same frames, blame goes to the one that the steps fill more,
        and that would remove more of the squared delays: its frames times their delay squared.
        """
        links, owners, count = samples.links, samples.owners, len(self.level)
        delay_s = samples.delay_s[owners]
        # A short queue at each of many full links is no long one.
        usual_s = samples.along(np.add, patience_s * (use > tuning.TIGHT)) / 2
        late = samples.delay_s / np.maximum(samples.along(np.maximum, patience_s), usual_s)
        score = late.clip(0, tuning.LATEST)[owners] - 1
        score *= np.where(score > 0, 1, 1 + tuning.ROOM_DOUBT * (1 - use.clip(0, 1))[links])
        suspicion = np.maximum(self._suspicion + np.bincount(links, score, count), 0)
        crossings = np.bincount(links, None, count)
        mean_s = np.bincount(links, delay_s, count) / crossings.clip(1)
        self.usual_s = mean_s + (self.usual_s - mean_s) * MEMORY**crossings
        rank = suspicion * (0.05 + np.minimum(use, 1) ** 4)
        self._recent = tuning.RECENT * self._recent + crossings
        if not self._has_bonds:
            rank *= self.usual_s.clip(1e-6) ** 2 * self._recent
            rank *= np.where(opposite(slow), tuning.SAME_CABLE, 1)
        first = (rank[links] == samples.along(np.maximum, rank)[owners]) & (score > 0)
        first &= samples.counting(slow)
        blamed = np.bincount(links, np.where(first | (score <= 0), score, EXPLAINED), count)
        self.accused = blamed > 0
        self._suspicion = np.minimum(suspicion, tuning.MOST_BLAME)
        self.level = np.clip(self.level + blamed, 0, tuning.MOST_BLAME)
        arrived = samples.arrived[owners]
        self.least_s[links[arrived]] = np.inf
        np.minimum.at(self.least_s, links[arrived], delay_s[arrived])
        frames = np.bincount(links, first, count)
        np.divide(np.bincount(links, first * delay_s, count), frames, self.mean_s, where=frames > 0)
        # With no frame arriving or overdue for so long, whatever waited there has gone.
        self.unused_s = (self.unused_s + took_s) * (crossings == 0)
        self.clear(self.unused_s > self.mean_s + patience_s + tuning.DEAD_S)
        return (self.level > 0) & (blamed >= 0)
