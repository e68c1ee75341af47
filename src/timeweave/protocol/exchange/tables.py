"""What the collectives' tables have in common: how edges are cut into frames, and when each is due.

A timetable runs from 0 to 1. A call's buffers are its ranks' inputs, and then their outputs.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.model.fit import fit
from timeweave.protocol import tuning
from timeweave.protocol.calls import HostCall
from timeweave.protocol.slices import Summary
from timeweave.pump.program import Builder, Program

LOCAL_PIECE_BYTES = 256 << 10  # of a copy or a sum inside the host, between looks at the sockets
# The agent's one loop lays out all of a step's frames at once, and each takes 220 bytes.
MANY_FRAMES = 1 << 18  # of one host, beyond which they grow
SMALL_FRAME_BYTES, MOST_SMALL_FRAMES = 4096, 1 << 20  # where they cannot


@dataclass
class Tables:
    builder: Builder | Program  # the latter if it is built already
    send_paths: np.ndarray  # for each SEND as it was added, its path in the slice, or -1 for any
    receive_paths: np.ndarray  # for some of the bytes that come, their path in the slice
    receive_bytes: np.ndarray
    scratch: Sequence[memoryview] = ()  # further buffers, after the call's
    share: float = 1.0  # of the timetable, if they are one instalment of a step
    instalment: int = 0


class Frames(NamedTuple):
    edge: np.ndarray
    start: np.ndarray
    units: np.ndarray
    turn: np.ndarray  # among its edge's frames
    of: np.ndarray  # how many those are


def frame_bytes_for(call: HostCall, summary: Summary) -> int:
    """The same on all hosts, so only a size that all know can make frames grow.

    Raises TimeweaveError if a relay's tiny buffer has made them too small for the call.
    """
    planned = max(summary.frame_bytes, 1)
    if call.counts is None and not call.tokens:
        streams = max(summary.ranks) if call.collective == "all-to-all" else 1
        return max(planned, min(call.size * streams // MANY_FRAMES, tuning.MIN_FRAME_BYTES))
    frame_bytes = max(planned, call.tokens.whole_bytes if call.tokens else 0)
    frames = sum(map(len, call.data + call.out)) // frame_bytes
    if frames > MOST_SMALL_FRAMES and frame_bytes < SMALL_FRAME_BYTES and summary.relayed:
        raise TimeweaveError(
            f"the call needs {frames} frames of {frame_bytes} bytes, and may have "
            f"{MOST_SMALL_FRAMES}: raise the relays' relay_buffer_bytes, or make smaller calls"
        )
    return planned


def cut(low: np.ndarray, high: np.ndarray, most: int) -> Frames:
    """Cut each range evenly into as few frames as hold at most `most` units each."""
    size = high - low
    counts = -(-size // max(most, 1))
    edge = np.repeat(np.arange(len(size)), counts)
    index, of = np.arange(len(edge)) - (np.cumsum(counts) - counts)[edge], counts[edge]
    each, longer = np.divmod(size[edge], of)
    start = low[edge] + each * index + np.minimum(index, longer)
    return Frames(edge, start, each + (index < longer), index, of)


def fitted(edges: np.ndarray, stream_units: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The part of a stream of so many units that each edge carries."""
    planned, offset = edges["stream_bytes"], edges["offset"]
    if int(planned.max(initial=0)) * int(stream_units.max(initial=0)) >= 2**63:
        offset, stream_units = offset.astype(object), stream_units.astype(object)
    low, high = (fit(at, planned, stream_units) for at in (offset, offset + edges["length"]))
    return low.astype(np.int64), high.astype(np.int64)


def shard_frames(call: HostCall, edges: np.ndarray, block: int, most: int) -> Frames:
    """The edges' parts of their hosts' shards, in a buffer of `block` units for each rank."""
    firsts = np.array(call.roster.firsts) * block
    low, high = fitted(edges, np.diff(firsts)[edges["stream"]])
    return cut(firsts[edges["stream"]] + low, firsts[edges["stream"]] + high, most)


def due(edges: np.ndarray, frames: Frames, summary: Summary) -> np.ndarray:
    """An edge's frames are spread evenly over the send that times it."""
    start_s, sent_s = edges["start_s"][frames.edge], edges["sent_s"][frames.edge]
    share = (frames.turn + edges["phase"][frames.edge]) / frames.of
    return (start_s + share * (sent_s - start_s)) / (summary.sent_s or 1)


def whole_buffers(builder: Builder, call: HostCall) -> tuple[int, int]:
    """Lay the inputs end to end, and then the outputs. Returns where each of the two starts."""
    ranks = np.arange(len(call.data))
    data = builder.segments(ranks, 0, [len(buffer) for buffer in call.data])
    return data, builder.segments(len(ranks) + ranks, 0, [len(buffer) for buffer in call.out])


def matching(keys: np.ndarray, among: np.ndarray) -> np.ndarray:
    """For each key, the last place where it stands in `among`; -1 if it does not."""
    order = np.append(np.argsort(among, kind="stable"), -1)
    found = order[np.searchsorted(among, keys, "right", order[:-1]) - 1]
    return np.where(np.append(among, -1)[found] == keys, found, -1)
