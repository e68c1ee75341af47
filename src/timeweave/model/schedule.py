"""A schedule: every chunk, and every send that moves one between two hosts.

A chunk is a byte range of a stream. In an all-to-all each ordered pair of hosts has a stream: its
ranks' blocks, by sending rank and then by receiving rank. In the other collectives each host has
one: its shard, which is its ranks' blocks in order.

A schedule may repeat. Each chunk then travels as `repeats` consecutive pieces, of which piece k
ends at byte `(k + 1) * chunk_bytes // repeats`. A send's times are those of the first piece, and
each later piece takes the same route one period later.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from timeweave.model.workload import Workload

USUAL_SUMS_BYTES = 16 << 20  # that an agent holds in transit, unless its schedule needs more


@dataclass(frozen=True, eq=False)
class Schedule:
    """Arrays are one-dimensional and of integers, but for the certificate."""

    workload: Workload
    chunk_origin: np.ndarray  # -1 in a reduce-scatter
    chunk_target: np.ndarray  # -1 in an all-gather
    chunk_offset: np.ndarray  # where the chunk starts in its stream
    chunk_bytes: np.ndarray
    route_offsets: np.ndarray
    route_links: np.ndarray
    send_chunk: np.ndarray
    send_route: np.ndarray
    send_start_ps: np.ndarray
    send_end_ps: np.ndarray
    certificate: np.ndarray  # a price for each link (all-to-all), else a side for each node
    method: str  # which planner made it
    epochs: int = 0  # 0 where time is continuous
    fallback: bool = False
    repeats: int = 1
    period_ps: int = 0

    @property
    def send_source(self) -> np.ndarray:
        ports = self.route_links[self.route_offsets[:-1]]
        return self.workload.topology.tail[ports][self.send_route]

    @property
    def messages_s(self) -> np.ndarray:
        """For each host, the least time from the start of its first send to that of its last."""
        sends = np.bincount(self.send_source, minlength=1)
        return (sends - 1).clip(0) * self.workload.send_cost_s

    @property
    def route_bytes(self) -> np.ndarray:
        routes = len(self.route_offsets) - 1
        return np.bincount(self.send_route, self.chunk_bytes[self.send_chunk], routes)

    @property
    def link_bytes(self) -> np.ndarray:
        hop_bytes = np.repeat(self.route_bytes, np.diff(self.route_offsets))
        return np.bincount(self.route_links, hop_bytes, len(self.workload.topology.rate))

    @property
    def stream_end_ps(self) -> np.ndarray:
        """When each send's last piece ends."""
        return self.send_end_ps + (self.repeats - 1) * self.period_ps

    @property
    def last_end_ps(self) -> int:
        return int(self.send_end_ps.max(initial=0)) + (self.repeats - 1) * self.period_ps


def pieces_of(chunk_bytes: np.ndarray, repeats: int) -> np.ndarray:
    """Four rows: the chunk, period, offset in the chunk and size of each piece that has bytes."""
    chunk, place = numbered(np.minimum(chunk_bytes, repeats))
    base, extra = (part[chunk] for part in np.divmod(chunk_bytes, repeats))
    turn = np.where(base > 0, place, ((place + 1) * repeats - 1) // np.maximum(extra, 1))
    offset = turn * base + turn * extra // repeats
    size = base + (turn + 1) * extra // repeats - turn * extra // repeats
    return np.array([chunk, turn, offset, size])


def numbered(counts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each index as often as its count says, and which of those times it is."""
    index = np.repeat(np.arange(len(counts)), counts)
    return index, np.arange(len(index)) - (np.cumsum(counts) - counts)[index]
