"""Expand time: pack the chunks into epochs so that no link is much fuller in one than in another."""

from __future__ import annotations

import os
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.limits import MAX_SENDS
from timeweave.plan.alltoall.moves import Chunks, Splits, improve, place_all
from timeweave.plan.alltoall.network import offsets_of, take_rows
from timeweave.plan.alltoall.places import (
    BUFFER_FULL,
    ROUTES_AT_ONCE,
    Grid,
    Workspace,
    new_workspace,
)
from timeweave.plan.alltoall.pressure import Cells, cells_at
from timeweave.plan.alltoall.router import THREADS
from timeweave.plan.alltoall.traffic import Traffic
from timeweave.plan.build import split_evenly
from timeweave.plan.options import Options

DEBUG = os.environ.get("A2A_DEBUG")
WINDOW = 24
MOST_CELLS = 60_000_000
MOST_PASSES = 60
MESSAGE_SHARE = 0.005  # of a host's time, on average, may go to the messages that splits add
ADVICE = "ask for fewer chunks or epochs, or give the relays larger buffers"


class Packing(NamedTuple):
    """Chunks, and an epoch for each of their legs."""

    epochs: int
    path: np.ndarray
    size: np.ndarray
    offsets: np.ndarray
    epoch: np.ndarray
    peak: float  # the mean over epochs of the fullest link's fill
    buffer_peak: np.ndarray  # each host's fullest epoch


class Packer:
    """`visits` counts the cells that it has worked on: a measure of time that is reproducible."""

    def __init__(self, traffic: Traffic, epochs: int, options: Options) -> None:
        workload = traffic.workload
        links, hosts = len(workload.rate), len(workload.in_job)
        if (links + hosts) * epochs > MOST_CELLS:
            raise InputError(f"{epochs:,} epochs are too many for {links:,} links: {ADVICE}")
        self.traffic, self.options, self.visits = traffic, options, 0.0
        self.chunks = _first_chunks(traffic, epochs, options.chunks)
        open_routes = np.zeros((links + hosts) * epochs, np.int32)
        self.grid = Grid(epochs, traffic.lag(epochs), links, open_routes, WINDOW, 0, epochs)
        room = np.concatenate([traffic.room(epochs), np.maximum(workload.topology.relay_buffer, 1)])
        self.per_byte, self.fill = np.repeat(1 / room, epochs), np.zeros(len(open_routes))
        path_links = np.diff(traffic.paths.offsets)
        self._longest = int(traffic.depth.max()), int(path_links.max())
        self._cells_per_chunk = path_links.mean() + 2 * (traffic.depth.mean() - 1)
        self._splits_left = (MAX_SENDS - len(self.chunks.epoch)) // self._longest[0]
        if workload.message_cost_s > 0:
            messages = MESSAGE_SHARE * traffic.time_s / workload.message_cost_s
            affordable = messages * len(workload.hosts) / traffic.depth.mean()
            self._splits_left = int(min(self._splits_left, affordable))

    def pack(self, tolerance: float, most_visits: float) -> Packing | None:
        """Stop within `tolerance` of the static time. None if the buffers need more epochs."""
        self._place()
        links, best, best_score = self.grid.link_count, None, np.inf
        stalled, splitting, sharpness = 0, False, 4.0
        for number in range(MOST_PASSES):
            by_epoch = self.fill.reshape(-1, self.grid.epochs)
            peak, buffer_peak = by_epoch[:links].max(axis=0).mean(), by_epoch[links:].max(axis=1)
            score = peak + 0.05 * (self.grid.open_routes.max() > ROUTES_AT_ONCE)
            if DEBUG:
                print(f"  pass {number} E {self.grid.epochs} lag {self.grid.lag} peak {peak:.5f} max {by_epoch[:links].max():.3f} buf {by_epoch[links:].max():.3f} fan {self.grid.open_routes.max()} chunks {len(self.chunks.size)} sharp {sharpness:.0f} split {splitting} visits {self.visits:.2g}")
            excess = max(peak - 1, tolerance)
            gained = (best_score - score) / excess if best else number < 8
            if buffer_peak.max() <= BUFFER_FULL and score < best_score:
                best, best_score = self._snapshot(peak, buffer_peak), score
            stalled = 0 if gained > 0.03 else stalled + 1
            tired = self.visits > most_visits or self.options.expired()
            if best_score <= 1 + tolerance or stalled > 5 or (tired and (best or number > 3)):
                break
            self.options.progress("packing epochs", min(1.0, np.log(excess) / np.log(tolerance)))
            splitting = number > 0
            sharpness = min(3 * sharpness, 8 / excess)
            cells = cells_at(self.fill, self.per_byte, sharpness, 1 + excess)
            self._sweep(cells, 1 + excess / 3, splitting, number)
        return best

    def _place(self) -> None:
        """Deepest and largest first. A quiet link counts as fuller, so that it is even too."""
        traffic, chunks, grid = self.traffic, self.chunks, self.grid
        use = np.maximum(traffic.link_load / traffic.room(1), 1e-3)
        boost = np.ones(len(self.fill))
        boost[: grid.link_count * grid.epochs] = np.repeat(use**-0.5, grid.epochs)
        order = np.random.default_rng(0).permutation(len(chunks.size))
        rank = 64 * np.minimum(traffic.depth[chunks.path], 500) + np.log2(chunks.size)
        order = order[np.argsort(-rank.astype(np.int16)[order], kind="stable")]
        cells = cells_at(self.fill, self.per_byte * boost, 4.0, 1.0)
        place_all(traffic.legs, grid, cells, chunks, order, self._workspace())
        self.fill /= boost
        self.visits += len(order) * self._cells_per_chunk

    def _sweep(self, cells: Cells, crowded: float, splitting: bool, seed: int) -> None:
        """Offer every chunk a better place once, with a thread for each band of epochs.

        Bands share no cell, so the result does not depend on the threads' timing. Chunks that
        straddle two bands get their turn with the bands shifted, or else on one thread at the end.
        """
        chunks, epochs = self.chunks, self.grid.epochs
        width = max(-(-epochs // THREADS), WINDOW // 2 + self._longest[0] * self.grid.lag)
        waiting, splits = chunks.size > 0, []
        layouts = [np.arange((seed * 0.382 + half) % 1 * width, epochs, width) for half in (0, 0.5)]
        if epochs < 2 * width or len(chunks.epoch) < 50_000:
            layouts = []
        for cuts in (*layouts, ()):
            edges = np.unique(np.array([0, *cuts, epochs], int))
            band_at = np.repeat(np.arange(len(edges) - 1, dtype=np.int8), np.diff(edges))
            begins, ends = chunks.epoch[chunks.offsets[:-1]], chunks.epoch[chunks.offsets[1:] - 1]
            band_of = np.where(band_at[begins] == band_at[ends], band_at[begins], np.int8(-1))
            total, jobs = max(1, np.count_nonzero(waiting)), []
            for band in range(len(edges) - 1):
                members = np.flatnonzero(waiting & (band_of == band))
                room = splitting * min(len(members), self._splits_left * len(members) // total)
                splits.append(self._room_for_splits(room))
                grid = self.grid._replace(first=int(edges[band]), end=int(edges[band + 1]))
                arguments = members, band_of, crowded, seed, splits[-1], self._workspace()
                jobs.append((self.traffic.legs, grid, cells, chunks, *arguments))
            with ThreadPoolExecutor(len(jobs)) as pool:
                offers = sum(pool.map(lambda job: improve(*job), jobs))
            self.visits += offers * self._cells_per_chunk * (1 + splitting) + total
            self._splits_left -= sum(int(room.used[0]) for room in splits[-len(jobs) :])
            waiting &= band_of < 0
            if not waiting.any():
                break
        self._adopt(splits)

    def _room_for_splits(self, count: int) -> Splits:
        return Splits(
            np.zeros(2, np.int64),
            *np.empty((3, count), np.int64),
            np.empty(int(count * self.traffic.depth.mean()) + self._longest[0], np.int32),
        )

    def _adopt(self, splits: list[Splits]) -> None:
        old = self.chunks
        parent = np.concatenate([room.parent[: room.used[0]] for room in splits])
        if len(parent):
            path = np.concatenate([old.path, old.path[parent]])
            old.twin[parent] = len(old.path) + np.arange(len(parent))
            self.chunks = Chunks(
                path=path,
                size=np.concatenate([old.size, *(room.size[: room.used[0]] for room in splits)]),
                twin=np.concatenate([old.twin, parent]),
                quota=np.concatenate([old.quota, *(room.quota[: room.used[0]] for room in splits)]),
                offsets=offsets_of(self.traffic.depth[path]),
                epoch=np.concatenate([old.epoch, *(room.epoch[: room.used[1]] for room in splits)]),
            )

    def _workspace(self) -> Workspace:
        return new_workspace(self.grid, *self._longest)

    def _snapshot(self, peak: float, buffer_peak: np.ndarray) -> Packing:
        chunks, live = self.chunks, np.flatnonzero(self.chunks.size)
        places = take_rows(chunks.offsets, chunks.epoch, live)
        path, size = chunks.path[live], chunks.size[live]
        return Packing(self.grid.epochs, path, size, *places, peak, buffer_peak)


def _first_chunks(traffic: Traffic, epochs: int, per_pair: int | None) -> Chunks:
    paths, pieces = traffic.paths, traffic.pieces(epochs)
    pair = np.cumsum(np.diff(paths.pair, prepend=paths.pair[0]) != 0)
    if per_pair is not None:
        spare, wanted = per_pair - np.bincount(pair), np.bincount(pair, pieces - 1).astype(int)
        pieces = 1 + (pieces - 1) * np.minimum(spare, wanted)[pair] // np.maximum(wanted, 1)[pair]
    if (sends := (pieces * traffic.depth).sum(dtype=float)) > MAX_SENDS:
        raise InputError(f"the schedule would have {sends:,.0f} sends: {ADVICE}")
    path, _, size = split_evenly(paths.size, pieces)
    quota = np.full(len(path), 2**62)
    if per_pair is not None:
        _, _, quota = split_evenly(np.full(pair[-1] + 1, per_pair), np.bincount(pair[path]))
    twin = np.arange(len(path)) + (np.diff(path, append=-1) == 0)
    offsets = offsets_of(traffic.depth[path])
    return Chunks(path, size, twin, quota, offsets, np.zeros(offsets[-1], np.int32))
