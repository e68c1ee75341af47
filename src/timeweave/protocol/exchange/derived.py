"""Verifies the slices that an agent makes: from a published one, or for a wide group's tree.

It shares no logic with `trimmed`, `direct` and `tree`, which make them. A published all-to-all has
passed the verifier, and none of its chunks waits for another. So if every host's part passes here,
all of them together deliver each byte once, on routes that the fabric offers.
"""

from __future__ import annotations

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.protocol.fabric import Fabric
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


def verify_tree(part: Slice, parents: np.ndarray, me: int, fabric: Fabric) -> None:
    """Raises `InvalidSchedule`, naming the first rule that is broken.

    Every host checks the same whole tree, and then its own edges. Each of those parts the ranks in
    two. In an all-gather, either side sends its own shards. In a reduce-scatter, a sum of every
    shard goes towards the first host, and the results for the far side come back.
    An all-to-all must have no edge, so that each stream travels whole, once.
    """

    def insist(holds: object, problem: str) -> None:
        if not holds:
            raise InvalidSchedule(f"schedule {summary.version} {problem}")

    summary, places, table = part.summary, np.arange(len(parents)), fabric.table
    is_rooted = parents[0] < 0 and np.all(((parents >= 0) & (parents < places))[1:])
    insist(len(parents) == len(summary.hosts) and is_rooted, "is no tree of the group's hosts")
    if summary.collective == "all-to-all":
        insist(not len(part.sends.rows) + len(part.receives.rows), "splits a stream")
        return
    # The neighbour through which each host, and then each rank, is reached from here.
    via, above = np.where(places == me, me, parents[me]), places
    while (above > me).any():
        via = np.where((above > me) & (parents[above] == me), above, via)
        above = np.where(above > me, parents[above], above)
    neighbours, via = set(via.tolist()) - {me}, np.repeat(via, summary.ranks)

    for edges in part.sends, part.receives:
        rows = edges.rows
        insist(set(rows["peer"].tolist()) == neighbours, "joins the wrong hosts")
        ends = rows["offset"] + rows["length"]
        insist(np.all((rows["offset"] >= 0) & (rows["length"] > 0) & (ends <= len(via))), "strays")
        for peer in neighbours:
            is_sent, far, carried = edges is part.sends, via == peer, np.zeros(len(via), np.int8)
            for offset, length in rows[rows["peer"] == peer][["offset", "length"]].tolist():
                carried[offset : offset + length] += 1
            if summary.collective == "all-gather":
                needed = far ^ is_sent
            else:
                needed = (far == is_sent) | (is_sent == (peer < me))
            insist(np.array_equal(carried, needed), "does not carry each byte exactly once")

    index = fabric.topology.index
    for peer, number in part.sends.rows[["peer", "path"]].tolist():
        path = part.sends.paths[number]
        tails, heads = ([end[link] for link in path] for end in (table.tail, table.head))
        is_joined = [index[summary.hosts[me]], *heads] == [*tails, index[summary.hosts[peer]]]
        is_offered = is_joined and None not in map(table.route_class, fabric.legs(path))
        insist(
            is_offered and all(fabric.rate[k] for k in path), "takes a route that is not offered"
        )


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
