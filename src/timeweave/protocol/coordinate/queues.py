"""Divides each frame's delay among the links of its path.

On three tiers a frame crosses several full bundles, and those at the top lie on most late paths.
So to blame each frame's likeliest link would never find a slow leaf. Instead each link has a
queue, a frame's delay is divided in proportion to those, and each queue becomes the mean of its
parts. A few such turns find the queues that explain all delays best.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol.coordinate.blame import Samples

TURNS = 4  # in a round; the next round goes on from there
MEMORY = 0.5  # of earlier frames, with each round
LEAST_QUEUE = 0.1  # of a late frame's wait, that a full link is given, so that its queue can grow
DOUBT_FRAMES = 2  # prompt ones that a link with room is credited with, or chance would fit it


class Queues:
    def __init__(self, link_count: int) -> None:
        self.wait_s, self._frames = np.zeros((2, link_count))

    def divide(self, samples: Samples, patience_s: np.ndarray, use: np.ndarray) -> np.ndarray:
        """Returns the part of each crossing."""
        self._frames *= MEMORY
        links, place, frames = np.unique(samples.links, return_inverse=True, return_counts=True)
        fullness, earlier = use[links].clip(0.3, 1) ** 4, self._frames[links]
        wait_s, delay_s = self.wait_s[links], samples.delay_s.clip(0)
        earlier_s, least_s = earlier * wait_s, LEAST_QUEUE * fullness * patience_s[links]
        count = earlier + frames + DOUBT_FRAMES * (1 - fullness)
        for _ in range(TURNS):
            parts_s = (wait_s + least_s)[place]
            sums_s = np.bincount(samples.owners, parts_s, len(delay_s))
            parts_s *= delay_s[samples.owners] / sums_s[samples.owners]
            wait_s = (earlier_s + np.bincount(place, parts_s)) / count
        self.wait_s[links], self._frames[links] = wait_s, earlier + frames
        return parts_s
