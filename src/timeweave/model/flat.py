"""The flat schedule: an `.npz` that lists every transfer between hosts, for other tools."""

from __future__ import annotations

import io
from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from timeweave.model.documents import PathLike, require, write_atomically
from timeweave.model.limits import MAX_SENDS
from timeweave.model.schedule import Schedule, numbered, pieces_of
from timeweave.model.schedule_file import INTEGER_COLUMNS


def count_pieces(schedule: Schedule) -> int:
    """The sends that it has once it is expanded."""
    return int(np.minimum(schedule.chunk_bytes, schedule.repeats)[schedule.send_chunk].sum())


def count_repeated_sends(schedules: Iterable[Schedule]) -> int:
    return sum(count_pieces(it) - len(it.send_chunk) for it in schedules if it.repeats > 1)


def require_listable(schedule: Schedule) -> None:
    sends = count_pieces(schedule)
    require(sends <= MAX_SENDS, f"its repeats make {sends:,} sends, and the limit is {MAX_SENDS:,}")


def expanded(schedule: Schedule) -> Schedule:
    """The same transfers with no repeats: each piece that has any bytes becomes a chunk."""
    repeats = schedule.repeats
    if repeats == 1:
        return schedule
    require_listable(schedule)
    count = np.minimum(schedule.chunk_bytes, repeats)  # of each chunk's pieces
    chunk, turn, offset, size = pieces_of(schedule.chunk_bytes, repeats)
    send, piece = numbered(count[schedule.send_chunk])
    piece += (np.cumsum(count) - count)[schedule.send_chunk][send]
    later_ps = (turn * schedule.period_ps)[piece]
    return replace(
        schedule,
        chunk_origin=schedule.chunk_origin[chunk],
        chunk_target=schedule.chunk_target[chunk],
        chunk_offset=schedule.chunk_offset[chunk] + offset,
        chunk_bytes=size,
        send_chunk=piece,
        send_route=schedule.send_route[send],
        send_start_ps=schedule.send_start_ps[send] + later_ps,
        send_end_ps=schedule.send_end_ps[send] + later_ps,
        repeats=1,
        period_ps=0,
    )


def flatten(schedule: Schedule) -> dict[str, np.ndarray]:
    schedule = expanded(schedule)
    flat = {name: np.asarray(getattr(schedule, name), np.int64) for name in INTEGER_COLUMNS}
    if schedule.workload.collective == "all-to-all":
        return flat | {"bound_prices": np.asarray(schedule.certificate, np.float64)}
    return flat | {"bound_cut": np.asarray(schedule.certificate, bool)}


def save_flat(schedule: Schedule, path: PathLike) -> None:
    archive = io.BytesIO()
    np.savez(archive, **flatten(schedule))  # type: ignore[arg-type]
    write_atomically(path, archive.getbuffer())
