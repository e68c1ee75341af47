"""A process group's timeout, and those that single calls have in its place."""

from __future__ import annotations

import threading
import time
from datetime import timedelta

from timeweave.client.group import Group
from timeweave.client.torch.backend.durations import LONGEST_S
from timeweave.client.torch.ordering.order import Order
from timeweave.client.torch.ordering.work import Work

# Agents give up this much before an arrival timeout is over, and PyTorch's must be waited out.
EARLY_S = 0.5
TICK_S = 0.05


class Timeouts:
    """A thread keeps the calls' own, so they hold however a call is waited for.

    A call's time starts again whenever an earlier one of its group ends: a long queue is no fault.
    """

    def __init__(self, group: Group, order: Order, timeout: timedelta) -> None:
        self._group, self._order = group, order
        self._own: dict[Work, tuple[timedelta, float]] = {}  # with the time of the call
        self._watching = threading.Lock()
        self.set(timeout)

    def set(self, timeout: timedelta) -> None:
        self.of_group = timeout
        self._tell_group()

    def limit(self, work: Work, timeout: timedelta) -> None:
        work.timeout = timeout = max(timeout, timedelta.resolution)
        self._own[work] = timeout, time.monotonic()
        work.when_done(lambda: self._lift(work))
        self._tell_group()
        if not self._watching.locked():
            threading.Thread(target=self._watch, name="timeweave-timeouts", daemon=True).start()

    def _lift(self, work: Work) -> None:
        del self._own[work]
        self._tell_group()

    def _tell_group(self) -> None:
        """Another thread may change them meanwhile. A lock would trap a signal's handler."""
        told = None
        while told != (longest := max([self.of_group, *self._own_timeouts()])):
            told, seconds = longest, max(longest.total_seconds(), 0)
            self._group.arrival_timeout_s = min(seconds + EARLY_S, LONGEST_S)

    def _own_timeouts(self) -> list[timedelta]:
        return [own for own, _ in self._own.copy().values()]

    def _watch(self) -> None:
        while self._own and self._watching.acquire(blocking=False):
            try:
                while self._own:
                    time.sleep(TICK_S)
                    self._look()
            finally:
                self._watching.release()

    def _look(self) -> None:
        self._order.drop_finished()
        for work, (timeout, made_s) in self._own.copy().items():
            waited_s = time.monotonic() - max(made_s, self._order.progress_s)
            if waited_s > timeout.total_seconds() and not work.poll():
                work.time_out(timeout)
