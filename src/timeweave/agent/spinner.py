"""Keeps the agent's loop awake through a short step, whose flights are quicker than wake-ups.

A yield does not reach another control group, so a spin can hold up the very rank that it waits
for. The only sign of that is a spin that ends in vain, after which that kind of wait takes a rest.
"""

from __future__ import annotations

import asyncio
import os
from dataclasses import dataclass
from time import monotonic

STEP_S = 0.003  # for a step's frames, and again for its votes
NEXT_CALL_S = 0.0003
LEAST_REST_S, LONGEST_REST_S = 0.005, 2.0


@dataclass
class Wait:
    limit_s: float
    rested_s: float = 0.0  # before which it does not spin
    rest_s: float = LEAST_REST_S

    def rest(self, now_s: float) -> None:
        again = now_s < self.rested_s + max(self.rest_s, 4 * self.limit_s)
        self.rest_s = min(4 * self.rest_s, LONGEST_REST_S) if again else LEAST_REST_S
        self.rested_s = now_s + self.rest_s


class Spinner:
    def __init__(self) -> None:
        self._soon = asyncio.get_running_loop().call_soon
        self._for_step, self._for_call = Wait(STEP_S), Wait(NEXT_CALL_S)
        self._wait: Wait | None = None
        self._until_s, self._turning = 0.0, False

    def spin(self, in_step: bool) -> None:
        wait, now_s = self._for_step if in_step else self._for_call, monotonic()
        self._wait = wait if now_s > wait.rested_s else None
        self._until_s = now_s + wait.limit_s
        if self._wait and not self._turning:
            self._turning = True
            self._soon(self._turn)

    def _turn(self) -> None:
        if self._wait and (now_s := monotonic()) > self._until_s:
            self._wait.rest(now_s)
            self._wait = None
        self._turning = self._wait is not None
        if self._turning:
            os.sched_yield()
            self._soon(self._turn)
