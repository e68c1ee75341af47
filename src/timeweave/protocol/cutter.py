"""Cuts a verified schedule's edges into one slice for each host."""

from __future__ import annotations

from functools import cached_property

import msgspec
import numpy as np

from timeweave.model.flat import require_listable
from timeweave.model.schedule import USUAL_SUMS_BYTES, Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import WIDE_HOSTS, Workload
from timeweave.protocol import tuning
from timeweave.protocol.edges import AllEdges
from timeweave.protocol.long_links import LONG_FRAME_BYTES, long_links
from timeweave.protocol.slices import EDGE, LINK, PackedEdges, PackedSlice, Summary, ranges

DEAD_BYTES_PER_S = 0.5  # marks a link that is avoided only because it was dead or drained
TINY_FRAME_BYTES = 64  # the least that a small relay buffer can force
# At a link's `max_gbps`, so that hundreds of groups can each send a frame in `LONGEST_GAP_S`.
CAPPED_FRAME_S, MIN_CAPPED_FRAME_BYTES = 0.03, 4 << 10
MIN_BOND_FRAME_BYTES = 8 << 10  # it matters only on cables of under 130 Mb/s
SPRAYED_FRAME_S, LEAST_SPRAYED_FRAMES = 40e-6, 8  # on the slowest link; and of a usual chunk
MOST_SPRAYED_BYTES = 1 << 20  # of a frame, which should still fit a core's cache
SPRAYED_FRAME_SHARE = 0.0005  # of a link's bytes, or a long step's tables would take megabytes
# A sum's piece that is shorter than the first is mostly its header and its answer. Frames of
# the second size are still short enough to keep a deep tree's pipeline full.
TINY_PIECE_BYTES, JOINED_FRAME_BYTES = 160, 2048
TREE_FRAME_S = 0.03  # the longest that a tree's frame may take, to halve their number
EVEN_CREDIT = 0.15  # beside 1 by need, since counts and routes may change
MAX_SUM_ROOM_BYTES = 256 << 20
FEW_LINKS = 8192  # with more, sorting the idle ones would be much of a narrow group's time
CACHED_ROWS = 4096  # that are filled together, while the processor's cache holds them
MAX_PASS_EDGES = 1 << 16  # of one host, over all the passes of a step


class _Grouped:
    """For each key below `count`, the indices that have it, ascending."""

    def __init__(self, keys: np.ndarray, count: int) -> None:
        self._order = np.argsort(keys.astype(np.min_scalar_type(count)), kind="stable")  # by radix
        self.counts = np.bincount(keys, minlength=count)
        self._stops = self.counts.cumsum()

    def __getitem__(self, key: int) -> np.ndarray:
        return self._order[self._stops[key] - self.counts[key] : self._stops[key]]


def _phases(edges: AllEdges, busy_s: np.ndarray, start_ps: np.ndarray) -> np.ndarray:
    """Numbers in [0, 1) that make the frames on each busy link take turns.

    Any run of a golden-ratio sequence is evenly spread. Edges are sorted by their two busiest
    links, so the first sees one such run and the second a few.
    """
    ranked = np.flatnonzero((busy_s > 0) | (len(busy_s) <= FEW_LINKS))
    order = ranked[np.argsort(busy_s[ranked])]
    rank = np.empty(len(busy_s), np.min_scalar_type(len(order)))
    rank[order] = np.arange(len(order))
    rank = rank[edges.links]  # narrow keys sort by radix
    busiest = np.maximum.reduceat(rank, edges.link_start)
    second = np.maximum.reduceat(rank * (rank < np.repeat(busiest, edges.hops)), edges.link_start)
    phases = np.empty(len(busiest))
    phases[np.lexsort((edges.sender.astype(np.uint16), second, start_ps, busiest))] = np.arange(
        len(phases)
    )
    return phases * tuning.GOLDEN % 1


def _frame_bytes(rates: np.ndarray, cables: np.ndarray, senders: np.ndarray, trees: bool) -> float:
    """Short enough for a slow link, and small enough for a queue to hold one from each sender.

    A plan of trees has counted each chunk's whole time at every hop, so its frames may be longer.
    A bond's cables can be evened out only to within a frame each, so its frames are shorter.
    """
    if not len(rates):
        return tuning.MAX_FRAME_BYTES
    slow = np.quantile(rates := rates / cables, 0.05)
    brief = max(slow * tuning.FRAME_S, trees * min(slow * TREE_FRAME_S, tuning.SHARED_FRAME_BYTES))
    few = np.clip(senders.max(), 1, tuning.QUEUE_BYTES / tuning.SHARED_FRAME_BYTES)
    # Of n senders' evenly paced frames, about half the root of n meet by chance.
    together = max(few, np.sqrt(senders.max()) / 2)
    least = MIN_BOND_FRAME_BYTES if cables.max() > 1 else tuning.MIN_FRAME_BYTES
    frame_bytes = np.clip(brief, least, tuning.QUEUE_BYTES / together)
    return float(min(frame_bytes, rates.min() * tuning.LONGEST_FRAME_S))


def _apportion(whole: np.ndarray, need: np.ndarray, group: np.ndarray) -> np.ndarray:
    """Whole shares of each group's `whole`, such that the least for its need is greatest."""
    low, high = np.zeros(len(need)), whole / np.bincount(group, need)[group]
    for _ in range(16):
        scale = (low + high) / 2
        fits = np.bincount(group, np.ceil(scale * need))[group] <= whole
        low, high = np.where(fits, scale, low), np.where(fits, high, scale)
    return np.ceil(low * need).astype(np.int64)


def _sum_room_bytes(workload: Workload) -> int:
    """The least buffer among the hosts that relay tokens. Others sum only their own."""
    domains = np.array(workload.domains)
    relays = np.array(workload.hosts)[np.bincount(domains)[domains] > 1]
    return int(workload.topology.relay_buffer[relays].min(initial=MAX_SUM_ROOM_BYTES))


def listed_repeats(schedule: Schedule) -> int:
    """The edges that agents make of each in a slice. Raises `InputError` if they are too many."""
    if schedule.workload.collective != "reduce-scatter":
        return 1
    require_listable(schedule)
    return schedule.repeats


class SliceCutter:
    """Cuts a verified schedule into slices. Making one does the work that all hosts share."""

    def __init__(self, schedule: Schedule, version: str) -> None:
        workload, topology = schedule.workload, schedule.workload.topology
        host_count, link_count = len(topology.hosts), len(topology.rate)
        self._schedule, self._repeats = schedule, listed_repeats(schedule)
        self._edges = edges = AllEdges(schedule)
        self._sends = _Grouped(edges.sender, host_count)
        self._receives = _Grouped(edges.receiver, host_count)
        self._position = workload.position

        length = schedule.chunk_bytes[edges.chunk]
        self._gated, pass_size = np.zeros(len(length), bool), 0.0
        if workload.collective == "reduce-scatter":
            transit = edges.receiver != schedule.chunk_target[edges.chunk]
            sums = transit & (edges.knots["before"] == 0)
            inbound = np.bincount(edges.receiver, length * sums, host_count)
            # A host that falls behind could be left with all of it, but is usually left with half.
            most = np.minimum(topology.relay_buffer, 2 * USUAL_SUMS_BYTES)
            self._gated = transit & (inbound > most)[edges.receiver]
            if (holds := inbound > 0).any():
                room = float((topology.relay_buffer[holds] / inbound[holds]).min())
                pass_size = max(room, 1.0) * (workload.size or 0)
        # Only room for sums is granted piece by piece. Without that, tiny pieces can share frames.
        is_fine = self._repeats > 1 and length.sum() < TINY_PIECE_BYTES * self._repeats * len(
            length
        )
        if is_joined := is_fine and not self._gated.any():
            self._repeats = 1
        self._end_ps = schedule.send_end_ps if self._repeats > 1 else schedule.stream_end_ps
        pieces = np.minimum(length, self._repeats)
        most_edges = max(
            int(np.bincount(end, pieces).max(initial=1)) for end in (edges.sender, edges.receiver)
        )

        hop_bytes = np.repeat(length, edges.hops) * edges.paid
        link_bytes = np.bincount(edges.links, hop_bytes, link_count)
        link_edges = np.bincount(edges.links, np.repeat(pieces, edges.hops))
        used = np.flatnonzero(link_bytes)
        busy_s = np.zeros(link_count)
        busy_s[used] = link_bytes[used] / topology.rate[used]
        senders = np.zeros(link_count, np.int32)
        for own in map(self._sends.__getitem__, np.flatnonzero(self._sends.counts).tolist()):
            senders[edges.links[ranges(edges.link_start[own], edges.hops[own])]] += 1  # once each
        links = np.empty(len(used), LINK)
        links["link"], links["bytes"] = used, link_bytes[used]
        links["bytes_per_s"] = topology.rate[used]
        links["senders"] = senders[used]

        # A convoy takes all of its branches at once, so the schedule's order suits only one of
        # them. If no edge waits for another, an even stream suits them all.
        trees = workload.collective != "all-to-all"
        unordered = bool(
            edges.is_tied and (edges.sender == schedule.chunk_origin[edges.chunk]).all()
        )
        self._steady = unordered or not trees
        # A relay forwards at once, however long the schedule has it wait, so only one of an edge's
        # sends keeps its time. A copy can wait for the one whose link has none to spare.
        copies = workload.collective == "all-gather"
        self._timed = timed = (
            edges.tightest_sends(busy_s) if copies else edges.sends[edges.send_start]
        )
        self._phase = _phases(edges, busy_s, schedule.send_start_ps[timed] * (not self._steady))
        if unordered:  # a chunk is one convoy, and those of one origin are neighbours
            self._phase = edges.chunk * tuning.GOLDEN % 1
        elif copies:  # tied ones leave together
            self._phase = self._phase[np.arange(len(length)) + edges.knots["after"]]
        frame_bytes = _frame_bytes(
            topology.rate[used], topology.bond[used], links["senders"], trees
        )
        if not trees and schedule.last_end_ps < tuning.JITTER_S * PS_PER_S:
            frame_bytes = max(frame_bytes, tuning.SHORT_FRAME_BYTES)
        if topology.routing == "ecmp" and not trees and len(used):
            # Windows keep datagrams' queues short, and each frame costs the agent's own thread.
            quick_bytes = topology.rate[used].min() * SPRAYED_FRAME_S
            quick_bytes = max(quick_bytes, SPRAYED_FRAME_SHARE * link_bytes.max())
            few_bytes = np.median(length) / LEAST_SPRAYED_FRAMES
            frame_bytes = max(frame_bytes, min(quick_bytes, few_bytes, MOST_SPRAYED_BYTES))
        if topology.routing == "ecmp" and frame_bytes > tuning.BURST_BYTES:
            frame_bytes -= frame_bytes % tuning.BURST_BYTES
        long_ps = int((topology.latency_ps * long_links(topology))[used].max(initial=0))
        if is_joined:
            frame_bytes = min(frame_bytes, JOINED_FRAME_BYTES)
        if long_ps:
            frame_bytes = min(frame_bytes, LONG_FRAME_BYTES)
        ceiling = topology.ceiling[schedule.route_links].min(initial=np.inf)
        frame_bytes = min(frame_bytes, max(ceiling * CAPPED_FRAME_S, MIN_CAPPED_FRAME_BYTES))
        self._relay_credit, frame_bytes = self._share_relays(hop_bytes, frame_bytes)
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
            frame_bytes=frame_bytes,
            finish_s=schedule.last_end_ps / PS_PER_S,
            sent_s=int(schedule.stream_end_ps[timed].max(initial=0)) / PS_PER_S,
            busiest_s=float(busy_s.max(initial=0)),
            most_link_bytes=float(link_bytes.max(initial=0)),
            most_link_edges=int(link_edges.max(initial=0)),
            links=links.tobytes(),
            avoid_links=[
                int(k) for k in workload.avoid_links if topology.rate[k] > DEAD_BYTES_PER_S
            ],
            no_relay=[int(host) for host in workload.no_relay],
            relayed=bool(self._relay_credit),
            long_trip_s=2 * long_ps / PS_PER_S,
            pass_size=pass_size,
            most_passes=max(MAX_PASS_EDGES // most_edges, 1),
            domains=list(workload.domains) if workload.experts else [],
            sum_room_bytes=_sum_room_bytes(workload),
        )

    @property
    def involved(self) -> list[int]:
        """The job's hosts, and those outside it at which an edge starts or ends."""
        has_edges = self._sends.counts + self._receives.counts > 0
        return np.flatnonzero(self._schedule.workload.in_job | has_edges).tolist()

    @cached_property
    def shared_bytes(self) -> int:
        """So many at the start of every slice are the same, since its summary comes first."""
        return len(msgspec.msgpack.encode(self._summary))

    def cut(self, host: int) -> bytes:
        packed = PackedSlice(
            self._summary,
            self._table(self._sends[host], self._edges.receiver),
            self._table(self._receives[host], self._edges.sender),
            self._relay_credit.get(host, {}),
            int(self._schedule.workload.topology.relay_buffer[host]),
        )
        return msgspec.msgpack.encode(packed)

    def _share_relays(
        self, hop_bytes: np.ndarray, frame_bytes: float
    ) -> tuple[dict[int, dict[int, int]], int]:
        """Divide each relay's buffer among its senders, by what each must keep in flight.

        Also returns a size of frame, at most this one, of which a buffer holds two a sender.
        """
        edges, topology = self._edges, self._schedule.workload.topology
        count = len(topology.hosts)
        node = topology.head[edges.links]
        relayed = node < count
        relayed[edges.link_start + edges.hops - 1] = False
        pairs = np.repeat(edges.sender, edges.hops)[relayed] * count + node[relayed]
        pairs, which = np.unique(pairs, return_inverse=True)
        sender, relay = np.divmod(pairs, count)
        room, senders = topology.relay_buffer[relay], np.bincount(relay)[relay]
        frame = max(int((room / senders / 2).min(initial=frame_bytes)), TINY_FRAME_BYTES)
        if not len(pairs):
            return {}, frame
        hop_s = topology.latency_ps[edges.links] / PS_PER_S + frame / topology.rate[edges.links]
        trip_s = np.repeat(np.add.reduceat(hop_s, edges.link_start), edges.hops)
        flying = np.bincount(which, (hop_bytes * trip_s)[relayed])
        need = flying / np.bincount(relay, flying)[relay] + EVEN_CREDIT / senders
        unit = np.clip(room // senders // 2, 1, frame)  # part of a frame is of no use
        shares = unit * _apportion(room // unit, need, relay)
        credit: dict[int, dict[int, int]] = {}
        for host, other, share in np.stack([sender, relay, shares], axis=1).tolist():
            credit.setdefault(host, {})[other] = share
        return credit, frame

    @cached_property
    def _rows(self) -> np.ndarray:
        """Of all edges, but for what differs between their two ends."""
        schedule, edges = self._schedule, self._edges
        chunk, traffic = edges.chunk, schedule.workload.traffic
        origin, target = schedule.chunk_origin[chunk], schedule.chunk_target[chunk]
        owner = np.maximum(origin, target)
        ends = (origin, target) if traffic.ndim == 2 else (owner,)
        columns = {
            "stream": self._position[owner],
            "gated": self._gated,
            "phase": self._phase,
            "chunk": chunk,
            "offset": schedule.chunk_offset[chunk],
            "length": schedule.chunk_bytes[chunk],
            "stream_bytes": traffic[tuple(self._position[host] for host in ends)],
            "end_s": self._end_ps[edges.sends[edges.send_start + edges.legs - 1]] / PS_PER_S,
            "sent_s": np.broadcast_to(self._summary.sent_s, len(chunk)),
        }
        if not self._steady:
            columns["start_s"] = schedule.send_start_ps[self._timed] / PS_PER_S
            columns["sent_s"] = self._end_ps[self._timed] / PS_PER_S
        rows = np.zeros(len(chunk), EDGE)
        for first in range(0, len(rows), CACHED_ROWS):
            for name, column in columns.items():
                rows[name][first : first + CACHED_ROWS] = column[first : first + CACHED_ROWS]
        return rows

    def _paths(self, chosen: np.ndarray) -> np.ndarray:
        """Each edge's links and then -1. One that it does not pay for is -2 less its number."""
        edges, hops = self._edges, self._edges.hops[chosen]
        paths = np.full((len(hops), hops.max(initial=1)), -1, np.int32)
        links = edges.links[at := ranges(edges.link_start[chosen], hops)]
        links = np.where(edges.paid[at], links, -2 - links) if edges.is_tied else links
        paths[np.arange(paths.shape[1]) < hops[:, None]] = links
        return paths

    @cached_property
    def _distinct_paths(self) -> tuple[np.ndarray, np.ndarray]:
        """They, and each edge's among them. Edges of one send each need comparing only by route."""
        edges = self._edges
        samples = sample_of = np.arange(len(edges.legs))
        if len(edges.sends) == len(edges.legs) and not edges.is_tied:
            sample_of = self._schedule.send_route[edges.sends]
            samples = np.zeros(sample_of.max(initial=-1) + 1, np.int64)
            samples[sample_of] = np.arange(len(sample_of))
        paths = self._paths(samples)
        whole = paths.view(f"V{4 * paths.shape[1]}").ravel()
        _, distinct, number = np.unique(whole, return_index=True, return_inverse=True)
        return paths[distinct], number[sample_of]

    def _table(self, chosen: np.ndarray, peers: np.ndarray) -> PackedEdges:
        edges, rows = self._edges, self._rows.take(chosen)
        rows["peer"] = self._position[peers[chosen]]
        if len(chosen) < WIDE_HOSTS or np.bincount(rows["peer"]).max() > 1:
            paths, number = self._distinct_paths
            own = np.sort(number := number[chosen])
            own = np.concatenate([own[:1], own[1:][own[1:] != own[:-1]]])  # sooner than `unique`
            paths, rows["path"] = paths[own], own.searchsorted(number)
        else:  # each has its own peer, and so its own path
            paths, rows["path"] = self._paths(chosen), np.arange(len(chosen))
        links, hops = paths[on_path := paths != -1], on_path.sum(axis=1, dtype=np.int32)
        table = PackedEdges(rows.tobytes(), hops.tobytes(), links.tobytes())
        table.repeats, table.period_ps = self._repeats, self._schedule.period_ps
        if edges.is_tied:
            first, legs, paid = edges.send_start[chosen], edges.legs[chosen], links >= 0
            spans = edges.spans[ranges(first, legs)] if len(edges.spans) else edges.spans
            table.links, table.paid = np.where(paid, links, -2 - links).tobytes(), paid.tobytes()
            table.knots, table.spans = edges.knots[chosen].tobytes(), spans.tobytes()
        return table
