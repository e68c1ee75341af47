"""The totals of jobs' step times and lost time, and of links' use. Kept for one term."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field
from typing import get_args

import numpy as np
from cachetools import LRUCache, TTLCache

from timeweave.remote.usage import BUSY, Cause, Loss, StepTimes, Usage

MAX_JOBS, IDLE_S = 4096, 3600.0  # a job that has been idle for so long leaves the metrics
REMEMBERED_SPANS = 256  # far more than one job reports between its hosts' heartbeats
WIRINGS = 4  # running steps may still be on an earlier topology


class Spans:
    """The length of a union of spans, since many hosts and groups report the same lost time."""

    def __init__(self) -> None:
        self.total_s = 0.0
        self._spans: list[tuple[float, float]] = []  # in order, and apart

    def add(self, began_s: float, ended_s: float) -> None:
        apart, joined_s = [], 0.0
        for span in self._spans:
            if span[1] < began_s or span[0] > ended_s:
                apart.append(span)
            else:
                joined_s += span[1] - span[0]
                began_s, ended_s = min(began_s, span[0]), max(ended_s, span[1])
        self.total_s += max(ended_s - began_s - joined_s, 0)
        self._spans = sorted([*apart, (began_s, ended_s)])[-REMEMBERED_SPANS:]

    def since(self, since_s: float) -> tuple[float, float]:
        """The length of what came after this, and when the last of it ended."""
        later = [
            (max(began_s, since_s), end_s) for began_s, end_s in self._spans if end_s > since_s
        ]
        return sum(end_s - began_s for began_s, end_s in later), later[-1][1] if later else since_s


@dataclass
class JobTotals:
    steps: dict[str, StepTimes] = field(default_factory=dict)  # by call
    lost: dict[Cause, Spans] = field(
        default_factory=lambda: {cause: Spans() for cause in get_args(Cause)}
    )


class Totals:
    def __init__(self) -> None:
        self.jobs: TTLCache[str, JobTotals] = TTLCache(MAX_JOBS, IDLE_S)
        self._busy_s: LRUCache[str, np.ndarray] = LRUCache(WIRINGS)

    def add(self, usage: Usage, offset_s: float) -> None:
        """`offset_s` is this clock less the agent's."""
        for new in usage.steps:
            times = self._job(new.job).steps.setdefault(new.call, StepTimes(new.job, new.call))
            times.counts = Counter(times.counts) + Counter(new.counts)
            times.total_s += new.total_s
            times.planned_s += new.planned_s
        for loss in usage.losses:
            self.lose(loss, offset_s)
        for wiring, data in usage.links.items():
            records, known_s = np.frombuffer(data, BUSY), self.busy_s(wiring)
            busy_s = np.bincount(records["link"], records["busy_s"], len(known_s))
            busy_s[: len(known_s)] += known_s
            self._busy_s[wiring] = busy_s

    def lose(self, loss: Loss, offset_s: float = 0.0) -> None:
        self._job(loss.job).lost[loss.cause].add(loss.began_s + offset_s, loss.ended_s + offset_s)

    def busy_s(self, wiring: str) -> np.ndarray:
        """By link, up to the last that has been used."""
        return self._busy_s.get(wiring, np.zeros(0))

    def _job(self, name: str) -> JobTotals:
        job = self.jobs[name] = self.jobs.get(name) or JobTotals()
        return job
