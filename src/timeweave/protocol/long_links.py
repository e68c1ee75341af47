"""Which links are *long*: one host has more in flight across them than a switch can queue.

No window can keep such a link's queue short, so its frames keep to the timetable alone, and leave
a part of it free for the bunches that late threads send. journal/long-links.md has the numbers.
"""

from __future__ import annotations

import numpy as np

from timeweave.model.topology import PS_PER_S, Topology
from timeweave.protocol import tuning

LEAST_TRIP_S = 250e-6  # late threads add as much to any round trip, and windows allow for that
LONG_FRAME_BYTES = 60 << 10  # fits a new connection's window, and a halved one soon again
LONG_HEADROOM = 0.06  # less costs more in losses, each of which is a round trip, than it gains


def long_links(topology: Topology) -> np.ndarray:
    port_rate = topology.rate[topology.tail < len(topology.hosts)].max(initial=0)
    trip_s = 2 * topology.latency_ps / PS_PER_S
    trip_bytes = np.minimum(topology.rate, port_rate) * trip_s
    return (trip_s > LEAST_TRIP_S) & (trip_bytes > tuning.POLICY.full_queue_bytes)


def long_headroom(is_long: np.ndarray, busy_s: np.ndarray) -> float:
    """The share of its speed that a step gives up, so that its long links keep theirs."""
    long_s = busy_s[is_long].max(initial=0) / (1 - LONG_HEADROOM)
    return float(1 - busy_s.max() / long_s) if long_s > busy_s.max() else 0.0
