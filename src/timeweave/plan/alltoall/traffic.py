"""What the chosen paths ask of each resource, and the epochs and chunks that follow from it."""

from __future__ import annotations

from dataclasses import dataclass
from functools import cached_property
from math import ceil

import numpy as np

from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.legs import Legs, cut_into_legs
from timeweave.plan.alltoall.network import Paths
from timeweave.plan.alltoall.paths import link_bytes
from timeweave.plan.alltoall.router import busy_time
from timeweave.plan.build import ROUTES_AT_ONCE

ROUTES_PER_EPOCH = 12  # on the busiest port, on average; the rest of its limit is for splits
BUFFER_USE = 0.6  # of the busiest relay, on average, if no chunk waited
EPOCHS_PER_RELAY = 8
LATENCY_GAPS = 3e-3  # the share of the time that may go to gaps between epochs


@dataclass(frozen=True, eq=False)
class Traffic:
    workload: Workload
    paths: Paths

    @cached_property
    def legs(self) -> Legs:
        return cut_into_legs(self.workload.topology, self.paths)

    @cached_property
    def depth(self) -> np.ndarray:
        """How many legs each path has."""
        return np.diff(self.legs.offsets)

    @cached_property
    def link_load(self) -> np.ndarray:
        return link_bytes(self.paths, len(self.workload.rate))

    @cached_property
    def time_s(self) -> float:
        """How long the busiest link is busy."""
        return float(busy_time(self.link_load, self.workload.rate).max())

    @cached_property
    def _relay_routes(self) -> np.ndarray:
        """The route of every leg that ends at a relay."""
        return np.delete(self.legs.route, self.legs.offsets[1:] - 1)

    @cached_property
    def relay_latency_s(self) -> float:
        return float(self.legs.route_latency_ps[self._relay_routes].max(initial=0)) / PS_PER_S

    @cached_property
    def last_latency_s(self) -> float:
        """About how long the last bytes are in flight."""
        return float(self.legs.route_latency_ps.max()) / PS_PER_S

    @cached_property
    def smallest_buffer(self) -> np.ndarray:
        """Among each path's relays."""
        legs = self.legs
        holds = self.workload.topology.relay_buffer[legs.route_source[legs.route]]
        holds[legs.offsets[:-1]] = np.iinfo(np.int64).max
        return np.minimum.reduceat(holds, legs.offsets[:-1])

    def room(self, epochs: int) -> np.ndarray:
        """Bytes that fill one epoch of each link, if the schedule takes no longer than it must."""
        return np.where(self.workload.rate > 0, self.workload.rate, np.inf) * self.time_s / epochs

    def lag(self, epochs: int) -> int:
        """Epochs from one leg to the next: with 2, an epoch hides the latency instead of a gap."""
        gaps = self.relay_latency_s * epochs / self.time_s
        depth = int(self.depth.max())
        return 2 if gaps > LATENCY_GAPS and epochs >= 4 * depth else 1

    @cached_property
    def fewest_epochs(self) -> int:
        """Enough for the ports' limit on routes, for the longest path and for the buffers."""
        legs = self.legs
        switched = np.diff(legs.route_offsets) > 1
        ports = legs.route_links[[legs.route_offsets[:-1], legs.route_offsets[1:] - 1]]
        ports = ports[:, switched].ravel()
        # A route that many paths share is open in more than one epoch.
        turns = np.tile(np.sqrt(np.bincount(legs.route)[switched]), 2)
        crowded = np.bincount(ports) > ROUTES_AT_ONCE
        epochs = ceil(np.bincount(ports, turns)[crowded].max(initial=1) / ROUTES_PER_EPOCH)
        return self._to_fit_buffers(max(epochs, int(self.depth.max())))

    @cached_property
    def usual_epochs(self) -> int:
        """Also enough that filling the pipe through relays takes a small part of them."""
        useful = self.time_s / max(self.relay_latency_s, 1e-12)  # a shorter epoch only adds a gap
        pipe = int(min(EPOCHS_PER_RELAY * (self.depth.max() - 1), useful))
        return self._roundest(self._to_fit_buffers(max(self.fewest_epochs, pipe)))

    @cached_property
    def _refills(self) -> float:
        """How many times over the bytes that pass the busiest relay would fill it."""
        buffer = np.maximum(self.workload.topology.relay_buffer, 1)
        sizes = np.repeat(self.paths.size, self.depth - 1)
        passing = np.bincount(self.legs.route_target[self._relay_routes], sizes, len(buffer))
        return float((passing / buffer).max())

    def buffer_use(self, epochs: int) -> float:
        """The busiest relay's mean fill, as it holds a chunk for at least `lag + 1` epochs."""
        return self._refills * (self.lag(epochs) + 1) / epochs

    def _to_fit_buffers(self, epochs: int) -> int:
        for _ in range(2 if self._refills > 1 else 0):
            epochs = max(epochs, ceil(self._refills * (self.lag(epochs) + 1) / BUFFER_USE))
        return epochs

    def _roundest(self, least: int) -> int:
        """About that many epochs, chosen so that whole chunks of the usual size fill them best."""
        sample = self.paths.size[:: len(self.paths.size) // 1000 + 1]
        usual = np.median(sample)
        if least == 1 or np.mean(sample == usual) < 0.9:
            return least
        candidates = np.unique(np.linspace(least, least * 1.3, 64).astype(int))
        chunks = self.link_load[:, None] / usual / candidates
        needed = np.ceil(chunks * 0.995) * usual / self.room(1)[:, None] * candidates
        best = np.flatnonzero(needed.max(axis=0) < 1.005)
        return int(candidates[best[0]]) if len(best) else least

    def pieces(self, epochs: int, grain: int) -> np.ndarray:
        """The fewest chunks for each path such that `grain` fit in a cell, and 4 in a buffer."""
        paths = self.paths
        largest = np.minimum.reduceat(self.room(epochs)[paths.links], paths.offsets[:-1])
        pieces = np.minimum(np.ceil(paths.size / largest * (grain - 1e-9)), epochs)
        pieces = np.maximum(pieces, np.ceil(paths.size / np.maximum(self.smallest_buffer // 4, 1)))
        return np.clip(pieces.astype(np.int64), 1, paths.size)
