"""Chunks and sends before they are a `Schedule`: turned round, and put on a real clock."""

from __future__ import annotations

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from timeweave.errors import InputError
from timeweave.model.limits import MAX_TIME_PS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.plan.build import GOLDEN, drop_unused_routes, split_evenly
from timeweave.plan.gather.network import Network
from timeweave.plan.ragged import pack_rows

MANY_CHUNKS = 2**15  # only a small buffer or the caller forces more, and they get less search


@dataclass(frozen=True, eq=False)
class Chunks:
    """In the order that they leave their origins."""

    origin: np.ndarray
    offset: np.ndarray
    size: np.ndarray

    @classmethod
    def cut(cls, shard: np.ndarray, pieces: np.ndarray | int) -> Chunks:
        """Every shard advances at the same pace, and neighbours in the order are far apart."""
        origin, offset, size = split_evenly(shard, pieces)
        phase = origin * GOLDEN % 1
        order = np.argsort((offset + phase * size) / shard[origin], kind="stable")
        return cls(origin[order], offset[order], size[order])


@dataclass(frozen=True, eq=False)
class Routes:
    """Each route's links are in the order that bytes really take them."""

    network: Network
    links: list[tuple[int, ...]]

    @cached_property
    def source(self) -> np.ndarray:
        return self.network.tail[[route[-self.network.backward] for route in self.links]]

    @cached_property
    def target(self) -> np.ndarray:
        return self.network.head[[route[self.network.backward - 1] for route in self.links]]

    @cached_property
    def uses(self) -> sparse.csr_array:
        """Routes by links, with a one where the route takes the link."""
        offsets, links = pack_rows(self.links)
        shape = (len(self.links), len(self.network.rate))
        return sparse.csr_array((np.ones(len(links), np.int64), links, offsets), shape)

    @cached_property
    def latency_ps(self) -> np.ndarray:
        return self.uses @ self.network.workload.topology.latency_ps

    def least(self, by_link: np.ndarray) -> np.ndarray:
        """The smallest value along each route."""
        return np.minimum.reduceat(by_link[self.uses.indices], self.uses.indptr[:-1])


@dataclass(frozen=True, eq=False)
class Draft:
    """Sends over `[start, end)`, in picoseconds or in epochs."""

    routes: Routes
    chunks: Chunks
    chunk: np.ndarray
    route: np.ndarray
    start: np.ndarray
    end: np.ndarray
    method: str

    @cached_property
    def finish_ps(self) -> int:
        return int((self.end + self.routes.latency_ps[self.route]).max())

    def forwards(self, latency: np.ndarray | int) -> Draft:
        """In real order. A reduce-scatter's send leaves when the all-gather's would arrive."""
        if not self.routes.network.backward:
            return self
        arrival = self.end + latency
        start = arrival.max() - arrival
        return replace(self, start=start, end=start + (self.end - self.start))

    def off_the_grid(self, epoch_ps: int, gaps: bool) -> Draft:
        """From epochs to picoseconds, perhaps with a gap after each for its chunks to arrive.

        With gaps, and no send that spans two epochs, each lasts only as long as its fullest link
        needs. An epoch opens with time for each host to start its messages one after another.
        """
        network, epochs = self.routes.network, int(self.end.max())
        body_ps = np.full(epochs, epoch_ps)
        if gaps and (self.end - self.start).max() == 1:
            shape = (epochs, len(self.routes.links))
            size = self.chunks.size[self.chunk].astype(float)
            load = (
                sparse.csr_array((size, (self.start, self.route)), shape) @ self.routes.uses
            ).tocoo()
            needed_s = np.zeros(epochs)
            np.maximum.at(needed_s, load.row, load.data / network.rate[load.col])
            if needed_s.sum() * PS_PER_S > MAX_TIME_PS:
                raise InputError(
                    f"it would run for {needed_s.sum():.3g} s, too long for a schedule"
                )
            body_ps = np.ceil(needed_s * PS_PER_S).astype(np.int64)

        opening_ps, delay_ps = np.zeros(epochs, np.int64), np.zeros_like(self.start)
        if network.message_cost_ps:
            sender = (self.routes.target if network.backward else self.routes.source)[self.route]
            turn = self.start * network.host_count + sender
            order = np.argsort(turn, kind="stable")
            place = np.arange(len(turn)) - np.searchsorted(turn[order], turn[order])
            delay_ps[order] = place * network.message_cost_ps
            np.maximum.at(opening_ps, self.start, delay_ps)
        gap_ps = gaps * int(self.routes.latency_ps.max())
        body_ps[self.start] = np.maximum(body_ps[self.start], network.message_cost_ps - gap_ps)
        next_ps = np.cumsum(opening_ps + body_ps + gap_ps)
        begin_ps = np.concatenate([[0], next_ps])
        return replace(
            self, start=begin_ps[self.start] + delay_ps, end=next_ps[self.end - 1] - gap_ps
        )

    def schedule(self, certificate: np.ndarray, epochs: int) -> Schedule:
        network, chunks = self.routes.network, self.chunks
        nobody = np.full(len(chunks.size), -1)
        offsets, links = pack_rows(self.routes.links)
        return drop_unused_routes(
            Schedule(
                workload=network.workload,
                chunk_origin=nobody if network.backward else chunks.origin,
                chunk_target=chunks.origin if network.backward else nobody,
                chunk_offset=chunks.offset,
                chunk_bytes=chunks.size,
                route_offsets=offsets,
                route_links=links,
                send_chunk=self.chunk,
                send_route=self.route,
                send_start_ps=self.start,
                send_end_ps=self.end,
                certificate=certificate,
                method=self.method,
                epochs=epochs,
            )
        )
