"""Copies between the caller's arrays and shared memory, on several threads where they are large.

One core copies about 7 GB/s, which would cost a call on a fast link more than the link does.
"""

from __future__ import annotations

import contextlib
import os
import threading
from functools import cache
from math import isqrt
from queue import SimpleQueue

import numpy as np

from timeweave.client.buffers.feeding import stream
from timeweave.machine import cores

Move = tuple[np.ndarray, np.ndarray]  # target and source, of one shape

THREADS = min(cores(), 8)  # of one copy, with the thread that waits for it
SHARE_BYTES = 1 << 19  # n threads need n * n times this: each costs a wake-up, and saves less
STREAMED_BYTES = 2 << 20  # more would not stay in the cache, so its stores go past that


class _Share:
    """Done by the first thread to come to it; any other waits for that one."""

    def __init__(self, moves: list[Move], streams: bool) -> None:
        self._moves, self._streams, self._lock = moves, streams, threading.Lock()

    def finish(self) -> None:
        with self._lock:
            for target, source in self._moves:
                if not (self._streams and stream(target, source)):
                    target[...] = source
            self._moves = []

    def cancel(self) -> None:
        with self._lock:
            self._moves = []


class Copy:
    """The helpers only lend a hand, so it is finished even if they are busy, or never started."""

    def __init__(self, moves: list[Move], threads: int = THREADS) -> None:
        streams = sum(target.nbytes for target, _ in moves) >= STREAMED_BYTES
        self._shares = [_Share(share, streams) for share in _divide(moves, threads)]

    def start(self, first: int = 0) -> None:
        for share in self._shares[first:]:
            _helpers().put(share)

    def finish(self) -> None:
        for share in self._shares:
            share.finish()

    def cancel(self) -> None:
        """Returns once nothing more will be written."""
        for share in self._shares:
            share.cancel()


def copy(moves: list[Move]) -> None:
    if sum([target.nbytes for target, _ in moves]) < 4 * SHARE_BYTES:  # one thread's work
        for target, source in moves:
            target[...] = source
        return
    whole = Copy(moves)
    whole.start(first=1)
    whole.finish()


@cache
def _helpers() -> SimpleQueue[_Share]:
    def serve() -> None:
        while True:
            with contextlib.suppress(MemoryError):  # the waiting thread tries again
                shares.get().finish()

    shares: SimpleQueue[_Share] = SimpleQueue()
    for _ in range(max(THREADS - 1, 1)):
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=serve, name="timeweave-copy", daemon=True).start()
    return shares


os.register_at_fork(after_in_child=_helpers.cache_clear)


def _divide(moves: list[Move], most: int) -> list[list[Move]]:
    """At least one share, all of about the same size."""
    count = min(isqrt(sum(target.nbytes for target, _ in moves) // SHARE_BYTES), most)
    if count < 2:
        return [moves]
    shares: list[list[Move]] = [[] for _ in range(count)]
    for target, source in moves:
        if target.flags.c_contiguous and source.flags.c_contiguous:
            target, source = target.reshape(-1), source.reshape(-1)
        for index, share in enumerate(shares):
            rows = slice(len(target) * index // count, len(target) * (index + 1) // count)
            share.append((target[rows], source[rows]))
    return shares
