"""How fast a step's timetable runs.

The timetable is stretched evenly until the busiest link, with this step's bytes, just keeps up at
the rate that this job has on it: the link's believed rate, times the job's weight over the weights
of all the jobs that are busy there.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from timeweave.protocol.datagrams import Claim, Pace
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Summary

_LOAD = np.dtype([("link", "<u4"), ("bytes", "<f4")])

# Frames leave early enough to keep a short queue on the busiest link, which then never idles.
LEAD_SHARE, LEAD_BYTES, MIN_LEAD_S = 0.03, 320 << 10, 0.004
LATE_SHARE, MIN_LATE_S, MAX_LATE_S = 0.05, 0.1, 1.0
FULL = 0.8  # a link busy for this share of the step may be full at times
TREE_SLACK = 1.025  # room for acknowledgements
CLAIM_LIFE_S = 3.0


def pack_load(load: Mapping[int, float]) -> bytes:
    return np.array([item for item in load.items() if item[1]], _LOAD).tobytes() if load else b""


def add_loads(loads: Iterable[bytes], link_count: int) -> np.ndarray:
    entries = np.frombuffer(b"".join(loads), _LOAD)
    return np.bincount(entries["link"], entries["bytes"], link_count)


@dataclass
class Rivals:
    """The other jobs' latest claims."""

    claims: dict[int, tuple[Claim, float]]

    def hear(self, claim: Claim, now: float) -> bool:
        """True if it changes who is busy."""
        known = self.claims.get(claim.group)
        if known and known[0].serial >= claim.serial:
            return False
        self.claims[claim.group] = claim, now + CLAIM_LIFE_S
        return not known or (known[0].links, known[0].weight) != (claim.links, claim.weight)

    def expire(self, now: float) -> bool:
        live = {group: entry for group, entry in self.claims.items() if entry[1] > now}
        changed, self.claims = len(live) < len(self.claims), live
        return changed

    def share(self, weight: float, fabric: Fabric) -> np.ndarray:
        total = np.full(len(fabric.rate), weight)
        for claim, _ in self.claims.values():
            if claim.wiring == fabric.topology.wiring:
                total[np.frombuffer(claim.links, np.int32)] += claim.weight
        return weight / total


def pace(
    summary: Summary,
    fabric: Fabric,
    load: np.ndarray,
    factors: Mapping[int, float],
    share: np.ndarray | float,
) -> Pace:
    rate = fabric.topology.rate * fabric.efficiency
    for link, factor in factors.items():
        rate[link] *= factor or 1  # nothing is known of a suspect's rate, and no pace suits it
    busy_s = np.divide(load, rate * share, out=np.zeros(len(rate)), where=rate > 0)
    if not summary.busiest_s or busy_s.max(initial=0) <= 0:
        return Pace(1e-6, MIN_LEAD_S, MAX_LATE_S, float(busy_s.max(initial=0)))
    busiest = int(busy_s.argmax())
    stretch = float(busy_s[busiest]) / summary.busiest_s
    full = busy_s > FULL * busy_s[busiest]
    late_share = LATE_SHARE
    if summary.collective != "all-to-all":
        # Trees fill every link for part of the step, and a queue delays all that comes after it.
        stretch, full, late_share = stretch * TREE_SLACK, busy_s > 0, 2 * LATE_SHARE
    duration_s = stretch * summary.finish_s
    lead_s = max(min(LEAD_SHARE * duration_s, LEAD_BYTES / float(rate[full].max())), MIN_LEAD_S)
    late_s = min(max(late_share * duration_s + 2 * lead_s, MIN_LATE_S), MAX_LATE_S)
    return Pace(stretch, lead_s, late_s, duration_s)
