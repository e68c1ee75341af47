"""Keeps the partial sums that a host holds in transit inside its relay buffer.

A chunk needs room for one running sum from its first arrival until it is passed on. That room is
granted in the order that the schedule takes it, from a pool no smaller than the schedule's own
peak, so a grant waits only for chunks that the schedule has passed on by then: nothing deadlocks.
The pool is not much larger either, or a host that falls behind would fill its whole buffer.
A chunk's later senders wait for the one before them, unless the buffer has room for all at once.

A grant is an empty frame, whose key is below 0. All of this is fixed as orders between rows.
"""

from __future__ import annotations

import numpy as np

from timeweave.model.schedule import USUAL_SUMS_BYTES
from timeweave.protocol.exchange.tables import cut, matching
from timeweave.pump.program import Builder
from timeweave.pump.tables import JOIN, RECEIVE, SEND

SLACK = 1.5  # times the schedule's peak, so that grants come before their sends are due
LONG_TRIPS = 2  # from a sum's leaving until its room is used again: an answer, a grant, and a loss


def gate(
    builder: Builder,
    inbound: tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray],
    outbound: tuple[np.ndarray, np.ndarray, np.ndarray],
    tied_after: np.ndarray,
    buffer_bytes: int,
    long_trip_s: float,
) -> int:
    """Add the grants that this host waits for and gives. Returns how many it gives.

    Each side is its edges and, for each frame, its edge and its row; inbound, also its length.
    Tied edges bring one sum, so the first stands for the `tied_after` that follow it.
    """
    (receives, fold_edge, folds, lengths), (sends, send_edge, leaving) = inbound, outbound
    held = np.flatnonzero(sends["gated"][send_edge])
    asking, which = np.unique(send_edge[held], return_inverse=True)
    asked = sends[asking]
    granted = builder.rows(RECEIVE, 0 * asking, peer=asked["peer"], key=-1 - asked["chunk"])
    builder.order(granted[which], leaving[held])

    edge_bytes = np.bincount(fold_edge, lengths, len(receives))
    gated = np.flatnonzero((receives["gated"] > 0) & (edge_bytes > 0))
    if not len(gated):
        return 0
    gated = gated[np.argsort(receives["chunk"][gated], kind="stable")]
    edges = receives[gated]
    chunks, firsts, transit, senders = np.unique(edges["chunk"], True, True, True)
    from_s = np.minimum.reduceat(edges["start_s"], firsts)
    until_s = sends["end_s"][matching(chunks, sends["chunk"])]
    sizes = edge_bytes[gated[firsts]]
    together = _peak(from_s, until_s, sizes * senders) <= buffer_bytes
    sizes = sizes * senders if together else sizes
    peak, room = _peak(from_s, until_s, sizes), buffer_bytes // (1 if together else 2)
    wanted = _peak(from_s, until_s + LONG_TRIPS * long_trip_s, sizes) if long_trip_s else peak
    pool = max(peak, min(room, max(SLACK * wanted, USUAL_SUMS_BYTES)))

    # Row i is done once the first i + 1 chunks to be passed on have been.
    by_end, by_start = np.argsort(until_s, kind="stable"), np.argsort(from_s, kind="stable")
    freed = builder.rows(JOIN, 0 * chunks)
    builder.order(freed[:-1], freed[1:])
    passing = matching(sends["chunk"][send_edge], chunks)
    builder.order(leaving[passing >= 0], freed[np.argsort(by_end)[passing[passing >= 0]]])
    short = np.cumsum(sizes[by_start])[np.argsort(by_start)] - pool
    awaited = np.searchsorted(np.cumsum(sizes[by_end]), short)

    each = cut(gated, gated + tied_after[gated] + 1, 1)
    told, transit = receives[each.start], transit[each.edge]
    grants = builder.rows(SEND, 0 * transit, peer=told["peer"], key=-1 - told["chunk"])
    waits = short[transit] > 0
    builder.order(freed[awaited[transit[waits]]], grants[waits])
    if not together:
        turn = matching(fold_edge, gated)
        followed = (turn >= 0) & np.append(np.diff(edges["chunk"]) == 0, False)[turn]
        bounds = np.searchsorted(each.edge, np.arange(len(gated) + 1))
        after = cut(bounds[turn[followed] + 1], bounds[turn[followed] + 2], 1)
        builder.order(folds[followed][after.edge], grants[after.start])
    return len(grants)


def _peak(from_s: np.ndarray, until_s: np.ndarray, sizes: np.ndarray) -> float:
    changes = np.r_[-sizes, sizes][np.argsort(np.r_[until_s, from_s], kind="stable")]
    return float(np.cumsum(changes).max())
