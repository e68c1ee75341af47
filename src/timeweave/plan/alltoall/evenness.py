"""Make epochs robust to counts that change: spread every single host's traffic evenly over time.

A host's ports carry only its own bytes, so keeping their epochs even is enough there. The links one
step further in are shared, so for a few sweeps each gets a shadow for every host behind it, which
only that host's chunks cross.
"""

from __future__ import annotations

import numpy as np

from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.moves import Chunks, improve, room_for_splits
from timeweave.plan.alltoall.places import Grid, new_workspace
from timeweave.plan.alltoall.pressure import cells_at
from timeweave.plan.ragged import take_rows

SWEEPS, SWEEP_SENDS = (2, 10), 270_000  # as many sweeps as fit that much work
SHARPNESS = 0.7  # for each chunk's worth of bytes above a row's mean
SENDER_WEIGHT = 0.5  # hot receivers are the common case
SHARED_WEIGHT = 0.5  # the sweeps that follow even out what all hosts share
LEAST_USE = 0.2


def even_out(
    legs: Legs, grid: Grid, chunks: Chunks, fill: np.ndarray, per_byte: np.ndarray
) -> None:
    """Move whole chunks, and bring `fill` and the grid's count of routes up to date."""
    epochs, real = grid.epochs, grid.link_count * grid.epochs
    shadowed, weight = _with_shadows(legs, fill[:real].reshape(-1, epochs).mean(axis=1))
    rows = len(weight)
    _, route = take_rows(legs.offsets, legs.route, chunks.path)
    offsets, row = take_rows(shadowed.route_offsets, shadowed.route_links, route)
    crossings, size = np.diff(offsets), np.repeat(chunks.size, np.diff(chunks.offsets))
    cell = row.astype(np.int64) * epochs + np.repeat(chunks.epoch, crossings)
    load = np.bincount(cell, np.repeat(size, crossings), rows * epochs)
    mean = np.repeat(load.reshape(rows, epochs).mean(axis=1), epochs)
    scale = np.repeat(weight / size.mean(), epochs)

    open_routes = np.pad(grid.open_routes, (0, len(load) - real))
    wide = grid._replace(link_count=rows, open_routes=open_routes)
    cells = cells_at(
        np.concatenate([(load - mean) * scale, fill[real:]]),
        np.concatenate([scale, per_byte[real:]]),
        SHARPNESS,
        level=0,
    )
    work = new_workspace(shadowed, wide)
    for sweep in range(np.clip(SWEEP_SENDS // len(route), *SWEEPS)):
        improve(shadowed, wide, cells, chunks, 0.0, sweep, room_for_splits(0, 0), work)
    fill[:real] = (cells.fill[:real] / scale[:real] + mean[:real]) * per_byte[:real]
    fill[real:] = cells.fill[len(load) :]
    grid.open_routes[:real] = open_routes[:real]


def _with_shadows(legs: Legs, use: np.ndarray) -> tuple[Legs, np.ndarray]:
    """Routes that also cross shadows, numbered after the links, and the weight of every row.

    A row matters as much as its link is busy, compared with the busiest of its kind.
    """
    starts, lengths = legs.route_offsets[:-1], np.diff(legs.route_offsets)
    long = lengths > 2
    second, last = starts[long] + 1, (starts + lengths - 1)[long]
    weights, shadows = [np.maximum(use, LEAST_USE) * SHARED_WEIGHT], []
    for crossing, weight in ((starts, SENDER_WEIGHT), (starts + lengths - 1, 1.0)):
        ports = legs.route_links[crossing]
        weights[0][ports] = weight * np.maximum(use[ports] / use[ports].max(), LEAST_USE)
    for host, crossing, weight in (
        (legs.route_source, second, SENDER_WEIGHT),
        (legs.route_target, last - 1, 1.0),
    ):
        keys = host[long] * len(use) + legs.route_links[crossing]
        distinct, shadow = np.unique(keys, return_inverse=True)
        shadows.append(shadow + sum(map(len, weights)))
        weights.append(weight * np.maximum(use[distinct % len(use)], LEAST_USE))
    links = np.insert(legs.route_links, np.concatenate([second, last]), np.concatenate(shadows))
    offsets = legs.route_offsets + 2 * np.concatenate([[0], np.cumsum(long)])
    return legs._replace(route_offsets=offsets, route_links=links), np.concatenate(weights)
