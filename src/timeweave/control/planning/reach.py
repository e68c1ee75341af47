"""The links that a set of hosts *claims*: its ports, and the shortest paths between them."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import product

import numpy as np
from cachetools import LRUCache

from timeweave.control.state.cluster import ClusterState, Hope
from timeweave.control.state.records import Demand, Place
from timeweave.model.graph import MOST_CLASSES, meet, spread
from timeweave.model.routes import shared_table
from timeweave.model.topology import Topology

MAX_CACHED, MOST_INTACT = 16_384, 4096
MOST_LISTED_LEAVES = 64  # with more, listing each pair's routes would hold the leader up

Arc = tuple[int, int, list[int]]  # its ends, and the links that it stands for


@dataclass(frozen=True, eq=False)
class Reach:
    claim: np.ndarray  # link numbers, ascending
    hope: Hope  # that the claim rests on
    connected: bool = True  # False if it would be cut off even if they worked
    spared: tuple[str, ...] = ()  # its drained hosts, which relay nothing
    burdened: int = 0  # or how many it has, if nothing else joins it
    switched: bool = False  # it claims only its own hosts' ports, and links between switches
    pairs: np.ndarray | None = None  # its `joined_pairs`, if it is not connected

    @property
    def cut_off(self) -> bool:
        """By dead links or silent relays."""
        return self.hope is not Hope.NONE

    def worse_connected_than(self, other: Reach) -> bool:
        return (
            self.cut_off > other.cut_off
            or self.connected < other.connected
            or self.burdened > other.burdened
            or (self.pairs is not None and other.joins_more_than(self.pairs))
        )

    def joins_more_than(self, pairs: np.ndarray) -> bool:
        """Whether it has a pair that these lack. They must lack some."""
        return self.pairs is None or bool((self.pairs & ~pairs).any())


class Reaches:
    """A search costs as much as the cluster is large, so it is repeated only if it could differ."""

    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._epoch, self._file, self._working = -1, b"", np.zeros(0, bool)
        self._drained: set[str] = set()
        self._own: dict[Place, Reach] = {}  # those that last while their claimed links work
        self._relayed: dict[Place, Reach] = {}

    def of(self, demand: Demand) -> Reach:
        self._forget_outdated()
        place, topology = demand.place, self._cluster.topology
        if known := self._own.get(place) or self._relayed.get(place):
            return known
        hosts = [topology.index[host] for host in demand.hosts]
        reach = self._search(demand, hosts)
        heads = topology.head[reach.claim]
        relayed = reach.cut_off or not set(heads[heads < len(topology.hosts)].tolist()).issubset(
            hosts
        )
        cabled = np.maximum(topology.tail[reach.claim], heads) < len(topology.hosts)
        reach = replace(reach, switched=not relayed and not cabled.any())
        cache = self._relayed if relayed else self._own
        if len(cache) >= MAX_CACHED:
            del cache[next(iter(cache))]
        cache[place] = reach
        return reach

    def _search(self, demand: Demand, hosts: list[int]) -> Reach:
        topology = self._cluster.topology
        barred = [topology.index[host] for host in demand.no_relay if host in topology.index]
        drained = tuple(filter(self._drained.__contains__, demand.hosts))
        for hope, spared in product(Hope, dict.fromkeys([drained, ()])):
            usable = self._cluster.factors_for(demand, hope) > 0
            no_relay = [*barred, *(topology.index[host] for host in spared)]
            if (links := claim(topology, hosts, usable, no_relay)) is not None:
                return Reach(np.flatnonzero(links), hope, True, spared, len(drained) - len(spared))
        # A sparse matrix may still have a schedule; otherwise the planner names the host.
        pairs = joined_pairs(topology, hosts, usable, barred)
        return Reach(np.flatnonzero(usable), Hope.SILENT_HOSTS, connected=False, pairs=pairs)

    def _forget_outdated(self) -> None:
        cluster = self._cluster
        if self._epoch == cluster.epoch:
            return
        working = cluster.working > 0
        if hosts := self._drained ^ cluster.drained_hosts:
            self._own = {p: reach for p, reach in self._own.items() if hosts.isdisjoint(p[0])}
        if self._file != cluster.text or (working > self._working).any():
            self._own = {}
        elif (working != self._working).any():
            self._own = {p: reach for p, reach in self._own.items() if working[reach.claim].all()}
        self._relayed, self._drained = {}, cluster.drained_hosts
        self._epoch, self._file, self._working = cluster.epoch, cluster.text, working


def claim(
    topology: Topology, hosts: Sequence[int], usable: np.ndarray, no_relay: Sequence[int] = ()
) -> np.ndarray | None:
    """The usable links that a job on these hosts claims, or None if they do not connect it.

    Paths pass through other hosts only if the job cannot do without them.
    """
    if len(hosts) == 1:
        return np.zeros_like(usable)
    member, switch = np.zeros((2, len(topology.names)), bool)
    member[list(hosts)] = switch[len(topology.hosts) :] = True
    relays, tail, head = _relays(topology, no_relay), topology.tail, topology.head
    inside, lower, upper = member | switch, np.minimum(tail, head), np.maximum(tail, head)
    own = usable & member.take(lower) & inside.take(upper)
    ports = np.flatnonzero(own & (upper >= len(topology.hosts)))
    trunks = (lower >= len(topology.hosts)) & (topology.rate > 0)
    key = topology.wiring, tuple(hosts), ports.tobytes()
    intact = _intact[key] = _intact.get(key) or _Intact(topology, hosts, ports, trunks)
    links, complete, left = np.zeros_like(usable), intact.complete, intact.left_by(usable)
    links[left if left is not None else []] = True
    if not usable[trunks].all() and (
        not complete
        or left is None
        or _unoffered(topology, np.unique(upper[ports]), usable & trunks).any()
    ):
        offered = _Offered(topology, usable, trunks)
        found = (offered.between(hosts, passing) for passing in (member & relays, relays))
        return next((links | own for links in found if links is not None), None)
    links |= own
    if complete or _shortest_paths(topology, hosts, links, transit=member & relays | switch)[1]:
        return links
    relayed, complete = _shortest_paths(topology, hosts, usable, transit=relays)
    return links | relayed if complete else None


def joined_pairs(
    topology: Topology, hosts: Sequence[int], usable: np.ndarray, no_relay: Sequence[int]
) -> np.ndarray:
    """For each of the hosts, in the order of their names, a bit for each that can reach it."""
    hosts, lower = (
        sorted(hosts, key=topology.names.__getitem__),
        np.minimum(topology.tail, topology.head),
    )
    offered = _Offered(topology, usable, (lower >= len(topology.hosts)) & (topology.rate > 0))
    tail, head, transit = offered.graph(_relays(topology, no_relay))
    return np.bitwise_or.reduce([level[hosts] for level in _levels(tail, head, hosts, transit)])


def _relays(topology: Topology, no_relay: Sequence[int]) -> np.ndarray:
    relays = np.append(topology.relay_buffer > 0, np.ones(len(topology.switches), bool))
    relays[[host for host in no_relay if host < len(topology.hosts)]] = False
    return relays


class _Intact:
    """The shortest paths between some hosts' ports while all trunks work, as a small graph.

    A dead switch has the claims of hundreds of groups found again, before any can be replanned.
    """

    def __init__(
        self, topology: Topology, hosts: Sequence[int], ports: np.ndarray, trunks: np.ndarray
    ) -> None:
        switch, usable = np.arange(len(topology.names)) >= len(topology.hosts), trunks.copy()
        usable[ports] = True
        on_path, self.complete = _shortest_paths(topology, hosts, usable, switch)
        self._links = np.flatnonzero(on_path).astype(np.int32)
        nodes = np.unique(np.concatenate([hosts, *_ends(topology, on_path)]))
        self._ends = nodes.searchsorted(_ends(topology, on_path)).astype(np.int32)
        self._hosts, self._transit = nodes.searchsorted(hosts).tolist(), switch[nodes]

    def left_by(self, usable: np.ndarray) -> np.ndarray | None:
        """Their links, or None if a pair has lost them all. The fabric may offer no longer path."""
        if (works := usable[self._links]).all():
            return self._links
        ends, hosts = self._ends.astype(np.int64), self._hosts
        tail, head = np.ascontiguousarray(ends[:, works])
        now = _levels(tail, head, hosts, self._transit)
        whole = _levels(ends[0], ends[1], hosts, self._transit)
        if len(now) != len(whole) or any(
            (one[hosts] != other[hosts]).any() for one, other in zip(now, whole, strict=True)
        ):
            return None
        return self._links[works][_on_shortest_paths(tail, head, hosts, self._transit)[0]]


_intact: LRUCache[tuple[object, ...], _Intact] = LRUCache(MOST_INTACT)
_parted: LRUCache[tuple[str, bytes], dict[int, np.ndarray]] = LRUCache(16)


def _unoffered(topology: Topology, leaves: np.ndarray, trunks: np.ndarray) -> np.ndarray:
    """For each first leaf and each last one that has too many shortest paths to offer them all,
    whether these trunks leave none of those that are offered.
    """
    graph, whole = shared_table(topology).graph, np.zeros(len(topology.names), bool)
    parted = _parted.setdefault((topology.wiring, np.packbits(trunks).tobytes()), {})
    for last in set(leaves.tolist()) - parted.keys():
        is_cut_down = graph.class_count(last) == MOST_CLASSES
        cut_off = graph.parted(last, trunks) if is_cut_down else whole
        parted[last] = np.packbits(cut_off)
    rows = np.array([parted[last] for last in leaves.tolist()], np.uint8, ndmin=2)
    return np.unpackbits(rows, axis=1)[: len(leaves), leaves].T.astype(bool)


class _Offered:
    """A graph in which hosts are joined only by routes that the fabric offers.

    Each leaf is two nodes: one that its hosts send to, and one that sends to them. Among many
    leaves, only detours are listed. Leaves that keep a shortest path to the same others share a
    third node, which leads to those.
    """

    def __init__(self, topology: Topology, usable: np.ndarray, trunks: np.ndarray) -> None:
        self._trunks = trunks
        self._topology, self._usable, count = topology, usable, len(topology.hosts)
        self._ports = np.flatnonzero(usable & (np.minimum(topology.tail, topology.head) < count))
        ends = np.maximum(topology.tail, topology.head)[self._ports]
        self._leaves: list[int] = np.unique(ends[ends >= count]).tolist()

    def graph(self, relays: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Its arcs' tails and heads, and whether a path may pass through each node."""
        count = len(self._topology.hosts)
        transit = np.arange(2 * len(self._topology.names) + len(self._leaves)) >= count
        transit[:count] = relays[:count]
        tail, head = (np.array([arc[end] for arc in self._arcs], np.int64) for end in (0, 1))
        return tail, head, transit

    def between(self, hosts: Sequence[int], relays: np.ndarray) -> np.ndarray | None:
        """The links of the paths with the fewest routes, or None if some pair has no path."""
        topology, arcs = self._topology, self._arcs
        count = len(topology.hosts)
        tail, head, transit = self.graph(relays)
        on_path, complete = _on_shortest_paths(tail, head, hosts, transit)
        if not complete:
            return None
        claimed = np.zeros(len(self._usable), bool)
        claimed[[link for arc in np.flatnonzero(on_path).tolist() for link in arcs[arc][2]]] = True
        if len(self._leaves) > MOST_LISTED_LEAVES:
            ends = np.maximum(topology.tail, topology.head)[self._ports[claimed[self._ports]]]
            leaves = np.unique(ends[ends >= count]).tolist()
            if leaves:
                trunks = self._usable & self._trunks
                claimed |= _shortest_paths(
                    topology, leaves, trunks, transit[: len(topology.names)]
                )[0]
        return claimed

    @cached_property
    def _arcs(self) -> list[Arc]:
        table, nodes = shared_table(self._topology), len(self._topology.names)
        usable = self._usable.tolist()
        arcs: list[Arc] = [
            (
                table.tail[port] + nodes * (table.tail[port] >= table.host_count),
                table.head[port],
                [port],
            )
            for port in self._ports.tolist()
        ]
        pairs: Iterable[tuple[int, ...]] = product(self._leaves, repeat=2)
        if len(self._leaves) > MOST_LISTED_LEAVES:
            leaves, near = np.array(self._leaves), self._near()
            pairs = map(tuple, leaves[np.argwhere(~near)].tolist() if table.has_detours else ())
            rows, row_of = np.unique(near, axis=0, return_inverse=True)
            arcs += (
                (first, 2 * nodes + row, [])
                for first, row in zip(self._leaves, row_of.ravel().tolist(), strict=True)
            )
            arcs += (
                (2 * nodes + row, nodes + leaves[last], [])
                for row, last in np.argwhere(rows).tolist()
            )
        for first, last in pairs:
            paths = [path for path in table.paths(first, last) if all(usable[k] for k in path)]
            if paths:
                shortest = min(map(len, paths))
                links = [link for path in paths if len(path) == shortest for link in path]
                arcs.append((first, last + nodes, links))
        return arcs

    def _near(self) -> np.ndarray:
        """For each first leaf and each last one, whether a path of the fewest hops is left."""
        topology, leaves = self._topology, self._leaves
        everywhere = np.ones(len(topology.names), bool)
        now, whole = (
            _levels(*_ends(topology, links), leaves, everywhere)
            for links in (self._trunks & self._usable, self._trunks)
        )
        bits = np.bitwise_or.reduce(
            [a[leaves] & b[leaves] for a, b in zip(now, whole, strict=False)]
        )
        near = np.unpackbits(bits.view(np.uint8), 1, len(leaves), "little").T.astype(bool)
        return near & ~_unoffered(topology, np.array(leaves), self._trunks & self._usable)


def _ends(topology: Topology, links: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    chosen = np.flatnonzero(links)
    return topology.tail[chosen], topology.head[chosen]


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
        on_path |= meet(onward, tail, head, useful)
        useful = spread(useful, head, tail) & onward
    seen = np.bitwise_or.reduce([level[ends] for level in levels])
    return on_path, bool((seen == np.bitwise_or.reduce(levels[0])).all())


def _levels(
    tail: np.ndarray, head: np.ndarray, hosts: Sequence[int], transit: np.ndarray
) -> list[np.ndarray]:
    """One breadth-first search serves all sources, with a bit for each.

    `levels[d][v]` holds the sources whose distance to v is d. It ends once all have met.
    """
    bit = np.arange(len(hosts), dtype=np.uint64)
    seen = np.zeros((len(transit), (len(hosts) + 63) // 64), np.uint64)
    seen[np.array(hosts), bit // 64] = np.uint64(1) << bit % 64
    levels, onward, ends = [seen.copy()], seen.copy(), np.array(hosts)
    while (seen[ends] != seen[ends[0]]).any() and (
        level := spread(onward, tail, head) & ~seen
    ).any():
        seen |= level
        levels.append(level)
        onward = level * transit[:, None]
    return levels
