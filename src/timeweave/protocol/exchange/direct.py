"""Any collective among any of an all-to-all's hosts, on that schedule's verified paths.

An all-gather is an all-to-all whose blocks are alike, and a reduce-scatter is one whose receivers
add what comes, in the order of the hosts. Each pair keeps one of its paths, for all of its bytes.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

import msgspec
import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.calls import Roster
from timeweave.protocol.slices import Edges, PackedEdges, PackedSlice, Path, Slice, Summary, is_tree


def use_of(version: str, roster: Roster, collective: str) -> str:
    """The name under which a group runs a collective on a direct schedule."""
    return f"{origin(version)}@{collective}@{roster.id:x}"


def origin(name: str) -> str:
    """The published version, whether the name is its own or that of a use."""
    return name.partition("@")[0]


def published(names: Iterable[str]) -> set[str]:
    """The controllers' versions that these names stand on."""
    return {origin(name) for name in names if not is_tree(name)}


def summarize(whole: Summary, roster: Roster, name: str) -> Summary:
    """The same on every host. For a part of the hosts, the busiest link's load is an estimate."""
    collective, hosts, all_hosts = name.split("@")[1], len(roster.hosts), len(whole.hosts)
    pair_bytes = whole.size * sum(whole.ranks) / all_hosts**2
    senders = roster.size / hosts if collective == "all-to-all" else 1  # ranks whose blocks differ
    # A port's load goes with the number of peers, and any other link's with no more than that.
    part = (hosts - 1) / max(all_hosts - 1, 1)
    return msgspec.structs.replace(
        whole,
        version=name,
        collective=collective,
        hosts=roster.hosts,
        ranks=np.diff(roster.firsts).tolist(),
        size=round(pair_bytes * hosts / senders),
        finish_s=whole.finish_s - whole.busiest_s * (1 - part),
        sent_s=whole.busiest_s * part,
        busiest_s=whole.busiest_s * part,
        most_link_bytes=whole.most_link_bytes * part,
        most_link_edges=int(np.ceil(whole.most_link_edges * part)),
        domains=list(range(hosts)),  # tokens are copied once for each host
    )


def positions_in(roster: Roster, whole: Summary) -> np.ndarray:
    """Of each of the schedule's hosts; -1 for those that the group lacks."""
    positions = {host: position for position, host in enumerate(roster.hosts)}
    return np.array([positions.get(host, -1) for host in whole.hosts])


def with_paths(rows: np.ndarray, paths: list[Path]) -> PackedEdges:
    hops = np.array([len(path) for path in paths], np.int32)
    links = np.array([link for path in paths for link in path], np.int32)
    return PackedEdges(rows.tobytes(), hops.tobytes(), links.tobytes())


class Turns:
    """Counts the groups in which this host has run each collective with each peer."""

    def __init__(self) -> None:
        self._counts: Counter[tuple[str, str]] = Counter()

    def take(self, roster: Roster, name: str) -> np.ndarray:
        pairs = [(name.split("@")[1], host) for host in roster.hosts]
        self._counts.update(pairs)
        return np.array([self._counts[pair] - 1 for pair in pairs])


def adapt(whole: Slice, roster: Roster, name: str, turns: np.ndarray | None = None) -> Slice:
    """`turns` counts, for each of the group's hosts, the earlier groups that had it too."""
    summary = summarize(whole.summary, roster, name)
    positions, places = positions_in(roster, whole.summary), whole.summary.hosts
    me = places.index(roster.hosts[roster.me])

    def one_for_each_peer(edges: Edges, inbound: bool) -> PackedEdges:
        """Both ends take the edge that carries one point of the pair's stream.

        Each of a pair's groups has another point, or all their frames would cross one spine.
        Ends that count those differently only tell the coordinator a slightly wrong load.
        """
        rows, peer = edges.rows, edges.rows["peer"].astype(np.int64)
        pair = peer * len(places) + me if inbound else me * len(places) + peer
        turn = 0 if turns is None else turns[positions[peer]]
        share = (pair + turn) * tuning.GOLDEN % 1
        point = (share * rows["stream_bytes"]).astype(np.int64) - rows["offset"]
        rows = rows[(positions[peer] >= 0) & (point >= 0) & (point < rows["length"])]
        rows["peer"] = positions[rows["peer"]]
        rows = rows[np.argsort(rows["peer"])]
        paths = [edges.paths[path] for path in rows["path"].tolist()]
        own_shard = inbound == (summary.collective == "reduce-scatter")
        rows["stream"] = roster.me if own_shard else rows["peer"]
        rows["path"], rows["offset"], rows["length"] = range(len(rows)), 0, rows["stream_bytes"]
        rows["start_s"], rows["sent_s"], rows["end_s"] = 0, summary.sent_s, summary.finish_s
        return with_paths(rows, paths)

    sends, receives = one_for_each_peer(whole.sends, False), one_for_each_peer(whole.receives, True)
    packed = PackedSlice(summary, sends, receives, whole.relay_credit, whole.buffer_bytes)
    return Slice(msgspec.msgpack.encode(packed))
