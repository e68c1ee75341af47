"""A lane is a route as sockets see it: a source address, a destination, and the route's class."""

from __future__ import annotations

import socket
import struct
import threading
from collections import defaultdict, deque
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import zip_longest
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakValueDictionary

import msgspec
from cachetools import LRUCache, cached
from msgspec import structs
from xxhash import xxh3_128_digest

from timeweave.model.routes import Route
from timeweave.model.topology import Link, Topology
from timeweave.model.topology_file import decode_topology
from timeweave.protocol.fabric import Fabric
from timeweave.pump.pump import Lane
from timeweave.remote.locations import Locations
from timeweave.remote.messages import Cluster, Registration

Place = tuple[str, int]  # an address and a port

FORMER_AGENTS = 64  # of each host, that a restored store is not believed about
_LANE, _FAR_END = struct.Struct("<4s4sHBB"), slice(4, 10)  # pump/native/carrier.c reads it too


class LaneParts(NamedTuple):
    source: str
    destination: str
    port: int
    route_class: int
    stripe: int  # the protocol's own: which of a route's connections, or of its datagrams' ports


def pack_lane(source: str, destination: str, port: int, route_class: int = 0) -> Lane:
    return _LANE.pack(socket.inet_aton(source), socket.inet_aton(destination), port, route_class, 0)


@lru_cache(8192)
def unpack_lane(lane: Lane) -> LaneParts:
    source, destination, *rest = _LANE.unpack(lane)
    return LaneParts(socket.inet_ntoa(source), socket.inet_ntoa(destination), *rest)


@cached(LRUCache(1), lambda text, slowdown: (xxh3_128_digest(text), slowdown), threading.Lock())
def _topology(text: bytes, slowdown: float) -> Topology:
    """Its links share their names and their equal numbers, which are most of its memory."""
    topology, same = decode_topology(text).slowed(slowdown), lru_cache(None, True)(lambda it: it)
    links = tuple(Link(*map(same, structs.astuple(link))) for link in topology.links)
    return replace(topology, links=links)


def prepare_fabric(cluster: Cluster) -> None:
    """The part of `Directory.fabric` that takes long in a large cluster. Any thread may do it."""
    topology = _topology(bytes(cluster.topology), cluster.slowdown)
    for name in "wiring", "head", "rate", "latency_ps", "address", "relay_buffer":
        getattr(topology, name)


class _Owner(NamedTuple):
    host: str
    place: Place | None  # where its agent then was, if its lanes depend on that
    wiring: str


@dataclass
class _Basis:
    """What a fabric's lanes are made from."""

    settings: Cluster  # only its address base and its MTU
    locations: Locations


class Directory:
    """Builds fabrics from what the controllers say, and remembers whose each lane is.

    An address belongs to a host and not to a fabric, so a new one goes into all fabrics in use.
    """

    def __init__(self, port: int) -> None:
        self._port = port
        self._hosts: dict[Lane, _Owner] = {}
        self._agents: dict[str, Registration] = {}  # the last that was heard of each host
        self._former: defaultdict[str, deque[int]]  # the incarnations that those have replaced
        self._former = defaultdict(partial(deque, maxlen=FORMER_AGENTS))
        # Each lasts as long as the protocol keeps it.
        self._fabrics: WeakValueDictionary[str, Fabric] = WeakValueDictionary()
        self._bases: WeakKeyDictionary[Fabric, _Basis] = WeakKeyDictionary()

    def knows(self, host: str, incarnation: int | None = None) -> bool:
        """Whether it has the address of that agent, or of any agent of the host."""
        agent = self._agents.get(host)
        return agent is not None and incarnation in (None, agent.incarnation)

    def host_of(self, lane: Lane) -> str | None:
        """None for a restarted agent's old port, whose refusals say nothing of the new one."""
        owner = self._hosts.get(lane[:-1] + bytes(1))
        return owner.host if owner and owner.place in (None, self._place(owner.host)) else None

    def lane_to(self, place: Place) -> Lane | None:
        """One that has been in use."""
        far_end = pack_lane(place[0], *place)[_FAR_END]
        return next((lane for lane in self._hosts if lane[_FAR_END] == far_end), None)

    def locations(self, fabric: Fabric) -> Locations:
        return self._bases[fabric].locations

    def fabric(self, cluster: Cluster) -> Fabric:
        """The same object for as long as its topology is the same, wherever its hosts are."""
        if moved := self._note_agents(cluster):
            self._follow(moved)
        topology = _topology(bytes(cluster.topology), cluster.slowdown)
        settings = Cluster(0, msgspec.Raw(), 1.0, cluster.address_base, cluster.mtu)
        known = self._fabrics.get(topology.wiring)
        if known and (known.topology, self._bases[known].settings) == (topology, settings):
            return known
        self._forget_lanes()
        has_classes = bool(settings.address_base) or topology.routing == "ecmp"

        def lane_of(route: Route) -> Lane:
            route_class = table.route_class(route) if has_classes else 0
            lane = pack_lane(*basis.locations.ends(route), route_class or 0)
            host = topology.names[table.head[route[-1]]]
            place = None if settings.address_base else self._place(host) or ("", 0)
            self._hosts[lane] = _Owner(host, place, topology.wiring)
            return lane

        fabric = self._fabrics[topology.wiring] = Fabric(topology, lane_of, cluster.mtu)
        table = fabric.table
        basis = self._bases[fabric] = _Basis(settings, self._locate(fabric, settings))
        return fabric

    def _place(self, host: str) -> Place | None:
        agent = self._agents.get(host)
        return (agent.address, agent.port) if agent else None

    def _note_agents(self, cluster: Cluster) -> set[str]:
        """Returns the hosts whose places have changed.

        Until running agents have registered again, a restored store may lack them, or list agents
        that they have replaced. The leader has not heard from those.
        """
        listed = [
            agent
            for agent, is_heard in zip_longest(cluster.agents, cluster.heard)
            if is_heard or agent.incarnation not in self._former.get(agent.host, ())
        ]
        taken, before = {(it.address, it.port) for it in listed}, self._agents
        kept = (it for it in before.values() if (it.address, it.port) not in taken)
        self._agents = {it.host: it for it in (*kept, *listed)}
        moved = self._agents.keys() - before.keys()
        for host, was in before.items():
            if (agent := self._agents.get(host)) and agent.incarnation != was.incarnation:
                self._former[host].append(was.incarnation)
            if self._place(host) != (was.address, was.port):
                moved.add(host)
        return moved

    def _follow(self, moved: set[str]) -> None:
        self._forget_lanes()
        for fabric, basis in list(self._bases.items()):
            index = fabric.topology.index
            if not basis.settings.address_base and (known := moved & index.keys()):
                basis.locations = self._locate(fabric, basis.settings)
                fabric.note_moves([index[host] for host in sorted(known)])

    def _locate(self, fabric: Fabric, settings: Cluster) -> Locations:
        cluster = structs.replace(settings, agents=list(self._agents.values()))
        return Locations(fabric.topology, cluster, fabric.table, self._port)

    def _forget_lanes(self) -> None:
        self._hosts = {
            lane: owner
            for lane, owner in self._hosts.items()
            if self.host_of(lane) and (owner.place or owner.wiring in self._fabrics)
        }
