"""Which hosts each chunk must reach, in what order, and from whom if the shape dictates it."""

from __future__ import annotations

from typing import Literal, NamedTuple

import numpy as np

from timeweave.model.workload import Workload
from timeweave.plan.build import split_evenly

# "free" leaves the trees to the search. The others are the textbook algorithms, on hosts in
# topology order: recursive doubling takes its shortest stride first, and halving its longest.
Shape = Literal["free", "direct", "ring", "doubling", "halving"]
TEXTBOOK: tuple[Shape, ...] = ("direct", "ring", "doubling", "halving")
SHALLOW: tuple[Shape, ...] = ("direct", "doubling", "halving")
ANY = -1


class Chunks(NamedTuple):
    root: np.ndarray  # the origin, or in a reduce-scatter the target
    target: np.ndarray  # -1 unless in an all-to-all
    offset: np.ndarray
    size: np.ndarray


class Needs(NamedTuple):
    offsets: np.ndarray  # for each chunk, where its needs start
    host: np.ndarray
    source: np.ndarray  # the host to take it from, or ANY


def cut_chunks(workload: Workload, pieces: int) -> Chunks:
    streams = np.nonzero(workload.demand)
    stream, offset, size = split_evenly(workload.demand[streams], pieces)
    target = streams[1][stream] if len(streams) == 2 else np.full(len(stream), -1)
    return Chunks(streams[0][stream], target, offset, size)


def topology_order(workload: Workload, flight_s: np.ndarray) -> np.ndarray:
    """The job's hosts, each followed by the nearest that is left, so that racks stay together."""
    left = sorted(workload.hosts)
    order = [left.pop(0)]
    while left:
        order.append(left.pop(int(np.argmin(flight_s[order[-1], left]))))
    return np.array(order)


def _previous(shape: Shape, count: int) -> np.ndarray:
    """For each distance along the order from a chunk's root, the distance that it comes from."""
    distance = np.arange(count)
    if shape == "ring":
        return np.maximum(distance - 1, 0)
    if shape == "halving":
        return distance & (distance - 1)
    if shape == "doubling":
        return distance - (1 << np.frexp(distance)[1] >> 1)
    return np.zeros(count, np.int64)


def list_needs(shape: Shape, chunks: Chunks, order: np.ndarray, flight_s: np.ndarray) -> Needs:
    count, paired = len(order), chunks.target[0] >= 0
    position = np.zeros(len(flight_s), np.int64)
    position[order] = np.arange(count)
    start = position[chunks.root]
    # Partners in doubling differ in one bit, which keeps short strides inside a rack.
    by_bits = shape in ("doubling", "halving") and count & (count - 1) == 0
    previous = _previous(shape, count)

    if paired:
        end = position[chunks.target]
        stops = [start ^ end if by_bits else (end - start) % count]
        while previous[stops[-1]].any():
            stops.append(previous[stops[-1]])
        distances = np.stack(stops[::-1], axis=1)
    else:
        distances = np.tile(np.arange(1, count), (len(start), 1))
    chunk, distance = np.nonzero(distances)[0], distances[distances > 0]

    def host_at(steps: np.ndarray) -> np.ndarray:
        return order[start[chunk] ^ steps if by_bits else (start[chunk] + steps) % count]

    host, offsets = host_at(distance), np.searchsorted(chunk, np.arange(len(start) + 1))
    if shape != "free":
        return Needs(offsets, host, host_at(previous[distance]))
    nearest_first = np.lexsort((flight_s[chunks.root[chunk], host], chunk))
    return Needs(offsets, host[nearest_first], np.full(len(host), ANY))


def least_time_s(needs: Needs, flight_s: np.ndarray) -> float:
    """How long the first chunk takes to follow a dictated shape on an idle network."""
    arrival_s: dict[int, float] = {}
    count = needs.offsets[1]
    for host, source in zip(
        needs.host[:count].tolist(), needs.source[:count].tolist(), strict=True
    ):
        arrival_s[host] = arrival_s.get(source, 0.0) + flight_s[source, host]
    return max(arrival_s.values())
