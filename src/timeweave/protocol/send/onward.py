"""Which of its connections a relay passes a host's frames on by.

The frames of many pairs meet on a cable between two hosts, or on a leg between two relays. One
connection carries no more than a thread moves, or than its 3 MiB window lets through a queue. So a
fast leg has several, among which a first leg is divided by receiver, and the others by sender.
"""

from __future__ import annotations

from collections.abc import Sequence

from timeweave.model.routes import Route
from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric, Way
from timeweave.pump.tables import LANE_BYTES

# In place of tuning.HEADROOM. A plan with relays fills nearly every link, so a frame that leaves
# for a spare path only overfills another, and losses never end.
RELAYED_HEADROOM = 0.045
MOST_ONWARD_STRIPES = 32  # for 400 Gb/s


def with_onward_stripes(fabric: Fabric, sender: int, legs: Sequence[Route], way: Way) -> Way:
    """A relayed path's way. A first or last leg through switches is light, and keeps its lane."""
    lanes = bytearray(way)
    for place, leg in enumerate(legs, 1):
        if len(leg) == 1 or (1 < place < len(legs) and fabric.knows_routes):
            host = sender if place > 1 else fabric.table.head[legs[-1][-1]]
            threads = min(map(fabric.rate.__getitem__, leg)) / tuning.THREAD_BYTES_PER_S
            lanes[place * LANE_BYTES - 1] = host % min(int(threads) or 1, MOST_ONWARD_STRIPES)
    return bytes(lanes)
