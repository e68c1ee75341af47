"""Make schedules of a flow. A send keeps one pace, and a call's share is the sum of its paces."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.graph import NO_LINK
from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.topology import PS_PER_S
from timeweave.plan.build import route_latency_ps, uses_buffer
from timeweave.plan.joint.balance import DOWN, PATH, UP
from timeweave.plan.joint.trees import Trees
from timeweave.plan.options import Options
from timeweave.plan.ragged import distinct, group_by, take_rows


class Sends:
    """One call's chunks on their routes, not yet timed."""

    def __init__(
        self, trees: Trees, routes: np.ndarray, grains: np.ndarray, options: Options
    ) -> None:
        """`routes` and `grains` are the flow's rows for the call's pairs."""
        self.trees, self.options, whole = trees, options, trees.grains
        self.workload = trees.workload.as_streams() if options.streamed else trees.workload
        self.stream, grain, self.offset, self.size = self._cut(grains)
        first_chunk = np.searchsorted(self.stream, np.arange(len(trees.stream_bytes) + 1))
        counts, self.chunk = take_rows(first_chunk, np.arange(len(grain)), trees.hop_stream)
        self.hop = np.repeat(np.arange(len(trees.hop_pair)), np.diff(counts))
        place = trees.hop_pair[self.hop] * whole + grain[self.chunk]
        slots = np.searchsorted(grains.cumsum(dtype=np.int64), place, "right")
        slots, self.route = distinct(slots, grains.size)
        self.piece = -(-self.size // trees.repeats)
        route_bytes = np.bincount(self.route, self.piece[self.chunk])
        rows, load = routes.reshape(grains.size, -1), np.zeros(len(trees.workload.topology.tail))
        self.offsets, self.links = listed(rows, slots, route_bytes, load)
        self.period_bytes = used, size = Amounts.of(load)
        self.load = Amounts(used, size * trees.periods)
        self.sender = trees.pair_source[trees.hop_pair[self.hop]]

    def _cut(self, grains: np.ndarray) -> tuple[np.ndarray, ...]:
        """Each chunk's stream, first grain, offset and bytes."""
        trees, whole = self.trees, self.trees.grains
        if self.options.chunks or whole == 1:
            starts = np.arange(len(trees.stream_bytes) * whole)
        else:  # wherever one of the stream's hops changes route
            before = (grains.cumsum(axis=1) - grains)[trees.hop_pair]
            starts = np.sort((trees.hop_stream[:, None] * whole + before)[before < whole])
            starts = starts[np.diff(starts, prepend=-1) > 0]
        stream, grain = np.divmod(starts, whole)
        stops = np.diff(starts, append=len(trees.stream_bytes) * whole) + grain
        each, extra = np.divmod(trees.stream_bytes[stream], whole)
        offset, end = (each * at + extra * at // whole for at in (grain, stops))
        return tuple(column[end > offset] for column in (stream, grain, offset, end - offset))

    def schedule(self, time_s: float) -> Schedule:
        """On the share that lets it end in that time, but for latency and the cost of messages.

        It has no certificate yet.
        """
        trees, workload = self.trees, self.workload
        period_ps = int(np.ceil(time_s * PS_PER_S / trees.periods))
        if self.options.streamed:  # a host's messages take their time beside its bytes
            cost_ps = int(np.bincount(self.sender).max()) * trees.workload.message_cost_ps
            period_ps = max(period_ps, cost_ps // trees.repeats)
        start_ps = self._starts_ps(period_ps)
        rates = self.period_bytes._replace(values=self.period_bytes.values * PS_PER_S / period_ps)
        share = Share.of(workload.topology, rates, self._rooms(start_ps, period_ps))
        return Schedule(
            workload=replace(workload, topology=share),
            chunk_origin=trees.stream_origin[self.stream],
            chunk_target=trees.stream_target[self.stream],
            chunk_offset=self.offset,
            chunk_bytes=self.size,
            route_offsets=self.offsets,
            route_links=self.links,
            send_chunk=self.chunk,
            send_route=self.route,
            send_start_ps=start_ps,
            send_end_ps=start_ps + period_ps,
            certificate=np.zeros(0),
            method="joint paths",
            epochs=self.options.epochs or 0,
            repeats=trees.repeats,
            period_ps=period_ps * (trees.repeats > 1),
        )

    def _starts_ps(self, period_ps: int) -> np.ndarray:
        """A stage starts once the one before has landed. A host starts its sends one by one."""
        trees, workload = self.trees, self.workload
        if trees.stages == 1 and not workload.message_cost_ps:
            return np.zeros(len(self.hop), np.int64)
        flight_ps = route_latency_ps(workload.topology, self.offsets, self.links)[self.route]
        sender, stage = self.sender, trees.hop_stage[self.hop]
        start_ps, opens_ps = np.zeros(len(stage), np.int64), 0
        for number in range(trees.stages):
            sends = np.flatnonzero(stage == number)
            start_ps[sends] = opens_ps
            if cost_ps := workload.message_cost_ps:
                first, order = group_by(sender[sends], len(workload.topology.hosts))
                turn = np.arange(len(sends)) - first[sender[sends[order]]]
                start_ps[sends[order]] += turn * cost_ps
            opens_ps = int((start_ps + flight_ps)[sends].max()) + max(period_ps, cost_ps)
        return start_ps

    def _rooms(self, start_ps: np.ndarray, period_ps: int) -> Amounts:
        """An envoy has room for every piece that comes before the first has left."""
        trees, hosts = self.trees, len(self.trees.workload.topology.hosts)
        if trees.stages == 1 or not uses_buffer(trees.workload)[trees.workload.hosts[0]]:
            return Amounts.of(np.zeros(0, np.int64))
        sums = np.unique(self.chunk * hosts + trees.pair_target[trees.hop_pair[self.hop]])
        chunk, host = np.divmod(sums, hosts)
        held = self.piece[chunk] * (host != trees.stream_target[self.stream[chunk]])
        room = np.zeros(hosts, np.int64)
        np.add.at(room, host, held)
        return Amounts.of(room * (1 if trees.repeats == 1 else start_ps.max() // period_ps + 2))


@kernel
def listed(
    rows: np.ndarray, chosen: np.ndarray, size: np.ndarray, load: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """The offsets and links of some of a flow's routes. It adds each one's `size` to `load`."""
    width, used = rows.shape[1], 0
    offsets, links = np.zeros(len(chosen) + 1, np.int64), np.empty(len(chosen) * width, np.int64)
    for number, row in enumerate(chosen):
        for hop in range(width):
            link = rows[row, UP if hop == 0 else DOWN if hop == width - 1 else PATH + hop - 1]
            if link != NO_LINK:
                links[used], used = link, used + 1
                load[link] += size[number]
        offsets[number + 1] = used
    return offsets, links[:used]
