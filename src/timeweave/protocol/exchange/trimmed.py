"""An all-to-all's schedule without some of its hosts or ranks.

No chunk of an all-to-all depends on another. So the edges between the hosts that are left still
carry each pair's whole stream, on verified paths, and load no link more than was verified.
`derived` checks that before any step runs on it.
"""

from __future__ import annotations

import msgspec
import numpy as np

from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.direct import positions_in, use_of, with_paths
from timeweave.protocol.slices import Edges, PackedEdges, PackedSlice, Slice

_USE = "trimmed"


def trimmed_name(version: str, roster: Roster) -> str:
    return use_of(version, roster, _USE)


def is_trimmed(name: str) -> bool:
    return f"@{_USE}@" in name


def trim(whole: Slice, roster: Roster, name: str) -> Slice:
    """It keeps the whole's timetable and loads, for the same bytes between any two ranks."""
    old, positions = whole.summary, positions_in(roster, whole.summary)
    places = np.argsort(positions)[-len(roster.hosts) :]
    domains = (
        np.unique(np.array(old.domains)[places], return_inverse=True)[1] if old.domains else ()
    )
    summary = msgspec.structs.replace(
        old,
        version=name,
        fallback=True,
        hosts=roster.hosts,
        ranks=np.diff(roster.firsts).tolist(),
        size=old.size * roster.size // sum(old.ranks),
        domains=list(map(int, domains)),
    )

    def left_of(edges: Edges) -> PackedEdges:
        rows = edges.rows[positions[edges.rows["peer"]] >= 0]
        rows["peer"] = positions[rows["peer"]]
        used, rows["path"] = np.unique(rows["path"], return_inverse=True)
        return with_paths(rows, [edges.paths[path] for path in used.tolist()])

    sides = left_of(whole.sends), left_of(whole.receives)
    packed = PackedSlice(summary, *sides, whole.relay_credit, whole.buffer_bytes)
    return Slice(msgspec.msgpack.encode(packed))
