"""Round the static flow: give each pair's bytes to a few paths, ignoring time.

Every pair starts on one path drawn from the flow. Pairs that cross the fullest links then move to
other draws, whole while that is enough, and in part only when it is not.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.alltoall.flow import Flow
from timeweave.plan.alltoall.network import take_rows
from timeweave.plan.alltoall.pressure import (
    Cells,
    add_bytes,
    best_transfer,
    cells_at,
    cost_of_adding,
    fullest,
)
from timeweave.kernel import kernel
from timeweave.plan.options import Options

TOLERANCE = 4e-4
DRAWS = 400_000  # in all, shared among the pairs by their bytes
DRAWS_PER_PAIR = (3, 256)
WHOLE_PASSES = 6
MOST_PASSES = 150


class Paths(NamedTuple):
    """Walks from origin to target, through switches and relays. A pair's paths are adjacent."""

    pair: np.ndarray  # target x hosts + origin
    offsets: np.ndarray
    links: np.ndarray
    size: np.ndarray  # bytes on each


def choose_paths(workload: Workload, flow: Flow, options: Options, quick: bool) -> Paths:
    wanted = flow.router.wanted
    draws = np.clip(wanted * (DRAWS / wanted.sum(dtype=float)), *DRAWS_PER_PAIR).astype(np.int32)
    draws = np.minimum(draws, 2) if quick else draws
    pair, offsets, links = flow.router.sample(flow.price, draws * (wanted > 0))
    firsts = np.flatnonzero(np.diff(pair, prepend=-1, append=-1))
    paths = Paths(pair, offsets, links, np.zeros(len(pair), np.int64))
    paths.size[firsts[:-1]] = wanted.ravel()[pair[firsts[:-1]]]

    per_byte = 1 / (np.where(workload.rate > 0, workload.rate, np.inf) * flow.time_s)
    fill = link_bytes(paths, len(per_byte)) * per_byte
    best_size, best_peak, stalled = paths.size.copy(), fill.max(), 0
    for number in range(2 if quick else MOST_PASSES):
        if best_peak <= 1 + TOLERANCE or stalled > 12 or (number > 1 and options.expired()):
            break
        options.progress("choosing paths", number / MOST_PASSES)
        peak = fill.max()
        excess = max(peak - 1, TOLERANCE)
        cells = cells_at(fill, per_byte, (4 + number % 3 * 3) / excess, peak)
        most_paths = 1 if number < WHOLE_PASSES else options.chunks or len(pair)
        _move_bytes(paths, firsts, cells, peak - 1.5 * excess, most_paths, number)
        stalled = 0 if fill.max() < best_peak - excess / 50 else stalled + 1
        if fill.max() < best_peak:
            best_size, best_peak = paths.size.copy(), fill.max()
    used = np.flatnonzero(best_size)
    return Paths(pair[used], *take_rows(offsets, links, used), best_size[used])


@kernel
def link_bytes(paths: Paths, link_count: int) -> np.ndarray:
    load = np.zeros(link_count)
    for path, size in enumerate(paths.size):
        if size:
            for crossing in range(paths.offsets[path], paths.offsets[path + 1]):
                load[paths.links[crossing]] += size
    return load


@kernel
def _move_bytes(
    paths: Paths, firsts: np.ndarray, cells: Cells, crowded: float, most_paths: int, seed: int
) -> None:
    """Offer each path that crosses a crowded link its pair's other paths."""
    _, offsets, links, size = paths
    pairs = len(firsts) - 1
    for turn in range(pairs):
        pair = (turn * 2_147_483_647 + seed * 7919) % pairs  # a prime stride visits them all
        first, end = firsts[pair], firsts[pair + 1]
        for path in range(first, end):
            source = links[offsets[path] : offsets[path + 1]]
            if size[path] == 0 or end - first == 1 or fullest(cells.fill, source) <= crowded:
                continue
            # A new chunk must earn its keep: a third of the pressure of the fullest link.
            may_split = np.count_nonzero(size[first:end]) < most_paths
            split_cost = 0.3 * np.exp(-2.0)
            best, best_moved, best_saved = path, 0, 0.0
            for other in range(first, end):
                sink = links[offsets[other] : offsets[other + 1]]
                if other == path:
                    continue
                moved, saved = best_transfer(cells, source, sink, size[path])
                if 0 < moved < size[path] and size[other] == 0:
                    saved = saved - split_cost if may_split else 0.0
                    add_bytes(cells, source, -size[path])
                    whole = cost_of_adding(cells, source, size[path])
                    whole -= cost_of_adding(cells, sink, size[path])
                    add_bytes(cells, source, size[path])
                    if whole > saved:
                        moved, saved = size[path], whole
                if saved > best_saved:
                    best, best_moved, best_saved = other, moved, saved
            if best_moved:
                add_bytes(cells, source, -best_moved)
                add_bytes(cells, links[offsets[best] : offsets[best + 1]], best_moved)
                size[path] -= best_moved
                size[best] += best_moved
