"""Expand time: choose the number of epochs and the chunks, and pack the chunks into the epochs."""

from __future__ import annotations

import os
from dataclasses import dataclass
from math import ceil
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.flow import busy_time
from timeweave.plan.alltoall.legs import Legs
from timeweave.plan.alltoall.network import offsets_of, take_rows
from timeweave.plan.alltoall.paths import Paths, link_bytes
from timeweave.plan.alltoall.placing import ROUTES_AT_ONCE, Chunks, Grid, improve, place_all
from timeweave.plan.alltoall.pressure import cells_at
from timeweave.plan.build import split_evenly
from timeweave.plan.options import Options

DEBUG = os.environ.get("A2A_DEBUG")
ROUTES_PER_EPOCH = 11.5  # on the busiest port, on average; the rest of its limit is for splits
BUFFER_USE = 0.6  # of the busiest relay, on average, if no chunk waited
EPOCHS_PER_RELAY = 8
LATENCY_GAPS = 2e-3  # the share of the time that may go to gaps between epochs
MOST_SENDS = 40_000_000
MOST_CELLS = 60_000_000
MOST_PASSES = 60


class Packing(NamedTuple):
    """Chunks, and an epoch for each of their legs."""

    epochs: int
    path: np.ndarray
    size: np.ndarray
    offsets: np.ndarray
    epoch: np.ndarray


@dataclass(frozen=True, eq=False)
class Traffic:
    """The chosen paths, and what they ask of each resource."""

    workload: Workload
    paths: Paths
    legs: Legs
    link_load: np.ndarray
    relay_load: np.ndarray
    time_s: float  # of the busiest link
    depth: np.ndarray  # legs of each path
    relay_latency_s: float  # of the longest leg that ends at a relay

    @staticmethod
    def of(workload: Workload, paths: Paths, legs: Legs) -> Traffic:
        link_load, depth = link_bytes(paths, len(workload.rate)), np.diff(legs.offsets)
        onward = np.ones(len(legs.route), bool)
        onward[legs.offsets[1:] - 1] = False
        routes, sizes = legs.route[onward], np.repeat(paths.size, depth - 1)
        return Traffic(
            workload,
            paths,
            legs,
            link_load,
            relay_load=np.bincount(legs.route_target[routes], sizes, len(workload.in_job)),
            time_s=float(busy_time(link_load, workload.rate).max()),
            depth=depth,
            relay_latency_s=legs.route_latency_ps[routes].max(initial=0) / PS_PER_S,
        )

    def lag(self, epochs: int) -> int:
        """Epochs from one leg to the next: 2 lets an epoch hide the latency, instead of a gap."""
        gaps = self.relay_latency_s * epochs / self.time_s
        return 2 if gaps > LATENCY_GAPS and epochs >= 4 * self.depth.max() else 1

    def epochs_needed(self) -> int:
        """Enough to respect the ports' limit on routes, to fit the buffers and to fill the pipe."""
        legs = self.legs
        switched = np.diff(legs.route_offsets) > 1
        ports = legs.route_links[[legs.route_offsets[:-1], legs.route_offsets[1:] - 1]]
        routes = np.bincount(ports[:, switched].ravel()).max(initial=1)
        epochs = 1 if routes <= ROUTES_AT_ONCE else ceil(routes / ROUTES_PER_EPOCH)
        if self.depth.max() == 1:
            return epochs
        refills = (self.relay_load / np.maximum(self.workload.topology.relay_buffer, 1)).max()
        for _ in range(2):
            lag = self.lag(epochs)
            pipe = EPOCHS_PER_RELAY * (self.depth.max() - 1)
            epochs = max(epochs, pipe, ceil(refills * (lag + 1) / BUFFER_USE))
        return int(epochs)


def pack(
    traffic: Traffic, epochs: int, options: Options, tolerance: float, effort: float
) -> Packing | None:
    """Fill the epochs evenly, or return None if the relays' buffers need more of them.

    Stops within `tolerance` of the static time, or after about `effort` table entries.
    """
    workload, legs = traffic.workload, traffic.legs
    links, hosts = len(workload.rate), len(workload.in_job)
    if (links + hosts) * epochs > MOST_CELLS:
        raise InputError(f"{epochs} epochs are too many for {links} links: {_ADVICE}")
    room = np.where(workload.rate > 0, workload.rate, np.inf) * traffic.time_s / epochs
    buffer = np.maximum(workload.topology.relay_buffer, 1).astype(float)
    chunks = _first_chunks(traffic, room, epochs, options)
    count = int(chunks.count[0])
    crossings = np.diff(traffic.paths.offsets) + 2 * (traffic.depth - 1)
    window = int(np.clip(effort / 8 / crossings[chunks.path[:count]].sum(), 12, 48))
    open_routes = np.zeros((links + hosts) * epochs, np.int32)
    grid = Grid(epochs, traffic.lag(epochs), links, window, 1 + 1e-12, open_routes)

    # At first a quiet link counts as fuller than it is, so that its load is spread over time too.
    use = np.maximum(traffic.link_load / room / epochs, 1e-3)
    per_byte = np.repeat(1 / np.concatenate([room, buffer]), epochs)
    boost = np.repeat(np.concatenate([use**-0.5, np.ones(hosts)]), epochs)
    fill = np.zeros(len(per_byte))
    shuffled = np.random.default_rng(0).permutation(count)
    rank = np.log2(chunks.size[shuffled]).astype(np.int16) + 64 * np.minimum(
        traffic.depth[chunks.path[shuffled]], 500
    ).astype(np.int16)
    order = shuffled[np.argsort(-rank, kind="stable")]
    place_all(legs, grid, cells_at(fill, per_byte * boost, 4.0, 1.0), chunks, order)
    fill /= boost

    best, best_peak, stalled, splitting, sharpness = None, np.inf, 0, False, 4.0
    entries_per_offer = window * crossings.mean() + 300
    for number in range(MOST_PASSES + 1):
        by_epoch = fill.reshape(-1, epochs)
        peak = by_epoch[:links].max(axis=0).mean()
        fits = by_epoch[links:].max() <= grid.buffer_full
        score = peak + (open_routes.max() > ROUTES_AT_ONCE) * 0.02
        if DEBUG:
            print(f"  pass {number} E {epochs} lag {grid.lag} peak {peak:.5f} max {by_epoch[:links].max():.3f} buf {by_epoch[links:].max():.3f} fan {open_routes.max()} chunks {chunks.count[0]} sharp {sharpness:.0f} split {splitting} effort {effort:.2g}")
        gained = (best_peak - score) / max(peak - 1, tolerance)
        stalled = 0 if gained > 0.03 else stalled + 1
        splitting |= gained < 0.2
        if fits and score < best_peak:
            best, best_peak = _snapshot(chunks, epochs), score
        tired = effort <= 0 or options.expired()
        if best_peak <= 1 + tolerance or stalled > 6 or (tired and (best or number > 3)):
            break
        options.progress("packing epochs", number / MOST_PASSES)
        excess = max(peak - 1, tolerance)
        sharpness = min(2.5 * sharpness, 8 / excess)
        cells = cells_at(fill, per_byte, sharpness, 1 + excess)
        crowded = 1 + min(excess / 4, tolerance)
        split_cost = 0.02 if splitting else np.inf
        offers = improve(legs, grid, cells, chunks, crowded, split_cost, number)
        effort -= offers * entries_per_offer * (1 + splitting) + 100 * chunks.count[0]
    return best


_ADVICE = "ask for fewer chunks or epochs, or give the relays larger buffers"


def _first_chunks(traffic: Traffic, room: np.ndarray, epochs: int, options: Options) -> Chunks:
    """Cut each path's bytes only as far as it takes to fit a cell and a share of a buffer."""
    workload, paths, legs = traffic.workload, traffic.paths, traffic.legs
    largest = np.minimum.reduceat(room[paths.links], paths.offsets[:-1])
    pieces = np.minimum(np.ceil(paths.size / largest * (1 - 1e-9)), epochs)
    holds = workload.topology.relay_buffer[legs.route_source[legs.route]]
    holds[legs.offsets[:-1]] = np.iinfo(np.int64).max
    holds = np.minimum.reduceat(holds, legs.offsets[:-1])
    pieces = np.maximum(pieces, np.ceil(paths.size / np.maximum(holds // 4, 1)))
    pieces = np.clip(pieces, 1, paths.size)

    pair = np.cumsum(np.diff(paths.pair, prepend=paths.pair[0]) != 0)
    splits_left = np.full(pair[-1] + 1, MOST_SENDS)
    if options.chunks is not None:
        spare, wanted = options.chunks - np.bincount(pair), np.bincount(pair, pieces - 1)
        pieces = 1 + np.floor((pieces - 1) * np.minimum(1, spare / np.maximum(wanted, 1))[pair])
        splits_left = options.chunks - np.bincount(pair, pieces).astype(np.int64)
    if (sends := (pieces * traffic.depth).sum()) > MOST_SENDS:
        raise InputError(f"the schedule would have {sends:.3g} sends: {_ADVICE}")
    path, _, size = split_evenly(paths.size, pieces.astype(np.int64))

    spare_count = 0 if epochs == 1 else min(len(path), 500_000) + 20_000
    if workload.message_cost_s > 0:
        affordable = 0.004 * traffic.time_s / workload.message_cost_s * len(workload.hosts)
        spare_count = int(min(spare_count, affordable))
    offsets = offsets_of(traffic.depth[path])
    return Chunks(
        count=np.array([len(path)]),
        path=np.pad(path, (0, spare_count)),
        size=np.pad(size, (0, spare_count)),
        twin=np.pad(
            np.where(np.diff(path, append=-1) == 0, np.arange(1, len(path) + 1), -1),
            (0, spare_count),
        ),
        offsets=np.pad(offsets, (0, spare_count)),
        epoch=np.zeros(offsets[-1] + ceil(spare_count * offsets[-1] / len(path)), np.int32),
        splits_left=splits_left,
        path_pair=pair,
    )


def _snapshot(chunks: Chunks, epochs: int) -> Packing:
    live = np.flatnonzero(chunks.size)
    offsets, epoch = take_rows(chunks.offsets, chunks.epoch, live)
    return Packing(epochs, chunks.path[live], chunks.size[live], offsets, epoch)
