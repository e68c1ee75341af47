"""The tables of a step on a wide group's tree. A frame's key is its offset in the whole buffer.

A host's parent is the one neighbour that comes before it. Nothing waits for a time.
"""

from __future__ import annotations

import numpy as np

from timeweave.protocol.calls import HostCall
from timeweave.protocol.exchange.tables import LOCAL_PIECE_BYTES, Frames, Tables, cut, whole_buffers
from timeweave.protocol.slices import Slice
from timeweave.pump.program import Builder
from timeweave.pump.tables import COPY, FOLD, JOIN, RECEIVE, SEND

_NOTHING = np.zeros(0, np.int64)


def _frames(edges: np.ndarray, block: int, most: int) -> Frames:
    return cut(edges["offset"] * block, (edges["offset"] + edges["length"]) * block, most)


def _after(builder: Builder, *rows: np.ndarray) -> np.ndarray:
    """A row that is done once all of these are."""
    joined = builder.rows(JOIN, [0])
    builder.order(np.concatenate(rows), joined)
    return joined


def gather_on_tree(call: HostCall, part: Slice) -> Tables:
    ranks, block, me = len(call.data), len(call.data[0]), call.roster.me
    builder = Builder(2 * ranks)
    if not block:
        return Tables(builder, _NOTHING, _NOTHING, _NOTHING)
    data, out = whole_buffers(builder, call)
    to_every_rank = {"count": ranks, "stride": len(call.out[0])}
    sends, receives = part.sends.rows, part.receives.rows
    sent, got = (_frames(rows, block, part.summary.frame_bytes) for rows in (sends, receives))
    to, of = sends["peer"][sent.edge], receives["peer"][got.edge]
    leaving = builder.rows(SEND, sent.units, peer=to, key=sent.start, source=out + sent.start)
    coming = builder.rows(
        RECEIVE, got.units, peer=of, key=got.start, target=out + got.start, **to_every_rank
    )
    pieces = cut(np.array([0]), np.array([ranks * block]), LOCAL_PIECE_BYTES)
    source, target = data + pieces.start, out + call.own.start * block + pieces.start
    copies = builder.rows(COPY, pieces.units, source=source, target=target, **to_every_rank)
    builder.order(_after(builder, copies, coming[of > me]), leaving[to < me])
    builder.order(_after(builder, copies, coming), leaving[to > me])
    return Tables(builder, sends["path"][sent.edge], _NOTHING, _NOTHING)


def reduce_on_tree(call: HostCall, part: Slice) -> Tables:
    """A host adds its children's sums to its own ranks', in the order of the hosts.

    The results for the hosts below it lie in scratch memory, which follows its own in the space.
    """
    summation, roster, me = call.summation, call.roster, call.roster.me
    assert summation
    size, width, ranks = summation.dtype.itemsize, summation.width, len(call.data)
    block, most = len(call.out[0]) // size, part.summary.frame_bytes // width
    if not block:
        return Tables(Builder(2 * ranks), _NOTHING, _NOTHING, _NOTHING)
    sends, receives = part.sends.rows, part.receives.rows
    upwards, downwards = sends[sends["peer"] < me], sends[sends["peer"] > me]
    below_bytes = int(downwards["length"].sum()) * block * size
    scratch = [memoryview(bytearray(below_bytes))] if below_bytes else []
    builder = Builder(2 * ranks + len(scratch), summation.dtype.name, summation.op, roster.size)
    data, out = whole_buffers(builder, call)
    out -= call.own.start * block * size
    for room in scratch:
        builder.segments(2 * ranks, 0, len(room))

    pieces = cut(np.array([0]), np.array([roster.size * block]), most)
    at, length, children = (
        pieces.start,
        pieces.units * width,
        receives["peer"][receives["peer"] > me],
    )
    own_terms = {"source": data + at * size, "count": ranks, "stride": len(call.data[0])}
    sums = np.full(len(at), -1)
    for child in children.tolist():
        addends = builder.rows(RECEIVE, length, peer=child, key=at)
        target = out + at * size if not me and child == children[-1] else -1
        sums = builder.rows(FOLD, length, partial=sums, addend=addends, target=target, **own_terms)
    results, paths = sums, []
    for parent, path in upwards[["peer", "path"]].tolist():
        builder.rows(SEND, length, peer=parent, key=at, partial=sums, **own_terms)
        paths.append(np.full(len(at), path))
        got = _frames(receives[receives["peer"] < me], block, most)
        target = out + got.start * size
        results = builder.rows(RECEIVE, got.units * size, peer=parent, key=got.start, target=target)

    sent = _frames(downwards, block, most)
    to, source = downwards["peer"][sent.edge], out + sent.start * size
    leaving = builder.rows(SEND, sent.units * size, peer=to, key=sent.start, source=source, count=0)
    builder.order(_after(builder, results), leaving)
    paths.append(downwards["path"][sent.edge])
    return Tables(builder, np.concatenate(paths), _NOTHING, _NOTHING, scratch)
