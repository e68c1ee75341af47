"""A reduce-scatter's tables. A frame's key is its offset, in elements, in a rank's input.

Each frame that comes is folded into a running sum, in the order of the schedule. The first fold
starts from this host's own ranks, and the last is written out or sent on. Terms that a relay should
have added are first added among themselves, in its order, so the bits are the same if it has not.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol.calls import HostCall
from timeweave.protocol.exchange.credit import gate
from timeweave.protocol.exchange.passes import in_passes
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
from timeweave.protocol.exchange.ties import knots_of, tie_terms
from timeweave.protocol.slices import Slice
from timeweave.pump.program import Builder
from timeweave.pump.tables import FOLD, JOIN, RECEIVE, SEND


def reduce_scatter(call: HostCall, part: Slice) -> Tables:
    summation, roster, summary = call.summation, call.roster, part.summary
    assert summation
    size, width, ranks = summation.dtype.itemsize, summation.width, len(call.data)
    block = len(call.out[0]) // size
    builder = Builder(2 * ranks, summation.dtype.name, summation.op, roster.size)
    data, out = whole_buffers(builder, call)
    out -= call.own.start * block * size
    own_terms = {"count": ranks, "stride": len(call.data[0])}
    if len(roster.hosts) == 1:
        pieces = cut(np.array([0]), np.array([ranks * block]), LOCAL_PIECE_BYTES // width)
        at = pieces.start * size
        builder.rows(FOLD, pieces.units * width, source=data + at, target=out + at, **own_terms)

    sends, receives = in_passes(part, call.size, roster.me)
    most = frame_bytes_for(call, summary) // width
    sent, got = (shard_frames(call, rows, block, most) for rows in (sends, receives))
    by_piece = np.argsort(got.start, kind="stable")
    edge, start, length = got.edge[by_piece], got.start[by_piece], got.units[by_piece] * width
    coming = builder.rows(RECEIVE, length, peer=receives["peer"][edge], key=start)
    paths, sizes, due_s = receives["path"][edge], length, due(receives, got, summary)[by_piece]
    knots = knots_of(part.receives, np.arange(len(receives)))
    addends = _add_tied_terms(builder, knots[edge], coming, length, due_s)
    whole = knots["before"][edge] == 0
    edge, start, length, addends, due_s = (
        it[whole] for it in (edge, start, length, addends, due_s)
    )
    first, last = np.diff(start, prepend=-1) != 0, np.diff(start, append=-1) != 0
    folds = builder.rows(
        FOLD,
        length,
        source=data + start * size,
        partial=np.where(first, -1, builder.row_count + np.arange(len(edge)) - 1),  # the one before
        addend=addends,
        due_s=due_s,
        target=np.where(last & (receives["stream"][edge] == roster.me), out + start * size, -1),
        **own_terms,
    )
    leaving = builder.rows(
        SEND,
        sent.units * width,
        peer=sends["peer"][sent.edge],
        key=sent.start,
        source=data + sent.start * size,
        partial=np.append(folds, -1)[matching(sent.start, start)],
        due_s=due(sends, sent, summary),
        **own_terms,
    )
    tie_terms(builder, part.sends, sent, leaving, sends["end_s"] / (summary.sent_s or 1))
    inbound, outbound = (receives, edge, folds, length), (sends, sent.edge, leaving)
    credits = gate(
        builder, inbound, outbound, knots["after"], part.buffer_bytes, summary.long_trip_s
    )
    return Tables(builder, np.append(sends["path"][sent.edge], np.full(credits, -1)), paths, sizes)


def _add_tied_terms(
    builder: Builder, knots: np.ndarray, coming: np.ndarray, length: np.ndarray, due_s: np.ndarray
) -> np.ndarray:
    """For each frame, the row that holds the sum which begins with it.

    Nothing is added until all the tied terms are there, since a relay's sum may yet replace some.
    """
    added = np.flatnonzero(knots["before"])
    if not len(added):
        return coming
    into = added - knots["back"][added]
    added, into = added[np.argsort(into, kind="stable")], np.sort(into)
    rows, sums = builder.row_count + np.arange(len(added)), coming.copy()
    first, last = np.diff(into, prepend=-1) != 0, np.diff(into, append=-1) != 0
    sums[into[last]] = rows[last]
    partial = np.where(first, coming[into], rows - 1)
    builder.rows(FOLD, length[added], partial=partial, addend=sums[added], due_s=due_s[added])

    tied = np.flatnonzero(knots["before"] + knots["after"])
    leaders = np.unique(tied - knots["before"][tied])
    all_there = np.zeros(len(coming), np.int64)
    all_there[leaders] = builder.rows(JOIN, 0 * leaders)
    builder.order(coming[tied], all_there[tied - knots["before"][tied]])
    builder.order(all_there[added - knots["before"][added]], rows)
    return sums
