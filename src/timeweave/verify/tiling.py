"""Rank layout: the chunks of each stream cover each of its bytes exactly once."""

from __future__ import annotations

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.model.schedule import Schedule


def check_tiling(schedule: Schedule) -> None:
    """Lay all streams end to end, and check that the chunks tile that one line.

    Intervals tile [0, total) exactly when their starts and `total` are the same multiset as their
    ends and 0: then the number of intervals over a byte changes nowhere else.
    """
    workload = schedule.workload
    lengths = workload.demand.ravel()
    stream = np.maximum(schedule.chunk_origin, schedule.chunk_target)
    if workload.collective == "all-to-all":
        stream = schedule.chunk_origin * len(workload.demand) + schedule.chunk_target
    ends = schedule.chunk_offset + schedule.chunk_bytes
    if (past := ends > lengths[stream]).any():
        chunk = past.argmax()
        raise InvalidSchedule(
            f"chunk {chunk} ends at byte {ends[chunk]:,} of {_describe(schedule, stream[chunk])}, "
            f"which has {lengths[stream[chunk]]:,}"
        )
    bases = np.cumsum(lengths) - lengths
    ends += bases[stream]
    del stream
    starts = np.append(ends - schedule.chunk_bytes, lengths.sum())
    ends = np.append(0, ends)
    if np.array_equal(starts, ends):
        return
    starts.sort()
    ends.sort()
    if (differ := starts != ends).any():
        start, end = starts[differ.argmax()], ends[differ.argmax()]
        place = min(start, end)
        owner = int(np.searchsorted(bases, place, "right")) - 1
        raise InvalidSchedule(
            f"byte {place - bases[owner]:,} of {_describe(schedule, owner)} is in "
            + ("no chunk" if start > end else "two chunks")
        )


def _describe(schedule: Schedule, stream: int) -> str:
    topology = schedule.workload.topology
    if schedule.workload.collective != "all-to-all":
        return f"the shard of {topology.names[stream]}"
    origin, target = divmod(stream, len(topology.hosts))
    return f"the stream from {topology.names[origin]} to {topology.names[target]}"
