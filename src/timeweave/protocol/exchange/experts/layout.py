"""One host's program for the trees of a step's tokens. The work is in native/.

Every stream runs evenly through the whole step, so both stages keep their links busy at once. A
step has laps, which no frame spans, and a lap has rounds. A token's number says in which it
travels, shuffled by the call's salt where laps must fit in a ring.
Both ends of a stream know all of its tokens, and so derive the same frames.

A relay's onward frames must hold tokens that reach it at about the same time. So a stream to a
relay is cut at each round, not after a fixed number of tokens: then the host beyond the relay,
which sees only some of that stream, can also tell when each of its own tokens will be there.

In a dispatch, a relay sends a token on from the output of a rank that wants it. In a combine, a
token has one sum on a host: of its ranks' results, in rank order, and then of its children's sums,
in the order of their hosts.

A large step comes in instalments, each with a program of its own for a stretch of the timetable.
The first is small, so that rows leave soon, and each is laid out while the one before it travels.
"""

from __future__ import annotations

import ctypes
import weakref
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import accumulate, pairwise, repeat
from math import ceil
from pathlib import Path
from typing import NamedTuple

import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.machine import cores, free_aside
from timeweave.protocol.exchange.experts.call import TokenCall
from timeweave.pump.library import Arithmetic
from timeweave.pump.program import Program
from timeweave.pump.tables import ROW, SEGMENT, TYPES

LAPS_IN_ROOM = 8  # so that a lap fits even when it is far above the mean
MAX_HOST_ROUNDS = 1 << 20  # rounds times hosts, which the layout's memory grows with
PART_TOKENS, MAX_PARTS = 1 << 14, 16  # a part is worth a thread, and costs each stream a frame
GROWTH = 4  # from the end of one instalment to the end of the next
THREADS = min(cores(), 8)
_MALFORMED = "the tokens' routing is malformed: it does not fit the buffers"

native = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
native.free_tables.restype, native.free_tables.argtypes = None, (ctypes.c_void_p,) * 2
_Fields = ctypes.c_int64 * 28  # Layout, in native/layout.h


class _Results:
    """Owns the memory that a layout returns."""

    def __init__(self, fields: Sequence[int]) -> None:
        self._starts, self._counts, self.ring_rows = fields[-7:-4], fields[-4:-1], fields[-1]
        free = partial(native.free_tables, *self._starts[::2])
        weakref.finalize(self, free_aside, 4 * self._counts[2], free).atexit = False

    def tables(self) -> Iterator[np.ndarray]:
        """Its rows, orders and places."""
        kinds = ROW, np.dtype((np.int32, 2)), np.dtype(np.uint32)
        for start, count, kind in zip(self._starts, self._counts, kinds, strict=True):
            place = {"data": (start, True), "shape": (count * kind.itemsize,)}
            self.__array_interface__ = {"version": 3, "typestr": "|u1", **place}
            yield np.frombuffer(np.asarray(self).data, kind)


class Instalment(NamedTuple):
    first: int  # of the step's parts
    end: int
    parts: int
    room: float  # its share of the room for sums

    @property
    def share(self) -> float:
        return (self.end - self.first) / self.parts


def instalments(call: TokenCall) -> list[Instalment]:
    """The same on every host. They may overlap in time, so they divide the room."""
    parts = min(max(call.routing.busiest // PART_TOKENS, 1), MAX_PARTS)
    ends = sorted({0, parts // GROWTH**2, parts // GROWTH, parts})
    rooms = [(end - first) ** 0.5 for first, end in pairwise(ends)]
    spans = zip(pairwise(ends), rooms, strict=True)
    return [Instalment(*span, parts, room / sum(rooms)) for span, room in spans]


def lay_out(
    call: TokenCall,
    me: int,
    domains: Sequence[int],
    frame_bytes: int,
    room_bytes: int,
    instalment: Instalment,
) -> tuple[Program, int]:
    """With the size of the ring in which children's sums wait. The program's buffers are the ranks'
    inputs and outputs, the ring, and the call's `sides`. Received sides follow their output's rows.

    It may run on any thread. Raises TimeweaveError.
    """
    routing, firsts, whole, combine = call.routing, call.firsts, call.whole_bytes, bool(call.dtype)
    frame_rows, room_rows = max(frame_bytes // whole, 1), max(room_bytes // whole, 1)
    first_part, end_part, parts, room = instalment
    most_rounds = min(MAX_HOST_ROUNDS // len(domains), 1 << 15)
    laps = min(ceil(routing.busiest * LAPS_IN_ROOM / room_rows), most_rounds) if combine else 1
    credited = laps > 2  # or else even a host far above its mean has room for all
    room_rows = max(int(room_rows * room), 1)
    laps = parts * ceil(laps / parts) if credited else parts
    starts = list(accumulate(routing.tokens, initial=0))
    most_tokens = max(starts[end] - starts[first] for first, end in pairwise(firsts))
    stream_frames = min(most_tokens, routing.busiest) * _share(routing.top_k, domains) / frame_rows
    rounds = laps * max(ceil(min(stream_frames, most_rounds) / laps), 1)

    # The space has the rows that the ranks want, then those of their own tokens, and the ring.
    ranks = firsts[me + 1] - firsts[me]
    wanting, owning = (range(at, at + ranks) for at in ((0, ranks) if combine else (ranks, 0)))
    counts = [call.lengths[buffer] // whole for buffer in wanting]
    counts += routing.tokens[firsts[me] : firsts[me + 1]]
    bases = [*accumulate(counts[:ranks], initial=0), sum(counts)]
    given = [array("q", each) for each in (starts, firsts, domains, bases)]
    sizes = routing.top_k, len(routing.records), whole, frame_rows, room_rows, parts, laps, rounds
    addresses = routing.records.ctypes.data, *(each.buffer_info()[0] for each in given)
    manner = combine, credited, call.salt, min(THREADS, parts), first_part, end_part
    fields = _Fields(len(domains), me, *sizes, *manner, *addresses)
    problem, results = native.lay_out(fields), _Results(fields[:])
    if problem:
        raise TimeweaveError((_MALFORMED, "there is too little memory for the tokens")[problem - 1])
    (rows, orders, places), ring_rows = results.tables(), results.ring_rows

    row_bytes, side_bytes = routing.row_bytes, routing.side_bytes
    segments = [
        *zip(
            [*wanting, *owning, 2 * ranks], repeat(0), (n * row_bytes for n in (*counts, ring_rows))
        ),
        *((out, n * row_bytes, n * side_bytes) for out, n in zip(wanting, counts, strict=False)),
        *((2 * ranks + 1 + i, 0, n * side_bytes) for i, n in enumerate(counts[ranks:])),
    ]
    arithmetic = Arithmetic(TYPES.index(call.dtype), 0, 1, row_bytes, side_bytes)
    tables = rows, np.array(segments, SEGMENT), orders
    program = Program(*tables, 3 * ranks + 1, arithmetic, None, places)
    return program, ring_rows * whole


def _share(top_k: int, domains: Sequence[int]) -> float:
    """Of a host's tokens, in its stream to a relay. It sends a token into a domain once."""
    sizes = [size for size in Counter(domains).values() if size > 1]
    return min(top_k / len(domains), 1 / min(sizes, default=len(domains)))
