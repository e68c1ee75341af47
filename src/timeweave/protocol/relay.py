"""Forwards other hosts' frames. Each says where it goes next and when, so no slice is needed."""

from __future__ import annotations

from functools import partial

from timeweave.protocol import frames
from timeweave.protocol.world import Lane, World

MAX_HOLD_S = 10.0


class Relay:
    def __init__(self, world: World, seed: int) -> None:
        self._world, self._seed = world, seed
        self.held_bytes = 0
        self.used_s = float("-inf")
        self._lanes: set[Lane] = set()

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
        send = partial(self._send, lane, frame, len(payload), self._lanes)
        if hold_s > 0:
            self._world.after(min(hold_s, MAX_HOLD_S), send)
        else:
            send()

    def purge(self) -> None:
        """Drop all that waits here: its senders have sent it another way."""
        lanes, self._lanes = self._lanes, set()
        for lane in sorted(lanes):
            self._world.reset(lane)

    def _send(self, lane: Lane, frame: bytes, size: int, lanes: set[Lane]) -> None:
        if lanes is self._lanes:
            self._world.send(lane, [frame], partial(self._free, size))
        else:
            self._free(size)

    def _free(self, size: int) -> None:
        self.held_bytes -= size
