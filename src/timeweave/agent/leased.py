"""Gives the agent's thread to the C of leased groups, for as long as their steps keep coming.

The C watches the same sockets as the loop does. It spins as the `Spinner` would, and then sleeps,
so that the next call meets no Python either. It hands the thread back for anything that is not its
own, and every millisecond for the loop's timers.
"""

from __future__ import annotations

import asyncio
import select
import struct
from collections.abc import Callable
from math import inf
from time import monotonic

from timeweave.agent.library import native
from timeweave.agent.packets import Packets
from timeweave.agent.spinner import NEXT_CALL_S, STEP_S, Wait
from timeweave.protocol.short.host import Outside, ShortSteps
from timeweave.protocol.short.library import address_of_function
from timeweave.pump.pump import Pump

LINGER_S = 0.03  # after a step; a call that comes later loses under 1% to a wake-up through Python

_CLIENT, _DATAGRAMS, _DOORBELL = range(3)  # these as in native/spin.c
_NEEDS_PYTHON, _IN_VAIN, _TIME_IS_UP = 0, -1, -2
_SOCKETS = struct.Struct("6P3q")


class Leased:
    def __init__(
        self, short: ShortSteps, packets: Packets, pump: Pump, dispatch: Callable[[], object]
    ) -> None:
        """`dispatch` hands on the pump's events."""
        functions = native.spin_now, native.spin_tell, native.packets_send
        short.connect(Outside(*functions, packets.targets, self._wake))
        self._short, self._packets, self._pump, self._dispatch = short, packets, pump, dispatch
        self._soon, self._epoll = asyncio.get_running_loop().call_soon, select.epoll()
        self._for_call, self._for_step = Wait(NEXT_CALL_S), Wait(STEP_S)
        self._turning, self._needed_s = False, -inf  # the second is when Python last was
        offers = short.native.short_call, short.native.short_hear, short.native.short_collect
        slots, slot_bytes, arrivals, count = packets.room
        places = short.address, *map(address_of_function, offers), slots.value, arrivals.value
        self._sockets = _SOCKETS.pack(*places, slot_bytes, count, self._epoll.fileno())
        native.spin_watch(self._sockets, pump.doorbell, _DOORBELL)
        for descriptor in packets.descriptors:
            native.spin_watch(self._sockets, descriptor, _DATAGRAMS)

    def watch_client(self, descriptor: int) -> None:
        native.spin_watch(self._sockets, descriptor, _CLIENT)

    def _wake(self) -> None:
        if not self._turning:
            self._turning = True
            self._soon(self._turn)

    def _turn(self) -> None:
        short, c, now_s = self._short, self._short.c, monotonic()
        step_s = STEP_S * (now_s > self._for_step.rested_s)
        call_s = NEXT_CALL_S * (now_s > self._for_call.rested_s)
        spins = now_s < c.active_s + (step_s if c.open_steps else call_s)
        # What Python has begun since the last step should not wait for the C's sleep.
        sleeps = self._needed_s < c.active_s > now_s - LINGER_S and not self._pump.runs
        if not (short.leases and (spins or sleeps)):
            self._turning = False
            return
        result = native.spin_serve(self._sockets, step_s, call_s, sleeps)
        if result == _IN_VAIN:
            (self._for_step if c.open_steps else self._for_call).rest(monotonic())
        elif result != _TIME_IS_UP:
            self._needed_s = monotonic()
        short.review()
        if result > _NEEDS_PYTHON:
            self._packets.deliver(result)
        if c.event_count:
            self._dispatch()
        self._soon(self._turn)
