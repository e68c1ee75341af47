"""Where a cluster's ports are on the network, and so which addresses take which route."""

from __future__ import annotations

from collections import Counter
from contextlib import suppress
from socket import inet_aton
from typing import NamedTuple

from timeweave.model.addresses import AddressPlan, dotted
from timeweave.model.routes import Route, RouteTable
from timeweave.model.topology import Topology
from timeweave.remote.addressing import ANY
from timeweave.remote.messages import Cluster
from timeweave.remote.statedir import is_loopback

NOWHERE = "127.0.0.1", 0  # until a host registers, what is sent to it is lost
SOURCE_PORTS = range(61000, 65536)  # for flows that choose theirs: above those that Linux deals out


class Flow(NamedTuple):
    """All that a switch hashes."""

    source: str
    source_port: int
    destination: str
    destination_port: int


class Locations:
    """Addresses come from the address plan if routes are installed. Otherwise a port has the
    address that the topology gives it, or the one that its agent registered."""

    def __init__(self, topology: Topology, cluster: Cluster, table: RouteTable, port: int) -> None:
        """With an address plan, every agent listens on `port`."""
        self.topology, self.table, self._port = topology, table, port
        self.mtu, base = cluster.mtu, cluster.address_base
        self._plan = AddressPlan(topology, base, table) if base else None
        self._agents = {
            topology.index[agent.host]: (agent.address, agent.port)
            for agent in cluster.agents
            if agent.host in topology.index
        }
        self._own = list(topology.address)  # of each link's head, where only that link leads to it
        sharers = Counter(address for address, _ in self._agents.values())
        for host, (address, _) in self._agents.items():
            entries = table.links_in[host]
            if len(entries) == 1 and sharers[address] == 1 and not is_loopback(address):
                self._own[entries[0]] = self._own[entries[0]] or address
        self._links = {address: link for link, address in enumerate(self._own) if address}

    @property
    def chooses_routes(self) -> bool:
        """Whether addresses alone fix the whole route."""
        return self._plan is not None and not self._plan.hashed

    def ends(self, route: Route) -> tuple[str, str, int]:
        """The address to bind, and the address and port to send to."""
        if self._plan:
            return *self._plan.endpoints(route), self._port
        registered, port = self._agents.get(self.table.head[route[-1]], NOWHERE)
        given = self.topology.address
        return given[route[0] ^ 1] or ANY, (port and given[route[-1]]) or registered, port

    def port_at(self, entry: int) -> tuple[str, int] | None:
        """The address and port of the agent at the end of a link, if only that link leads there."""
        if self._plan:
            if self.table.tail[entry] < self.table.host_count:
                return dotted(self._plan.link_address(entry)), self._port
            return dotted(self._plan.port_address(entry, 0)), self._port
        address, agent = self._own[entry], self._agents.get(self.table.head[entry])
        return (address, agent[1]) if address and agent else None

    def link_to(self, address: str) -> int | None:
        """The link whose head, a host or a switch, has this address on it."""
        if self._plan:
            with suppress(LookupError, OSError, ValueError):
                return self._plan.locate(int.from_bytes(inet_aton(address)))[0]
        return self._links.get(address)
