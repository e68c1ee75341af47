"""A seeded clock and network on which the real protocol runs. One seed replays one history."""

from __future__ import annotations

import errno
import heapq
from collections.abc import Callable
from functools import partial
from itertools import count
from math import inf
from random import Random

from timeweave.model.routes import Route
from timeweave.model.topology import Topology
from timeweave.protocol.datagrams import SAFE_BYTES, unseal
from timeweave.protocol.fabric import TCP_IP_BYTES, Fabric
from timeweave.protocol.node import Node, decode
from timeweave.pump.pump import Burst, Pump
from timeweave.pump.tables import LANE_BYTES

KEY, SEED = b"k" * 32, 7
MTU = 9000
PACKET_BYTES = MTU - TCP_IP_BYTES
WRITE_BYTES = 16 << 10  # small frames that wait together are written together, up to this
SOCKET_BYTES = 16 << 10  # that wait to be sent, beyond what a link's latency holds
IP_UDP_BYTES, BURST_BYTES, SOURCE_PORTS = 28, 65_000, 64
STUCK_S = 10.0
REDIAL_S = 0.05


class Network:
    """Links are queues with a rate and a latency; `factor` 0 drops what comes."""

    datagram_extra_bytes = 0  # on the wire; see `luck`

    def __init__(self, topology: Topology, seed: int, controller, host_type=None) -> None:
        self.topology, self.random, self.controller = topology, Random(seed), controller
        self.now = 0.0
        self._events: list = []
        self._order = count()
        self.factor = [1.0] * len(topology.rate)
        self._free_s = [0.0] * len(topology.rate)
        self._latency_s = (topology.latency_ps / 1e12).tolist()
        self.loss = self.corruption = self.resets = 0.0  # chances, for each datagram or frame
        self.queue_bytes = float("inf")
        self.largest = [float("inf")] * len(topology.rate)  # each link drops larger packets
        self.routes: list[Route] = []
        self._lanes: dict[Route, bytes] = {}
        self.fabric = Fabric(topology, self._lane_of, MTU)
        self.forged = False  # whether messages may be nonsense
        self.log: list[tuple] = []
        self.acted: Host | None = None  # the latest to
        self.watches_links = False
        self.shunned: set[int] = set()  # the links that any sender has ever taken for bad
        self.drops: Callable | None = None  # given a datagram's sender, message and route
        self.pumps: list[Pump] = []
        self.hosts = [(host_type or Host)(self, index) for index in range(len(topology.hosts))]

    def close(self) -> None:
        for pump in self.pumps:
            pump.close()

    def _lane_of(self, route: Route) -> bytes:
        assert self.fabric.table.route_class(route) is not None, "the fabric has no such route"
        return self._named(route)

    def _named(self, route: Route) -> bytes:
        if route not in self._lanes:
            self._lanes[route] = len(self.routes).to_bytes(LANE_BYTES, "little")
            self.routes.append(route)
        return self._lanes[route]

    def lane_back(self, route: Route) -> bytes:
        """Answers return over the absent half of a one-way link too."""
        return self._named(tuple(link ^ 1 for link in reversed(route)))

    def route(self, lane: bytes) -> Route:
        return self.routes[int.from_bytes(lane[:-1], "little")]  # the last byte is a stripe

    def at(self, time_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._events, (time_s, next(self._order), action))

    def run(self, until_s: float, stop: Callable[[], bool] = lambda: False) -> None:
        while self._events and self._events[0][0] <= until_s and not stop():
            self.now, _, action = heapq.heappop(self._events)
            action()

    def carry(
        self, links: Route, size: int, arrive: Callable, lose: Callable | None = None
    ) -> None:
        """Queue `size` bytes on each link in turn. The next link starts after one packet."""
        if not links:
            arrive()
            return
        link = links[0]
        # Acknowledgements return over the absent half of a one-way link.
        rate = (self.fabric.rate[link] or self.fabric.rate[link ^ 1]) * self.factor[link]
        full = (self._free_s[link] - self.now) * rate > self.queue_bytes
        if not rate or full or size > self.largest[link]:
            if lose:
                lose()
            return
        wire_bytes = size + 66 * -(-size // MTU)
        done_s = self._free_s[link] = max(self.now, self._free_s[link]) + wire_bytes / rate
        self.at(done_s + self._latency_s[link], partial(self.carry, links[1:], size, arrive, lose))

    def damage(self, data: bytes) -> bytes:
        if self.random.random() >= self.corruption:
            return data
        damaged = bytearray(data)
        damaged[self.random.randrange(min(len(data), self.random.choice([64, 1 << 30])))] ^= 0x10
        return bytes(damaged)


class Pipe:
    """One direction of a TCP connection: ordered, and retransmitted with backoff."""

    def __init__(
        self, connection: Connection, links: Route, deliver: Callable, resets: bool
    ) -> None:
        self._connection, self._links, self._deliver = connection, links, deliver
        self._resets, self._fatal = resets, set()
        self._sent = self._next = 0
        self._arrived: dict[int, bytes] = {}
        self._unsent_bytes = 0  # that have yet to cross the first link
        fabric = connection.network.fabric
        self._room_bytes = SOCKET_BYTES + fabric.rate[links[0]] * fabric.latency_s[links[0]]
        self.on_room: Callable[[], None] | None = None

    @property
    def full(self) -> bool:
        return self._unsent_bytes > self._room_bytes

    def write(self, data: bytes) -> None:
        """Each write may be damaged once, or reset the connection as it arrives."""
        network = self._connection.network
        data = network.damage(data)
        if self._resets and network.random.random() < network.resets:
            self._fatal.add(self._sent)
        self._unsent_bytes += len(data)
        for start in range(0, len(data), PACKET_BYTES):
            self._sent += 1
            self._transmit(self._sent - 1, data[start : start + PACKET_BYTES], 0.2, True)

    def _transmit(self, number: int, data: bytes, wait_s: float, unsent: bool) -> None:
        connection, size = self._connection, len(data)
        network = connection.network

        def left() -> None:
            nonlocal unsent
            self._unsent_bytes, unsent = self._unsent_bytes - size * unsent, False
            if self.on_room and not self.full:
                on_room, self.on_room = self.on_room, None
                on_room()
            network.carry(self._links[1:], size, arrive, lose)

        def lose() -> None:
            if wait_s > STUCK_S:
                connection.close(errno.ETIMEDOUT)
            again = partial(self._transmit, number, data, 2 * wait_s, unsent)
            network.at(network.now + wait_s, again)

        def arrive() -> None:
            self._arrived[number] = data
            while self._next in self._arrived and connection.open:
                if self._next in self._fatal:
                    connection.close(errno.ECONNRESET)
                    return
                self._next += 1
                self._deliver(self._arrived.pop(self._next - 1))

        if connection.open:
            network.carry(self._links[:1], size, left, lose)


class End:
    """One pump's end of a connection."""

    def __init__(self, connection: Connection, host: Host, name: bytes, out: Pipe) -> None:
        self.connection, self.host, self.node = connection, host, host.node
        self.name, self.out, self.handle = name, out, 0

    def attach(self) -> None:
        self.handle = self.host.pump.attach(self.name)
        self.host.ends[self.handle] = self

    def receive(self, data: bytes) -> None:
        self.host.post(lambda: self.host.pump.push(self.handle, data), self.node)

    def reset(self, cause: int) -> None:
        host = self.host
        host.post(lambda: self.handle in host.ends and host.pump.reset(self.name, cause), self.node)


class Connection:
    def __init__(self, source: Host, lane: bytes, route: Route = (), back: Route = ()) -> None:
        """By default it takes the lane's own route, both ways."""
        self.network, self.route = source.network, route or source.network.route(lane)
        self.back = back or tuple(link ^ 1 for link in reversed(self.route))
        self.target = self.network.hosts[self.network.fabric.table.head[self.route[-1]]]
        self.open, self.dialled_s = True, self.network.now
        self.near = End(self, source, lane, Pipe(self, self.route, self._on_data, True))
        self._far: End | None = None
        self._far_name = lane + (source.incarnation + 1).to_bytes(8)
        self.near.attach()
        self._send_syn(1.0)

    def close(self, cause: int) -> None:
        if self.open:
            self.open = False
            for end in filter(None, (self.near, self._far)):
                end.reset(cause)

    def _send_syn(self, wait_s: float) -> None:
        def lose() -> None:
            again = partial(self._send_syn, 2 * wait_s)
            self.network.at(self.network.now + wait_s, again)

        if self._far or not self.open:
            return
        if wait_s > STUCK_S:
            self.close(errno.ETIMEDOUT)
        else:
            self.network.carry(self.route, 60, self._on_syn, lose)

    def _on_syn(self) -> None:
        if self._far or not self.open:
            return
        if self.target.node:
            self._accept()
        else:
            self.close(errno.ECONNREFUSED)

    def _accept(self) -> None:
        back = Pipe(self, self.back, self.near.receive, False)
        self._far = End(self, self.target, self._far_name, back)
        self.target.post(self._far.attach, self.target.node)

    def _on_data(self, data: bytes) -> None:
        self._on_syn()
        if not self.open:
            return
        if self.target.node is not self._far.node:
            self.close(errno.ECONNRESET)
        else:
            self._far.receive(data)


class Trial(Connection):
    """One that no pump gets. It only shows that its target listens."""

    def __init__(self, source: Host, lane: bytes, accepted: Callable[[], None]) -> None:
        self.network, self.route = source.network, source.datagram_route(lane)
        self.target = self.network.hosts[self.network.fabric.table.head[self.route[-1]]]
        self.open, self._far, self._tell = True, None, partial(source.post, accepted, source.node)
        self._send_syn(1.0)

    def close(self, cause: int) -> None:
        self.open = False

    def _accept(self) -> None:
        self.network.carry(tuple(link ^ 1 for link in reversed(self.route)), 60, self._tell)


class Host:
    """One agent's World and its pump's Transport. It can pause, die and start again.

    A host that dies says nothing: its connections break when they are next used.
    """

    def __init__(self, network: Network, index: int) -> None:
        self.network, self.index, self.name = network, index, network.topology.names[index]
        self._epoch_s, self._drift = network.random.uniform(0, 1e5), network.random.gauss(1, 1e-4)
        self._backlog: list | None = None
        self.node: Node | None = None
        self._frozen = self.has_paused = False
        self.turns = self.datagrams_sent = 0
        self.start()

    def start(self) -> None:
        self.incarnation = self.network.random.getrandbits(53)
        self.ends: dict[int, End] = {}
        self._life, self._pump_due_s = object(), inf
        self.pump = Pump(SEED, threads=0)
        self.network.pumps.append(self.pump)
        if self.network.topology.routing == "ecmp":
            self.pump.spray(self.incarnation, MTU - IP_UDP_BYTES, BURST_BYTES, SOURCE_PORTS)
        self.pump.advance(self.now())
        self.node = Node(self, self.name, self.incarnation, KEY, self.first_fabric())

    def first_fabric(self) -> Fabric:
        return self.network.fabric

    def kill(self) -> None:
        self.node, self._life, self._backlog = None, None, None
        self._frozen = False
        self.pump.close()

    @property
    def is_paused(self) -> bool:
        return self._backlog is not None

    def pause(self, for_good: bool = False) -> None:
        self._backlog, self._frozen = self._backlog or [], self._frozen or for_good
        self.has_paused = True

    def resume(self, for_good: bool = False) -> None:
        if self._frozen and not for_good:
            return
        self._frozen = False
        backlog, self._backlog = self._backlog or [], None
        for action in backlog:
            self.after(0, action)

    def post(self, action: Callable[[], object], node: Node | None) -> None:
        if node and node is self.node:
            self.after(0, action)

    def now(self) -> float:
        return self._epoch_s + self.network.now * self._drift

    def offload(self, work: Callable[[], object], done: Callable[..., object]) -> None:
        self.after(0.002, lambda: done(work()))

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        at_s = self.network.now + delay_s / self._drift + 1e-9 * (delay_s > 0)
        self.network.at(at_s, partial(self._run, self._life, action))

    def _run(self, life: object, action: Callable[[], object]) -> None:
        if life is None or life is not self._life:
            return
        if self._backlog is not None:
            self._backlog.append(action)
            return
        pump, now = self.pump, self.now()
        self.turns += 1
        self.network.acted = self
        pump.advance(now)
        action()
        if self.network.watches_links:
            self.network.shunned.update(
                self.node.site.steer.slow_links(self.network.topology.wiring)
            )
        while life is self._life:
            due_s = pump.advance(now)
            if not self._dispatch():
                if due_s < self._pump_due_s:
                    self._pump_due_s = due_s
                    self.after(max(due_s - now, 1e-7), partial(self._wake_pump, due_s))
                return

    def _dispatch(self) -> bool:
        return self.pump.dispatch(self)

    def _wake_pump(self, due_s: float) -> None:
        if due_s == self._pump_due_s:
            self._pump_due_s = inf

    def dial(self, lane: bytes) -> None:
        Connection(self, lane)

    def broken(self, handle: int, lane: bytes | None, cause: int) -> None:
        end = self.ends.pop(handle, None)
        if end:
            end.connection.close(errno.ECONNRESET)
        if end and lane and cause == errno.ECONNREFUSED:
            trip_s = self.network.now - end.connection.dialled_s
            self.node.host_refused(end.connection.target.name, trip_s)
        elif lane and cause == errno.ECONNRESET:
            self.after(REDIAL_S, partial(self.pump.open, lane))

    def output(self, handle: int) -> None:
        """What waits leaves together, as it would in one `sendmsg`."""
        while not handle and (burst := self.pump.pull_burst()):
            self._spray(burst)
        if not (end := self.ends.get(handle)):
            return
        data = b""
        while not end.out.full and (more := self.pump.pull(handle)):
            if len(data := data + more) >= WRITE_BYTES:
                end.out.write(data)
                data = b""
        if data:
            end.out.write(data)
        if end.out.full:
            end.out.on_room = partial(self.post, partial(self.output, handle), self.node)

    def _spray(self, burst: Burst) -> None:
        network, node, size = self.network, self.node, burst.datagram_bytes
        route = self.hashed_route(burst.lane, burst.port)
        target = network.hosts[network.fabric.table.head[route[-1]]]
        back = network.lane_back(network.route(burst.lane))

        def arrive(data: bytes) -> None:
            if not target.node:  # its kernel says so, and this agent then knocks by TCP
                self.post(partial(self.pump.open, burst.lane[:-1] + b"\0", prod=True), node)
            target.post(lambda: target.pump.push_burst(back, network.damage(data)), target.node)

        for data in (burst.data[at : at + size] for at in range(0, len(burst.data), size)):
            if network.random.random() >= network.loss:  # its own head stands for TCP's
                network.carry(route, len(data) - 24, partial(arrive, data))

    def hashed_route(self, lane: bytes, port: int) -> Route:
        return self.network.route(lane)

    def datagram_route(self, lane: bytes) -> Route:
        return self.network.route(lane)

    def datagrams(self, lanes, data: bytes) -> None:
        for lane in lanes:
            self.datagram(lane, data)

    def datagram(self, lane: bytes, data: bytes) -> None:
        network = self.network
        route = self.datagram_route(lane)
        self.datagrams_sent += 1
        fits = len(data) <= SAFE_BYTES or hasattr(decode(unseal(data, KEY)[1]), "padding")
        assert fits and len(data) < MTU, "a port with a small MTU would drop it"
        if network.drops and network.drops(self, decode(unseal(data, KEY)[1]), route):
            return
        target = network.hosts[network.fabric.table.head[route[-1]]]

        def arrive() -> None:
            if node := target.node:
                target.post(partial(node.on_datagram, network.damage(data), target.now()), node)

        size = len(data) + network.datagram_extra_bytes
        if network.random.random() < network.loss:  # then it is lost, or late, or comes twice
            for _ in range(network.random.choice([0, 0, 1, 2])):
                late = partial(network.carry, route, size, arrive)
                network.at(network.now + network.random.expovariate(2), late)
        else:
            network.carry(route, size, arrive)

    def reach(self, membership, done: Callable[[], object]) -> None:
        self.after(0, done)

    def fetch_slice(self, version: str) -> None:
        self.network.controller.fetch_slice(self, version)

    def follow(self, group: int, report) -> None:
        self.network.controller.follow(self, group, report)

    def spare(self, lanes, links) -> None:
        """No route is ever traced."""

    def route_of(self, lane, port) -> None:
        return None

    def ignores_ports(self, lane) -> bool:
        return False

    def accepts(self, lane, accepted) -> None:
        Trial(self, lane, accepted)

    def report_links(self, report) -> None:
        self.network.controller.report_links(self, report)

    def log(self, event: str, **fields: object) -> None:
        if event == "error" and not self.network.forged:
            raise  # the agent would survive it, and hide the bug
        self.network.log.append((round(self.network.now, 3), self.name, event, fields))
