"""Opens a coming version's lanes in the order of their use, and only a little ahead of it.

Opening all at once is a burst of work on every host at the moment that a first step starts. That
makes frames late, and healthy links get the blame. A frame whose lane is not open yet opens it.
"""

from __future__ import annotations

from math import ceil

from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Slice
from timeweave.protocol.world import LANE_BYTES, World

GAP_S = 0.05  # between batches
MIN_BATCH, MAX_BATCH = 4, 16
HASTE = 1.2  # over the timetable's own speed


def open_lanes(world: World, fabric: Fabric, part: Slice) -> None:
    def open_from(first: int) -> None:
        for path in paths[first : first + batch]:
            world.open(fabric.describe(path).way[:LANE_BYTES])
        if first + batch < len(paths):
            world.after(GAP_S, lambda: open_from(first + batch))

    edges = sorted(part.sends, key=lambda e: e.start_s + e.phase * (e.legs[0][1] - e.start_s))
    paths = list(dict.fromkeys(edge.path for edge in edges))
    ticks = max(part.summary.finish_s / HASTE / GAP_S, 1)
    batch = min(max(ceil(len(paths) / ticks), MIN_BATCH), MAX_BATCH)
    open_from(0)
