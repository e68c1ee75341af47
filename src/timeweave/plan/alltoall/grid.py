"""Expand time: pack the chunks into epochs so that no link is fuller in one than in another."""

from __future__ import annotations

import numpy as np

from timeweave.errors import InputError
from timeweave.model.limits import MAX_SENDS
from timeweave.plan.alltoall.evenness import even_out
from timeweave.plan.alltoall.moves import Chunks, improve, place_all, room_for_splits
from timeweave.plan.alltoall.packing import ADVICE, Packing, refuse_beyond_limit
from timeweave.plan.alltoall.places import BUFFER_FULL, Grid, new_workspace
from timeweave.plan.alltoall.pressure import CACHED_ITEMS, Cells, cells_at
from timeweave.plan.alltoall.traffic import Traffic
from timeweave.plan.build import ROUTES_AT_ONCE, split_evenly
from timeweave.plan.options import Options
from timeweave.plan.ragged import offsets_of

TOLERANCE, RELAYED_TOLERANCE = 8e-4, 2e-3  # over the static time
WINDOW, RELAYED_WINDOW = 32, 128  # few chunks suit the first and last epochs of a pipeline
MOST_VISITS = 6e6  # after this much work, a gap of 3 tolerances will do; after 4 times it, any
MOST_CELLS = 60_000_000
MOST_PASSES = 60
MESSAGE_SHARE = 0.005  # of a host's time, on average, may go to the messages that splits add


class Packer:
    """`visits` counts the cells that it has worked on: a measure of time that is reproducible."""

    def __init__(self, traffic: Traffic, epochs: int, options: Options, grain: int = 1) -> None:
        workload = traffic.workload
        links, hosts = len(workload.rate), len(workload.in_job)
        if (links + hosts) * epochs > MOST_CELLS:
            raise InputError(f"{epochs:,} epochs are too many for {links:,} links: {ADVICE}")
        self.traffic, self.options, self.visits = traffic, options, 0.0
        self.chunks = _first_chunks(traffic, traffic.pieces(epochs, grain), options.chunks)
        self.tolerance = RELAYED_TOLERANCE if traffic.depth.max() > 1 else TOLERANCE
        self.grid = _empty_grid(traffic, epochs, len(self.chunks.epoch), options.expired())
        buffer = np.maximum(workload.topology.relay_buffer, 1)
        room = np.concatenate([traffic.room(epochs), buffer - buffer // 10**11])  # for rounding
        self.per_byte, self.fill = np.repeat(1 / room, epochs), np.zeros(len(room) * epochs)
        path_links = np.diff(traffic.paths.offsets)
        self._work = new_workspace(traffic.legs, self.grid)
        self._cells_per_chunk = path_links.mean() + 2 * (traffic.depth.mean() - 1)
        self._splits_left = (MAX_SENDS - len(self.chunks.epoch)) // int(traffic.depth.max())
        if workload.message_cost_s > 0:
            messages = MESSAGE_SHARE * traffic.time_s / workload.message_cost_s
            affordable = messages * len(workload.hosts) / traffic.depth.mean()
            self._splits_left = int(min(self._splits_left, affordable))

    def pack(self) -> Packing | None:
        """The best packing that it finds, or None if the buffers need more epochs."""
        self._place()
        tolerance, most_visits = self.tolerance, max(MOST_VISITS, 2 * self.visits)
        links, best, best_score = self.grid.link_count, None, np.inf
        # Blunt sweeps move many chunks for small gains, which would undo `even_out`.
        stalled, sharpness = 0, np.inf if self.traffic.workload.varying else 4.0
        for number in range(MOST_PASSES):
            by_epoch = self.fill.reshape(-1, self.grid.epochs)
            peak, buffer_peak = by_epoch[:links].max(axis=0).mean(), by_epoch[links:].max(axis=1)
            score = peak + 0.05 * (self.grid.open_routes.max() > ROUTES_AT_ONCE)
            excess = max(peak - 1, tolerance)
            gained = (best_score - score) / excess if best else number < 8
            if buffer_peak.max() <= BUFFER_FULL and score < best_score:
                best, best_score = self._snapshot(peak, buffer_peak), score
            stalled = 0 if gained > 0.03 else stalled + 1
            tired = self.visits > most_visits * (1 if excess < 3 * tolerance else 4)
            tired |= self.options.expired()
            if best_score <= 1 + tolerance or stalled > 5 or (tired and (best or number > 3)):
                break
            self.options.progress("packing epochs", min(1.0, np.log(excess) / np.log(tolerance)))
            sharpness = min(3 * sharpness, 6 / excess)
            shift = self._uneven_epochs(sharpness) if number > 3 else 0
            by_epoch[:links] -= shift
            cells = cells_at(self.fill, self.per_byte, sharpness, 1 + excess)
            self._sweep(cells, 1 + excess / 3, number > 0, number)
            by_epoch[:links] += shift
        return best

    def _place(self) -> None:
        """Deepest and largest first. A quiet link counts as fuller, so that it is even too."""
        traffic, chunks, grid = self.traffic, self.chunks, self.grid
        use = np.maximum(traffic.link_load / traffic.room(1), 1e-3)
        boost = np.ones(len(self.fill))
        boost[: grid.link_count * grid.epochs] = np.repeat(use**-0.5, grid.epochs)
        count, run = len(chunks.size), 1 + len(chunks.size) // CACHED_ITEMS * 4
        runs = np.random.default_rng(0).permutation(-(-count // run))
        order = runs[:, None] * run + np.arange(run)
        order = order[order < count]
        rank = 64 * np.minimum(traffic.depth[chunks.path], 500) + np.log2(chunks.size)
        order = order[np.argsort(-rank.astype(np.int16)[order], kind="stable")]
        cells = cells_at(self.fill, self.per_byte * boost, 4.0, 1.0)
        place_all(traffic.legs, grid, cells, chunks, order, self._work)
        self.fill /= boost
        if traffic.workload.varying and grid.epochs > 1 and not self.options.expired():
            even_out(traffic.legs, grid, chunks, self.fill, self.per_byte)
        self.visits += len(order) * self._cells_per_chunk

    def _uneven_epochs(self, sharpness: float) -> np.ndarray | float:
        """How much longer than the mean each epoch is, by the soft maximum of its links' fills.

        Judging each epoch against its own length lets those that fill and drain the pipe shrink.
        """
        if self.traffic.depth.max() == 1:
            return 0.0
        fill = self.fill.reshape(-1, self.grid.epochs)[: self.grid.link_count]
        most = fill.max(axis=0)
        length = most + np.log(np.exp(sharpness * (fill - most)).sum(axis=0)) / sharpness
        return length - length.mean()

    def _sweep(self, cells: Cells, crowded: float, splitting: bool, seed: int) -> None:
        """Offer a better place to every chunk in a crowded cell, and adopt those split off."""
        old, depth = self.chunks, self.traffic.depth
        room = splitting * min(len(old.size), self._splits_left)
        splits = room_for_splits(room, int(room * depth.mean() + depth.max()))
        offers = improve(
            self.traffic.legs, self.grid, cells, old, crowded, seed, splits, self._work
        )
        self.visits += offers * self._cells_per_chunk * (1 + splitting) + len(old.size)
        if count := splits.used[0]:
            self._splits_left -= count
            parent = splits.parent[:count]
            path = np.concatenate([old.path, old.path[parent]])
            old.twin[parent] = len(old.path) + np.arange(count)
            self.chunks = Chunks(
                path=path,
                size=np.concatenate([old.size, splits.size[:count]]),
                twin=np.concatenate([old.twin, parent]),
                quota=np.concatenate([old.quota, splits.quota[:count]]),
                offsets=offsets_of(depth[path]),
                epoch=np.concatenate([old.epoch, splits.epoch[: splits.used[1]]]),
            )

    def _snapshot(self, peak: float, buffer_peak: np.ndarray) -> Packing:
        chunks, live = self.chunks, np.flatnonzero(self.chunks.size)
        places = chunks.offsets, chunks.epoch
        packing = Packing(self.grid.epochs, chunks.path, chunks.size, *places, peak, buffer_peak)
        return packing.taking(live, chunks.size[live])


def _empty_grid(traffic: Traffic, epochs: int, sends: int, hurried: bool) -> Grid:
    links, hosts = len(traffic.workload.rate), len(traffic.workload.in_job)
    routes = len(traffic.legs.route_source)
    # Where hardly any two sends share a route, a large table of routes would tell nothing.
    counted = routes * epochs <= (MOST_CELLS if sends > 1.1 * routes else MOST_CELLS // 100)
    window = RELAYED_WINDOW if traffic.depth.max() > 1 else WINDOW
    return Grid(
        epochs=epochs,
        lag=traffic.lag(epochs),
        link_count=links,
        open_routes=np.zeros((links + hosts) * epochs, np.int32),
        route_chunks=np.zeros(routes * epochs * counted, np.int32),
        window=window // 4 if hurried else window,
    )


def _first_chunks(traffic: Traffic, pieces: np.ndarray, per_pair: int | None) -> Chunks:
    paths = traffic.paths
    pair = np.cumsum(np.diff(paths.pair, prepend=paths.pair[0]) != 0)
    if per_pair is not None:
        spare, wanted = per_pair - np.bincount(pair), np.bincount(pair, pieces - 1).astype(int)
        pieces = 1 + (pieces - 1) * np.minimum(spare, wanted)[pair] // np.maximum(wanted, 1)[pair]
        if (paths.size > pieces * traffic.smallest_buffer.astype(float)).any():
            raise InputError(f"with {per_pair} chunks a pair, a chunk overflows a relay's buffer")
    refuse_beyond_limit((pieces * traffic.depth).sum(dtype=float))
    path, _, size = split_evenly(paths.size, pieces)
    quota = np.full(len(path), 2**62)
    if per_pair is not None:
        _, _, quota = split_evenly(np.full(pair[-1] + 1, per_pair), np.bincount(pair[path]))
    twin = np.arange(len(path)) + (np.diff(path, append=-1) == 0)
    offsets = offsets_of(traffic.depth[path])
    return Chunks(path, size, twin, quota, offsets, np.zeros(offsets[-1], np.int32))
