"""Makes a call's schedule of its strands and its pairs' paths. It repeats a period."""

from __future__ import annotations

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.graph import NO_LINK
from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import route_ends, route_latency_ps, uses_buffer
from timeweave.plan.joint import tuning
from timeweave.plan.joint.timing import listed
from timeweave.plan.ragged import distinct, offsets_of, take_rows


class Strands(NamedTuple):
    """Parts of a call's streams, each stream's in a row. Hosts have the topology's numbers."""

    origin: np.ndarray  # as a chunk's
    target: np.ndarray
    stream_bytes: np.ndarray
    stream_grains: np.ndarray
    first_grain: np.ndarray  # in its stream
    grains: np.ndarray
    # [strand, hop]: the call's pairs, those nearest the root first. Their count fills a row up.
    hops: np.ndarray


class Pipeline:
    """One call's chunks and sends, not yet timed."""

    def __init__(
        self, workload: Workload, strands: Strands, routes: np.ndarray, grains: np.ndarray
    ) -> None:
        """`routes` and `grains` are the flow's rows for the call's pairs."""
        self.workload, self.strands, topology = workload, strands, workload.topology
        self.strand, self.span, slots = _cut(strands, grains)
        used, path = distinct(slots, grains.size)
        rows, ignored = routes.reshape(grains.size, -1), np.zeros(len(topology.head))
        offsets, links = listed(rows, used, np.zeros(len(used)), ignored)
        stops = np.append(0, np.flatnonzero(topology.head[links] < len(topology.hosts)) + 1)
        ends = route_ends(topology, stops, links)
        self.summed = workload.collective == "reduce-scatter"
        inner, outer = ends[::-1] if self.summed else ends
        legs = (
            np.searchsorted(stops, offsets),
            inner,
            outer,
            route_latency_ps(topology, stops, links),
        )
        sends = _sends(path, *legs, workload.in_job, self.summed)
        self.chunk, leg, self.depth, self.flown_ps, passes_on = sends
        self.offsets, self.links, self.route = _distinct_routes(stops, links, leg)
        self.holder = np.where(passes_on & uses_buffer(workload)[outer[leg]], outer[leg], -1)

    def best_repeats(self) -> int:
        """Each later hop loses one period, and each period up to a byte of every stream."""
        later, size = int(self.depth.max()), self.strands.stream_bytes.mean()
        most = min(tuning.REPEATS_A_HOP * later, tuning.MOST_FLAT_SENDS // len(self.chunk))
        return max(int(min(np.sqrt(later * size), most)), 1)

    def _chunks(self, repeats: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Offsets, bytes and pieces. All but a stream's last chunk divide evenly."""
        size, grains = (
            self.strands.stream_bytes[self.strand],
            self.strands.stream_grains[self.strand],
        )
        each, extra = np.divmod(-(-size // repeats), grains)
        offset, end = np.minimum((each * self.span + extra * self.span // grains) * repeats, size)
        return offset, end - offset, -((offset - end) // repeats)

    def load(self, repeats: int) -> np.ndarray:
        """By link: its bytes, and those that it could have sent while it fills and drains."""
        piece_bytes = np.bincount(self.route, self._chunks(repeats)[2][self.chunk])
        hop_bytes = np.repeat(piece_bytes, np.diff(self.offsets)) * (repeats + self.depth.max())
        return np.bincount(self.links, hop_bytes, len(self.workload.topology.head))

    def schedule(self, repeats: int, time_s: float) -> Schedule:
        """On the share that lets it end in that time, but for latency. It has no certificate."""
        topology, periods = self.workload.topology, repeats + int(self.depth.max())
        period_ps = int(np.ceil(time_s * PS_PER_S / periods))
        offset, size, piece = self._chunks(repeats)
        flight_ps = route_latency_ps(topology, self.offsets, self.links)[self.route]
        start_ps = self.depth * period_ps + self.flown_ps
        # A sum's terms leave as late as they can, so that a relay holds the first least long.
        start_ps = start_ps.max() - start_ps if self.summed else start_ps - flight_ps
        waits_ps = flight_ps.max() if self.summed else flight_ps
        held = piece[self.chunk] * (3 + waits_ps // period_ps if repeats > 1 else 1)
        room = np.zeros(len(topology.hosts) + 1, np.int64)
        np.add.at(room, self.holder, held)
        rates = Amounts.of(self.load(repeats) / periods * PS_PER_S / period_ps)
        kept, strand = size > 0, self.strand[size > 0]
        sent = kept[self.chunk]
        used, route = distinct(self.route[sent], len(self.offsets))
        offsets, links = take_rows(self.offsets, self.links, used)
        share = Share.of(topology, rates, Amounts.of(room[:-1]))
        return Schedule(
            workload=replace(self.workload, topology=share),
            chunk_origin=self.strands.origin[strand],
            chunk_target=self.strands.target[strand],
            chunk_offset=offset[kept],
            chunk_bytes=size[kept],
            route_offsets=offsets,
            route_links=links,
            send_chunk=(kept.cumsum() - 1)[self.chunk[sent]],
            send_route=route,
            send_start_ps=start_ps[sent],
            send_end_ps=start_ps[sent] + period_ps,
            certificate=np.zeros(0),
            method="joint paths",
            repeats=repeats,
            period_ps=period_ps * (repeats > 1),
        )


def _cut(strands: Strands, grains: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each chunk's strand, its first and last grain in its stream, and the slot of each hop.

    A pair's strands lie end to end over its paths, and are cut wherever one of those ends.
    """
    width, sizes = strands.hops.shape[1], strands.grains
    order = np.argsort(strands.hops.ravel(), kind="stable")
    laid, firsts = offsets_of(sizes[order // width]), offsets_of(sizes)
    stops = grains.cumsum(dtype=np.int64)
    inside = stops[grains.ravel() > 0][:-1]
    at = np.searchsorted(laid, inside, "right") - 1
    cuts = np.union1d(firsts, firsts[order[at] // width] + inside - laid[at])
    strand = np.searchsorted(firsts, cuts[:-1], "right") - 1
    span = np.array([cuts[:-1], cuts[1:]]) - firsts[strand]
    place = laid[np.argsort(order)].reshape(-1, width)[strand] + span[0, :, None]
    slots = np.searchsorted(stops, place, "right")
    slots = np.where(
        slots < grains.size, slots, slots[:, :1]
    )  # a path that is repeated adds nothing
    return strand, span + strands.first_grain[strand], slots


@kernel
def _sends(
    paths: np.ndarray,
    first_leg: np.ndarray,
    inner: np.ndarray,
    outer: np.ndarray,
    latency_ps: np.ndarray,
    in_job: np.ndarray,
    summed: bool,
) -> np.ndarray:
    """Each send's chunk, leg, depth and latency from the root, and whether its outer end passes on.

    Where a chunk's paths meet, only the first to reach a host does. So no link carries more.
    """
    legs = first_leg[1:] - first_leg[:-1]
    nearest, step = first_leg[:-1] + summed * (legs - 1), 1 - 2 * summed  # from the root's side
    sends = np.zeros((5, legs[paths.ravel()].sum()), np.int64)
    reached, count = np.full(len(in_job), -1), 0
    is_needed, above = np.zeros(sends.shape[1], np.bool_), np.zeros(sends.shape[1], np.int64)
    for chunk in range(len(paths)):
        first, root = count, inner[nearest[paths[chunk, 0]]]
        for path in paths[chunk]:
            for leg in range(nearest[path], nearest[path] + step * legs[path], step):
                if reached[outer[leg]] < first and outer[leg] != root:
                    before = above[count] = -1 if inner[leg] == root else reached[inner[leg]]
                    sends[0, count], sends[1, count], sends[3, count] = chunk, leg, latency_ps[leg]
                    if before >= 0:
                        sends[2, count] = sends[2, before] + 1
                        sends[3, count] += sends[3, before]
                    reached[outer[leg]], count = count, count + 1
            is_needed[reached[outer[leg]]] = in_job[outer[leg]]
        for send in range(count - 1, first - 1, -1):
            if is_needed[send] and above[send] >= 0:
                is_needed[above[send]], sends[4, above[send]] = True, 1
    return sends[:, is_needed]


def _distinct_routes(
    offsets: np.ndarray, links: np.ndarray, chosen: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The offsets and links of the chosen routes, each listed once, and each one's new number."""
    used, number = distinct(chosen, len(offsets))
    offsets, links = take_rows(offsets, links, used)
    lengths = np.diff(offsets)
    rows = np.full((len(lengths), lengths.max()), NO_LINK, np.int32)
    rows[np.arange(rows.shape[1]) < lengths[:, None]] = links
    _, firsts, same = np.unique(rows.view(f"V{rows.strides[0]}").ravel(), True, True)
    return *take_rows(offsets, links, firsts), same[number]
