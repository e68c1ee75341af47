"""Which of the schedule's paths each frame of tokens takes. The work is in native/paths.c."""

from __future__ import annotations

import ctypes
from array import array

import numpy as np

from timeweave.protocol.exchange.experts.layout import native
from timeweave.protocol.slices import Slice, ranges
from timeweave.pump.tables import HEADER_BYTES

LEAST_WEIGHT = 0.01  # of an idle link, beside 1 for the busiest

native.choose_edges.restype = None
native.choose_edges.argtypes = ctypes.c_char_p, ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p


class TokenPaths:
    """One slice's. A pair's paths get its bytes in the plan's proportions."""

    def __init__(self, part: Slice) -> None:
        sends, self._receives = part.sends, part.receives.rows
        self._hosts = len(part.summary.hosts)
        rows = np.sort(sends.rows, order=["peer", "offset"])
        self._paths = np.append(rows["path"], -1)
        hops = np.bincount(sends.owners, minlength=len(sends.paths))
        starts, hops = (hops.cumsum() - hops)[rows["path"]], hops[rows["path"]]
        used, links = np.unique(sends.links[ranges(starts, hops)], return_inverse=True)
        planned = part.links[np.searchsorted(part.links["link"], used)]
        rate = planned["bytes_per_s"].astype(float)
        use = planned["bytes"] / rate / (part.summary.busiest_s or 1)
        first_edges = np.searchsorted(rows["peer"], np.arange(self._hosts + 1))
        numbers = (each.astype(np.int64) for each in (first_edges, np.r_[0, hops.cumsum()], links))
        shares = rows["length"] / rows["stream_bytes"]
        self._tables = *numbers, shares, (use**2 + LEAST_WEIGHT) / rate

    def of_sends(self, frames: np.ndarray) -> np.ndarray:
        """-1 where the slice has none."""
        errors, chosen = np.zeros(len(self._tables[-1])), np.empty(len(frames), np.int64)
        edges = array("Q", [table.ctypes.data for table in (*self._tables, errors)]).tobytes()
        native.choose_edges(edges, frames.ctypes.data, len(frames), chosen.ctypes.data)
        return self._paths[chosen]

    def of_receives(self, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Paths, and the bytes to expect on each as if they were one frame."""
        rows, sizes = self._receives, frames["length"] + 2.0 * HEADER_BYTES
        totals = np.bincount(frames["peer"], sizes, self._hosts)[rows["peer"]]
        return rows["path"], totals * rows["length"] / rows["stream_bytes"] - 2 * HEADER_BYTES
