"""One step on one host: releases frames on the timetable, and says when the result is whole."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from operator import attrgetter

from xxhash import xxh3_64_intdigest

from timeweave.protocol.all_gather import AllGather
from timeweave.protocol.all_to_all import AllToAll
from timeweave.protocol.calls import HostCall
from timeweave.protocol.datagrams import Pace
from timeweave.protocol.frames import Header
from timeweave.protocol.outbox import Outbox
from timeweave.protocol.pacing import pack_load
from timeweave.protocol.reduce_scatter import ReduceScatter
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Slice
from timeweave.protocol.transfer import Transfer

EARLY_BYTES = 32 << 20  # the most that a host keeps for a step that it has not begun
EARLY_S = 0.08  # how far the timetable may run before the root has checked the calls
MIN_TICK_S = 0.002


class Step:
    def __init__(
        self,
        site: Site,
        number: int,
        call: HostCall,
        part: Slice,
        on_progress: Callable[[], None],
        on_late: Callable[[list[list[int]]], None],
    ) -> None:
        self.part, self.summary = part, part.summary
        self.fabric = site.fabrics[self.summary.wiring]
        self._world, self._on_progress, self._on_late = site.world, on_progress, on_late
        self._tag = xxh3_64_intdigest(f"{self.summary.version} {call.signature}".encode()) >> 32
        self._hosts = len(call.roster.hosts)
        self.outbox = Outbox(site, self.fabric, part, call.roster, number, self._tag)
        self._transfer: Transfer
        if call.collective == "reduce-scatter":
            self._transfer = ReduceScatter(call, part, self.outbox, site.relay_buffer_bytes)
        else:
            kind = AllToAll if call.collective == "all-to-all" else AllGather
            self._transfer = kind(call, part, self.outbox)
        self._timetable = sorted(self._transfer.frames, key=attrgetter("due_s"))
        self._released = 0
        self._exact_load = self._transfer.exact_load()
        self._factors: dict[int, float] = {}
        self.load = pack_load(self._exact_load or {})

        self._pace: Pace | None = None
        self._checked = False
        self._early_bytes: Counter[int] = Counter()
        self._anchor = self._world.now(), 0.0  # a time here, and where the timetable was then
        self._alarm = 0
        self._open = True
        self._local_work = self._transfer.local_work()
        self._local_done = False
        self._world.after(0, self._work)

    @property
    def whole(self) -> bool:
        return self._local_done and not self._transfer.missing

    def set_pace(self, pace: Pace, checked: bool) -> None:
        """Go on at this pace; only a little way unless the root has `checked` the calls."""
        if (pace, checked) == (self._pace, self._checked):
            return
        now, first = self._world.now(), self._pace is None
        self._anchor = now, self._position_s(now)
        self._pace, self._checked = pace, checked
        self.outbox.late_s, self.outbox.stretch = pace.late_s, pace.stretch
        self._alarm += 1
        self._release(self._alarm)
        if first:
            self._watch(now)

    def shed(self, factors: dict[int, float]) -> bool:
        """Move frames off bad links. True if that changed the load."""
        if factors == self._factors:
            return False
        self._factors = factors
        self.outbox.shed(factors)
        load = defaultdict(float, self._exact_load or {})
        for frame in self._timetable:
            if (path := self.outbox.path_for(frame.edge)) is not frame.edge.path:
                for link in frame.edge.path:
                    load[link] -= frame.length
                for link in path:
                    load[link] += frame.length
        before, self.load = self.load, pack_load(load)
        return self.load != before

    def receive(self, header: Header, payload: memoryview) -> None:
        if header.tag == self._tag:
            self._transfer.receive(header, payload)
            if self.whole:
                self._on_progress()

    def close(self) -> None:
        self._open = False
        self.outbox.close()
        # Frames refer back to the transfer; cutting that frees the buffers without a collection.
        for frame in self._timetable:
            del frame.read, frame.on_ack
        self._timetable.clear()
        del self._transfer, self._local_work

    def _position_s(self, now: float) -> float:
        if self._pace is None:
            return 0.0
        since, position_s = self._anchor
        position_s += (now - since) / self._pace.stretch
        return position_s if self._checked else min(position_s, EARLY_S / self._pace.stretch)

    def _release(self, alarm: int) -> None:
        if alarm != self._alarm or not self._open:
            return
        assert self._pace
        stretch, lead_s = self._pace.stretch, self._pace.lead_s
        horizon_s = self._position_s(self._world.now()) + lead_s / stretch
        while self._released < len(self._timetable):
            frame = self._timetable[self._released]
            if frame.due_s > horizon_s:
                if self._checked or frame.due_s * stretch < EARLY_S + lead_s:
                    wait_s = max((frame.due_s - horizon_s) * stretch, lead_s / 8, MIN_TICK_S)
                    self._world.after(wait_s, partial(self._release, alarm))
                return
            if not self._checked:
                self._early_bytes[frame.edge.peer] += frame.length
                if self._early_bytes[frame.edge.peer] > EARLY_BYTES // self._hosts:
                    return
            self._released += 1
            self._transfer.unblock(frame)

    def _work(self) -> None:
        if not self._open:
            return
        for _ in self._local_work:
            self._world.after(0, self._work)
            return
        self._local_done = True
        self._on_progress()

    def _watch(self, planned_s: float) -> None:
        if not self._open:
            return
        now, interval_s = self._world.now(), min(self.outbox.late_s / 5, 0.2)
        # After a stall of this process, acknowledgements may be waiting unread.
        if now - planned_s < interval_s and (blame := self.outbox.check()):
            self._on_late(blame)
        self._world.after(interval_s, partial(self._watch, now + interval_s))
