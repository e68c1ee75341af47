"""Runs a reduce-scatter that is larger than its schedule was planned for.

Its partial sums could overflow the hosts that pass them on. So the schedule runs several times in
turn, each time on an equal part of every chunk. Routes and the order of sums stay the same.
"""

from __future__ import annotations

from copy import copy
from math import ceil

from timeweave.protocol.slices import Edge, Slice, Summary


def passes_needed(summary: Summary, size: int) -> int:
    return max(ceil(size / summary.pass_size), 1) if summary.pass_size else 1


def can_carry(summary: Summary, size: int) -> bool:
    return passes_needed(summary, size) <= summary.most_passes


def in_passes(part: Slice, size: int, me: int) -> Slice:
    """The slice of the host at position `me`, for a call of this size."""
    passes = min(passes_needed(part.summary, size), part.summary.most_passes)
    if passes == 1:
        return part
    finish_s = part.summary.finish_s

    def share(edge: Edge, number: int, receiver: int) -> Edge:
        def when_s(time_s: float) -> float:
            return (number + time_s / finish_s) / passes * finish_s

        return edge._replace(
            chunk=edge.chunk * passes + number,
            offset=edge.offset * passes + edge.length * number,
            stream_bytes=edge.stream_bytes * passes,
            gated=receiver != edge.stream,
            legs=tuple((when_s(start_s), when_s(end_s)) for start_s, end_s in edge.legs),
        )

    repeated = copy(part)
    repeated.passes = passes
    repeated.sends = [share(edge, n, edge.peer) for n in range(passes) for edge in part.sends]
    repeated.receives = [share(edge, n, me) for n in range(passes) for edge in part.receives]
    return repeated
