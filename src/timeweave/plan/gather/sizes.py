"""The range of chunk sizes that suits a workload."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from timeweave.errors import InputError
from timeweave.model.limits import MAX_GATHER_SENDS
from timeweave.plan.frames import LEAST_CHUNK_BYTES
from timeweave.plan.gather.draft import Chunks
from timeweave.plan.gather.network import Network
from timeweave.plan.gather.relays import ROOMY_CHUNKS

USUAL_SENDS = 2**21  # the planner chooses no more, unless one chunk a shard or a buffer forces it
USUAL_CHUNKS = 2**13
CHUNKS_IN_A_BUFFER, MOST_CHUNKS_IN_A_BUFFER = 32, 128
SMALL_CHUNK_BYTES = 64 << 10  # more than USUAL_CHUNKS are made only of this size or larger
MESSAGE_SHARE = 0.02  # of a chunk's time, that its message may cost where no search will tell


def finest_bytes(network: Network, chunks: int | None) -> int:
    """The smallest chunks worth making, or the size of the largest if their number is given."""
    largest = int(network.shard.max())
    if chunks:
        return -(-largest // chunks)
    hosts = max(len(network.workload.hosts), network.host_count // 4)
    count = min(USUAL_CHUNKS, -(-USUAL_SENDS // hosts))
    return min(largest, -(-int(network.shard.sum()) // count))


@dataclass(frozen=True)
class Sizes:
    network: Network  # with only the relays that will be used
    chunks: int | None  # for each shard, if the caller fixed it
    ideal_s: float
    least_bytes: int  # of a chunk that repays its frames

    @property
    def total(self) -> int:
        return int(self.network.shard.sum())

    @property
    def room(self) -> int:
        """The smallest relay buffer, or all the bytes if none could fill."""
        return int(self.network.room[self.network.relays].min(initial=self.total))

    @property
    def finest(self) -> int:
        size = finest_bytes(self.network, self.chunks)
        if self.room < self.total and not self.chunks:  # a buffer of few chunks stalls the flood
            affordable = -(-self.total * self.network.host_count // USUAL_SENDS)
            size = min(
                size, max(self.room // MOST_CHUNKS_IN_A_BUFFER, affordable, SMALL_CHUNK_BYTES)
            )
        return min(size if self.chunks else max(size, self._least), self.room)

    @property
    def _least(self) -> int:
        """A small buffer's need of many chunks comes first."""
        if self.room < self.total:
            return min(
                self.least_bytes,
                max(
                    self.room // CHUNKS_IN_A_BUFFER,
                    min(self.room // ROOMY_CHUNKS, LEAST_CHUNK_BYTES),
                ),
            )
        return self.least_bytes

    @property
    def coarsest(self) -> int:
        largest = int(self.network.shard.max())
        if self.room < self.total:  # many chunks in a buffer are no use if their messages rule
            affordable = min(self._affordable(0.5), self.room // 2)
            largest = min(largest, max(self.room // CHUNKS_IN_A_BUFFER, affordable))
        return max(self.finest, largest)

    def _affordable(self, share: float) -> int:
        """The smallest chunk whose message costs no more than this share of its time."""
        return int(self.total * self.network.workload.message_cost_s / (share * self.ideal_s))

    def for_about(self, count: int) -> int:
        """A size that makes about this many chunks, or fewer if their messages would cost much."""
        size = max(-(-self.total // count), self._affordable(MESSAGE_SHARE))
        return min(max(size, self.finest), self.coarsest)

    def cut(self, size: int) -> Chunks:
        """Chunks of at most this size, unless their number is fixed."""
        shard = self.network.shard
        pieces = np.minimum(min(self.chunks or 0, self.total) or -(-shard // size), shard)
        sends = int(pieces.sum()) * (self.network.host_count - 1)
        if sends > MAX_GATHER_SENDS:
            cause = f"{pieces.sum()} chunks among {self.network.host_count} hosts"
            if not self.chunks and size < shard.max():
                cause += f", to fit a relay buffer of {size} bytes,"
            limit = f"the limit is {MAX_GATHER_SENDS}"
            raise InputError(f"{cause} could take {sends} sends, and {limit}")
        return Chunks.cut(shard, pieces)
