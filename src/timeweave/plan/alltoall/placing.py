"""The moves that put chunks on the (resource, epoch) grid and improve their places.

A chunk's path is fixed. Its place is one epoch for each leg, each at least `lag` after the last.
It takes each leg's links in that leg's epoch, and a relay's buffer from the epoch in which it
arrives to the one in which it leaves.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.pressure import (
    Cells,
    add_bytes,
    best_transfer,
    bounded_exp,
    cost_of_adding,
    scramble,
)
from timeweave.kernel import kernel

ROUTES_AT_ONCE = 16  # on one port
CROWDED_PORT_COST = 1e150
FULL_BUFFER_COST = 1e300


class Grid(NamedTuple):
    """Cell `resource * epochs + epoch`; resources are the links, then the hosts' buffers."""

    epochs: int
    lag: int
    link_count: int
    window: int  # how many epochs to try for a leg
    buffer_full: float  # the fill at which a buffer holds no more
    open_routes: np.ndarray  # in each cell of a port that leads to a switch


class Chunks(NamedTuple):
    """The arrays have room to spare for chunks that are split off later."""

    count: np.ndarray  # one element
    path: np.ndarray
    size: np.ndarray
    twin: np.ndarray  # a chunk on the same path that it can trade bytes with, or -1
    offsets: np.ndarray  # of each chunk's epochs
    epoch: np.ndarray
    splits_left: np.ndarray  # for each pair
    path_pair: np.ndarray


@kernel
def _list_cells(legs: Legs, grid: Grid, path: int, place: np.ndarray, out: np.ndarray) -> int:
    count, first = 0, legs.offsets[path]
    for leg in range(legs.offsets[path + 1] - first):
        route = legs.route[first + leg]
        for crossing in range(legs.route_offsets[route], legs.route_offsets[route + 1]):
            out[count] = legs.route_links[crossing] * grid.epochs + place[leg]
            count += 1
        if leg:
            row = (grid.link_count + legs.route_source[route]) * grid.epochs
            for epoch in range(place[leg - 1], place[leg] + 1):
                out[count] = row + epoch
                count += 1
    return count


@kernel
def _open_routes(legs: Legs, grid: Grid, path: int, place: np.ndarray, change: int) -> int:
    """Count a chunk in or out of its ports. Returns the most routes that one of them then has."""
    most, first = 0, legs.offsets[path]
    for leg in range(legs.offsets[path + 1] - first):
        route = legs.route[first + leg]
        begin, last = legs.route_offsets[route], legs.route_offsets[route + 1] - 1
        if begin < last:
            for crossing in (begin, last):
                cell = legs.route_links[crossing] * grid.epochs + place[leg]
                grid.open_routes[cell] += change
                most = max(most, grid.open_routes[cell])
    return most


@kernel
def _cheapest_place(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    path: int,
    size: int,
    start: int,
    width: int,
    table: np.ndarray,
    place: np.ndarray,
) -> float:
    """Dynamic programming over legs, where leg `j` may take `width` epochs from `start + j * lag`.

    `table[2j, k]` is the least cost with leg `j` in its k-th epoch, and `table[2j + 1, k]` says
    which epoch the leg before it then takes.
    """
    first, pressure = legs.offsets[path], cells.pressure
    leg_count = legs.offsets[path + 1] - first
    for leg in range(leg_count):
        route, shift, row = legs.route[first + leg], start + leg * grid.lag, 2 * leg
        if leg == 0:
            for k in range(width):
                table[0, k] = 0.0
        else:
            cell = (grid.link_count + legs.route_source[route]) * grid.epochs + shift
            share = size * cells.per_byte[cell]
            growth, room = bounded_exp(cells.sharpness * share) - 1, grid.buffer_full - share
            hold = table[-1]
            for k in range(width + grid.lag):
                fits = cells.fill[cell + k - grid.lag] <= room
                hold[k] = growth * pressure[cell + k - grid.lag] if fits else FULL_BUFFER_COST
            waiting, since = np.inf, 0
            for k in range(width):
                fresh = table[row - 2, k]
                for held in range(k, k + grid.lag):
                    fresh += hold[held]
                if fresh <= waiting:
                    waiting, since = fresh, k
                waiting += hold[k + grid.lag]
                table[row, k], table[row + 1, k] = waiting, since
        begin, last = legs.route_offsets[route], legs.route_offsets[route + 1] - 1
        for crossing in range(begin, last + 1):
            cell = legs.route_links[crossing] * grid.epochs + shift
            growth = bounded_exp(cells.sharpness * size * cells.per_byte[cell]) - 1
            for k in range(width):
                table[row, k] += growth * pressure[cell + k]
            if begin < last and (crossing == begin or crossing == last):
                for k in range(width):
                    beyond = max(grid.open_routes[cell + k] + 1 - ROUTES_AT_ONCE, 0)
                    table[row, k] += CROWDED_PORT_COST * beyond
    row, best = 2 * leg_count - 2, 0
    for k in range(width):
        if table[row, k] < table[row, best]:
            best = k
    cost = table[row, best]
    for leg in range(leg_count - 1, -1, -1):
        place[leg] = start + leg * grid.lag + best
        best = int(table[2 * leg + 1, best]) if leg else 0
    return cost


@kernel
def _find_place(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    path: int,
    size: int,
    seed: int,
    table: np.ndarray,
    place: np.ndarray,
) -> float:
    """The cheapest place in a random window of epochs, or in any if that one has no room."""
    span = grid.epochs - (legs.offsets[path + 1] - legs.offsets[path] - 1) * grid.lag
    width = min(grid.window, span)
    start = min(max(int(scramble(seed) * span) - width // 2, 0), span - width)
    cost = _cheapest_place(legs, grid, cells, path, size, start, width, table, place)
    if cost >= CROWDED_PORT_COST and width < span:
        cost = _cheapest_place(legs, grid, cells, path, size, start - start, span, table, place)
    return cost


@kernel
def _buffer_room(grid: Grid, cells: Cells, source: np.ndarray, sink: np.ndarray, most: int) -> int:
    """How many of `most` bytes can move without overflowing a buffer."""
    for cell in sink:
        if cell >= grid.link_count * grid.epochs:
            room = (grid.buffer_full - cells.fill[cell]) / cells.per_byte[cell]
            if room < most and cell not in source:
                most = max(int(room), 0)
    return most


@kernel
def _workspace(legs: Legs, grid: Grid) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    depth = length = 1
    for path in range(len(legs.offsets) - 1):
        depth = max(depth, legs.offsets[path + 1] - legs.offsets[path])
    for route in range(len(legs.route_source)):
        length = max(length, legs.route_offsets[route + 1] - legs.route_offsets[route])
    most = depth * (length + 1) + grid.epochs
    table = np.zeros((2 * depth + 1, grid.epochs + grid.lag))
    return table, np.zeros(depth, np.int32), np.zeros(most, np.int32), np.zeros(most, np.int32)


@kernel
def place_all(legs: Legs, grid: Grid, cells: Cells, chunks: Chunks, order: np.ndarray) -> None:
    table, _, taken, _ = _workspace(legs, grid)
    for chunk in order:
        path, size = chunks.path[chunk], chunks.size[chunk]
        place = chunks.epoch[chunks.offsets[chunk] : chunks.offsets[chunk + 1]]
        _find_place(legs, grid, cells, path, size, chunk, table, place)
        add_bytes(cells, taken[: _list_cells(legs, grid, path, place, taken)], size)
        _open_routes(legs, grid, path, place, 1)


@kernel
def improve(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    chunks: Chunks,
    crowded: float,
    split_cost: float,
    seed: int,
) -> int:
    """Offer a better place to each chunk in a crowded cell: all of it, or a part that is split off.

    A split must lower the potential by `split_cost`. Returns how many chunks got an offer.
    """
    table, trial, source_cells, sink_cells = _workspace(legs, grid)
    count, offers = chunks.count[0], 0
    for turn in range(count):
        chunk = (turn * 2_147_483_647 + seed * 7919) % count  # a prime stride visits them all
        path, twin = chunks.path[chunk], chunks.twin[chunk]
        if chunks.size[chunk] == 0:
            continue
        place = chunks.epoch[chunks.offsets[chunk] : chunks.offsets[chunk + 1]]
        source = source_cells[: _list_cells(legs, grid, path, place, source_cells)]
        peak, overflows = 0.0, False
        for cell in source:
            peak = max(peak, cells.fill[cell])
            if cell >= grid.link_count * grid.epochs:
                overflows |= cells.fill[cell] > grid.buffer_full
            else:
                overflows |= grid.open_routes[cell] > ROUTES_AT_ONCE
        if peak <= crowded and not overflows:
            continue
        offers += 1

        if twin >= 0 and chunks.size[twin]:
            other = chunks.epoch[chunks.offsets[twin] : chunks.offsets[twin + 1]]
            sink = sink_cells[: _list_cells(legs, grid, path, other, sink_cells)]
            room = _buffer_room(grid, cells, source, sink, chunks.size[chunk])
            moved, _ = best_transfer(cells, source, sink, room)
            if moved:
                add_bytes(cells, source, -moved)
                add_bytes(cells, sink, moved)
                chunks.size[chunk] -= moved
                chunks.size[twin] += moved
                if chunks.size[chunk] == 0:
                    _open_routes(legs, grid, path, place, -1)
                    continue

        size, salt = chunks.size[chunk], chunk * 4099 + seed + count
        add_bytes(cells, source, -size)
        _open_routes(legs, grid, path, place, -1)
        staying = CROWDED_PORT_COST if overflows else cost_of_adding(cells, source, size)
        if _find_place(legs, grid, cells, path, size, salt, table, trial) < staying:
            sink = sink_cells[: _list_cells(legs, grid, path, trial, sink_cells)]
            if cost_of_adding(cells, sink, size) < staying * (1 - 1e-9):
                for leg in range(len(place)):
                    place[leg] = trial[leg]
                add_bytes(cells, sink, size)
                _open_routes(legs, grid, path, place, 1)
                continue
        add_bytes(cells, source, size)
        _open_routes(legs, grid, path, place, 1)

        new, pair = chunks.count[0], chunks.path_pair[path]
        if staying <= split_cost or size == 1 or chunks.splits_left[pair] == 0:
            continue
        if new == len(chunks.size) or chunks.offsets[new] + len(place) > len(chunks.epoch):
            continue
        probe = max(1, int(size * (0.05 + 0.4 * scramble(salt + 1))))
        add_bytes(cells, source, -probe)
        cost = _find_place(legs, grid, cells, path, probe, salt, table, trial)
        add_bytes(cells, source, probe)
        if cost >= CROWDED_PORT_COST:
            continue
        sink = sink_cells[: _list_cells(legs, grid, path, trial, sink_cells)]
        room = _buffer_room(grid, cells, source, sink, size - 1)
        moved, saved = best_transfer(cells, source, sink, room)
        if saved > split_cost:
            add_bytes(cells, source, -moved)
            add_bytes(cells, sink, moved)
            _open_routes(legs, grid, path, trial, 1)
            chunks.size[chunk] -= moved
            chunks.path[new], chunks.size[new] = path, moved
            chunks.twin[new], chunks.twin[chunk] = chunk, new
            chunks.offsets[new + 1] = chunks.offsets[new] + len(place)
            for leg in range(len(place)):
                chunks.epoch[chunks.offsets[new] + leg] = trial[leg]
            chunks.splits_left[pair] -= 1
            chunks.count[0] += 1
    return offers
