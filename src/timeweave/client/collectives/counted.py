"""One program for all small all-to-alls with counts, which are often new at every call."""

from __future__ import annotations

import struct
from typing import Any

import msgspec
import numpy as np

from timeweave.agent import ipc
from timeweave.client.buffers.arguments import adds_up, dtype_name
from timeweave.client.buffers.memory import locate
from timeweave.client.buffers.scratch import Scratch
from timeweave.client.collectives.programs import OWN_BLOCK_BYTES, Program, Staged, Step

LEAST_ROOM_BYTES = 1 << 14

_encode = msgspec.msgpack.Encoder().encode


def room_for(out: np.ndarray, data: np.ndarray, size: int, out_counts: Any, in_counts: Any) -> int:
    """For either array, if these are one rank's small, plain arrays and sound lists; or else 0."""
    if type(in_counts) is not list or (most := max(out.nbytes, data.nbytes)) >= OWN_BLOCK_BYTES:
        return 0
    flags = out.flags
    if not (flags.writeable and flags.forc and out.dtype == data.dtype):
        return 0
    if not (adds_up(in_counts, size, data.size) and adds_up(out_counts, size, out.size)):
        return 0
    return 0 if locate(out) or locate(data) else max(1 << most.bit_length(), LEAST_ROOM_BYTES)


class Counted(Program):
    """Raises InputError for a type that cannot travel."""

    def __init__(self, pool: Scratch, size: int, dtype: np.dtype, label: str, room: int) -> None:
        name = dtype_name(dtype)
        block, (counts, source, target) = pool.take([2 * size * 8, room, room])
        super().__init__(scratch=[block], scratch_bytes=block.length)
        self._buffers = ipc.Buffers(source.span, target.span, counts.span)
        self._call = ipc.Call("all-to-all", name, "", [self._buffers], label)
        self._pack, self._counts = struct.Struct(f"{2 * size}q").pack_into, counts.array.data
        self._dtype, self._source, self._target = dtype, source.array.data, target.array.data

    def fit(self, out: np.ndarray, data: np.ndarray, out_counts: Any, in_counts: Any) -> None:
        """To a call for which it has room."""
        dtype, buffers = self._dtype, self._buffers
        self._pack(self._counts, 0, *map(dtype.itemsize.__mul__, in_counts + out_counts))
        lengths = data.nbytes, out.nbytes
        buffers.data = ipc.Span(buffers.data.segment, buffers.data.offset, lengths[0])
        buffers.out = ipc.Span(buffers.out.segment, buffers.out.offset, lengths[1])
        self.loads = [Staged(np.ndarray(data.shape, dtype, self._source), 0)]
        self.stores = [Staged(np.ndarray(out.shape, dtype, self._target), 0)]
        self.steps, self.moved_bytes = [Step(_encode(self._call))], max(lengths)
