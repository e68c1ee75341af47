"""Adds up step times, lost time and the use of links from one heartbeat to the next."""

from __future__ import annotations

from bisect import bisect_left
from collections import deque
from heapq import nlargest

import numpy as np

from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import launch_name
from timeweave.remote.usage import BUSY, REPEATED_USAGES, STEP_BUCKETS_S, Loss, StepTimes, Usage

MAX_KINDS = 256  # of job and call, should no heartbeat leave for long
MAX_LOSSES = 64  # in a heartbeat; the longest are kept
MAX_LINKS = 8192  # in a heartbeat; the others wait for a later one
GIVEN_UP_S = 600.0  # a launch that has made no step this long after a failure has ended


class Meter:
    def __init__(self) -> None:
        self._steps: dict[tuple[str, str], StepTimes] = {}
        self._losses: list[Loss] = []
        self._failures: dict[str, tuple[float, float]] = {}  # by launch: the call, and its error
        self._busy_s: dict[str, np.ndarray] = {}
        self._unanswered: deque[Usage] = deque(maxlen=REPEATED_USAGES)

    def time_step(self, job: str, call: str, took_s: float, planned_s: float) -> None:
        self.time_steps(job, call, {bisect_left(STEP_BUCKETS_S, took_s): 1}, took_s, planned_s)

    def time_steps(
        self, job: str, call: str, counts: dict[int, int], took_s: float, planned_s: float
    ) -> None:
        """`counts` is by bucket, and the times are sums."""
        times = self._steps.get((job, call))
        if times is None:
            if len(self._steps) >= MAX_KINDS:
                return
            times = self._steps[job, call] = StepTimes(job, call)
        for bucket, count in counts.items():
            if count:
                times.counts[bucket] = times.counts.get(bucket, 0) + count
        times.total_s += took_s
        times.planned_s += planned_s

    def lose(self, loss: Loss) -> None:
        self._losses.append(loss)
        if len(self._losses) > 2 * MAX_LOSSES:
            self._losses = self._longest_losses()

    def failed(self, membership: Membership, called_s: float, now_s: float) -> None:
        self._failures.setdefault(launch_name(membership.group), (called_s, now_s))

    def committed(self, membership: Membership, called_s: float) -> None:
        """A failure costs the time from its call until the launch's next call that commits."""
        if self._failures:
            launch = launch_name(membership.group)
            began_s, failed_s = self._failures.get(launch, (0.0, np.inf))
            if called_s >= failed_s:
                del self._failures[launch]
                self.lose(Loss(membership.job, "failure", began_s, called_s))

    def busy_s(self, wiring: str, link_count: int) -> np.ndarray:
        """For a coordinator to add to: the time that each link's bytes take at its full rate."""
        if wiring not in self._busy_s:
            self._busy_s[wiring] = np.zeros(link_count)
        return self._busy_s[wiring]

    def put_back(self, usage: Usage) -> None:
        """It may have arrived, so it is taken again unchanged, for the leader to recognise."""
        self._unanswered.append(usage)

    def take_all(self, now_s: float) -> list[Usage]:
        taken = [self.take(now_s) for _ in range(len(self._unanswered) + 1)]
        return [usage for usage in taken if usage.steps or usage.losses]

    def take(self, now_s: float) -> Usage:
        if self._unanswered:
            return self._unanswered.popleft()
        links = {}
        for wiring, busy_s in list(self._busy_s.items()):
            used = np.flatnonzero(busy_s)
            used = used[np.argsort(-busy_s[used])[:MAX_LINKS]]
            if len(used):
                links[wiring] = np.rec.fromarrays([used, busy_s[used]], BUSY).tobytes()
                busy_s[used] = 0
            else:
                del self._busy_s[wiring]
        usage = Usage(list(self._steps.values()), self._longest_losses(), links, now_s)
        self._steps, self._losses = {}, []
        self._failures = {
            launch: times_s
            for launch, times_s in self._failures.items()
            if now_s < times_s[1] + GIVEN_UP_S
        }
        return usage

    def _longest_losses(self) -> list[Loss]:
        return nlargest(MAX_LOSSES, self._losses, key=lambda loss: loss.ended_s - loss.began_s)
