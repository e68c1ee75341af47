"""What the three collectives have in common on one host."""

from __future__ import annotations

import heapq
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import count, pairwise

from timeweave.model.fit import fit
from timeweave.protocol.calls import HostCall
from timeweave.protocol.copier import Copier
from timeweave.protocol.flows import Frame
from timeweave.protocol.frames import Header
from timeweave.protocol.outbox import Outbox
from timeweave.protocol.slices import Edge, Path, Slice
from timeweave.protocol.world import Parts


def window(segments: Iterable[memoryview], offset: int, length: int) -> list[memoryview]:
    """A byte range of segments laid end to end."""
    found = []
    for segment in segments:
        size = len(segment)
        if offset < size:
            found.append(segment[offset : offset + length])
            length -= size - offset
            if length <= 0:
                break
        offset = max(offset - size, 0)
    return found


def pieces(low: int, high: int, most: int) -> list[tuple[int, int]]:
    """Cut [low, high) evenly into as few (start, count) as hold at most `most` each."""
    if high - low <= most:
        return [(low, high - low)] if high > low else []
    parts = -(-(high - low) // most)
    cuts = (low + (high - low) * i // parts for i in range(parts + 1))
    return [(start, end - start) for start, end in pairwise(cuts)]


def fitted(edge: Edge, stream_units: int) -> tuple[int, int]:
    """The part of a stream of this many units that an edge carries."""
    return (
        fit(edge.offset, edge.stream_bytes, stream_units),
        fit(edge.offset + edge.length, edge.stream_bytes, stream_units),
    )


def unplanned(peer: int, path: Path, until_s: float = 0.0) -> Edge:
    """An edge for a whole stream that the schedule has no send for."""
    return Edge(peer, peer, 0, 0, 1, 1, False, 0.5, path, ((0.0, until_s),))


def spread(
    edge: Edge, cuts: Sequence[tuple[int, int]], read: Callable[[Frame], Parts], width: int = 1
) -> list[Frame]:
    """An edge's frames, due evenly over its time."""
    start_s, end_s = edge.legs[0]
    gap_s = (end_s - start_s) / max(len(cuts), 1)
    return [
        Frame(edge, offset, units * width, start_s + (i + edge.phase) * gap_s, read)
        for i, (offset, units) in enumerate(cuts)
    ]


class Transfer(ABC):
    """Turns a slice and a call into frames, and arriving frames into the result."""

    def __init__(self, call: HostCall, part: Slice, outbox: Outbox, copier: Copier) -> None:
        self.call, self.roster, self.part, self.outbox = call, call.roster, part, outbox
        self.copier = copier
        self.missing = 0  # of the result, from the network, in any unit

    @abstractmethod
    def sends(self) -> Iterable[tuple[Edge, Sequence[Frame]]]:
        """Each edge with its frames, in the order that the edges start."""

    @abstractmethod
    def receive(self, header: Header, payload: memoryview) -> None:
        """Take a checked frame, perhaps a repeat. Only a large `payload` outlives this."""

    @abstractmethod
    def local_work(self) -> Iterator[None]:
        """Do the part that stays inside the host, a piece at a time."""

    def exact_load(self) -> dict[int, float] | None:
        """This host's share of each link's bytes; None if the planned ones, scaled, will do."""
        return None

    def shard_pieces(self, edge: Edge, block: int, most: int) -> list[tuple[int, int]]:
        """An edge's part of its host's shard, in a buffer of `block` units for each rank."""
        ranks = self.roster.ranks(edge.stream)
        low, high = fitted(edge, len(ranks) * block)
        return pieces(ranks.start * block + low, ranks.start * block + high, most)

    def timetable(self) -> Iterator[Frame]:
        """The frames in the order that they are due."""
        heap: list[tuple[float, int, Frame]] = []
        numbers = count()
        for edge, frames in self.sends():
            while heap and heap[0][0] <= edge.start_s:
                yield heapq.heappop(heap)[2]
            for frame in frames:
                heapq.heappush(heap, (frame.due_s, next(numbers), frame))
        while heap:
            yield heapq.heappop(heap)[2]

    def unblock(self, frame: Frame) -> None:
        frame.waits -= 1
        if not frame.waits:
            self.outbox.submit(frame)
