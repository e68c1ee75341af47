"""Keeps the agent's loop awake through a short step, whose flights are quicker than wake-ups.

A yield does not reach another control group, so a spin can hold up the very rank that it waits
for. The only sign of that is a spin that ends in vain, after which that kind of wait takes a rest.
"""

from __future__ import annotations

import asyncio
import os
import select
import struct
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic

from timeweave.agent.library import native
from timeweave.agent.packets import Packets
from timeweave.protocol.short.host import Outside, ShortSteps
from timeweave.protocol.short.library import address_of_function

STEP_S = 0.003  # for a step's frames, and again for its votes
NEXT_CALL_S = 0.0003
LEAST_REST_S, LONGEST_REST_S = 0.005, 2.0
TURN_S = 0.001  # that the C may keep the loop from its timers, which are no more exact

_CLIENT, _DATAGRAMS, _DOORBELL = range(3)  # these as in native/spin.c
_SOCKETS = struct.Struct("6P3q")


class Leased:
    """The sockets from which the C serves leased groups. The loop watches them too."""

    def __init__(
        self, short: ShortSteps, packets: Packets, doorbell: int, dispatch: Callable[[], object]
    ) -> None:
        """`dispatch` hands on the pump's events."""
        short.connect(
            Outside(native.spin_now, native.spin_tell, native.packets_send, packets.targets)
        )
        self.short, self._packets, self._dispatch = short, packets, dispatch
        self._epoll = select.epoll()
        functions = short.native.short_call, short.native.short_hear, short.native.short_collect
        slots, slot_bytes, arrivals, count = packets.room
        places = short.address, *map(address_of_function, functions), slots.value, arrivals.value
        self._sockets = _SOCKETS.pack(*places, slot_bytes, count, self._epoll.fileno())
        native.spin_watch(self._sockets, doorbell, _DOORBELL)
        for descriptor in packets.descriptors:
            native.spin_watch(self._sockets, descriptor, _DATAGRAMS)

    def watch_client(self, descriptor: int) -> None:
        native.spin_watch(self._sockets, descriptor, _CLIENT)

    def serve(self, step_s: float, call_s: float) -> None:
        """It waits at most so long for a step's next flight, and for the next call."""
        left = native.spin_serve(self._sockets, TURN_S, step_s, call_s)
        self.short.review()
        if left:
            self._packets.deliver(left)
        if self.short.c.event_count:
            self._dispatch()


@dataclass
class _Wait:
    limit_s: float
    rested_s: float = 0.0  # before which it does not spin
    rest_s: float = LEAST_REST_S

    def rest(self, now_s: float) -> None:
        again = now_s < self.rested_s + max(self.rest_s, 4 * self.limit_s)
        self.rest_s = min(4 * self.rest_s, LONGEST_REST_S) if again else LEAST_REST_S
        self.rested_s = now_s + self.rest_s


class Spinner:
    def __init__(self, leased: Leased | None = None) -> None:
        self._leased = leased
        self._soon = asyncio.get_running_loop().call_soon
        self._for_step, self._for_call = _Wait(STEP_S), _Wait(NEXT_CALL_S)
        self._wait: _Wait | None = None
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
        if not self._turning:
            return
        if self._leased and self._leased.short.leases:
            waits = self._for_step, self._for_call
            self._leased.serve(*(wait.limit_s * (now_s > wait.rested_s) for wait in waits))
        else:
            os.sched_yield()
        self._soon(self._turn)
