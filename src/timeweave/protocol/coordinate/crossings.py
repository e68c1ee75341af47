"""What single frames tell of a link's rate, where no pace keeps it full.

No frame crosses a link in less than its size over the rate, and one that meets no queue takes no
longer. So frames that are too quick for an estimate raise it, and it falls if all are far too slow.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.blame import Samples


class Quick:
    """Frames that were too quick for the estimates of slow links."""

    def __init__(self, link_count: int) -> None:
        self._score = np.zeros(link_count)
        self._shares = np.zeros((2, link_count))  # their number, and the sum of their shares
        self._raised_s = np.full(link_count, np.inf)  # since they last raised it
        self._whole_rounds, self._roomy_rounds = np.zeros((2, link_count))  # with frames
        self._was_whole = np.ones(link_count, bool)
        self._trusted_rounds = np.full(link_count, tuning.TRUSTED_ROUNDS)

    def note_falls(self, links: np.ndarray, cleared: np.ndarray) -> None:
        self._score[links] = 0
        relapsed = links[(cleared & (self._raised_s < tuning.RELAPSE_S))[links]]
        self._whole_rounds[relapsed], self._raised_s[relapsed] = 0, np.inf
        rounds = 4 * self._trusted_rounds[relapsed]
        self._trusted_rounds[relapsed] = rounds.clip(0, tuning.MOST_TRUSTED_ROUNDS)

    def trusts(self, samples: Samples, whole: np.ndarray, roomy: np.ndarray) -> np.ndarray:
        """Frames can look quick on a link that is still slow: delays count from the quickest so
        far, and a token bucket passes a burst at once. So they count only where hosts have seen
        the link whole, or where nothing else could ever clear it; and later after each relapse.
        """
        crossed = np.bincount(samples.links, None, len(whole)) > 0
        self._whole_rounds = self._whole_rounds * (self._was_whole | ~whole) + (crossed & whole)
        self._roomy_rounds = (self._roomy_rounds + crossed) * (roomy & ~whole)
        self._was_whole = whole
        return np.maximum(self._whole_rounds, self._roomy_rounds) >= self._trusted_rounds

    def learn(
        self,
        samples: Samples,
        own_s: np.ndarray,
        most: np.ndarray,
        needed: np.ndarray,
        took_s: float,
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """`own_s` is the extra time that each link should add. A frame is quick with less than the
        share `most` of it, which is 0 where frames tell nothing. It takes `needed` such frames.

        Returns the links to raise, the share left of that time, and whether each rose lately.
        """
        count = len(own_s)
        crossings = np.flatnonzero((most > 0)[samples.links] & samples.arrived[samples.owners])
        links = samples.links[crossings]
        share = samples.delay_s[samples.owners[crossings]].clip(0) / own_s[links]
        quick = share < most[links]
        score = np.bincount(links, quick - most[links] * tuning.QUICK_SHARE, count)
        self._score = np.maximum(self._score + score, 0)
        self._shares += [np.bincount(links, weights, count) for weights in (quick, quick * share)]
        self._shares *= self._score > 0
        raised = np.flatnonzero(self._score > needed - 1 / 2)
        again = self._raised_s[raised] < tuning.HEALING_S
        self._raised_s += took_s
        self._raised_s[raised] = self._score[raised] = 0
        return raised, self._shares[1, raised] / self._shares[0, raised], again


class Late:
    """Unbroken runs of late frames. They outlast steps, each of which begins with empty queues."""

    def __init__(self, link_count: int) -> None:
        self._run = np.zeros((4, link_count))
        self._frames, self._bytes, self._steps, self._took_s = self._run
        self._least_s = np.full(link_count, np.inf)

    def learn(
        self,
        samples: Samples,
        patience_s: np.ndarray,
        telling: np.ndarray,
        known: np.ndarray,
        crossed_bytes: np.ndarray,
        began: bool,
        took_s: float,
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Returns the links that alone explain a long run, its least delay, and its throughput."""
        samples = samples.only(samples.arrived)
        links, owners, count = samples.links, samples.owners, len(patience_s)
        prompt = samples.delay_s < samples.along(np.maximum, patience_s)
        broken = ~telling | (np.bincount(links, prompt[owners], count) > 0)
        counts = samples.counting(known)
        arrivals = np.bincount(links, counts, count)
        self._frames += arrivals
        self._bytes += crossed_bytes
        self._steps += began * (self._frames > 0)
        self._took_s += took_s * (arrivals > 0)  # so a pause adds nothing
        np.minimum.at(self._least_s, links, samples.delay_s[owners])
        self._run[:, broken], self._least_s[broken] = 0, np.inf

        longest = self._frames[links] == samples.along(np.maximum, self._frames)[owners]
        alone = longest & (np.bincount(owners, longest)[owners] == 1)
        lasting = (self._steps >= tuning.LATE_STEPS) | (self._took_s > tuning.LATE_S)
        sure = lasting & (self._frames >= tuning.LATE_FRAMES) & (self._took_s > tuning.LASTING_S)
        slow = np.unique(links[alone & counts & sure[links]])
        found = slow, self._least_s[slow], self._bytes[slow] / self._took_s[slow]
        explained = links[samples.along(np.logical_or, np.isin(np.arange(count), slow))[owners]]
        self._run[:, explained], self._least_s[explained] = 0, np.inf
        return found


class Sparse:
    """Links that get a frame now and then. Of a dozen, some have met no queue there."""

    def __init__(self, link_count: int) -> None:
        self._frames, self._least_s = np.zeros(link_count), np.full(link_count, np.inf)

    def learn(self, waits: Samples, sparse: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Returns those that have had so many, and the least that one of the frames waited."""
        self._frames[~sparse], self._least_s[~sparse] = 0, np.inf
        crossings = sparse[waits.links] & waits.arrived[waits.owners]
        np.add.at(self._frames, waits.links[crossings], 1)
        np.minimum.at(self._least_s, waits.links[crossings], waits.delay_s[waits.owners[crossings]])
        least_s = self._least_s[links := np.flatnonzero(self._frames >= tuning.LATE_FRAMES)]
        self._frames[links], self._least_s[links] = 0, np.inf
        return links, least_s
