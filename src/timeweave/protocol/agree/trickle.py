"""Tells a step that has slowed down and will finish from one that only trickles.

A step trickles since time t if, at its mean rate since t, it would end after its limit.
A pause says nothing of the links, so each rate leaves out the longest. Overlapping pauses are one.
"""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.peers import Peer

MARGIN = 1.2  # of the least limit, since a step that would keep to it must not fail for a forecast
SPARED_RATIO = 8  # a first step may have been spared for its last eighth, and the second is whole
WELL_RATIO = limits.STEP_LIMIT_RATIO / 2
STEADY_S = 6.0  # over which a rate shows how slow a step is

Sample = tuple[float, float]  # a time, and the share of the step that was left


def step_limit_s(planned_s: float) -> float:
    return max(limits.STEP_LIMIT_S, limits.STEP_LIMIT_RATIO * planned_s)


def is_slow(moved_s: float, planned_s: float) -> bool:
    return moved_s > 2 * planned_s + timing.HEARTBEAT_S


def is_out_of_time(now: float, last_look_s: float, peer: Peer, arrived_s: float) -> bool:
    """A slowed step that is set to finish has no trouble, but its 30 s are running too. So as they
    end, a short silence is enough. `arrived_s` is when anything last came from that peer.
    """
    if not 0 < now - last_look_s < limits.LAST_LOOKS_S:
        return False
    silence_s = limits.LAST_SILENCE_S + 2 * peer.gap_s + peer.round_trip_s
    return now > arrived_s + min(silence_s, limits.LONGEST_LAST_SILENCE_S)


def _mean_rate(first: Sample, last: Sample) -> float:
    return (first[1] - last[1]) / (last[0] - first[0]) if last[0] > first[0] else 0.0


@dataclass
class _Pause:
    first: Sample
    last: Sample

    @property
    def until_s(self) -> float:
        """By when the step has got going again."""
        return self.last[0] + timing.WAKING_S


class Trickle:
    def __init__(self, began_s: float, kept_s: float = limits.TRICKLE_S) -> None:
        self.began_s, self._kept_s = began_s, kept_s
        self._samples = deque([(began_s, 1.0)])  # one is `kept_s` old
        self._pauses: list[_Pause] = []
        self._is_queued = False
        self._limit_s = inf
        self.since_s = inf  # when it began to trickle
        self.still_since_s = inf  # since when some host or other has been silent
        self._planned_s = 0.0
        self._tight_s = -inf  # when it was last found to be so
        self.is_tight = False  # it is so slow that a short pause would take it past its limit

    def record(self, latest: Sample, heard_s: float, is_queued: bool) -> None:
        """`heard_s` is when every host last was. `is_queued` says that a queue explains that."""
        samples, now = self._samples, latest[0]
        # A verdict may be put off, and the date must hold meanwhile.
        while len(samples) > 1 and samples[1][0] <= min(now - self._kept_s, self.since_s):
            samples.popleft()
        self._note_pause(latest, min(heard_s, samples[-1][0]))
        self._is_queued = is_queued
        samples.append(latest)

    def note(
        self, latest: Sample, heard_s: float, is_queued: bool, planned_s: float, spared: bool
    ) -> None:
        """Records it, and makes a forecast."""
        self.record(latest, heard_s, is_queued)
        now, left = latest
        self._planned_s = planned_s
        self._limit_s = max(MARGIN * limits.STEP_LIMIT_S, step_limit_s(planned_s))
        self._limit_s *= SPARED_RATIO if spared else 1
        rates = [(sample[0], self._moved(sample, latest)) for sample in self._samples]

        def passes(for_s: float, share: float, total_s: float) -> bool:
            return for_s > 0 and left * for_s > share * (self.began_s + total_s - now)

        self.since_s = next((at_s for at_s, rate in rates if passes(*rate, self._limit_s)), inf)
        tight_s = step_limit_s(planned_s) - limits.LAST_ROOM_S
        if now >= max((pause.until_s for pause in self._pauses), default=now):
            steady = (rate for _, rate in rates if rate[0] > STEADY_S)
            if any(passes(*rate, tight_s) for rate in steady):
                self._tight_s = now
            # Frames come in bursts, so one hopeful forecast does not end it.
            self.is_tight = now < self._tight_s + limits.HIDING_S

    def has_moved(self, for_s: float, ratio: float) -> bool:
        """Whether it has lately done at least one part in `ratio` of what was planned."""
        now, left = self._samples[-1]
        return (self._left_at(now - for_s) - left) * self._planned_s * ratio > for_s

    def too_slow_for(self, share: float) -> float:
        """Since when its mean rate would not move so much within a whole limit."""
        rates = ((sample[0], *self._moved(sample, self._samples[-1])) for sample in self._samples)
        slow = (at_s for at_s, for_s, moved in rates if share * for_s > moved * self._limit_s)
        return next(slow, inf)

    def rate(self, for_s: float) -> float:
        """The share that it has lately done in a second."""
        now, left = self._samples[-1]
        return (self._left_at(now - for_s) - left) / for_s

    def knee(self) -> tuple[float, float, float]:
        """When it was furthest ahead of its mean rate, and its rates before and after that.

        Only the second leaves out a pause, so that none can pass for a fall.
        """
        first, last = self._samples[0], self._samples[-1]
        mean = _mean_rate(first, last)
        knee = min(self._samples, key=lambda sample: sample[1] + mean * sample[0])
        for_s, share = self._moved(knee, last)
        return knee[0], _mean_rate(first, knee), share / for_s if for_s > 0 else inf

    def is_behind(self, progress: float, in_s: float) -> bool:
        """Whether a host that has come so far would pass the limit at that rate."""
        return progress * self._limit_s <= in_s

    @property
    def age_s(self) -> float:
        return self.moved_s(self.began_s)

    def _left_at(self, when_s: float) -> float:
        earlier = (left for at_s, left in reversed(self._samples) if at_s <= when_s)
        return next(earlier, self._samples[0][1])

    def moved_s(self, since_s: float) -> float:
        """Since then, apart from its longest pause."""
        return max(self._moved((since_s, 0.0), self._samples[-1])[0], 0.0)

    def _note_pause(self, latest: Sample, heard_s: float) -> None:
        now, pauses, heard_s = latest[0], self._pauses, max(heard_s, self.began_s)
        self.still_since_s = inf
        if heard_s + limits.PAUSE_S < now:
            if not pauses or pauses[-1].last[0] < heard_s:
                first = heard_s, self._left_at(heard_s)
                pauses.append(_Pause(first, first))
            longest_s, self.still_since_s = heard_s + limits.LAST_SLOWNESS_S, pauses[-1].first[0]
            if pauses[-1].last[0] < longest_s:
                pauses[-1].last = min(now, longest_s), self._samples[-1][1]
        if len(pauses) > 1 and pauses[0].until_s < self._samples[0][0]:
            del pauses[0]

    def _moved(self, first: Sample, last: Sample) -> tuple[float, float]:
        """For how long and by what share, outside the longest pause between these two."""
        paused_s = share = 0.0
        for pause in () if self._is_queued else self._pauses:
            at_s, left = max(pause.first, first)
            if (for_s := min(pause.until_s, last[0]) - at_s) > paused_s:
                paused_s, share = for_s, max(left - pause.last[1], 0.0)
        return last[0] - first[0] - paused_s, first[1] - last[1] - share
