"""A lane is a route as sockets see it: a source address, a destination, and the route's class."""

from __future__ import annotations

import socket
import struct
import threading
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakValueDictionary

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


class Directory:
    """Builds fabrics from what the controllers say, and remembers whose each lane is."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._hosts: dict[Lane, _Owner] = {}
        self._places: dict[str, Place] = {}
        self._agents: dict[str, Registration] = {}  # the last that was heard of each host
        self.incarnations: dict[str, int] = {}  # as the controllers last listed them
        # Each lasts as long as the protocol keeps it.
        self._fabrics: WeakValueDictionary[str, Fabric] = WeakValueDictionary()
        self._bases: WeakKeyDictionary[Fabric, tuple[object, Locations]] = WeakKeyDictionary()

    def host_of(self, lane: Lane) -> str | None:
        """None for a restarted agent's old port, whose refusals say nothing of the new one."""
        owner = self._hosts.get(lane[:-1] + bytes(1))
        return owner.host if owner and owner.place in (None, self._places.get(owner.host)) else None

    def lane_to(self, place: Place) -> Lane | None:
        """One that has been in use."""
        far_end = pack_lane(place[0], *place)[_FAR_END]
        return next((lane for lane in self._hosts if lane[_FAR_END] == far_end), None)

    def locations(self, fabric: Fabric) -> Locations:
        return self._bases[fabric][1]

    def fabric(self, cluster: Cluster) -> Fabric:
        """The same object for as long as nothing that it depends on changes."""
        topology = _topology(bytes(cluster.topology), cluster.slowdown)
        self.incarnations = {it.host: it.incarnation for it in cluster.agents}
        # A restored store may lack agents that are running, until they have registered again.
        taken = {(it.address, it.port) for it in cluster.agents}
        kept = (it for it in self._agents.values() if (it.address, it.port) not in taken)
        self._agents = {it.host: it for it in (*kept, *cluster.agents)}
        cluster = structs.replace(cluster, agents=list(self._agents.values()))
        places = self._places = {
            agent.host: (agent.address, agent.port) for agent in cluster.agents
        }
        basis = topology, cluster.mtu, cluster.address_base or places
        known = self._fabrics.get(topology.wiring)
        if known and self._bases[known][0] == basis:
            return known

        self._hosts = {
            lane: owner
            for lane, owner in self._hosts.items()
            if self.host_of(lane) and (owner.place or owner.wiring in self._fabrics)
        }
        has_classes = bool(cluster.address_base) or topology.routing == "ecmp"

        def lane_of(route: Route) -> Lane:
            route_class = table.route_class(route) if has_classes else 0
            lane = pack_lane(*locations.ends(route), route_class or 0)
            host = topology.names[table.head[route[-1]]]
            place = None if cluster.address_base else places.get(host, ("", 0))
            self._hosts[lane] = _Owner(host, place, topology.wiring)
            return lane

        fabric = self._fabrics[topology.wiring] = Fabric(topology, lane_of, cluster.mtu)
        table = fabric.table
        locations = Locations(topology, cluster, table, self._port)
        self._bases[fabric] = basis, locations
        return fabric
