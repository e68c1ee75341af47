"""Finds a verified schedule's edges, and cuts them into one slice for each host."""

from __future__ import annotations

import msgspec
import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.protocol.slices import MAX_FRAME_BYTES, EdgeTable, PackedSlice, Summary

FRAME_TIME_S = 0.008  # how long a frame may occupy a typical slow link
MIN_FRAME_BYTES = 16 << 10
USUAL_FRAME_BYTES, FRAMES_A_SEND = 1 << 20, 16  # larger ones only where a send has this many
TINY_FRAME_BYTES = 64  # the least that a small relay buffer can force
MAX_PASS_EDGES = 1 << 16  # of one host, over all the passes of a step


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
        self._gated, pass_size = np.zeros(len(length), bool), 0.0
        if workload.collective == "reduce-scatter":
            transit = edges.receiver != schedule.chunk_target[edges.chunk]
            inbound = np.bincount(edges.receiver, length * transit, host_count)
            self._gated = transit & (inbound > topology.relay_buffer)[edges.receiver]
            if (holds := inbound > 0).any():
                room = float((topology.relay_buffer[holds] / inbound[holds]).min())
                pass_size = max(room, 1.0) * (workload.size or 0)
        most_edges = max(map(len, (*self._sends, *self._receives)))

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
            pass_size=pass_size,
            most_passes=max(MAX_PASS_EDGES // max(most_edges, 1), 1),
        )

    def cut(self, host: int) -> bytes:
        credit = self._relay_credit[host]
        packed = PackedSlice(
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
