"""One host's part of a schedule.

Agents see a schedule as edges. An edge takes a chunk from one host that works on it to the next,
along a path: one route, or several joined at relays that only forward. In an all-to-all a chunk
has one edge, from origin to target. In the other collectives edges join the job's hosts.
"""

from __future__ import annotations

from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Collective

Path = tuple[int, ...]  # links

MAX_FRAME_BYTES = 4 << 20
COLUMNS = 9


class Edge(NamedTuple):
    peer: int  # the other end, by its position in the job
    stream: int  # the position of the host whose shard this is; unused in an all-to-all
    chunk: int
    offset: int
    length: int
    stream_bytes: int
    gated: bool  # the receiver is short of buffer, so the sender waits for its credit
    phase: float  # spread evenly over [0, 1); staggers edges that start together
    path: Path
    legs: tuple[tuple[float, float], ...]  # when each route of the path starts and ends

    @property
    def start_s(self) -> float:
        return self.legs[0][0]

    @property
    def end_s(self) -> float:
        return self.legs[-1][1]


class EdgeTable(msgspec.Struct):
    rows: bytes  # int64, COLUMNS an edge
    links: bytes  # int32, the paths end to end
    intervals: bytes  # int64 picoseconds: the start and end of each leg of each edge

    def edges(self) -> list[Edge]:
        links = iter(np.frombuffer(self.links, np.int32).tolist())
        times_s = iter((np.frombuffer(self.intervals, np.int64) / PS_PER_S).tolist())
        intervals, edges = zip(times_s, times_s, strict=True), []
        for row in np.frombuffer(self.rows, np.int64).reshape(-1, COLUMNS).tolist():
            peer, stream, chunk, offset, length, total, gated, hops, leg_count = row
            phase = (chunk * 0x9E3779B1 + peer * 0x85EBCA6B) % 2**32 / 2**32
            path, legs = tuple(islice(links, hops)), tuple(islice(intervals, leg_count))
            edges.append(
                Edge(peer, stream, chunk, offset, length, total, bool(gated), phase, path, legs)
            )
        return edges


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
    busiest_s: float  # how long the busiest link is busy
    link_bytes: bytes  # float32: what each link carries
    link_edges: bytes  # float32: how many edges cross each link
    avoid_links: list[int]
    no_relay: list[int]
    pass_size: float = 0.0  # the largest call whose partial sums fit in one pass; 0 for any
    most_passes: int = 1


class PackedSlice(msgspec.Struct):
    summary: Summary
    sends: EdgeTable
    receives: EdgeTable
    relay_credit: dict[int, int]


class Slice:
    def __init__(self, data: bytes) -> None:
        try:
            packed = msgspec.msgpack.decode(data, type=PackedSlice)
        except msgspec.DecodeError as error:
            raise TimeweaveError(
                f"cannot read a slice ({error}): do the controllers run another release?"
            ) from error
        self.summary = packed.summary
        self.passes = 1  # how many times its edges repeat the schedule
        self.sends = sorted(packed.sends.edges(), key=lambda edge: edge.start_s)
        self.targets = {edge.peer for edge in self.sends}
        self.receives = packed.receives.edges()  # a chunk's partial sums are added in this order
        self.relay_credit = packed.relay_credit  # bytes that may be on their way through each relay
        self.link_bytes = np.frombuffer(self.summary.link_bytes, np.float32)
