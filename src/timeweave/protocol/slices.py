"""One host's part of a schedule.

Agents see a schedule as edges. An edge takes a chunk from one host that works on it to the next,
along a path: one route, or several joined at relays that only forward. In an all-to-all a chunk
has one edge, from origin to target. In the other collectives edges join the job's hosts.
Those that share a send, because an outside host copies or sums, are tied: they travel as one there.

If a schedule repeats, all pieces of a chunk are one edge. But room for a partial sum is granted for
a whole edge. So a reduce-scatter's slice holds one period, and the agent lists its pieces.
"""

from __future__ import annotations

from functools import cached_property
from itertools import pairwise

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.model.schedule import pieces_of
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Collective
from timeweave.pump.tables import SPAN

Path = tuple[int, ...]  # links
TREE = "tree-"  # begins each version that agents make for themselves: see `exchange.tree`

EDGE = np.dtype(
    [
        ("peer", "<i4"),  # the other end, by its position in the job
        ("stream", "<i4"),  # the position of the host whose shard this is; unused in an all-to-all
        ("path", "<i4"),  # in its table
        ("gated", "<i4"),  # the receiver's room could run out, so the sender waits for its credit
        ("chunk", "<i8"),
        ("offset", "<i8"),
        ("length", "<i8"),
        ("stream_bytes", "<i8"),
        ("phase", "<f8"),  # in [0, 1); interleaves the edges that share a busy link
        ("start_s", "<f8"),  # of its first send; in an all-gather, the one on its busiest link
        ("sent_s", "<f8"),  # when that ends
        ("end_s", "<f8"),  # of its last send
    ]
)

# Tied edges follow each other, and the last of those that share a send pays for it.
KNOT = np.dtype(
    [
        ("before", "<i4"),  # how many of the edges that it is tied to come before it
        ("after", "<i4"),
        ("back", "<i4"),  # a term is added to the sum that begins so many edges before it
        ("legs", "<i4"),  # its sends
        ("shared", "<i4"),  # those of them that the next edge shares
    ]
)


def ranges(starts: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """The concatenation of range(start, start + count) for each pair."""
    return np.repeat(starts - np.cumsum(counts) + counts, counts) + np.arange(counts.sum())


def is_tree(version: str) -> bool:
    return version.startswith(TREE)


class PackedEdges(msgspec.Struct):
    rows: bytes  # EDGE, in the order that they end, within each period
    hops: bytes  # int32: the length of each distinct path
    links: bytes  # int32: those paths end to end
    # The rest are empty in a schedule with no ties.
    knots: bytes = b""  # KNOT, for each row
    paid: bytes = b""  # bool, for each of `links`: whether its path's edges pay for it
    spans: bytes = b""  # SPAN, for each leg of each row of a reduce-scatter
    # With repeats, each row has a whole chunk and the times of its first piece.
    repeats: int = 1
    period_ps: int = 0


def _piece_by_piece(packed: PackedEdges) -> PackedEdges:
    """A row for each piece that has any bytes. Tied rows have one chunk, and so stay together."""
    once, knots = np.frombuffer(packed.rows, EDGE), np.frombuffer(packed.knots, KNOT)
    pieces = pieces_of(once["length"], packed.repeats)
    row, turn, offset, length = pieces[:, np.argsort(pieces[1], kind="stable")]
    rows = once.take(row)
    rows["chunk"] = rows["chunk"] * packed.repeats + turn
    rows["offset"], rows["length"] = rows["offset"] + offset, length
    for time in "start_s", "sent_s", "end_s":  # exactly, since room is reused as it is freed
        rows[time] = (np.rint(rows[time] * PS_PER_S) + turn * packed.period_ps) / PS_PER_S
    listed = PackedEdges(rows.tobytes(), packed.hops, packed.links, paid=packed.paid)
    if len(knots):
        legs, spans = knots["legs"], np.frombuffer(packed.spans, SPAN)
        listed.knots = knots[row].tobytes()
        listed.spans = spans[ranges((legs.cumsum() - legs)[row], legs[row])].tobytes()
    return listed


class Edges:
    def __init__(self, packed: PackedEdges) -> None:
        packed = _piece_by_piece(packed) if packed.repeats > 1 else packed
        self.packed, self.rows = packed.rows, np.frombuffer(packed.rows, EDGE)
        self._hops = np.frombuffer(packed.hops, np.int32)
        self.links = np.frombuffer(packed.links, np.int32)
        self._starts = np.concatenate([[0], np.cumsum(self._hops)])
        self.owners = np.repeat(np.arange(len(self._hops)), self._hops)  # of each of those links
        place = np.arange(len(self.links)) - self._starts[self.owners]
        self.first_half = place < self._hops[self.owners] // 2
        self.knots = np.frombuffer(packed.knots, KNOT)
        self.spans = np.frombuffer(packed.spans, SPAN)
        self.paid = np.frombuffer(packed.paid, bool) if packed.paid else np.ones(len(place), bool)

    @cached_property
    def total_bytes(self) -> int:
        return int(self.rows["length"].sum())

    @cached_property
    def paths(self) -> list[Path]:
        distinct, which = np.unique(self.links, return_inverse=True)
        links = distinct.astype(object)[which].tolist()  # one object for each link
        return [tuple(links[start:end]) for start, end in pairwise(self._starts.tolist())]

    def along(self, paths: np.ndarray, sizes: np.ndarray) -> np.ndarray:
        """For each of `links`, the bytes on its path, given some sizes and their paths."""
        return np.bincount(paths, sizes, len(self._hops))[self.owners] * self.paid


class Summary(msgspec.Struct):
    """What every host knows of the whole schedule."""

    version: str
    fallback: bool
    wiring: str
    collective: Collective
    hosts: list[str]
    ranks: list[int]
    size: int  # as the workload's; for a matrix, the mean of its rows
    from_matrix: bool
    frame_bytes: int
    finish_s: float
    sent_s: float  # the latest of the edges'
    busiest_s: float  # how long the busiest link is busy
    most_link_bytes: float
    most_link_edges: int
    links: bytes  # LINK, for those that carry anything
    avoid_links: list[int]
    no_relay: list[int]
    relayed: bool = False
    pass_size: float = 0.0  # the largest call whose partial sums fit in one pass; 0 for any
    most_passes: int = 1
    domains: list[int] = []  # the rule for tokens, if the schedule is for them
    sum_room_bytes: int = 0  # what every host may then fill with sums that wait
    long_trip_s: float = 0.0  # the longest round trip of a long link that it uses


LINK = np.dtype([("link", "<u4"), ("bytes", "<f4"), ("bytes_per_s", "<f4"), ("senders", "<f4")])


class PackedSlice(msgspec.Struct):
    summary: Summary
    sends: PackedEdges
    receives: PackedEdges
    relay_credit: dict[int, int]
    buffer_bytes: int


class Slice:
    def __init__(self, data: bytes) -> None:
        try:
            packed = msgspec.msgpack.decode(data, type=PackedSlice)
        except msgspec.DecodeError as error:
            raise TimeweaveError(
                f"cannot read a slice ({error}): do the controllers run another release?"
            ) from error
        self.summary = packed.summary
        self.sends = Edges(packed.sends)
        self.receives = Edges(packed.receives)  # a chunk's partial sums are added in this order
        self.relay_credit = packed.relay_credit  # bytes that may be on their way through each relay
        self.buffer_bytes = packed.buffer_bytes  # the job's part of this host's relay buffer
        self.links = np.frombuffer(self.summary.links, LINK)
