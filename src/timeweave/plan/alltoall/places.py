"""One chunk's place on the (resource, epoch) grid: the cells that it takes, and the cheapest one.

A chunk's path is fixed. Its place is one epoch for each leg, each at least `lag` after the last.
It takes each leg's links in that leg's epoch, and a relay's buffer from the epoch in which it
arrives to the one in which it leaves.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner
from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.pressure import Cells, bounded_exp, scramble
from timeweave.plan.build import ROUTES_AT_ONCE

BUFFER_FULL = 1 + 1e-12
# Both are far above any sum of pressures, and the second is the rule that must never be broken.
CROWDED_PORT_COST = 1e297
FULL_BUFFER_COST = 1e303


class Grid(NamedTuple):
    """Cell `resource * epochs + epoch`; resources are the links, then the hosts' buffers."""

    epochs: int
    lag: int
    link_count: int
    open_routes: np.ndarray  # in each cell of a port that leads to a switch
    route_chunks: np.ndarray  # route x epoch; if empty, every chunk counts as a route of its own
    window: int  # how many epochs to try for a leg


class Workspace(NamedTuple):
    table: np.ndarray
    trial: np.ndarray  # a place
    source: np.ndarray  # cells
    sink: np.ndarray


def new_workspace(legs: Legs, grid: Grid) -> Workspace:
    most_legs = np.diff(legs.offsets).max()
    most_cells = most_legs * (np.diff(legs.route_offsets).max() + 1) + grid.epochs
    return Workspace(
        np.zeros((3 * most_legs, grid.epochs + grid.lag)),
        *(np.zeros(length, np.int32) for length in (most_legs, most_cells, most_cells)),
    )


@inner
def list_cells(legs: Legs, grid: Grid, path: int, place: np.ndarray, out: np.ndarray) -> int:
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


@inner
def count_routes(legs: Legs, grid: Grid, path: int, place: np.ndarray, change: int) -> None:
    """Count a chunk in or out of its ports. A cable between two hosts is only ever one route."""
    first = legs.offsets[path]
    for leg in range(legs.offsets[path + 1] - first):
        route = legs.route[first + leg]
        begin, last = legs.route_offsets[route], legs.route_offsets[route + 1] - 1
        opens_or_closes = begin < last
        if opens_or_closes and len(grid.route_chunks):
            cell = route * grid.epochs + place[leg]
            opens_or_closes = min(grid.route_chunks[cell], grid.route_chunks[cell] + change) == 0
            grid.route_chunks[cell] += change
        if opens_or_closes:
            grid.open_routes[legs.route_links[begin] * grid.epochs + place[leg]] += change
            grid.open_routes[legs.route_links[last] * grid.epochs + place[leg]] += change


@inner
def buffer_room(grid: Grid, cells: Cells, source: np.ndarray, sink: np.ndarray, most: int) -> int:
    """How many of `most` bytes can move from one place to another and overflow no buffer."""
    for cell in sink:
        if cell >= grid.link_count * grid.epochs:
            room = (BUFFER_FULL - cells.fill[cell]) / cells.per_byte[cell]
            if room < most:
                shared = False
                for other in source:
                    shared |= other == cell
                most = most if shared else max(int(room), 0)
    return most


@inner
def find_place(
    legs: Legs, grid: Grid, cells: Cells, path: int, size: int, seed: int, work: Workspace
) -> float:
    """Put in `work.trial` the cheapest place in a random window, or anywhere if that is full."""
    span = grid.epochs - (legs.offsets[path + 1] - legs.offsets[path] - 1) * grid.lag
    width = min(grid.window, span)
    start = min(max(int(scramble(seed) * span) - width // 2, 0), span - width)
    while True:
        cost = _cheapest_place(legs, grid, cells, path, size, start, width, work)
        if cost < CROWDED_PORT_COST or width == span:
            return cost
        start, width = 0, span


@inner
def _cheapest_place(
    legs: Legs,
    grid: Grid,
    cells: Cells,
    path: int,
    size: int,
    start: int,
    width: int,
    work: Workspace,
) -> float:
    """Dynamic programming over legs, where leg `j` may take `width` epochs from `start + j * lag`.

    For leg `j` in its k-th epoch, `table[3j, k]` is the least cost so far, `table[3j + 1, k]` that
    of reaching its sender, and `table[3j + 2, k]` that of reaching it just in time.
    """
    first, table, lag = legs.offsets[path], work.table, grid.lag
    leg_count = legs.offsets[path + 1] - first
    for leg in range(leg_count):
        route, shift = legs.route[first + leg], start + leg * lag
        total, reached, fresh = table[3 * leg], table[3 * leg + 1], table[3 * leg + 2]
        if leg == 0:
            for k in range(width):
                total[k] = 0.0
        else:
            cell = (grid.link_count + legs.route_source[route]) * grid.epochs + shift - lag
            share = size * cells.per_byte[cell]
            growth = bounded_exp(cells.sharpness * share) - 1
            fill, pressure, hold = cells.fill[cell:], cells.pressure[cell:], total
            for k in range(width + lag):
                full = fill[k] + share > BUFFER_FULL
                hold[k] = growth * pressure[k] + full * FULL_BUFFER_COST
            before, second, last = table[3 * leg - 3], hold[1:], hold[lag:]
            for k in range(width):
                fresh[k] = before[k] + hold[k] + second[k] * (lag - 1) + last[k]
            waiting = np.inf
            for k in range(width):
                waiting = min(waiting + last[k], fresh[k])
                reached[k] = waiting
            for k in range(width):
                total[k] = reached[k]
        begin, end = legs.route_offsets[route], legs.route_offsets[route + 1]
        for crossing in range(begin, end):
            cell = legs.route_links[crossing] * grid.epochs + shift
            growth = bounded_exp(cells.sharpness * size * cells.per_byte[cell]) - 1
            pressure, routes = cells.pressure[cell:], grid.open_routes[cell:]
            for k in range(width):
                total[k] += growth * pressure[k]
            if end - begin > 1 and (crossing == begin or crossing == end - 1):
                is_open = grid.route_chunks[route * grid.epochs + shift :]
                for k in range(width):
                    if routes[k] >= ROUTES_AT_ONCE:
                        added = len(is_open) == 0 or is_open[k] == 0
                        total[k] += CROWDED_PORT_COST * (routes[k] + added - ROUTES_AT_ONCE)
    total, best = table[3 * leg_count - 3], 0
    for k in range(width):
        if total[k] < total[best]:
            best = k
    cost = total[best]
    for leg in range(leg_count - 1, -1, -1):
        work.trial[leg] = start + leg * lag + best
        while leg and best and table[3 * leg + 1, best] < table[3 * leg + 2, best]:
            best -= 1
    return cost
