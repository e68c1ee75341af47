"""Finds rates above the estimates, by offering full links more for a while.

A probe that a link takes without a queue passes, and the next is larger. One that fails is tried
again later. Only what crosses a link raises its estimate.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.protocol import tuning


class Outlook(NamedTuple):
    """Each link, in one round."""

    rate: np.ndarray
    use: np.ndarray
    room: np.ndarray  # the share of its rate that it lacks of the file's, or of the others'
    most: np.ndarray  # the share of its rate that it can be offered on top
    wanted: np.ndarray  # it may begin a probe
    full: np.ndarray  # it is given nearly all of its allowance
    strained: np.ndarray  # it is busy or dead, or has refused
    idle: np.ndarray  # it has less of a queue than a full link would, and its rate is a guess
    queue_s: np.ndarray  # NaN where queues are too short to tell
    frame_s: np.ndarray
    visible: np.ndarray  # single frames would show that it has healed


class Probes:
    def __init__(self, link_count: int) -> None:
        self._share = np.zeros(link_count)  # that is offered on top
        self._base = np.zeros(link_count)  # the rate, when that was set
        self.rounds, self._frames = np.zeros((2, link_count))  # since then; the frames on top
        self._first_queue_s = np.zeros(link_count)
        self.taken = np.zeros(link_count, bool)  # over half of its probe has crossed
        self.passes = np.zeros(link_count, np.int64)  # in a row
        self._was_below = np.zeros(link_count, bool)
        self._wait_s, self._gap_s = np.zeros(link_count), np.full(link_count, tuning.PROBE_GAP_S)

    @property
    def on(self) -> np.ndarray:
        return self._share > 0

    @property
    def offers(self) -> np.ndarray:
        return self.on * self._base * (1 + self._share)

    def hasten(self, links: np.ndarray) -> None:
        """Their estimates have moved."""
        self._gap_s[links] = 0

    def judge(
        self, links: np.ndarray, offered: np.ndarray, likely: np.ndarray, most: np.ndarray
    ) -> np.ndarray:
        """Take what links delivered in each window. Returns which clearly refused a probe."""
        extra = offered - self._base[links]
        within = np.arange(len(most))[:, None] < self.rounds[links]
        short = most < offered - np.maximum(extra / 2, tuning.LEAST_CHANGE * offered)
        sound = within & (likely > 0)
        sound[: tuning.BUSY_ROUNDS - 1] = False
        longest = (sound.cumsum(axis=0).argmax(axis=0), np.arange(len(links)))
        self.taken[links] = (sound & (extra > 0) & (likely > offered - extra / 2))[longest]
        return (within & (extra > 0) & short).any(axis=0)

    def review(self, links: Outlook, took_s: float) -> tuple[np.ndarray, np.ndarray]:
        """Returns the links that have refused a probe, and those that have passed one."""
        rate, use, room, most, wanted, full, strained, idle, queue_s, frame_s, visible = links
        on, below, shallow = self.on, room > 0, np.isnan(queue_s)
        extra = np.maximum(use - self._base / rate, 0)
        self.rounds += 1
        self._frames += extra * took_s / frame_s
        queued = queue_s - self._first_queue_s > tuning.FAIL_FRAMES * frame_s
        refused = on & (strained | queued & (self._frames > 0))
        passed = on & ~refused & (self._frames > tuning.PASS_FRAMES) & (self.rounds > 1)
        passed &= self.taken | below & idle & ~shallow  # a longer queue would have shown
        failed = refused | on & (self.rounds > tuning.WINDOW_ROUNDS) & shallow & ~passed
        # One that no pace takes up would only keep frames off their planned paths.
        failed |= on & ~wanted & (self.rounds > tuning.PROBE_ROUNDS) & (extra < self._share / 2)
        passed &= extra > np.minimum(self._share * self._base / rate, most) / 2
        # Back at the file's rate, there is no reason to expect more.
        whole = on & self._was_below & ~below

        soonest_s = tuning.PROBE_ROUNDS * took_s
        longest_s = np.where(below, 2 * soonest_s, tuning.PROBE_GAP_S)
        self._gap_s[failed] = np.clip(2 * self._gap_s, soonest_s, longest_s)[failed]
        self._gap_s[whole] = tuning.PROBE_GAP_S
        self._wait_s = np.minimum(self._wait_s - took_s, np.maximum(self._gap_s, soonest_s))
        self._wait_s[failed | whole] = self._gap_s[failed | whole]
        self._wait_s[strained & below] = soonest_s
        self._wait_s[idle] = np.minimum(self._wait_s[idle], soonest_s / 2)
        starts = wanted & ~on & ~strained & full & (self._wait_s <= 0)

        # A deep link risks only a queue, so it gets a frame a round. A shallow one is safe to try
        # in full, since frames leave it for their spares.
        first = np.where(below, tuning.FIRST_PROBE, tuning.FIRST_PROBE_ABOVE)
        bold = np.where(
            shallow, room * idle, np.minimum(frame_s / took_s, room.clip(0, 1)) * ~visible
        )
        bold = np.where(queue_s < -tuning.HINT * frame_s, room.clip(0, 1), bold)  # it looks healed
        bold = np.where(room < 1 / tuning.SLOW - 1, room, bold)  # the file's rate is the likeliest
        grown = np.minimum(tuning.PROBE_GROWTH * self._share, tuning.MOST_PROBE)
        grown = np.maximum(grown, room * (self._share > tuning.FIRST_PROBE) * shallow)
        shares = [0 * first, np.maximum(first, bold), grown]
        self._share = np.select([failed | whole, starts, passed], shares, self._share)
        anew = starts | passed
        self.passes = (self.passes + passed) * self.on
        self._base[anew], self._first_queue_s[starts] = rate[anew], queue_s[starts]
        self._frames[anew] = self.rounds[anew] = self.taken[anew] = 0
        self._was_below = below
        return refused, passed
