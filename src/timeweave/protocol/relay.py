"""Forwards other hosts' frames. Each says where it goes next and when, so no slice is needed."""

from __future__ import annotations

from collections import defaultdict, deque
from functools import partial
from itertools import chain

from timeweave.protocol import frames
from timeweave.protocol.world import Lane, World

MAX_HOLD_S = 10.0
REMEMBERED_FRAMES = 64  # on each lane; the senders of older ones rely on their timers


def _to_sender(header: frames.Header, way: bytes) -> tuple[bytes, int]:
    """A frame names no way back from a relay, so word of its loss goes round by its receiver."""
    end = header.hops * frames.HOP.size
    onward = b"".join(lane for _, lane in frames.HOP.iter_unpack(way[:end]))
    return onward + way[end:], header.serial


class Relay:
    def __init__(self, world: World, seed: int) -> None:
        self._world, self._seed = world, seed
        self.held_bytes = 0
        self.used_s = float("-inf")
        self._lanes: set[Lane] = set()
        self._recent: dict[Lane, deque[tuple[frames.Header, bytes]]] = defaultdict(
            partial(deque, maxlen=REMEMBERED_FRAMES)
        )

    def forward(self, header: frames.Header, way: bytes, payload: memoryview, room: int) -> None:
        """Senders' credit keeps a relay inside its buffer; past that it drops, and they resend."""
        if self.held_bytes and self.held_bytes + len(payload) > room:
            return
        self.held_bytes += len(payload)
        self.used_s = self._world.now()
        hold_s, lane = frames.HOP.unpack_from(way)
        onward = header._replace(hops=header.hops - 1)
        frame = frames.pack_header(onward, way[frames.HOP.size :], self._seed) + payload
        self._lanes.add(lane)
        send = partial(self._send, lane, frame, header, way, self._lanes)
        if hold_s > 0:
            self._world.after(min(hold_s, MAX_HOLD_S), send)
        else:
            send()

    def lane_failed(self, lane: Lane) -> list[tuple[bytes, int]]:
        """The frames that may be lost: for each, a way to its sender, and its serial."""
        return [_to_sender(*sent) for sent in self._recent.pop(lane, ())]

    def damaged(self, serial: int) -> list[tuple[bytes, int]]:
        """The same, for a frame that the next hop could not read."""
        recent = chain.from_iterable(self._recent.values())
        return [_to_sender(header, way) for header, way in recent if header.serial == serial]

    def purge(self) -> None:
        """Drop all that waits here: its senders have sent it another way."""
        lanes, self._lanes = self._lanes, set()
        self._recent.clear()
        for lane in sorted(lanes):
            self._world.reset(lane)

    def _send(
        self, lane: Lane, frame: bytes, header: frames.Header, way: bytes, lanes: set[Lane]
    ) -> None:
        size = header.length
        if lanes is self._lanes:
            self._recent[lane].append((header, way))
            self._world.send(lane, [frame], partial(self._free, size))
        else:
            self._free(size)

    def _free(self, size: int) -> None:
        self.held_bytes -= size
