"""Runs a reduce-scatter that is larger than its schedule was planned for.

Its partial sums could overflow the hosts that pass them on. So the schedule runs several times in
turn, each time on an equal part of every chunk. Routes and the order of sums stay the same.
"""

from __future__ import annotations

from math import ceil

import numpy as np

from timeweave.protocol.slices import Slice, Summary


def passes_needed(summary: Summary, size: int) -> int:
    return max(ceil(size / summary.pass_size), 1) if summary.pass_size else 1


def can_carry(summary: Summary, size: int) -> bool:
    return passes_needed(summary, size) <= summary.most_passes


def in_passes(part: Slice, size: int, me: int) -> tuple[np.ndarray, np.ndarray]:
    """The sends and receives of the host at position `me`, for a call of this size."""
    passes = passes_needed(part.summary, size)
    if passes == 1:
        return part.sends.rows, part.receives.rows

    def repeated(once: np.ndarray) -> np.ndarray:
        edges, number = np.tile(once, passes), np.repeat(np.arange(passes), len(once))
        edges["chunk"] = edges["chunk"] * passes + number
        edges["offset"] = edges["offset"] * passes + edges["length"] * number
        edges["stream_bytes"] *= passes
        for time in ("start_s", "sent_s", "end_s"):
            edges[time] = (number * part.summary.finish_s + edges[time]) / passes
        return edges

    sends, receives = repeated(part.sends.rows), repeated(part.receives.rows)
    sends["gated"], receives["gated"] = sends["peer"] != sends["stream"], receives["stream"] != me
    return sends, receives
