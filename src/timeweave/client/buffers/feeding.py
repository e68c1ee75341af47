"""Copies a large ordinary array to or from shared memory while its step runs.

pump/native/feed.h says how. A large step lasts far longer than its copies, so they cost no time.
"""

from __future__ import annotations

import ctypes
import os
import weakref
from ctypes import c_double, c_int, c_int64, c_void_p
from functools import cache
from pathlib import Path

import numpy as np

from timeweave.client.buffers.arguments import has_gaps

LEAST_FED_BYTES = 4 << 20  # a smaller array is copied in about the time that a feed takes to start
BYTES_A_PIECE = 4096  # a list has room for pieces this small, on average
CHUNK_BYTES = 128 << 10  # of an input, between looks for its list
NAP_S = (
    0.0005  # between looks at an output's list: what comes in that time is copied after the step
)
_HEAD_BYTES, _PIECE_BYTES = 128, 16


@cache
def _native() -> ctypes.CDLL:
    native = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
    memory = c_void_p, c_int64, c_void_p, c_void_p, c_int64
    native.feeder_new.argtypes = *memory, c_int, c_int64, c_double
    native.feeder_new.restype = c_void_p
    native.feeder_stop.argtypes = c_void_p, c_int
    native.feeder_start.argtypes = native.feeder_free.argtypes = (c_void_p,)
    native.copy_streamed.argtypes = c_void_p, c_void_p, c_int64
    return native


def stream(target: np.ndarray, source: np.ndarray) -> bool:
    """Copy with stores that go past the cache. False, with nothing done, unless bytes will do."""
    is_alike = target.dtype == source.dtype and target.shape == source.shape
    is_plain = target.flags.carray and source.flags.c_contiguous and not has_gaps(target.dtype)
    if not (is_alike and is_plain) or target.dtype.hasobject or np.may_share_memory(target, source):
        return False
    _native().copy_streamed(target.ctypes.data, source.ctypes.data, target.nbytes)
    return True


def feed_bytes(array: np.ndarray) -> int:
    """The size of the feed that it needs; 0 if it is better copied at once."""
    fed = array.nbytes >= LEAST_FED_BYTES and array.flags.c_contiguous
    fed = fed and not has_gaps(array.dtype)
    return _HEAD_BYTES + array.nbytes // BYTES_A_PIECE * _PIECE_BYTES if fed else 0


class Feeder:
    """Each method may be repeated, and called from any thread."""

    def __init__(
        self, array: np.ndarray, twin: np.ndarray, feed: np.ndarray, is_input: bool
    ) -> None:
        """`twin` is the bytes that stand in for `array`. Raises MemoryError."""
        ends = (twin, array) if is_input else (array, twin)
        memory = feed.ctypes.data, len(feed), *(end.ctypes.data for end in ends), array.nbytes
        self._address = _native().feeder_new(*memory, is_input, CHUNK_BYTES, NAP_S)
        if not self._address:
            raise MemoryError("no memory for a feed")
        weakref.finalize(self, _free, self._address, os.getpid(), (*ends, feed)).atexit = False

    def start(self) -> None:
        """Once the agent has the shared memory, since handing that over may move it."""
        _native().feeder_start(self._address)

    def finish(self) -> bool:
        """Let it end. For an output, once its step is held: whether all of that has been copied."""
        return bool(_native().feeder_stop(self._address, False))

    def cancel(self) -> None:
        """Returns once nothing more will be copied."""
        _native().feeder_stop(self._address, True)


def _free(address: int, pid: int, _arrays: object) -> None:
    if pid == os.getpid():  # a forked child has no thread to stop
        _native().feeder_free(address)
