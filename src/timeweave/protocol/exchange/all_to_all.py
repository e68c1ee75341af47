"""An all-to-all's tables. A frame's key is its offset in the stream between a pair of hosts.

Each edge of the slice takes its fitted part of its stream, and is cut evenly into frames that are
spread over its time. The host's own stream is copied. The work is in native/.
"""

from __future__ import annotations

from ctypes import c_int64

import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.protocol import tuning
from timeweave.protocol.calls import HostCall
from timeweave.protocol.exchange.library import SHAPE, native
from timeweave.protocol.exchange.tables import LOCAL_PIECE_BYTES, Tables, frame_bytes_for
from timeweave.protocol.slices import Slice
from timeweave.pump.library import Arithmetic, address_of
from timeweave.pump.program import Program
from timeweave.pump.tables import ROW, SEGMENT

_NO_ORDERS, _NO_SUMS = np.zeros((0, 2), np.int32), Arithmetic(0, 0, 1)
_Ends = c_int64 * 3


def layout_for(
    call: HostCall, part: Slice, data_bytes: int, out_bytes: int
) -> tuple[bytes, int, int]:
    """A packed SHAPE for calls like this of up to so many bytes, and their rows and segments."""
    roster, ranks, summary = call.roster, len(call.data), part.summary
    hosts, frame_bytes = len(roster.hosts), frame_bytes_for(call, summary)
    edges = len(part.sends.rows), len(part.receives.rows)
    room = sum(edges) + 2 * hosts + (data_bytes + out_bytes) // frame_bytes
    room += 2 * ranks + data_bytes // LOCAL_PIECE_BYTES
    sizes = call.size // roster.size, frame_bytes, LOCAL_PIECE_BYTES
    timing = summary.sent_s or 1, tuning.GOLDEN, roster.stagger
    shape = ranks, hosts, roster.me, *sizes, *edges, room, *timing
    return SHAPE.pack(*shape), room, ranks * (hosts + roster.size)


def all_to_all(call: HostCall, part: Slice) -> Tables:
    """Raises TimeweaveError."""
    roster, ranks, summary = call.roster, len(call.data), part.summary
    sizes = sum(map(len, call.data)), sum(map(len, call.out))
    layout, room, segment_count = layout_for(call, part, *sizes)
    rows, paths = np.empty(room, ROW), np.empty(room, np.int32)
    segments, ends = np.empty(segment_count, SEGMENT), _Ends()
    given = roster.packed_firsts, call.packed_counts, bytes(call.skips_own_block)
    made = address_of(rows), address_of(segments), address_of(paths), ends
    if not native.all_to_all(layout, *given, part.sends.packed, part.receives.packed, *made):
        raise TimeweaveError(f"cannot fit version {summary.version} to the call")
    sends, receives, end = ends
    program = Program(rows[:end], segments, _NO_ORDERS, 2 * ranks, _NO_SUMS)
    return Tables(program, paths[:sends], paths[sends:receives], rows["length"][sends:receives])
