"""One host's part of a schedule.

Agents see a schedule as edges. An edge takes a chunk from one host that works on it to the next,
along a path: one route, or several joined at relays that only forward. In an all-to-all a chunk
has one edge, from origin to target. In the other collectives edges join the job's hosts.
"""

from __future__ import annotations

from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Collective

Path = tuple[int, ...]  # links

FRAME_TIME_S = 0.008  # how long a frame may occupy a typical slow link
MIN_FRAME_BYTES, MAX_FRAME_BYTES = 16 << 10, 4 << 20
USUAL_FRAME_BYTES, FRAMES_A_SEND = 1 << 20, 16  # larger ones only where a send has this many
TINY_FRAME_BYTES = 64  # the least that a small relay buffer can force
COLUMNS = 9


class Edge(NamedTuple):
    peer: int  # the other end, by its position in the job
    stream: int  # the position of the host whose shard this is; unused in an all-to-all
    chunk: int
    offset: int
    length: int
    stream_bytes: int
    gated: bool  # the receiver is short of buffer, so the sender waits for its credit
    phase: float  # spread evenly over [0, 1); staggers edges that start together
    path: Path
    legs: tuple[tuple[float, float], ...]  # when each route of the path starts and ends

    @property
    def start_s(self) -> float:
        return self.legs[0][0]

    @property
    def end_s(self) -> float:
        return self.legs[-1][1]


class EdgeTable(msgspec.Struct):
    rows: bytes  # int64, COLUMNS an edge
    links: bytes  # int32, the paths end to end
    intervals: bytes  # int64 picoseconds: the start and end of each leg of each edge

    def edges(self) -> list[Edge]:
        links = iter(np.frombuffer(self.links, np.int32).tolist())
        times_s = iter((np.frombuffer(self.intervals, np.int64) / PS_PER_S).tolist())
        intervals, edges = zip(times_s, times_s, strict=True), []
        for row in np.frombuffer(self.rows, np.int64).reshape(-1, COLUMNS).tolist():
            peer, stream, chunk, offset, length, total, gated, hops, leg_count = row
            phase = (chunk * 0x9E3779B1 + peer * 0x85EBCA6B) % 2**32 / 2**32
            path, legs = tuple(islice(links, hops)), tuple(islice(intervals, leg_count))
            edges.append(
                Edge(peer, stream, chunk, offset, length, total, bool(gated), phase, path, legs)
            )
        return edges


class Summary(msgspec.Struct):
    """What every host knows of the whole schedule."""

    version: str
    fallback: bool
    wiring: str
    collective: Collective
    hosts: list[str]
    ranks: list[int]
    size: int  # as the workload's; for a matrix, the mean of its rows
    from_matrix: bool
    frame_bytes: int
    finish_s: float
    busiest_s: float  # how long the busiest link is busy
    link_bytes: bytes  # float32: what each link carries
    link_edges: bytes  # float32: how many edges cross each link
    avoid_links: list[int]
    no_relay: list[int]


class _Packed(msgspec.Struct):
    summary: Summary
    sends: EdgeTable
    receives: EdgeTable
    relay_credit: dict[int, int]


class Slice:
    def __init__(self, data: bytes) -> None:
        try:
            packed = msgspec.msgpack.decode(data, type=_Packed)
        except msgspec.DecodeError as error:
            raise TimeweaveError(
                f"cannot read a slice ({error}): do the controllers run another release?"
            ) from error
        self.summary = packed.summary
        self.sends = sorted(packed.sends.edges(), key=lambda edge: edge.start_s)
        self.targets = {edge.peer for edge in self.sends}
        self.receives = packed.receives.edges()  # a chunk's partial sums are added in this order
        self.relay_credit = packed.relay_credit  # bytes that may be on their way through each relay
        self.link_bytes = np.frombuffer(self.summary.link_bytes, np.float32)


def _spans(starts: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """The concatenation of range(start, start + count) for each pair."""
    return np.repeat(starts - np.cumsum(counts) + counts, counts) + np.arange(counts.sum())


def _group(keys: np.ndarray, count: int) -> list[np.ndarray]:
    """For each key below `count`, the indices that have it, ascending."""
    order = np.argsort(keys.astype(np.min_scalar_type(count)), kind="stable")  # a radix sort
    return np.split(order, np.searchsorted(keys[order], np.arange(1, count)))


class Edges:
    """All of a verified schedule's edges, in the order that they end."""

    def __init__(self, schedule: Schedule) -> None:
        workload, topology = schedule.workload, schedule.workload.topology
        offsets, links = schedule.route_offsets, schedule.route_links
        chunk = schedule.send_chunk.astype(np.int64)
        source = topology.tail[links[offsets[:-1]]][schedule.send_route]
        target = topology.head[links[offsets[1:] - 1]][schedule.send_route]
        inward = workload.collective == "reduce-scatter"
        near, far = (target, source) if inward else (source, target)  # to the root of its tree
        if workload.collective == "all-to-all":
            stops, goes_on = (
                far == schedule.chunk_target[chunk],
                near != schedule.chunk_origin[chunk],
            )
        else:
            stops, goes_on = workload.in_job[far], ~workload.in_job[near]

        outer = np.flatnonzero(stops)
        inner = outer.copy()
        leg_edges, leg_sends = [np.arange(len(outer))], [outer]
        climbing = np.flatnonzero(goes_on[outer])
        if len(climbing):
            reached = chunk * len(topology.hosts) + far
            by_reached = np.argsort(reached)
        while len(climbing):
            wanted = chunk[inner[climbing]] * len(topology.hosts) + near[inner[climbing]]
            inner[climbing] = by_reached[np.searchsorted(reached, wanted, sorter=by_reached)]
            leg_edges.append(climbing)
            leg_sends.append(inner[climbing])
            climbing = climbing[goes_on[inner[climbing]]]

        first, last = (outer, inner) if inward else (inner, outer)
        order = np.argsort(schedule.send_end_ps[last], kind="stable")
        self.chunk = chunk[first[order]]
        self.sender, self.receiver = source[first[order]], target[last[order]]

        place = np.empty_like(order)
        place[order] = np.arange(len(order))
        self.legs = np.bincount(np.concatenate(leg_edges), minlength=len(order))[order]
        self.send_start = np.cumsum(self.legs) - self.legs
        self.sends = np.empty(self.legs.sum(), np.int64)  # each edge's, in the order of travel
        for depth, (found, sends) in enumerate(zip(leg_edges, leg_sends, strict=True)):
            edge = place[found]
            leg = depth if inward else self.legs[edge] - 1 - depth
            self.sends[self.send_start[edge] + leg] = sends
        route = schedule.send_route[self.sends]
        hops = np.diff(offsets)[route]
        self.links = links[_spans(offsets[route], hops)].astype(np.int32)
        self.hops = np.add.reduceat(hops, self.send_start, dtype=np.int64)
        self.link_start = np.cumsum(self.hops) - self.hops


class SliceCutter:
    """Cuts a verified schedule into slices. Making one does the work that all hosts share."""

    def __init__(self, schedule: Schedule, version: str) -> None:
        workload, topology = schedule.workload, schedule.workload.topology
        host_count = len(topology.hosts)
        self._schedule = schedule
        self._edges = edges = Edges(schedule)
        self._sends = _group(edges.sender, host_count)
        self._receives = _group(edges.receiver, host_count)
        self._position = np.full(host_count, -1)
        self._position[list(workload.hosts)] = np.arange(len(workload.hosts))

        length = schedule.chunk_bytes[edges.chunk]
        self._gated = np.zeros(len(length), bool)
        if workload.collective == "reduce-scatter":
            transit = edges.receiver != schedule.chunk_target[edges.chunk]
            inbound = np.bincount(edges.receiver, length * transit, host_count)
            self._gated = transit & (inbound > topology.relay_buffer)[edges.receiver]

        hop_bytes = np.repeat(length, edges.hops)
        link_bytes = np.bincount(edges.links, hop_bytes, len(topology.rate))
        self._relay_credit, least_credit = self._share_relays(hop_bytes)
        rates = topology.rate[link_bytes > 0]
        typical = np.quantile(rates, 0.05) * FRAME_TIME_S if len(rates) else MAX_FRAME_BYTES
        most = np.clip(length.max(initial=0) // FRAMES_A_SEND, USUAL_FRAME_BYTES, MAX_FRAME_BYTES)
        frame_bytes = min(np.clip(typical, MIN_FRAME_BYTES, most), least_credit)
        matrix = workload.matrix
        self._summary = Summary(
            version=version,
            fallback=schedule.fallback,
            wiring=topology.wiring,
            collective=workload.collective,
            hosts=[topology.names[host] for host in workload.hosts],
            ranks=[int(count) for count in workload.ranks],
            size=int(workload.size or 0) if matrix is None else int(matrix.sum()) // len(matrix),
            from_matrix=matrix is not None,
            frame_bytes=max(int(frame_bytes), TINY_FRAME_BYTES),
            finish_s=int(schedule.send_end_ps.max(initial=0)) / PS_PER_S,
            busiest_s=float((link_bytes[link_bytes > 0] / rates).max(initial=0)),
            link_bytes=link_bytes.astype(np.float32).tobytes(),
            link_edges=np.bincount(edges.links, None, len(link_bytes)).astype(np.float32).tobytes(),
            avoid_links=[int(link) for link in workload.avoid_links],
            no_relay=[int(host) for host in workload.no_relay],
        )

    def cut(self, host: int) -> bytes:
        credit = self._relay_credit[host]
        packed = _Packed(
            self._summary,
            self._table(self._sends[host], self._edges.receiver),
            self._table(self._receives[host], self._edges.sender),
            {relay: int(credit[relay]) for relay in np.flatnonzero(credit).tolist()},
        )
        return msgspec.msgpack.encode(packed)

    def _share_relays(self, hop_bytes: np.ndarray) -> tuple[np.ndarray, float]:
        """Divide each relay's buffer among its senders: half evenly, half by their bytes."""
        edges, topology = self._edges, self._schedule.workload.topology
        count = len(topology.hosts)
        node = topology.head[edges.links]
        relayed = node < count
        relayed[edges.link_start + edges.hops - 1] = False
        pairs = np.repeat(edges.sender, edges.hops)[relayed] * count + node[relayed]
        through = np.bincount(pairs, hop_bytes[relayed], count * count).reshape(count, count)
        used = through > 0
        even = topology.relay_buffer / 2 / used.sum(axis=0).clip(1)
        by_bytes = topology.relay_buffer / 2 * through / through.sum(axis=0).clip(1)
        return np.where(used, even + by_bytes, 0), even[used.any(axis=0)].min(initial=np.inf)

    def _table(self, chosen: np.ndarray, peers: np.ndarray) -> EdgeTable:
        schedule, edges = self._schedule, self._edges
        chunk = edges.chunk[chosen]
        origin, target = schedule.chunk_origin[chunk], schedule.chunk_target[chunk]
        owner, demand = np.maximum(origin, target), schedule.workload.demand
        columns = (
            self._position[peers[chosen]],
            self._position[owner],
            chunk,
            schedule.chunk_offset[chunk],
            schedule.chunk_bytes[chunk],
            demand[origin, target] if demand.ndim == 2 else demand[owner],
            self._gated[chosen],
            edges.hops[chosen],
            edges.legs[chosen],
        )
        links = edges.links[_spans(edges.link_start[chosen], edges.hops[chosen])]
        sends = edges.sends[_spans(edges.send_start[chosen], edges.legs[chosen])]
        intervals = schedule.send_start_ps[sends], schedule.send_end_ps[sends]
        rows, times = (np.stack(table, axis=1, dtype=np.int64) for table in (columns, intervals))
        return EdgeTable(rows.tobytes(), links.tobytes(), times.tobytes())
