"""The schedule of a wide group's short calls, which needs no planner.

A plan of every pair is quadratic, and so are its connections. Here the hosts form one tree, whose
subtrees are runs of consecutive hosts, and so ranges of a buffer. Shards or sums go up to the first
host, and results come down. Each agent makes its own slice, and `derived` verifies it.

A slice's edges are ranges of ranks: it is planned for one byte a rank.

An all-to-all would gain nothing from the tree, so its slice has no edges. Each pair's bytes then go
whole, on a path that their sender finds when it first has any. A sparse call opens few connections.
"""

from __future__ import annotations

from functools import lru_cache
from itertools import pairwise
from math import ceil, inf, log

import msgspec
import numpy as np

from timeweave.errors import CollectiveError
from timeweave.model.workload import Collective
from timeweave.protocol import tuning
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.direct import with_paths
from timeweave.protocol.fabric import Fabric, Penalties
from timeweave.protocol.slices import EDGE, LINK, TREE, PackedSlice, Path, Slice, Summary
from timeweave.remote.messages import seats_of, shape_of

Span = tuple[int, int, int]  # a peer, and the first and the end of a run of hosts, by position


def tree_name(roster: Roster, collective: str) -> str:
    """Its version names the hosts and their ranks, which fix the order of a sum."""
    return f"{TREE}{shape_of(*seats_of(roster.membership))}@{collective}@{roster.id:x}"


@lru_cache(8)
def tree_of(count: int) -> tuple[np.ndarray, np.ndarray]:
    """By position, each host's parent (-1 for the first) and the end of its subtree."""
    parents, ends = [-1] * count, [count] * count
    for head in range(count):
        if below := ends[head] - head - 1:
            parts = min(below, tuning.TREE_FANOUT)
            for first, end in pairwise(head + 1 + below * n // parts for n in range(parts + 1)):
                parents[first], ends[first] = head, end
    return np.array(parents), np.array(ends)


def _nodes(roster: Roster, fabric: Fabric) -> list[int]:
    return [fabric.topology.index[host] for host in roster.hosts]


def is_switched(roster: Roster, fabric: Fabric) -> bool:
    """Whether each of the tree's edges has a route that needs no relay."""
    if not fabric.topology.index.keys() >= set(roster.hosts):
        return False
    nodes, parents = _nodes(roster, fabric), tree_of(len(roster.hosts))[0].tolist()
    edges = [(nodes[parent], node) for parent, node in zip(parents[1:], nodes[1:], strict=True)]
    return all(len(fabric.table.graph.routes(*edge[::way])) for edge in edges for way in (1, -1))


def most_sum_bytes(roster: Roster, fabric: Fabric) -> int:
    """The largest reduce-scatter whose partial sums are sure to fit every host's relay buffer."""
    return int(fabric.topology.relay_buffer[_nodes(roster, fabric)].min()) // tuning.TREE_FANOUT


def seconds_a_byte(roster: Roster, fabric: Fabric) -> float:
    """At each level, a whole buffer crosses one port for each neighbour. It may be the slowest."""
    topology, nodes = fabric.topology, _nodes(roster, fabric)
    fastest_ports = np.zeros(len(topology.names))
    np.maximum.at(fastest_ports, topology.tail, topology.rate)
    slowest = float(fastest_ports[nodes].min())
    return _levels(len(nodes)) * (tuning.TREE_FANOUT + 1) / slowest if slowest else inf


def _levels(hosts: int) -> int:
    return max(ceil(log(hosts * (1 - 1 / tuning.TREE_FANOUT), tuning.TREE_FANOUT)), 1)


def _spans(count: int, me: int, collective: str) -> tuple[list[Span], list[Span]]:
    """What one host sends, and what it receives."""
    parents, ends = tree_of(count)

    def up(peer: int, child: int) -> list[Span]:
        return [(peer, child, ends[child]) if collective == "all-gather" else (peer, 0, count)]

    def down(peer: int, child: int) -> list[Span]:
        if collective == "all-gather":
            return [(peer, 0, child), (peer, ends[child], count)]
        return [(peer, child, ends[child])]

    sends, receives = (up(parents[me], me), down(parents[me], me)) if me else ([], [])
    for child in np.flatnonzero(parents == me).tolist():
        sends += down(child, child)
        receives += up(child, child)
    return sends, receives


def _rows(spans: list[Span], roster: Roster) -> np.ndarray:
    peers, firsts, ends = np.array([it for it in spans if it[1] < it[2]]).reshape(-1, 3).T
    rows, ranks = np.zeros(len(peers), EDGE), np.array(roster.firsts)
    rows["peer"], rows["offset"], rows["length"] = peers, ranks[firsts], ranks[ends] - ranks[firsts]
    return rows


def tree_slice(roster: Roster, fabric: Fabric, name: str, penalties: Penalties) -> Slice:
    """Raises CollectiveError if no path leads to a neighbour."""
    collective: Collective = name.split("@")[1]  # type: ignore[assignment]
    is_pairwise, nodes = collective == "all-to-all", _nodes(roster, fabric)
    sends, receives = np.zeros((2, 0), EDGE)
    if not is_pairwise:
        spans = _spans(len(roster.hosts), roster.me, collective)
        sends, receives = (_rows(each, roster) for each in spans)
    peers, sends["path"] = np.unique(sends["peer"], return_inverse=True)
    paths = list[Path]()
    for peer in peers.tolist():
        if not (path := fabric.find(nodes[roster.me], nodes[peer], penalties, 0)):
            raise CollectiveError(f"no path leads to host {roster.hosts[peer]}")
        paths.append(path)

    ranks = np.diff(roster.firsts).tolist()
    buffers = max(ranks) if is_pairwise else tuning.TREE_FANOUT + 1  # that cross a port
    most_bytes = buffers * roster.size
    links = np.zeros(len(used := sorted({link for path in paths for link in path})), LINK)
    links["link"], links["bytes_per_s"] = used, fabric.topology.rate[used]
    links["bytes"], links["senders"] = most_bytes, tuning.TREE_FANOUT
    finish_s = seconds_a_byte(roster, fabric) * most_bytes / (tuning.TREE_FANOUT + 1)
    summary = Summary(
        version=name,
        fallback=False,
        wiring=fabric.topology.wiring,
        collective=collective,
        hosts=roster.hosts,
        ranks=ranks,
        size=roster.size,
        from_matrix=False,
        frame_bytes=tuning.SHARED_FRAME_BYTES,
        finish_s=finish_s,
        sent_s=finish_s,
        busiest_s=finish_s / _levels(len(nodes)),
        most_link_bytes=most_bytes,
        most_link_edges=len(nodes) if is_pairwise else 2 * tuning.TREE_FANOUT,
        links=links.tobytes(),
        avoid_links=[],
        no_relay=[],
    )
    room_bytes = int(fabric.topology.relay_buffer[nodes[roster.me]])
    sides = with_paths(sends, paths), with_paths(receives, [])
    return Slice(msgspec.msgpack.encode(PackedSlice(summary, *sides, {}, room_bytes)))
