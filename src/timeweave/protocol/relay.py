"""Forwards other hosts' frames. Each says where it goes next and when, so no slice is needed."""

from __future__ import annotations

from collections import defaultdict, deque
from dataclasses import dataclass
from functools import partial
from itertools import chain, count
from typing import NamedTuple

from timeweave.protocol import frames
from timeweave.protocol.world import Lane, World

MAX_HOLD_S = 10.0
REMEMBERED_FRAMES = 64  # on each lane; the senders of older ones rely on their timers
STUCK_S = 3.0  # a full relay gives up a lane that has taken nothing for this long


class Passing(NamedTuple):
    lane: Lane
    frame: bytes
    header: frames.Header
    way: bytes


@dataclass(slots=True)
class Backlog:
    """What a lane has yet to write."""

    moved_s: float
    size: int = 0


def _to_sender(header: frames.Header, way: bytes) -> tuple[bytes, int]:
    """A frame names no way back from a relay, so word of its loss goes round by its receiver."""
    end = header.hops * frames.HOP.size
    onward = b"".join(lane for _, lane in frames.HOP.iter_unpack(way[:end]))
    return onward + way[end:], header.serial


class Relay:
    def __init__(self, world: World, seed: int) -> None:
        self._world, self._seed = world, seed
        self.held_bytes = 0
        self.used_s = self._paused_s = float("-inf")
        self._numbers = count()
        self._early: dict[int, Passing] = {}  # held until their time on the timetable
        self._waiting: list[Passing] = []  # held until the pause ends
        self._backlogs: dict[Lane, Backlog] = {}
        self._recent: dict[Lane, deque[tuple[frames.Header, bytes]]] = defaultdict(
            partial(deque, maxlen=REMEMBERED_FRAMES)
        )

    def forward(self, header: frames.Header, way: bytes, payload: memoryview, room: int) -> None:
        """Senders' credit keeps a relay inside its buffer; past that it drops, and they resend."""
        hold_s, lane = frames.HOP.unpack_from(way)
        if self.held_bytes and self.held_bytes + len(payload) > room:
            self._make_room(lane)
            if self.held_bytes and self.held_bytes + len(payload) > room:
                return
        self.held_bytes += len(payload)
        self.used_s = self._world.now()
        onward = header._replace(hops=header.hops - 1)
        frame = frames.pack_header(onward, way[frames.HOP.size :], self._seed) + payload
        if hold_s > 0:
            number = next(self._numbers)
            self._early[number] = Passing(lane, frame, header, way)
            self._world.after(min(hold_s, MAX_HOLD_S), partial(self._release, number))
        else:
            self._send(Passing(lane, frame, header, way))

    def lane_failed(self, lane: Lane) -> list[tuple[bytes, int]]:
        """The frames that may be lost: for each, a way to its sender, and its serial."""
        return [_to_sender(*sent) for sent in self._recent.pop(lane, ())]

    def damaged(self, serial: int) -> list[tuple[bytes, int]]:
        """The same, for a frame that the next hop could not read."""
        recent = chain.from_iterable(self._recent.values())
        return [_to_sender(header, way) for header, way in recent if header.serial == serial]

    def pause(self, for_s: float) -> None:
        """Keep frames here, where they can still be dropped, and not in a port's queue."""
        self._paused_s = max(self._paused_s, self._world.now() + for_s)

    def purge(self) -> list[tuple[bytes, int]]:
        """Drop the waiting frames that their senders can still move; the rest have no other way."""
        waiting, dropped = [*self._early.values(), *self._waiting], []
        self._early, self._waiting = {}, []
        for passing in waiting:
            if passing.header.serial < frames.ATTEMPT:
                self.held_bytes -= passing.header.length
                dropped.append(_to_sender(passing.header, passing.way))
            else:
                self._write(passing)
        return dropped

    def _make_room(self, wanted: Lane) -> None:
        """Frames that wait for the timetable, or behind a dead link, must not block the rest."""
        for number in list(self._early):
            self._release(number)
        before_s = self._world.now() - STUCK_S
        for lane, backlog in list(self._backlogs.items()):
            if backlog.moved_s < before_s and lane != wanted:
                self.held_bytes -= self._backlogs.pop(lane).size
                self._world.reset(lane)

    def _release(self, number: int) -> None:
        if passing := self._early.pop(number, None):
            self._send(passing)

    def _resume(self) -> None:
        waiting, self._waiting = self._waiting, []
        for passing in waiting:
            self._send(passing)

    def _send(self, passing: Passing) -> None:
        paused_s = self._paused_s - self._world.now()
        if paused_s > 0 and not self._waiting:
            self._world.after(paused_s, self._resume)
        if paused_s > 0 or self._waiting:
            self._waiting.append(passing)
        else:
            self._write(passing)

    def _write(self, passing: Passing) -> None:
        lane, size = passing.lane, passing.header.length
        self._recent[lane].append((passing.header, passing.way))
        backlog = self._backlogs.setdefault(lane, Backlog(self._world.now()))
        backlog.size += size
        self._world.send(lane, [passing.frame], partial(self._free, lane, backlog, size))

    def _free(self, lane: Lane, backlog: Backlog, size: int) -> None:
        if self._backlogs.get(lane) is backlog:
            self.held_bytes -= size
            backlog.size, backlog.moved_s = backlog.size - size, self._world.now()
            if not backlog.size:
                del self._backlogs[lane]
