"""The first check: every array has the right type and length, and every index is in range.

Schedules may come from anyone, and compiled code does not check its indices. So the other checks
see a schedule only after this one.
"""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.model.limits import MAX_SENDS, MAX_TIME_PS, MAX_TOTAL_BYTES
from timeweave.model.schedule import Schedule


def insist(holds: object, rule: str) -> None:
    if not holds:
        raise InvalidSchedule(rule)


def checked_columns(schedule: Schedule) -> Schedule:
    """The same schedule with contiguous int64 arrays."""
    workload = schedule.workload
    no_host, any_host = (-1, -1), (0, len(workload.topology.hosts) - 1)
    chunks, sends = np.size(schedule.chunk_bytes), np.size(schedule.send_chunk)
    routes, hops = max(np.size(schedule.route_offsets) - 1, 0), np.size(schedule.route_links)
    rules = {  # name: (length, lowest, highest)
        "chunk_origin": (
            chunks,
            *(no_host if workload.collective == "reduce-scatter" else any_host),
        ),
        "chunk_target": (chunks, *(no_host if workload.collective == "all-gather" else any_host)),
        "chunk_offset": (chunks, 0, MAX_TOTAL_BYTES),
        "chunk_bytes": (chunks, 1, MAX_TOTAL_BYTES),
        "route_offsets": (routes + 1, 0, hops),
        "route_links": (hops, 0, len(workload.rate) - 1),
        "send_chunk": (sends, 0, chunks - 1),
        "send_route": (sends, 0, routes - 1),
        "send_start_ps": (sends, 0, MAX_TIME_PS - 1),
        "send_end_ps": (sends, 1, MAX_TIME_PS - 1),
    }
    columns = {name: _checked(name, getattr(schedule, name), *rule) for name, rule in rules.items()}
    offsets = columns["route_offsets"]
    insist(offsets[0] == 0 and offsets[-1] == hops, "route_offsets do not span route_links")
    insist(np.all(offsets[1:] > offsets[:-1]), "a route has no links")
    instant = np.flatnonzero(columns["send_end_ps"] <= columns["send_start_ps"])
    if len(instant):
        raise InvalidSchedule(f"send {instant[0]} does not end after it starts")
    return replace(schedule, **columns)  # type: ignore[arg-type]


def _checked(name: str, column: np.ndarray, length: int, lowest: int, highest: int) -> np.ndarray:
    insist(column.ndim == 1 and column.dtype.kind in "iu", f"{name} is not a list of integers")
    insist(len(column) == length, f"{name} has {len(column):,} entries, not {length:,}")
    insist(length <= MAX_SENDS, f"{name} has more than the limit of {MAX_SENDS:,} entries")
    if length and not lowest <= int(column.min()) <= int(column.max()) <= highest:
        entry = np.argmax((column < lowest) | (column > highest))
        raise InvalidSchedule(f"{name}[{entry}] is {column[entry]}, outside {lowest} to {highest}")
    return np.require(column, np.int64, ["C", "W", "A"])
