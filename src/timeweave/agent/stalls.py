"""The time for which this agent stood still. Only it can tell that apart from slow links."""

from __future__ import annotations

import asyncio
import random
import time
from pathlib import Path

from timeweave.protocol.site import Site
from timeweave.remote.health import Vitals
from timeweave.remote.telemetry import Stall

SCHEDULER = Path("/proc/thread-self/schedstat")
NAPS_S = 0.1, 0.3  # at random between these, so that no rhythm of pauses escapes them
SHORT_NAP_S = 0.015  # after each: in so little time, other work cannot hide a pause
LATE_S = 0.02
LISTED_S, MAX_LISTED = 0.125, 4  # the stalls that `why` is told of one by one


def _scheduled_s() -> tuple[float, float]:
    """For how long this thread has run, and has waited for a processor."""
    try:
        ran_ns, waited_ns, _ = SCHEDULER.read_bytes().split()
    except (OSError, ValueError):
        return time.thread_time(), 0.0
    return int(ran_ns) / 1e9, int(waited_ns) / 1e9


class Stalls:
    """A nap is a sample. All of it counts if it ends late for no reason in the scheduler."""

    def __init__(self) -> None:
        self._paused_s = self._longest_s = 0.0
        self._taken_s = time.monotonic(), *_scheduled_s()

    async def watch(self, site: Site) -> None:
        counters, now = site.recent.counters, site.world.now
        while True:
            began_s, was_paused, after_s = now(), False, sum(_scheduled_s())
            for nap_s in random.uniform(*NAPS_S), SHORT_NAP_S:
                due_s, before_s = now() + nap_s, after_s
                await asyncio.sleep(nap_s)
                late_s, after_s = now() - due_s, sum(_scheduled_s())
                if late_s > LISTED_S:
                    counters.stalls = [*counters.stalls[1 - MAX_LISTED :], Stall(now(), late_s)]
                if was_paused := late_s - (after_s - before_s) > LATE_S:
                    break
            self._paused_s += was_paused * (now() - began_s)
            self._longest_s = max(self._longest_s, was_paused * (now() - began_s), late_s)

    def take(self, vitals: Vitals) -> None:
        """Fill in what has happened since the last call."""
        before_s, self._taken_s = self._taken_s, (time.monotonic(), *_scheduled_s())
        spans_s = (now_s - then_s for now_s, then_s in zip(self._taken_s, before_s, strict=True))
        vitals.span_s, vitals.working_s, vitals.queued_s = spans_s
        vitals.paused_s, vitals.longest_stall_s = self._paused_s, self._longest_s
        self._paused_s = self._longest_s = 0.0
