"""Keeps the frames that come for a step before this host has begun it."""

from __future__ import annotations

from timeweave.protocol.frames import Header

EARLY_BYTES = 32 << 20


class EarlyFrames:
    def __init__(self) -> None:
        self._frames: list[tuple[Header, bytes]] = []
        self._bytes = 0

    def keep(self, header: Header, payload: memoryview) -> bool:
        """False if there is no room for it."""
        if self._bytes + len(payload) > EARLY_BYTES:
            return False
        self._frames.append((header, bytes(payload)))
        self._bytes += len(payload)
        return True

    def take(self) -> list[tuple[Header, bytes]]:
        frames, self._frames, self._bytes = self._frames, [], 0
        return frames
