"""A network with no address base, whose topology and whose agents' ports keep changing.

Each host has the real `Directory`, and learns of a change when it is told to. The cables stay as
they are: a topology only states other rates for them, or leaves out some idle hosts.
"""

from __future__ import annotations

import errno
from dataclasses import replace
from functools import partial

import msgspec

from tests.simulation.job import Controller, Version
from tests.simulation.leases import HashedLeasingHost
from tests.simulation.network import MTU, Connection, Network
from timeweave.agent.lanes import Directory, pack_lane, unpack_lane
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.fabric import Fabric
from timeweave.remote.messages import Cluster, Registration


def racks(members: int, idle: int, routing: str, gbps: float = 0.2, trunk: bool = True) -> Topology:
    """Members take turns between two leaves. Each idle host has a cable to both, and can relay.

    Idle hosts' cables come first, so that all links have other numbers without one of them.
    """
    cables = [(host, leaf) for host in range(members, members + idle) for leaf in (0, 1)]
    cables += [(host, host % 2) for host in range(members)]
    links = [
        Link(f"h{host}", f"leaf{leaf}", gbps, 5, tail_address=f"10.0.{leaf}.{host + 1}")
        for host, leaf in cables
    ]
    links += [Link("leaf0", "leaf1", 2 * gbps, 5)] * trunk
    hosts = tuple(Host(f"h{number}") for number in range(members + idle))
    return Topology(hosts, tuple(links), (Switch("leaf0"), Switch("leaf1")), routing=routing)


class ChangingHost(HashedLeasingHost):
    """What is sent to a port that its agent no longer has, or never had, is lost."""

    port = 7000

    def first_fabric(self) -> Fabric:
        self.directory = Directory(self.port)
        self.network.agents[self.name] = Registration(
            self.name, self.incarnation, f"10.1.0.{self.index + 1}", self.port
        )
        return self.directory.fabric(self.network.cluster())

    def restart_on(self, port: int) -> None:
        if self.node:
            self.node.leave()
            self.kill()
        self.port = port
        self.start()

    def refresh(self) -> None:
        self.node.fabric_loaded(self.directory.fabric(self.network.cluster()), newest=True)

    def load(self, version: Version) -> None:
        """As an agent does with a slice that has come."""
        topology = version.schedule.workload.topology
        if topology.wiring not in self.node.site.fabrics:
            self.refresh()
        if topology.wiring not in self.node.site.fabrics:
            old = self.directory.fabric(self.network.cluster(topology))
            self.node.fabric_loaded(old, newest=False)
        self.node.slice_loaded(version.slices[self.index])

    def dial(self, lane: bytes) -> None:
        if self.network.is_open(lane):
            Connection(self, lane)
        else:
            self.after(0.001, partial(self.pump.reset, lane, errno.ECONNREFUSED))

    def datagram(self, lane: bytes, data: bytes) -> None:
        if self.network.is_open(lane):
            super().datagram(lane, data)

    def accepts(self, lane: bytes, accepted) -> None:
        if self.network.is_open(lane):
            super().accepts(lane, accepted)

    def _spray(self, burst) -> None:
        if self.network.is_open(burst.lane):
            super()._spray(burst)


class ChangingController(Controller):
    def fetch_slice(self, host: ChangingHost, version: str) -> None:
        host.after(host.network.random.expovariate(100), partial(host.load, self.versions[version]))

    def wiring(self, host: ChangingHost) -> str:
        return host.network.stated.wiring


class ChangingNetwork(Network):
    """`topology` has all the cables, and `stated` is what the controllers have."""

    def __init__(self, topology: Topology, seed: int, collective: str, members: int) -> None:
        self.stated, self.agents = topology, {}
        self._workload = Workload(
            topology, collective, tuple(range(members)), (1,) * members, 256 * members
        )
        self._versions: dict[Topology, Version] = {}
        self._exits = {
            address: link ^ 1 for link, address in enumerate(topology.address) if address
        }
        super().__init__(topology, seed, ChangingController(self._version()), ChangingHost)
        for host in self.hosts:
            host.refresh()

    def _version(self) -> Version:
        if self.stated not in self._versions:
            schedule = plan_fallback(replace(self._workload, topology=self.stated))[0]
            self._versions[self.stated] = Version(schedule, f"v{len(self._versions)}")
        return self._versions[self.stated]

    def apply(self, topology: Topology) -> None:
        self.stated = topology
        self.controller.publish(self._version())

    def cluster(self, topology: Topology | None = None) -> Cluster:
        text = msgspec.Raw((topology or self.stated).to_json())
        return Cluster(1, text, 1.0, None, MTU, list(self.agents.values()))

    def is_open(self, lane: bytes) -> bool:
        _, address, port, *_ = unpack_lane(lane)
        return bool(port) and self.hosts[self.topology.tail[self._exits[address]]].port == port

    def route(self, lane: bytes) -> tuple[int, ...]:
        source, destination, *_ = unpack_lane(lane)
        first, last, table = self._exits[source], self._exits[destination] ^ 1, self.fabric.table
        leaves = table.head[first], table.tail[last]
        return first, *(next(iter(table.paths(*leaves))) if len(set(leaves)) > 1 else ()), last

    def lane_back(self, route: tuple[int, ...]) -> bytes:
        address, sender = self.topology.address, self.hosts[self.topology.tail[route[0]]]
        return pack_lane(address[route[-1]], address[route[0] ^ 1], sender.port)
