"""Where a replan starts: the paths of the schedule that is running, as far as they still hold."""

from __future__ import annotations

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.legs import number_rows
from timeweave.plan.alltoall.network import Paths
from timeweave.plan.ragged import offsets_of, take_rows


def resume(
    previous: Schedule, workload: Workload, relays: np.ndarray, drawn: Paths
) -> tuple[Paths, np.ndarray] | None:
    """The old paths together with the drawn ones, and which of them are new.

    A pair's bytes are shared among its usable old paths as they were. If it has none, they stay
    on its drawn path. None if the old schedule is for another collective or another fabric.
    """
    topology, before = workload.topology, previous.workload
    if before.collective != "all-to-all" or before.topology.wiring != topology.wiring:
        return None
    old, wanted = _paths_of(previous), workload.demand.T.ravel()
    closed = np.concatenate([~relays, np.zeros(len(topology.switches), bool)])
    blocked = closed[topology.tail[old.links]]
    # Another planner's sends need not form a single walk.
    blocked[1:] |= topology.tail[old.links[1:]] != topology.head[old.links[:-1]]
    blocked[old.offsets[:-1]] = False  # an origin is no relay
    blocked |= workload.rate[old.links] == 0
    usable = ~np.logical_or.reduceat(blocked, old.offsets[:-1]) & (wanted[old.pair] > 0)
    usable &= topology.head[old.links[old.offsets[1:] - 1]] == old.pair // len(relays)
    if not usable.any():
        return None
    old = old.taking(np.flatnonzero(usable))

    both = Paths(
        np.concatenate([old.pair, drawn.pair]),
        np.concatenate([old.offsets[:-1], old.offsets[-1] + drawn.offsets]),
        np.concatenate([old.links, drawn.links]),
        np.concatenate([old.size, drawn.size]),
    )
    number, row = number_rows(both.offsets, both.links)
    old_bytes = np.bincount(number[: len(old.pair)], old.size, len(row))
    order = np.argsort(both.pair[row], kind="stable")
    paths, old_bytes = both.taking(row[order]), old_bytes[order]
    share = old_bytes / np.maximum(np.bincount(paths.pair, old_bytes), 1)[paths.pair]
    size = (share * wanted[paths.pair] * (1 - 1e-15)).astype(np.int64)
    # What is left goes to a pair's first path, which is an old one if there is any.
    firsts = paths.firsts()[:-1]
    size[firsts] += wanted[paths.pair[firsts]] - np.add.reduceat(size, firsts)
    return paths._replace(size=size), old_bytes == 0


def _paths_of(schedule: Schedule) -> Paths:
    """One for each chunk: the routes of its sends, end to end."""
    order = np.lexsort((schedule.send_start_ps, schedule.send_chunk))
    legs, links = take_rows(
        schedule.route_offsets, schedule.route_links, schedule.send_route[order]
    )
    offsets = legs[offsets_of(np.bincount(schedule.send_chunk))]
    hosts = len(schedule.workload.in_job)
    pair = schedule.chunk_target.astype(np.int64) * hosts + schedule.chunk_origin
    return Paths(pair, offsets, links.astype(np.int32), schedule.chunk_bytes.astype(np.int64))
