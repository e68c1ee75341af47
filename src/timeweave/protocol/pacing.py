"""How fast a step's timetable runs.

The timetable is stretched evenly until the busiest link, with this step's bytes, just keeps up at
the rate that this job has on it: the link's believed rate, times the job's share.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping

import numpy as np

from timeweave.protocol.datagrams import Pace
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Summary

_LOAD = np.dtype([("link", "<u4"), ("bytes", "<f4")])

# Frames leave early enough to keep a short queue on the busiest link, which then never idles.
LEAD_SHARE, LEAD_BYTES, MIN_LEAD_S = 0.03, 320 << 10, 0.004
LATE_SHARE, MIN_LATE_S, MAX_LATE_S = 0.05, 0.1, 1.0
CONTESTED_LATE_S = 0.35  # other jobs' queues say nothing of a link, and follow their steps' lengths
FULL = 0.8  # a link busy for this share of the step may be full at times
EDGE_BYTES = 128  # the headers of an edge's first frame and packet
PROBE_ROOM = 0.035
TREE_SLACK = 1.025  # room for acknowledgements
ACK_SHARE, ACK_QUEUE_BYTES = 0.009, 200 << 10  # what they add to a link, and how much may queue up


def plannable(factors: np.ndarray) -> np.ndarray:
    """The share of each link to plan for. A slow one keeps room for the probes that watch it."""
    return np.where(factors < 1, np.maximum(factors - PROBE_ROOM, 0.8 * factors), 1)


def pack_load(load: Mapping[int, float]) -> bytes:
    return np.array([item for item in load.items() if item[1]], _LOAD).tobytes() if load else b""


def add_loads(loads: Iterable[bytes], link_count: int) -> np.ndarray:
    entries = np.frombuffer(b"".join(loads), _LOAD)
    return np.bincount(entries["link"], entries["bytes"], link_count)


def with_headers(summary: Summary, load: np.ndarray) -> np.ndarray:
    """Headers are nothing beside large chunks, and nearly all of tiny ones."""
    return load + EDGE_BYTES * np.minimum(np.frombuffer(summary.link_edges, np.float32), load)


def _rates(fabric: Fabric, factors: Mapping[int, float]) -> np.ndarray:
    rate = fabric.topology.rate * fabric.efficiency
    for link, factor in factors.items():
        rate[link] *= factor or 1  # nothing is known of a suspect's rate, and no pace suits it
    return rate


def busy_times_s(fabric: Fabric, load: np.ndarray, factors: Mapping[int, float]) -> np.ndarray:
    """How long each link needs for its load, at the whole of its believed rate."""
    rate = _rates(fabric, factors)
    return np.divide(load, rate, out=np.zeros(len(rate)), where=(rate > 0) & (load > 0))


def pace(
    summary: Summary,
    fabric: Fabric,
    load: np.ndarray,
    factors: Mapping[int, float],
    share: np.ndarray | float,
) -> Pace:
    rate, busy_s = _rates(fabric, factors), busy_times_s(fabric, load, factors) / share
    if not summary.busiest_s or busy_s.max(initial=0) <= 0:
        return Pace(1e-6, MIN_LEAD_S, MAX_LATE_S, float(busy_s.max(initial=0)))
    busiest = int(busy_s.argmax())
    stretch = float(busy_s[busiest]) / summary.busiest_s
    full = busy_s > FULL * busy_s[busiest]
    late_share = LATE_SHARE
    if summary.collective != "all-to-all":
        # Trees fill every link for part of the step, and a queue delays all that comes after it.
        stretch, full, late_share = stretch * TREE_SLACK, busy_s > 0, 2 * LATE_SHARE
    else:
        stretch *= 1 + max(ACK_SHARE - ACK_QUEUE_BYTES / float(load[full].max()), 0)
    duration_s = stretch * summary.finish_s
    lead_s = max(min(LEAD_SHARE * duration_s, LEAD_BYTES / float(rate[full].max())), MIN_LEAD_S)
    least_late_s = CONTESTED_LATE_S if np.min(share) < 1 else MIN_LATE_S
    late_s = min(max(late_share * duration_s + 2 * lead_s, least_late_s), MAX_LATE_S)
    return Pace(stretch, lead_s, late_s, duration_s)
