"""The textbook timing: all the sends of a round go at once and share the links."""

from __future__ import annotations

import numpy as np
from scipy.sparse import csr_array

from timeweave.plan.small.sends import Sends

PRECISION = 1e-5


def time_in_rounds(sends: Sends, level: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Starts and ends such that all the sends of a level arrive together, as soon as they can."""
    latency_ps = sends.route_latency_ps[sends.route]
    uses = np.ones(len(sends.route_links)), sends.route_links, sends.route_offsets
    crosses = csr_array(uses, (len(sends.route_rate), len(sends.capacity)))
    start_ps, end_ps = np.zeros((2, len(level)), np.int64)
    now_ps = 0
    for rows in (np.flatnonzero(level == value) for value in np.unique(level)):
        rows = rows[np.lexsort((-latency_ps[rows], sends.sender[rows]))]
        turn = np.arange(len(rows)) - np.searchsorted(sends.sender[rows], sends.sender[rows])
        start_ps[rows] = now_ps + turn * sends.cost_ps
        instant_ps = start_ps[rows] + latency_ps[rows]  # when each would arrive at infinite rate
        users, work = crosses[sends.route[rows]].T, sends.size[rows] * 1e12
        capacity = np.where(sends.capacity > 0, sends.capacity, np.inf)
        early_ps = int(instant_ps.max())
        late_ps = early_ps + int((users @ work / capacity).max()) + 1
        while late_ps - early_ps > max(1, PRECISION * late_ps):
            middle_ps = (early_ps + late_ps) // 2
            if (users @ (work / (middle_ps - instant_ps)) <= capacity).all():
                late_ps = middle_ps
            else:
                early_ps = middle_ps
        end_ps[rows] = late_ps - latency_ps[rows]
        now_ps = max(late_ps, int(start_ps[rows].max()) + sends.cost_ps)
    return start_ps, end_ps
