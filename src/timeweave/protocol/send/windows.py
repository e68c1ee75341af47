"""What a host may have in flight on each link, for one version.

A large fabric's links are nearly all outside a version's plan. Those differ only in their rates, so
their windows are worked out once for each rate.
"""

from __future__ import annotations

from collections.abc import Mapping
from functools import lru_cache

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Slice

Limits = tuple[np.ndarray, np.ndarray]  # a route's shares and windows


@lru_cache(16)
def _even_credits(fabric: Fabric, hosts: int) -> Limits:
    """Datagrams have windows of their own, so versions with no relay can all share these."""
    limits = np.zeros((2, len(fabric.rate) + fabric.table.host_count), np.float32)
    limits[1, len(fabric.rate) :] = fabric.topology.relay_buffer / hosts
    return limits[0], limits[1]


class Windows:
    def __init__(self, fabric: Fabric, part: Slice, sprays: bool) -> None:
        self._fabric, self._part, sends, links = fabric, part, part.sends, part.links
        sent = sends.along(sends.rows["path"], sends.rows["length"])
        own = np.bincount(sends.links, sent, len(fabric.rate))[links["link"]]
        # This host's part of the traffic of each of the plan's links, and then of any other.
        share = np.maximum(own / links["bytes"], 1 / links["senders"])
        share = np.append(share, 1 / len(part.summary.hosts))
        # A tree's senders take turns on a link.
        self._share = share if part.summary.collective == "all-to-all" else np.sqrt(share)
        self._as_planned: Limits | None = None
        self._sprays = sprays

    def limits(self, slow: Mapping[int, float], haste: int, excess: float) -> Limits:
        """`haste` is the step's speed over the planned one, and `excess` this host's load."""
        if self._sprays and not self._part.relay_credit:
            return _even_credits(self._fabric, len(self._part.summary.hosts))
        if not self._sprays and (slow or haste > 1 or excess > 1):
            return self._limits(slow, haste, max(excess, 1))
        self._as_planned = self._as_planned or self._limits({}, 1, 1)
        return self._as_planned

    def _limits(self, slow: Mapping[int, float], haste: int, excess: float) -> Limits:
        """A window is a share of what its link may queue, and one frame; or a relay's credit."""
        part, topology = self._part, self._fabric.topology
        rates, rate_of = self._fabric.distinct_rates
        share = np.minimum(self._share * excess, 1)

        def both(share: np.ndarray, rate: np.ndarray, own: np.ndarray | float) -> np.ndarray:
            queue = np.minimum(rate * tuning.QUEUE_S, tuning.QUEUE_BYTES * own)
            return np.array([share * rate, share * queue + part.summary.frame_bytes], np.float32)

        def of_sound(share: np.ndarray, rate: np.ndarray, whole: np.ndarray) -> np.ndarray:
            """A plan that has only a part of a link leaves the rest of its queue to others too."""
            own = np.minimum(rate * haste / (tuning.SLOW * whole).clip(1e-9), 1)
            return both(share, rate * haste, own)

        limits = np.zeros((2, len(rate_of) + len(topology.hosts)), np.float32)
        by_link, credit = limits[:, : len(rate_of)], limits[1, len(rate_of) :]
        by_link[:] = of_sound(share[-1], rates, rates).take(rate_of, axis=1)
        planned, rate = part.links["link"], part.links["bytes_per_s"].astype(float)
        by_link[:, planned] = of_sound(share[:-1], rate, topology.rate[planned])
        if links := list(slow):
            place = np.full(len(rate_of), -1, np.int32)
            place[planned] = np.arange(len(planned))
            left = topology.rate[links] * list(slow.values())
            by_link[:, links] = both(share[place[links]], left, 1)
        credit[:] = topology.relay_buffer / len(part.summary.hosts)
        credit[list(part.relay_credit)] = list(part.relay_credit.values())
        return limits[0], limits[1]
