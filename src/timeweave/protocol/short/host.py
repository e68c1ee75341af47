"""One agent's leases. It offers the C each message and event, and takes back what the C wants."""

from __future__ import annotations

import ctypes
from array import array
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from timeweave.protocol import tuning
from timeweave.protocol.exchange import compiled
from timeweave.protocol.exchange.library import native as exchange_functions
from timeweave.protocol.liveness.timers import Clock, Timer
from timeweave.protocol.short import library
from timeweave.protocol.telemetry.delays import SAMPLE_GAP_S
from timeweave.protocol.world import World
from timeweave.pump.library import native as pump_functions
from timeweave.pump.pump import Lane
from timeweave.remote.usage import STEP_BUCKETS_S

_BUCKETS_S = array("d", STEP_BUCKETS_S).tobytes()
assert len(STEP_BUCKETS_S) < library.BUCKETS


class Outside(NamedTuple):
    """What the C needs in place of the world. The first three are functions, as short.h says."""

    now: Any
    tell: Any
    post: Any
    targets: Callable[[Sequence[Lane]], bytes]  # for `post`; it may raise OSError
    wake: Callable[[], object]  # a hint that a step has moved on, so that more will soon come


class Entry(NamedTuple):
    lease: Any  # of short.h
    take_back: Callable[[], None]
    renew: Callable[[], None]  # the same, and then another lease if it can
    log_waits: Callable[[], None]  # enters its latest steps in the host's log of attendance


class ShortSteps:
    def __init__(self, world: World, key: bytes) -> None:
        self._world, self._key = world, key
        self.outside: Outside | None = None  # with none, no group is ever leased
        self.leases: dict[int, Entry] = {}  # by group
        self._active_s = self._logged_s = 0.0

    def connect(self, outside: Outside) -> None:
        self.outside, self.native = outside, library.native
        self._timer = Timer(Clock(self._world), self.watch)
        names = library.PUMP_FUNCTIONS.split()
        functions = [*outside[:3], *(getattr(pump_functions, f"pump_{name}") for name in names)]
        functions += exchange_functions.check_counts, exchange_functions.all_to_all
        self.c = library.Host(
            *map(library.address_of_function, functions),
            self._world.pump.address,
            *(self._key, _BUCKETS_S, len(self._key), len(STEP_BUCKETS_S), tuning.SAMPLED_STEPS),
            *(compiled.UNCONFIRMED_BYTES, SAMPLE_GAP_S),
        )
        self.address = ctypes.addressof(self.c)
        self._world.pump.collect = self._collect

    def add(self, group: int, entry: Entry) -> None:
        self.leases[group] = entry
        self._list_leases()

    def remove(self, group: int) -> None:
        self.log_waits()
        self.c.open_steps -= self.leases.pop(group).lease.stage != library.WAITING
        self._list_leases()

    def _list_leases(self) -> None:
        places = array("L", [ctypes.addressof(entry.lease) for entry in self.leases.values()])
        self.c.leases, self.c.lease_count = places.tobytes(), len(places)

    def log_waits(self) -> None:
        """Before the log of attendance is read, or grows. It is in the order of commits."""
        if self.leases and self.c.spent_s != self._logged_s:
            self._logged_s = self.c.spent_s
            for entry in sorted(self.leases.values(), key=lambda it: it.lease.returned_s):
                entry.log_waits()

    def spend(self, took_s: float) -> float:
        """A step in Python has taken so long. Returns the time of all the host's steps so far."""
        if self.outside:
            self.log_waits()
            self._logged_s = self.c.spent_s = self.c.spent_s + took_s
        return self._logged_s

    # These two return False if Python must deal with the message.

    def offer_call(self, descriptor: int, packet: bytes) -> bool:
        is_taken = self.native.short_call(self.address, descriptor, packet, len(packet))
        self.review()
        return bool(is_taken)

    def offer_datagram(self, data: bytes, arrived_s: float) -> bool:
        if is_taken := self.native.short_hear(self.address, data, len(data), arrived_s):
            self.review()
        return bool(is_taken)

    def _collect(self, events: Any, most: int) -> int:
        found: int = self.native.short_events(self.address, events, most)
        if self.leases:
            self.review()
        return found

    def review(self) -> None:
        """After the C has had a turn."""
        c = self.c
        if c.active_s != self._active_s and self.outside:
            self._active_s = c.active_s
            self.outside.wake()
        self.watch()

    def watch(self) -> None:
        due_s = self.native.short_watch(self.address)
        if due_s < self._timer.due_s:
            self._timer.set(max(due_s - self._world.now(), 0))
        if self.c.is_wanted:
            self.c.is_wanted = False
            for lease, _, renew, _ in list(self.leases.values()):
                if lease.is_wanted:
                    renew()
