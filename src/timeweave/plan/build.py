"""Steps that every planner takes to turn its result into a `Schedule`."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from itertools import chain

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload


def pack_routes(routes: Sequence[Sequence[int]]) -> tuple[np.ndarray, np.ndarray]:
    """`route_offsets` and `route_links` for a list of routes."""
    offsets = np.zeros(len(routes) + 1, np.int64)
    np.cumsum(np.fromiter(map(len, routes), np.int64, len(routes)), out=offsets[1:])
    return offsets, np.fromiter(chain.from_iterable(routes), np.int64, offsets[-1])


def drop_unused_routes(schedule: Schedule) -> Schedule:
    """The same schedule, listing only the routes that some send takes."""
    lengths = np.diff(schedule.route_offsets)
    used = np.zeros(len(lengths), bool)
    used[schedule.send_route] = True
    return replace(
        schedule,
        route_offsets=np.concatenate([[0], np.cumsum(lengths[used])]),
        route_links=schedule.route_links[np.repeat(used, lengths)],
        send_route=(np.cumsum(used) - 1)[schedule.send_route],
    )


def split_evenly(stream_bytes: np.ndarray, pieces: np.ndarray | int) -> tuple[np.ndarray, ...]:
    """Cut each stream into that many chunks, or one for each byte if it is shorter.

    Returns each chunk's stream, offset and bytes. An empty stream gets no chunk.
    """
    counts = np.minimum(pieces, stream_bytes)
    stream = np.repeat(np.arange(len(stream_bytes)), counts)
    position = np.arange(len(stream)) - (np.cumsum(counts) - counts)[stream]
    base, extra = np.divmod(stream_bytes[stream], counts[stream])
    return stream, position * base + np.minimum(position, extra), base + (position < extra)


def moves_nothing(workload: Workload) -> bool:
    """Whether the collective is over without a byte crossing between hosts."""
    return len(workload.hosts) == 1 or not workload.demand.any()


def empty_schedule(workload: Workload) -> Schedule:
    """The schedule of a workload that moves nothing. A lone host's shard is still one chunk."""
    none = np.zeros(0, np.int64)
    origin = target = size = none
    if workload.collective == "all-to-all":
        certificate = np.zeros(len(workload.rate))
    else:
        certificate = np.zeros(len(workload.topology.names), bool)
        owner = np.flatnonzero(workload.demand)
        size, nobody = workload.demand[owner], np.full(len(owner), -1)
        origin, target = (owner, nobody) if workload.collective == "all-gather" else (nobody, owner)
    return Schedule(
        workload=workload,
        chunk_origin=origin,
        chunk_target=target,
        chunk_offset=np.zeros_like(size),
        chunk_bytes=size,
        route_offsets=np.zeros(1, np.int64),
        route_links=none,
        send_chunk=none,
        send_route=none,
        send_start_ps=none,
        send_end_ps=none,
        certificate=certificate,
        method="nothing to move",
    )


def deliveries(workload: Workload) -> int:
    """The fewest sends that the workload needs."""
    streams = int(np.count_nonzero(workload.demand))
    return streams if workload.collective == "all-to-all" else streams * (len(workload.hosts) - 1)
