"""Verifies a slice that an agent has made from a published one, for some of its hosts.

It shares no logic with `trimmed` and `direct`, which make them. The published all-to-all has passed
the verifier, and none of its chunks waits for another. So if every host's part passes here, all of
them together deliver each byte once, on routes that the fabric offers.
"""

from __future__ import annotations

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.protocol.slices import Edges, Slice

_TIMETABLE = ("offset", "length", "start_s", "sent_s", "end_s")


def verify_derived(part: Slice, whole: Slice, same_timetable: bool) -> None:
    """Raises `InvalidSchedule`, naming the first rule that is broken.

    With `same_timetable`, it also holds that no link or relay ever carries more than in `whole`.
    """

    def insist(holds: object, problem: str) -> None:
        if not holds:
            raise InvalidSchedule(f"the part of schedule {old.version} that is left {problem}")

    new, old = part.summary, whole.summary
    places = {host: place for place, host in enumerate(old.hosts)}
    insist(places.keys() >= set(new.hosts), "has a host that it was not planned for")
    place = np.array([places[host] for host in new.hosts])
    limits = [(it.wiring, it.avoid_links, it.no_relay, it.sum_room_bytes) for it in (new, old)]
    rooms = [(it.relay_credit, it.buffer_bytes) for it in (part, whole)]
    insist(limits[0] == limits[1] and rooms[0] == rooms[1], "has other limits")
    if same_timetable:
        insist(new.fallback, "is not labelled as a fallback")
        insist(np.all(new.ranks <= np.array(old.ranks)[place]), "has more ranks on a host")
    for own, all_edges in (part.sends, whole.sends), (part.receives, whole.receives):
        rows, planned = own.rows, all_edges.rows
        _, at, found = np.intersect1d(rows["chunk"], planned["chunk"], return_indices=True)
        insist(len(at) == len(rows), "has a transfer that is repeated, or was not verified")
        source = planned[found[np.argsort(at)]]
        insist(np.all((rows["peer"] >= 0) & (rows["peer"] < len(place))), "names a lost host")
        insist(np.array_equal(place[rows["peer"]], source["peer"]), "joins the wrong hosts")
        paths = _paths(own, rows), _paths(all_edges, source)
        insist(np.array_equal(*paths), "takes a path that was not verified")
        needed = np.zeros(len(places), np.int64)
        needed[planned["peer"]] = planned["stream_bytes"]
        insist(_covers(rows, needed[place]), "does not carry each byte exactly once")
        if same_timetable:
            same = all(np.array_equal(rows[name], source[name]) for name in _TIMETABLE)
            insist(same, "loads the links at other times")


def _paths(edges: Edges, rows: np.ndarray) -> np.ndarray:
    """The links of each row, and then -1 up to the length of the longest."""
    hops = np.bincount(edges.owners)
    links = np.full((len(hops), hops.max(initial=0)), -1)
    links[np.arange(links.shape[1]) < hops[:, None]] = edges.links
    return links[rows["path"], : hops[rows["path"]].max(initial=0)]


def _covers(rows: np.ndarray, needed: np.ndarray) -> bool:
    """Whether each peer's rows lie end to end, from 0 to the bytes that it has `needed`."""
    rows = rows[np.lexsort((rows["offset"], rows["peer"]))]
    peer, ends = rows["peer"], rows["length"].cumsum()
    starts = (needed.cumsum() - needed)[peer] + rows["offset"]
    return bool(
        np.array_equal(rows["stream_bytes"], needed[peer])
        and np.all(rows["offset"] + rows["length"] <= needed[peer])
        and np.array_equal(starts + rows["length"], ends)
        and ends[-1:].sum() == needed.sum()
    )
