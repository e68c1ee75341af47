"""The simulated clock and links, with the events that Python has scheduled. One at a time."""

from __future__ import annotations

import ctypes
import heapq
import struct
from collections.abc import Callable
from itertools import count, takewhile
from random import Random

import numpy as np

from benchmarks.simulated import hashing
from benchmarks.simulated.scene import Scene
from timeweave.model.documents import require
from timeweave.model.routes import Route
from timeweave.protocol.fabric import Fabric
from timeweave.pump.pump import Lane
from timeweave.testbed.wires import HOST_QUEUE_BYTES, MTU

COUNTERS = (
    *("events", "packets", "retransmissions", "tail_probes", "timeouts", "lost_syns"),
    *("lost_datagrams", "connections"),
)
BYTES = "sent_bytes", "dropped_bytes"
WIRE_FIELDS = (
    *("rate", "latency_s", "room_bytes", "free_s", "bytes", "drops", "longest_s", "loss"),
    "head",
)
WIRE = np.dtype([(name, "f8") for name in WIRE_FIELDS])
NO_NEWS, DATAGRAM_CAME, BELL_RANG = range(3)
LANE = struct.Struct(">II2xBx")  # as an agent's, with a route's end links for addresses
CHOOSER = ctypes.CFUNCTYPE(None, ctypes.c_uint32, ctypes.c_uint32, ctypes.POINTER(ctypes.c_uint16))
MOST_LINKS, MOST_HASHED_LINKS = 2**16 - 1, 16


class State(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_double) for name in ("now_s", "jitter_s", "least_rto_s")),
        *((name, ctypes.c_int64) for name in (*COUNTERS, *BYTES, "train_packets")),
    )


def mirror(route: Route) -> Route:
    return tuple([link ^ 1 for link in reversed(route)])


class Network:
    def __init__(self, native: ctypes.CDLL, scene: Scene) -> None:
        self.native, self.seed, self.random = native, scene.seed, Random(scene.seed)
        self.ignores_ports, self.known_routes = scene.ignores_ports, scene.known_routes
        topology = self.topology = scene.topology.slowed(scene.slowdown)
        links, hosts, wires = len(topology.rate), len(topology.hosts), ctypes.c_void_p()
        require(links <= MOST_LINKS, f"the simulator takes at most {MOST_LINKS // 2:,} links")
        state = native.sim_reset(hosts, links, self.random.getrandbits(64), ctypes.byref(wires))
        self.state = State.from_address(state)
        self.state.jitter_s, self.state.least_rto_s = scene.jitter_s, scene.least_rto_s
        self.state.train_packets = scene.train_packets
        memory = (ctypes.c_char * (links * WIRE.itemsize)).from_address(wires.value)
        self.wires = np.frombuffer(memory, WIRE)
        # As on the testbed, a one-way link has a way back for TCP's acknowledgements.
        rate = topology.wire_rate
        self.wires["rate"] = np.where(rate, rate, rate[np.arange(links) ^ 1]) * scene.rate_factor
        self.wires["latency_s"] = topology.latency_ps / 1e12 * scene.latency_factor
        self.wires["head"] = topology.head
        at_host = topology.tail < hosts
        self.wires["room_bytes"] = np.where(at_host, HOST_QUEUE_BYTES, scene.queue_bytes)
        self.fabric = Fabric(topology, self.lane_of, MTU, sharers=hosts)
        self._describe_switches()
        self.hosts: list = []
        self.resends = 0  # frames, in the runs that have stopped
        native.pump_stop.errcheck = self._count_resends
        self._tail, self._head = topology.tail.tolist(), topology.head.tolist()
        self._routes: dict[Lane, Route] = {}
        self._ways: dict[Route, int] = {}  # of datagrams
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._order = count(1)
        self._in_flight: dict[int, tuple[int, bytes]] = {}

    def close(self) -> None:
        del self.native.pump_stop.errcheck
        self.native.sim_reset(0, 0, 0, ctypes.byref(ctypes.c_void_p()))

    @property
    def now(self) -> float:
        return self.state.now_s

    def late_s(self) -> float:
        return self.state.jitter_s and self.random.expovariate(1 / self.state.jitter_s)

    def lane_of(self, route: Route) -> Lane:
        lane = LANE.pack(route[0], route[-1], self.fabric.table.route_class(route))
        self._routes[lane] = route
        return lane

    def route_of(self, lane: Lane) -> Route:
        return self._routes[lane[:-1] + b"\0"]

    def send(self, route: Route, data: bytes) -> None:
        """A datagram."""
        if route not in self._ways:
            self._ways[route] = self._way(route)
        name = next(self._order) % 2**32
        self._in_flight[name] = self._head[route[-1]], data
        self.native.sim_datagram(self._ways[route], len(data), name)

    def connect(self, route: Route) -> int:
        """Begin a handshake. Returns the dialler's pipe."""
        ways = self._way(route), self._way(mirror(route))
        return self.native.sim_connect(self._tail[route[0]], self._head[route[-1]], *ways)

    def at(self, time_s: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._events, (time_s, next(self._order), action))

    def run(self, until_s: float, stop: Callable[[], object] = lambda: False) -> None:
        events, run = self._events, self.native.sim_run
        while not stop():
            subject, news = divmod(run(min(events[0][0], until_s) if events else until_s), 4)
            if news == DATAGRAM_CAME:
                target, data = self._in_flight.pop(subject)
                self.hosts[target].receive(data)
            elif news == BELL_RANG:
                self.hosts[subject].answer_bell()
            elif events and events[0][0] <= until_s:
                heapq.heappop(events)[2]()
            else:
                return

    def hashed_route(self, lane: Lane, source_port: int) -> Route:
        """The links that a frame's datagrams take. Empty if there are none."""
        links = (ctypes.c_uint16 * MOST_HASHED_LINKS)()
        found = self.native.sim_hashed_way(*LANE.unpack(lane)[:2], source_port, links)
        return tuple(link - 1 for link in takewhile(bool, links)) if found else ()

    def _describe_switches(self) -> None:
        topology, nodes = self.topology, len(self.topology.names)
        is_trunk = np.minimum(topology.tail, topology.head) >= len(topology.hosts)
        trunks = np.flatnonzero(is_trunk & (topology.rate > 0))
        trunks = trunks[np.argsort(topology.tail[trunks], kind="stable")]
        firsts = np.searchsorted(topology.tail[trunks], np.arange(nodes + 1))
        arrays = topology.tail, topology.head, firsts, trunks
        self._switches = [np.ascontiguousarray(each, np.int32) for each in arrays]
        addresses = [each.ctypes.data for each in self._switches]
        self._chooser = CHOOSER(self._choose) if self.ignores_ports else None
        self.native.sim_switches(nodes, *addresses, self.seed * 65599, self._chooser)

    def _choose(self, port: int, entry: int, links: ctypes._Pointer) -> None:
        """Where switches hash addresses alone, frames take the routes that small datagrams do."""
        route = hashing.hashed_route(self, (port, entry) if port != entry else (port,), 0)
        for place, link in enumerate((*route, -1)):
            links[place] = link + 1

    def _way(self, route: Route) -> int:
        return self.native.sim_way(struct.pack(f"{len(route)}H", *route), len(route))

    def _count_resends(self, resends: int, *_: object) -> int:
        self.resends += resends
        return resends
