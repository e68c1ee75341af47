"""An all-gather's tables. A frame's key is its offset in the output, from which it is passed on."""

from __future__ import annotations

import numpy as np

from timeweave.protocol.calls import HostCall
from timeweave.protocol.exchange.tables import (
    LOCAL_PIECE_BYTES,
    Tables,
    cut,
    due,
    frame_bytes_for,
    matching,
    shard_frames,
    whole_buffers,
)
from timeweave.protocol.exchange.ties import tie_copies
from timeweave.protocol.slices import Slice
from timeweave.pump.program import Builder
from timeweave.pump.tables import COPY, RECEIVE, SEND


def all_gather(call: HostCall, part: Slice) -> Tables:
    ranks, block, summary = len(call.data), len(call.data[0]), part.summary
    builder, own_start = Builder(2 * ranks), call.own.start * block
    data, out = whole_buffers(builder, call)
    to_every_rank = {"count": ranks, "stride": len(call.out[0])}

    sends, receives = part.sends.rows, part.receives.rows
    most = frame_bytes_for(call, summary)
    sent, got = (shard_frames(call, rows, block, most) for rows in (sends, receives))
    own = sends["stream"][sent.edge] == call.roster.me
    leaving = builder.rows(
        SEND,
        sent.units,
        peer=sends["peer"][sent.edge],
        key=sent.start,
        source=sent.start + np.where(own, data - own_start, out),
        due_s=due(sends, sent, summary),
    )
    coming = builder.rows(
        RECEIVE,
        got.units,
        peer=receives["peer"][got.edge],
        key=got.start,
        target=out + got.start,
        **to_every_rank,
    )
    builder.order(coming[matching(sent.start[~own], got.start)], leaving[~own])
    tie_copies(builder, part.sends, sent, leaving)

    pieces = cut(np.array([0]), np.array([ranks * block]), LOCAL_PIECE_BYTES)
    source, target = data + pieces.start, out + own_start + pieces.start
    builder.rows(COPY, pieces.units, source=source, target=target, **to_every_rank)
    return Tables(builder, sends["path"][sent.edge], receives["path"][got.edge], got.units)
