"""The flat schedule: an `.npz` that lists every transfer between hosts, for other tools."""

from __future__ import annotations

import io

import numpy as np

from timeweave.model.documents import PathLike, write_atomically
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import INTEGER_COLUMNS


def flatten(schedule: Schedule) -> dict[str, np.ndarray]:
    flat = {name: np.asarray(getattr(schedule, name), np.int64) for name in INTEGER_COLUMNS}
    if schedule.workload.collective == "all-to-all":
        return flat | {"bound_prices": np.asarray(schedule.certificate, np.float64)}
    return flat | {"bound_cut": np.asarray(schedule.certificate, bool)}


def save_flat(schedule: Schedule, path: PathLike) -> None:
    archive = io.BytesIO()
    np.savez(archive, **flatten(schedule))  # type: ignore[arg-type]
    write_atomically(path, archive.getbuffer())
