"""The time for which this agent stood still. Only it can tell that apart from slow links."""

from __future__ import annotations

import asyncio
import random
import time

from timeweave.protocol.site import Site
from timeweave.remote.health import Vitals
from timeweave.remote.telemetry import Stall

NAPS_S = 0.1, 0.3  # at random between these, so that no rhythm of pauses escapes them
LATE_S = 0.02  # a busy scheduler wakes a sleeper sooner
LISTED_S, MAX_LISTED = 0.125, 4  # the stalls that `why` is told of one by one


class Stalls:
    """A nap that ends late is a sample: it stands for the whole nap."""

    def __init__(self) -> None:
        self._stalled_s = self._longest_s = 0.0
        self._taken_s, self._worked_s = time.monotonic(), time.process_time()

    async def watch(self, site: Site) -> None:
        counters, now = site.recent.counters, site.world.now
        while True:
            nap_s, worked_s = random.uniform(*NAPS_S), time.thread_time()
            due_s = now() + nap_s
            await asyncio.sleep(nap_s)
            if (late_s := now() - due_s) > LISTED_S:
                counters.stalls = [*counters.stalls[1 - MAX_LISTED :], Stall(now(), late_s)]
            # The loop's own long callbacks also make it late, and they would follow it anywhere.
            if late_s - (time.thread_time() - worked_s) > LATE_S:
                self._stalled_s += nap_s + late_s
                self._longest_s = max(self._longest_s, nap_s + late_s)

    def take(self, vitals: Vitals) -> None:
        """Fill in what has happened since the last call."""
        now_s, worked_s = time.monotonic(), time.process_time()
        vitals.span_s, vitals.working_s = now_s - self._taken_s, worked_s - self._worked_s
        vitals.stalled_s, vitals.longest_stall_s = self._stalled_s, self._longest_s
        self._taken_s, self._worked_s, self._stalled_s, self._longest_s = now_s, worked_s, 0.0, 0.0
