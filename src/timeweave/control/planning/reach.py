"""The links that a set of hosts *claims*: its ports, and the shortest paths between them."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import product

import numpy as np

from timeweave.control.state.cluster import ClusterState, Hope
from timeweave.control.state.records import Demand, Place
from timeweave.model.routes import shared_table
from timeweave.model.topology import Topology

MAX_CACHED = 16_384
MOST_LISTED_LEAVES = 64  # with more, listing each pair's routes would hold the leader up


@dataclass(frozen=True, eq=False)
class Reach:
    claim: np.ndarray  # link numbers, ascending
    hope: Hope  # that the claim rests on
    connected: bool = True  # False if it would be cut off even if they worked

    @property
    def cut_off(self) -> bool:
        """By dead links or silent relays."""
        return self.hope is not Hope.NONE

    def worse_connected_than(self, other: Reach) -> bool:
        return self.cut_off > other.cut_off or self.connected < other.connected


class Reaches:
    """A search costs as much as the cluster is large, so it is repeated only if it could differ."""

    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._epoch, self._file, self._working = -1, b"", np.zeros(0, bool)
        self._own: dict[Place, Reach] = {}  # those that need no other host
        self._relayed: dict[Place, Reach] = {}

    def of(self, demand: Demand) -> Reach:
        self._forget_outdated()
        place, topology = demand.place, self._cluster.topology
        if known := self._own.get(place) or self._relayed.get(place):
            return known
        hosts = [topology.index[host] for host in demand.hosts]
        reach = self._search(demand, hosts)
        heads = topology.head[reach.claim]
        relayed = reach.cut_off or not set(heads[heads < len(topology.hosts)]).issubset(hosts)
        cache = self._relayed if relayed else self._own
        if len(cache) >= MAX_CACHED:
            del cache[next(iter(cache))]
        cache[place] = reach
        return reach

    def _search(self, demand: Demand, hosts: list[int]) -> Reach:
        topology = self._cluster.topology
        barred = [topology.index[host] for host in demand.no_relay if host in topology.index]
        for hope in Hope:
            usable = self._cluster.factors_for(demand, hope) > 0
            if (links := claim(topology, hosts, usable, barred)) is not None:
                return Reach(np.flatnonzero(links), hope)
        # A sparse matrix may still have a schedule; otherwise the planner names the host.
        return Reach(np.flatnonzero(usable), Hope.SILENT_HOSTS, connected=False)

    def _forget_outdated(self) -> None:
        cluster = self._cluster
        if self._epoch == cluster.epoch:
            return
        working = cluster.working > 0
        if self._file != cluster.text or (working > self._working).any():
            self._own = {}
        elif (working != self._working).any():
            self._own = {p: reach for p, reach in self._own.items() if working[reach.claim].all()}
        self._relayed = {}
        self._epoch, self._file, self._working = cluster.epoch, cluster.text, working


def claim(
    topology: Topology, hosts: Sequence[int], usable: np.ndarray, no_relay: Sequence[int] = ()
) -> np.ndarray | None:
    """The usable links that a job on these hosts claims, or None if they do not connect it.

    Paths pass through other hosts only if the job cannot do without them.
    """
    nodes = np.arange(len(topology.names))
    member, switch = np.isin(nodes, hosts), nodes >= len(topology.hosts)
    relays = switch | ~np.isin(nodes, [*no_relay, *np.flatnonzero(topology.relay_buffer == 0)])
    tail, head = topology.tail, topology.head
    if len(hosts) == 1:
        return np.zeros_like(usable)
    own = usable & (member[tail] | member[head]) & (member | switch)[tail] & (member | switch)[head]
    switched = usable & (switch[tail] | switch[head])
    links, complete = _shortest_paths(topology, hosts, switched, transit=switch)
    trunks = switch[tail] & switch[head] & (topology.rate > 0)
    if not usable[trunks].all() and not (complete and _as_near(topology, hosts, switched, trunks)):
        offered = _Offered(topology, usable)
        if len(offered.leaves) <= MOST_LISTED_LEAVES:
            found = (offered.between(hosts, passing) for passing in (member & relays, relays))
            return next((links | own for links in found if links is not None), None)
    links |= own
    if complete or _shortest_paths(topology, hosts, links, transit=member & relays | switch)[1]:
        return links
    relayed, complete = _shortest_paths(topology, hosts, usable, transit=relays)
    return links | relayed if complete else None


def _as_near(
    topology: Topology, hosts: Sequence[int], switched: np.ndarray, trunks: np.ndarray
) -> bool:
    """Whether all pairs keep a route of the fewest hops. The fabric may offer no longer one."""
    switch = np.arange(len(topology.names)) >= len(topology.hosts)
    now, whole = (
        [level[list(hosts)] for level in _levels(*_ends(topology, links), hosts, switch)]
        for links in (switched, switched | trunks)
    )
    return all(np.array_equal(*pair) for pair in zip(now, whole, strict=False))


class _Offered:
    """A graph in which hosts are joined only by routes that the fabric offers.

    Each leaf is two nodes: one that its hosts send to, and one that sends to them.
    """

    def __init__(self, topology: Topology, usable: np.ndarray) -> None:
        self._topology, self._usable, count = topology, usable, len(topology.hosts)
        self._ports = np.flatnonzero(usable & (np.minimum(topology.tail, topology.head) < count))
        ends = np.maximum(topology.tail, topology.head)[self._ports]
        self.leaves: list[int] = np.unique(ends[ends >= count]).tolist()

    def between(self, hosts: Sequence[int], relays: np.ndarray) -> np.ndarray | None:
        """The links of the paths with the fewest routes, or None if some pair has no path."""
        topology, table, usable = (
            self._topology,
            shared_table(self._topology),
            self._usable.tolist(),
        )
        nodes, count = len(topology.names), len(topology.hosts)
        arcs = [
            (table.tail[port] + nodes * (table.tail[port] >= count), table.head[port], [port])
            for port in self._ports.tolist()
        ]
        for first, last in product(self.leaves, repeat=2):
            paths = [path for path in table.paths(first, last) if all(usable[k] for k in path)]
            if paths:
                shortest = min(map(len, paths))
                links = [link for path in paths if len(path) == shortest for link in path]
                arcs.append((first, last + nodes, links))
        transit = np.arange(2 * nodes) >= count
        transit[:count] = relays[:count]
        tail, head = (np.array([arc[end] for arc in arcs], np.int64) for end in (0, 1))
        on_path, complete = _on_shortest_paths(tail, head, hosts, transit)
        claimed = np.zeros(len(usable), bool)
        claimed[[link for arc in np.flatnonzero(on_path).tolist() for link in arcs[arc][2]]] = True
        return claimed if complete else None


def _ends(topology: Topology, links: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return topology.tail[links], topology.head[links]


def _shortest_paths(
    topology: Topology, hosts: Sequence[int], usable: np.ndarray, transit: np.ndarray
) -> tuple[np.ndarray, bool]:
    """The links on some path of fewest hops between two hosts, and whether every pair has one."""
    on_path = np.zeros_like(usable)
    on_path[usable], complete = _on_shortest_paths(*_ends(topology, usable), hosts, transit)
    return on_path, complete


def _on_shortest_paths(
    tail: np.ndarray, head: np.ndarray, hosts: Sequence[int], transit: np.ndarray
) -> tuple[np.ndarray, bool]:
    """A link u->v lies on a shortest path if some source has u at distance d and v at d + 1, and v
    is one of the hosts or leads on to one in the same way.
    """
    levels, ends = _levels(tail, head, hosts, transit), np.array(hosts)
    on_path, useful = np.zeros(len(tail), bool), np.zeros_like(levels[0])
    for distance in reversed(range(1, len(levels))):
        onward = levels[distance - 1] * (transit[:, None] | (distance == 1))
        useful[ends] |= levels[distance][ends]
        on_path |= (onward[tail] & useful[head]).any(axis=1)
        useful = _spread(useful, head, tail) & onward
    seen = np.bitwise_or.reduce([level[ends] for level in levels])
    return on_path, bool((seen == np.bitwise_or.reduce(levels[0])).all())


def _levels(
    tail: np.ndarray, head: np.ndarray, hosts: Sequence[int], transit: np.ndarray
) -> list[np.ndarray]:
    """One breadth-first search serves all sources, with a bit for each.

    `levels[d][v]` holds the sources whose distance to v is d.
    """
    bit = np.arange(len(hosts), dtype=np.uint64)
    seen = np.zeros((len(transit), (len(hosts) + 63) // 64), np.uint64)
    seen[np.array(hosts), bit // 64] = np.uint64(1) << bit % 64
    levels, onward = [seen.copy()], seen.copy()
    while (level := _spread(onward, tail, head) & ~seen).any():
        seen |= level
        levels.append(level)
        onward = level * transit[:, None]
    return levels


def _spread(bits: np.ndarray, starts: np.ndarray, targets: np.ndarray) -> np.ndarray:
    reached, moving = np.zeros_like(bits), np.asarray(bits.any(axis=1))[starts]
    np.bitwise_or.at(reached, targets[moving], bits[starts[moving]])
    return reached
