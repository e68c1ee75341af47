"""Puts checked bytes into the ranks' outputs: at once, or beside the protocol if they are many."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from functools import partial

from timeweave.protocol.world import LARGE_BYTES, Moves, World

INLINE_PIECE_BYTES = 2 << 20  # the most that a host copies before it looks at its sockets again
LOCAL_BACKLOG_BYTES = 12 << 20  # past this, copies inside the host wait for those from the network
MAX_BACKLOG_BYTES = 48 << 20  # past this the protocol copies for itself, which slows the senders


def scattered(payload: memoryview, segments: Iterable[memoryview]) -> Moves:
    """The moves that lay a payload over segments, end to end."""
    moves, at = [], 0
    for segment in segments:
        end = at + len(segment)
        moves.append((segment, payload[at:end]))
        at = end
    return moves


def move(moves: Moves) -> None:
    for target, source in moves:
        target[:] = source


class Copier:
    def __init__(
        self, world: World, owner: object, heavy: bool, on_done: Callable[[], None]
    ) -> None:
        self._world, self._owner, self._heavy, self._on_done = world, owner, heavy, on_done
        self.backlog_bytes = 0
        self.piece_bytes = 4 * INLINE_PIECE_BYTES if heavy else INLINE_PIECE_BYTES

    def copy(self, moves: Moves, size: int, then: Callable[[], None] | None = None) -> None:
        """`size` is that of the source, which must stay as it is if it has LARGE_BYTES or more."""
        if self._heavy and size >= LARGE_BYTES and self.backlog_bytes < MAX_BACKLOG_BYTES:
            self.backlog_bytes += size
            self._world.copy(self._owner, moves, partial(self._done, size, then))
        else:
            move(moves)
            if then:
                then()

    def _done(self, size: int, then: Callable[[], None] | None) -> None:
        self.backlog_bytes -= size
        if then:
            then()
        self._on_done()
