"""Place chunks on the grid, then move, trade and split those that sit in its fullest cells."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner
from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.places import (
    BUFFER_FULL,
    CROWDED_PORT_COST,
    Grid,
    Workspace,
    buffer_room,
    count_routes,
    find_place,
    list_cells,
)
from timeweave.plan.alltoall.pressure import (
    SPLIT_COST,
    Cells,
    add_bytes,
    best_transfer,
    scramble,
    shuffled,
)
from timeweave.plan.build import ROUTES_AT_ONCE


class Chunks(NamedTuple):
    path: np.ndarray
    size: np.ndarray  # 0 once it has traded away all of its bytes
    twin: np.ndarray  # a chunk on the same path that it can trade bytes with, or itself
    quota: np.ndarray  # how many chunks it may yet become
    offsets: np.ndarray  # of each chunk's place
    epoch: np.ndarray


class Splits(NamedTuple):
    """Room for the chunks that one sweep splits off."""

    used: np.ndarray  # how many chunks, and how many epochs
    parent: np.ndarray
    size: np.ndarray
    quota: np.ndarray
    epoch: np.ndarray


def room_for_splits(chunks: int, sends: int) -> Splits:
    parent, size, quota = np.empty((3, chunks), np.int64)
    return Splits(np.zeros(2, np.int64), parent, size, quota, np.empty(sends, np.int32))


@inner
def place_all(
    legs: Legs, grid: Grid, cells: Cells, chunks: Chunks, order: np.ndarray, work: Workspace
) -> None:
    for chunk in order:
        path, size = chunks.path[chunk], chunks.size[chunk]
        find_place(legs, grid, cells, path, size, chunk, work)
        add_bytes(cells, work.sink[: list_cells(legs, grid, path, work.trial, work.sink)], size)
        count_routes(legs, grid, path, work.trial, 1)
        for leg in range(chunks.offsets[chunk + 1] - chunks.offsets[chunk]):
            chunks.epoch[chunks.offsets[chunk] + leg] = work.trial[leg]


@inner
def improve(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    chunks: Chunks,
    crowded: float,
    seed: int,
    splits: Splits,
    work: Workspace,
) -> int:
    """Offer a better place to each chunk that is in a crowded cell. Returns how many were."""
    offers = 0
    for turn in range(len(chunks.size)):
        chunk = shuffled(turn, len(chunks.size), seed)
        if chunks.size[chunk] == 0:
            continue
        path, twin = chunks.path[chunk], chunks.twin[chunk]
        place = chunks.epoch[chunks.offsets[chunk] : chunks.offsets[chunk + 1]]
        source = work.source[: list_cells(legs, grid, path, place, work.source)]
        peak, overflows = 0.0, False
        for cell in source:
            peak = max(peak, cells.fill[cell])
            if cell >= grid.link_count * grid.epochs:
                overflows |= cells.fill[cell] > BUFFER_FULL
            else:
                overflows |= grid.open_routes[cell] > ROUTES_AT_ONCE
        if peak <= crowded and not overflows:
            continue
        offers += 1
        if twin != chunk and chunks.size[twin]:
            _trade(legs, grid, cells, chunks, chunk, source, work)
        size, salt = chunks.size[chunk], chunk * 4099 + seed
        if size == 0:
            count_routes(legs, grid, path, place, -1)
        elif not _move(legs, grid, cells, path, size, place, source, overflows, salt, work):
            _split(legs, grid, cells, chunks, chunk, source, salt, splits, work)
    return offers


@inner
def _trade(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    chunks: Chunks,
    chunk: int,
    source: np.ndarray,
    work: Workspace,
) -> None:
    twin = chunks.twin[chunk]
    place = chunks.epoch[chunks.offsets[twin] : chunks.offsets[twin + 1]]
    sink = work.sink[: list_cells(legs, grid, chunks.path[twin], place, work.sink)]
    room = buffer_room(grid, cells, source, sink, chunks.size[chunk])
    moved, _ = best_transfer(cells, source, sink, room)
    if moved:
        add_bytes(cells, source, -moved)
        add_bytes(cells, sink, moved)
        chunks.size[chunk] -= moved
        chunks.size[twin] += moved


@inner
def _move(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    path: int,
    size: int,
    place: np.ndarray,
    source: np.ndarray,
    overflows: bool,
    salt: int,
    work: Workspace,
) -> bool:
    """Move a whole chunk, if that lowers the potential or ends an overflow."""
    staying = -add_bytes(cells, source, -size) * (1 - 1e-9)
    count_routes(legs, grid, path, place, -1)
    cost = find_place(legs, grid, cells, path, size, salt, work)
    moves = cost < (CROWDED_PORT_COST if overflows else staying)
    if moves:
        sink = work.sink[: list_cells(legs, grid, path, work.trial, work.sink)]
        # The search's cost is too low where an exponent was bounded.
        moves = add_bytes(cells, sink, size) < staying or overflows
        if moves:
            for leg in range(len(place)):
                place[leg] = work.trial[leg]
        else:
            add_bytes(cells, sink, -size)
    if not moves:
        add_bytes(cells, source, size)
    count_routes(legs, grid, path, place, 1)
    return moves


@inner
def _split(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    chunks: Chunks,
    chunk: int,
    source: np.ndarray,
    salt: int,
    splits: Splits,
    work: Workspace,
) -> None:
    """Find the best place for a random part of the chunk, and move as much there as is best."""
    path, size, new, start = chunks.path[chunk], chunks.size[chunk], splits.used[0], splits.used[1]
    leg_count = chunks.offsets[chunk + 1] - chunks.offsets[chunk]
    if size == 1 or chunks.quota[chunk] == 1:
        return
    if new == len(splits.size) or start + leg_count > len(splits.epoch):
        return
    probe = max(1, int(size * (0.05 + 0.4 * scramble(salt + 1))))
    staying = -add_bytes(cells, source, -probe)
    cost = CROWDED_PORT_COST
    if staying > SPLIT_COST:
        cost = find_place(legs, grid, cells, path, probe, salt, work)
    add_bytes(cells, source, probe)
    if cost >= CROWDED_PORT_COST:
        return
    sink = work.sink[: list_cells(legs, grid, path, work.trial, work.sink)]
    room = buffer_room(grid, cells, source, sink, size - 1)
    moved, saved = best_transfer(cells, source, sink, room)
    if saved > SPLIT_COST:
        add_bytes(cells, source, -moved)
        add_bytes(cells, sink, moved)
        count_routes(legs, grid, path, work.trial, 1)
        splits.parent[new], splits.size[new] = chunk, moved
        splits.quota[new] = chunks.quota[chunk] // 2
        chunks.size[chunk] -= moved
        chunks.quota[chunk] -= splits.quota[new]
        for leg in range(leg_count):
            splits.epoch[start + leg] = work.trial[leg]
        splits.used[0], splits.used[1] = new + 1, start + leg_count
