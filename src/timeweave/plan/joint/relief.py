"""Moves the copying of shards, hop by hop, out of the hosts, racks and pods that need longest."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.plan.joint.tuning import MOST_STAGES


class Ledger(NamedTuple):
    """`[division, way, part]`, where the way is out of the part or into it."""

    time_s: np.ndarray
    byte_s: np.ndarray  # what one more byte adds


@kernel
def relieve(
    parent: np.ndarray,
    depth: np.ndarray,
    shard: np.ndarray,
    able: np.ndarray,
    part: np.ndarray,
    summed: int,
    ledger: Ledger,
    aim_s: float,
) -> bool:
    """Change one call's trees, `[root, host]`, and the ledger. `part` is `[division, host]`.

    A hop gets another inner end if that relieves a part that is above `aim_s`, and takes none above
    it. Hosts that already pass the shard on come first, so that the rest can still be moved.
    """
    count, changed = len(shard), False
    below, inner_end = np.zeros(count, np.bool_), np.zeros(count, np.bool_)
    for root in range(count):
        above, hops = parent[root], depth[root]
        inner_end[:] = False
        for host in range(count):
            inner_end[above[host]] = True
        for host in range(count):
            old = above[host]
            if host == root or _worst_s(old, host, host, 0, part, summed, ledger) <= aim_s:
                continue
            height = _mark_branch(above, hops, host, below)
            best, least = -1, np.inf
            for new in range(count):
                if below[new] or not able[new] or hops[new] + 1 + height > MOST_STAGES:
                    continue
                if _worst_s(old, new, host, 0, part, summed, ledger) <= aim_s:
                    continue
                time_s = _worst_s(new, old, host, shard[root], part, summed, ledger)
                rank = 4 * hops[new] + 2 * (not inner_end[new]) + time_s / aim_s
                if time_s <= aim_s and rank < least:
                    best, least = new, rank
            if best < 0:
                continue
            _book(old, host, -shard[root], part, summed, ledger)
            _book(best, host, shard[root], part, summed, ledger)
            hops += below * (hops[best] + 1 - hops[host])
            above[host], inner_end[best], changed = best, True, True
    return changed


@inner
def _mark_branch(above: np.ndarray, hops: np.ndarray, host: int, below: np.ndarray) -> int:
    """Mark a host and all that hang from it. Returns the hops to the farthest."""
    height = 0
    for other in range(len(above)):
        top = other
        while hops[top] > hops[host]:
            top = above[top]
        below[other] = top == host
        height = max(height, (hops[other] - hops[host]) * below[other])
    return height


@inner
def _worst_s(
    near: int, rival: int, far: int, size: int, part: np.ndarray, summed: int, ledger: Ledger
) -> float:
    """With `size` more, the longest time of the cuts that a hop crosses from `near` alone."""
    worst_s = 0.0
    for division in range(len(part)):
        own, theirs, last = part[division, near], part[division, rival], part[division, far]
        for way, label, counts in (summed, own, own != theirs), (1 - summed, last, theirs == last):
            if counts and own != last:
                more_s = size * ledger.byte_s[division, way, label]
                worst_s = max(worst_s, ledger.time_s[division, way, label] + more_s)
    return worst_s


@inner
def _book(near: int, far: int, size: int, part: np.ndarray, summed: int, ledger: Ledger) -> None:
    for division in range(len(part)):
        own, last = part[division, near], part[division, far]
        for way, label in (summed, own), (1 - summed, last):
            more_s = size * (own != last) * ledger.byte_s[division, way, label]
            ledger.time_s[division, way, label] += more_s
