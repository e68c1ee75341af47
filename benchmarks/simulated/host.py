"""One agent's world."""

from __future__ import annotations

import errno
from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING

from benchmarks.simulated import hashing
from benchmarks.simulated.network import Network, mirror
from timeweave.agent.transport import REDIAL_S
from timeweave.model.membership import Membership
from timeweave.protocol.node import Node
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.messages import GroupReport, LinkReport
from timeweave.testbed.wires import MTU

if TYPE_CHECKING:
    from benchmarks.simulated.controller import Controller

KEY = b"k" * 32
TRACE_S, TRACE_BURST = 0.25, 12  # as from two ports to two spines, at Linux's limit on answers
IP_UDP_BYTES, BURST_BYTES, SOURCE_PORTS = 28, 65_000, 64


class Host:
    """Its clock has its own start and drift. Its Python takes no time, but wakes late."""

    def __init__(self, network: Network, controller: Controller, index: int, silent: bool) -> None:
        self.network, self.index, self.name = network, index, network.topology.names[index]
        self._controller, self._state, self._native = controller, network.state, network.native
        random = network.random
        self._epoch_s, self._drift = random.uniform(0, 1e4), random.gauss(1, 1e-5)
        self.incarnation, self.pump = random.getrandbits(53), Pump(7, threads=0)
        self.logged: list[tuple[float, str, dict]] = []
        self._native.sim_host(index, self.pump.address, self._epoch_s, self._drift)
        self._native.sim_enter(index)
        self._hashes = network.topology.routing == "ecmp"
        if self._hashes:
            self.pump.spray(self.incarnation, MTU - IP_UDP_BYTES, BURST_BYTES, SOURCE_PORTS)
        self._spared: dict[Lane, frozenset[int]] = {}
        self._silent, self._traced_s = silent, 0.0
        self._traced: dict[tuple[Lane, int], tuple[int, ...]] = {}
        self.node = Node(self, self.name, self.incarnation, KEY, network.fabric)

    def run(self, action: Callable[..., object], *arguments: object) -> None:
        self._native.sim_enter(self.index)
        action(*arguments)
        self._native.sim_serve(self.index, False)

    def close(self) -> None:
        self.pump.close()

    @property
    def true_s(self) -> float:
        """On the network's clock, when what it does now takes effect."""
        return self.network.now

    def receive(self, data: bytes) -> None:
        self.run(self.node.on_datagram, data, self.now())

    def answer_bell(self) -> None:
        self._native.sim_serve(self.index, False)
        self.pump.dispatch(self)
        self._native.sim_serve(self.index, True)

    # The pump's Transport

    def dial(self, lane: Lane) -> None:
        self._native.sim_attach(self.network.connect(self.network.route_of(lane)), lane)

    def broken(self, handle: int, lane: Lane | None, cause: int) -> None:
        if lane and cause == errno.ECONNRESET:
            self.after(REDIAL_S, partial(self.pump.open, lane))

    # The protocol's World

    def now(self) -> float:
        return self._epoch_s + self._state.now_s * self._drift

    def offload(self, work: Callable[[], object], done: Callable[..., object]) -> None:
        self.after(0.002, lambda: done(work()))

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        wait_s = delay_s / self._drift + 1e-9 + self.network.late_s() if delay_s > 0 else 0
        self.network.at(self._state.now_s + wait_s, partial(self.run, action))

    def datagrams(self, lanes: list[Lane], data: bytes) -> None:
        route_of = hashing.datagram_route if self._hashes else Network.route_of
        for lane in lanes:
            self.network.send(route_of(self.network, lane), data)

    def reach(self, membership: Membership, done: Callable[[], object]) -> None:
        self.after(0, done)

    def fetch_slice(self, version: str) -> None:
        self._controller.fetch_slice(self, version)

    def follow(self, group: int, report: GroupReport) -> None:
        self._controller.follow(self, group, report)

    def report_links(self, report: LinkReport) -> None:
        self._controller.report_links(report)

    def spare(self, lanes: Sequence[Lane], links: frozenset[int]) -> None:
        """Routes are known at once or never."""
        for lane in lanes if self.network.known_routes and not self._silent else ():
            if self._spared.get(lane, frozenset()) != links:
                self._spared[lane], route_of = links, partial(self.network.hashed_route, lane)
                ports = (port for port in range(SOURCE_PORTS) if links.isdisjoint(route_of(port)))
                self.pump.allow_ports(lane, sum(1 << port for port in ports))

    def ignores_ports(self, lane: Lane) -> bool:
        return self.network.ignores_ports

    def accepts(self, lane: Lane, accepted: Callable[[], None]) -> None:
        """A handshake from any port, which only a dead link holds up."""
        network, route = self.network, self.network.route_of(lane)
        ways, port = (route, mirror(route)), network.random.randrange(1 << 16)
        links = [link for way in ways for link in hashing.hashed_route(network, way, port)]
        if network.wires["rate"][links].all():
            self.after(network.wires["latency_s"][links].sum(), accepted)

    def route_of(self, lane: Lane, port: int) -> tuple[int, ...] | None:
        """Switches answer a few probes a second."""
        if (lane, port) not in self._traced and not self._silent and self.now() > self._traced_s:
            self._traced_s = max(self._traced_s, self.now() - TRACE_BURST * TRACE_S) + TRACE_S
            route = self.network.hashed_route(lane, port)
            if self.network.wires["rate"][list(route)].all():
                self._traced[lane, port] = route
            return None
        return self._traced.get((lane, port))

    def log(self, event: str, **fields: object) -> None:
        if event == "error":  # an agent would survive it, and hide the bug
            raise RuntimeError(f"{self.name}: {fields}")
        self.logged.append((self.network.now, event, fields))
