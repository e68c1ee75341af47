"""The data network: a namespace for each node, and a shaped veth pair for each link.

A packet waits for its whole route's latency in one place: in the last switch, or, if it comes
straight from another host, at its receiver. A new wiring is laid beside the old ones and shares
their cables.
"""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from ipaddress import IPv4Network

import numpy as np

from timeweave.errors import InputError
from timeweave.model.addresses import DEFAULT_BASE, AddressPlan, dotted
from timeweave.model.topology import BYTES_PER_S_PER_GBPS, PS_PER_S, Topology
from timeweave.testbed import wires
from timeweave.testbed.delay import NEGLIGIBLE_S, DelayWorkers
from timeweave.testbed.ecmp import Ecmp
from timeweave.testbed.linux import Namespace
from timeweave.testbed.management import Management, sides
from timeweave.testbed.messages import Settings
from timeweave.testbed.packet_queue import PacketQueues
from timeweave.testbed.quirks import switch_sysctls
from timeweave.testbed.static_routes import FIRST_PORT_TABLE, StaticRoutes, hash_seed
from timeweave.testbed.wires import PLAIN_INTERFACE, PLAIN_NETWORK, Commands, neighbour

ROUTE_NETWORK = IPv4Network(f"{DEFAULT_BASE}/9")
LOOPBACK_FRAME_BYTES = 65536 + 14
PORT_PREFIX, PEER_PREFIX = "port", "peer"  # of interfaces that lead to a host: a switch's, a host's
PORTS_A_QUEUE = 8


@dataclass(eq=False)
class End:
    """One direction of a cable: the interface that it leaves by."""

    node: str
    peer: str
    interface: str
    rate_bytes_per_s: float = 0.0  # when healthy
    next_hops: list[str] = field(default_factory=list)  # one for each wiring
    shaped_to: float = 0.0
    is_cut: bool = False
    delivers: float = 1.0  # the share of its packets that arrive
    far_interface: str = ""
    bond: int = 1


@dataclass
class Damage:
    """What the faults in force do to the data network."""

    factors: dict[End, float] = field(default_factory=dict)
    delivered: dict[End, float] = field(default_factory=dict)  # shares of packets
    cut: set[End] = field(default_factory=set)
    partitions: list[Collection[str]] = field(default_factory=list)


@dataclass
class Wiring:
    topology: Topology  # slowed down
    base: str
    routes: StaticRoutes
    ends: list[End]  # by directed link


class Fabric:
    def __init__(self, management: Management, settings: Settings) -> None:
        self.namespaces: dict[str, Namespace] = {}
        self.addresses: dict[str, str] = {}  # each host's plain one
        self.switch_addresses: dict[str, str] = {}
        self._answering: dict[tuple[str, str], str] = {}  # by switch and interface
        self._settings = settings
        self._plain_owners: dict[str, str] = {}
        self._management = management
        self._wirings: dict[str, Wiring] = {}
        self._next_base = DEFAULT_BASE
        self._ends: dict[tuple[str, str, int], End] = {}  # by node, peer and place among parallels
        self._tables: Counter[str] = Counter()
        self._plain_routes: dict[str, dict[str, str]] = {}
        self._queues: dict[str, PacketQueues] = {}  # of each node that has a cable to a host
        self._holding: set[str] = set()
        self._sides: dict[str, int] = {}
        self._damage = Damage()
        self.delay = DelayWorkers()

    def apply(self, topology: Topology) -> str:
        """Build whatever is new, set every rate and latency, and return the wiring's base."""
        commands = Commands()
        if topology.wiring not in self._wirings:
            self._wirings[topology.wiring] = self._lay(topology, commands)
        self.wiring = wiring = self._wirings[topology.wiring]
        wiring.topology = topology
        for link, end in enumerate(wiring.ends):
            end.rate_bytes_per_s = topology.wire_rate[link] or topology.wire_rate[link ^ 1]
        self._bond(wiring, commands)
        for host in topology.hosts:
            inside = max(host.ranks, 1) * host.rank_gbps * BYTES_PER_S_PER_GBPS
            limit = wires.shaper(
                "lo", inside, wires.HOST_QUEUE_BYTES, LOOPBACK_FRAME_BYTES, 1 << 30
            )
            commands.tc[self.namespaces[host.name]].append(limit)
        self._identify_switches(commands)
        self._ecmp = Ecmp(topology)
        self._plain_latency_s = self._ecmp.latency_s()
        self.route_plain(commands)
        self._condition(commands)
        commands.run()
        ports = Counter(node for node, peer, _ in self._ends if peer in self.addresses)
        for name in ports.keys() - self._queues.keys():
            with self.namespaces[name].entered():
                self._queues[name] = PacketQueues(-(-ports[name] // PORTS_A_QUEUE))
        self._restart_delay()
        return wiring.base

    def damage(self, damage: Damage, commands: Commands) -> None:
        """Replace the damage in force, running `commands` along with what that takes."""
        self._damage, before = damage, self._sides
        self._sides = sides(damage.partitions)
        self._condition(commands)
        self._lose_packets(commands)
        commands.run()
        if self._sides != before:
            self._restart_delay()

    def rates(self) -> list[float]:
        """The true bytes a second of each directed link, with headers."""
        exists = self.wiring.topology.rate > 0
        rates = [0 if end.is_cut else end.shaped_to * end.delivers for end in self.wiring.ends]
        return (exists * rates).tolist()

    def route_plain(self, commands: Commands) -> None:
        topology, routes = self.wiring.topology, self.wiring.routes
        for name, choices in zip(
            topology.names, self._ecmp.choices(self._settings.weighted_ecmp), strict=True
        ):
            source = f"src {self.addresses[name]} " if name in self.addresses else ""
            wanted: dict[str, str] = {}
            for choice, targets in sorted(choices.items(), key=lambda item: -len(item[1])):
                # The commonest choice becomes the default.
                prefixes = [self.addresses[topology.names[host]] for host in targets]
                hops = source + routes.next_hops(choice)
                wanted |= dict.fromkeys(prefixes if wanted else [str(PLAIN_NETWORK)], hops)
            old, lines = self._plain_routes.get(name, {}), commands.ip[self.namespaces[name]]
            lines += (
                f"route replace {to} {via}" for to, via in wanted.items() if old.get(to) != via
            )
            lines += (f"route delete {to}" for to in old if to not in wanted)
            self._plain_routes[name] = wanted

    def _lay(self, topology: Topology, commands: Commands) -> Wiring:
        base = self._next_base
        plan = AddressPlan(topology, base)
        if plan.end > int(ROUTE_NETWORK.broadcast_address):
            raise InputError(
                f"the testbed's addresses ({ROUTE_NETWORK}) have no room for this wiring"
            )
        self._next_base = plan.next_base
        for name in topology.names:
            if name not in self.namespaces:
                is_switch = topology.index[name] >= len(topology.hosts)
                own = (
                    wires.SWITCH_SYSCTLS | switch_sysctls(self._settings.quirks)
                    if is_switch
                    else {}
                )
                self.namespaces[name] = Namespace.create(wires.SYSCTLS | hash_seed(name) | own)
                if is_switch and self._settings.silent_switches:
                    commands.ip[self.namespaces[name]].append("rule add iif lo blackhole")
        for host in topology.hosts:
            if host.name not in self.addresses:
                self._equip(host.name, commands)
        ends = list(self._cables(topology, commands))
        routes = StaticRoutes(plan, lambda link: ends[link].interface)
        for link, end in enumerate(ends):
            end.next_hops.append(dotted(plan.link_address(link)))
            commands.ip[self.namespaces[end.node]] += _neighbours(end)
        for node, name in enumerate(topology.names):
            first_table = FIRST_PORT_TABLE + self._tables[name]
            commands.ip[self.namespaces[name]] += routes.commands(node, first_table)
            self._tables[name] += len(routes.links_out(node))
        return Wiring(topology, base, routes, ends)

    def _identify_switches(self, commands: Commands) -> None:
        """A switch answers a probe from the address of the link that brought it.

        With `one-address` it always answers from that of its first link.
        """
        topology, routes, ends = self.wiring.topology, self.wiring.routes, self.wiring.ends
        has_one = "one-address" in self._settings.quirks
        for node, name in enumerate(topology.names[len(topology.hosts) :], len(topology.hosts)):
            lines = commands.ip[self.namespaces[name]]
            for link in routes.links_out(node)[: 1 if has_one else None]:
                interface = "lo" if has_one else ends[link].interface
                old = self._answering.get((name, interface))
                self._answering[name, interface] = new = routes.answering_address(link)
                if old != new:  # in this order, since an interface's last address takes its routes
                    lines.append(f"address add {new}/32 dev {interface}")
                    lines += [f"address delete {old}/32 dev {interface}"] if old else []
        self.switch_addresses = {address: name for (name, _), address in self._answering.items()}

    def _equip(self, host: str, commands: Commands) -> None:
        namespace = self.namespaces[host]
        self.addresses[host] = address = str(PLAIN_NETWORK[len(self.addresses) + 1])
        self._plain_owners[address] = host
        self._management.attach(host, namespace, commands)
        commands.wire(namespace, PLAIN_INTERFACE, namespace, "idle")  # only holds an address
        commands.ip[namespace].append(f"address add {address}/32 dev {PLAIN_INTERFACE}")

    def _cables(self, topology: Topology, commands: Commands) -> Iterator[End]:
        parallels: Counter[frozenset[str]] = Counter()
        for link in topology.links:
            pair = frozenset((link.tail, link.head))
            parallels[pair] += 1
            keys = (link.tail, link.head, parallels[pair]), (link.head, link.tail, parallels[pair])
            if keys[0] not in self._ends:
                near, far = (End(node, peer, self._interface(node, peer)) for node, peer, _ in keys)
                namespaces = self.namespaces[link.tail], self.namespaces[link.head]
                mtu = min(self._settings.mtus.get(node, wires.MTU) for node in pair)
                commands.wire(namespaces[0], near.interface, namespaces[1], far.interface, mtu)
                near.far_interface, far.far_interface = far.interface, near.interface
                self._ends |= zip(keys, (near, far), strict=True)
            yield from (self._ends[key] for key in keys)

    def _interface(self, node: str, peer: str) -> str:
        """The name of the next cable's end."""
        to_host = PEER_PREFIX if node in self.addresses else PORT_PREFIX
        return f"{to_host if peer in self.addresses else 'link'}{len(self._ends) // 2}"

    def _bond(self, wiring: Wiring, commands: Commands) -> None:
        """A bond is one veth pair with a shaper for each cable, which needs no bonding driver."""
        changed = set()
        for end, bond in zip(wiring.ends, wiring.topology.bond.tolist(), strict=True):
            if end.bond != bond:
                lines = commands.tc[self.namespaces[end.node]]
                lines += [f"qdisc delete dev {end.interface} root"] * bool(end.shaped_to)
                lines += wires.bonding(end.interface, bond)
                end.bond, end.shaped_to = bond, 0.0
                changed.add(end.node)
        bonds: dict[str, dict[str, int]] = {node: {} for node in changed}
        for end in self._ends.values():
            if end.node in changed and end.bond > 1:
                bonds[end.node][end.interface] = end.bond
        for node, own in bonds.items():
            commands.nft[self.namespaces[node]] += wires.hashing(node, own)

    def _condition(self, commands: Commands) -> None:
        """Bring each link's rate and state into line with the topology and the damage."""
        splits, drain_s = Commands(), 0.0
        for end in self._ends.values():
            namespace, at_host = self.namespaces[end.node], end.node in self.addresses
            rate = end.rate_bytes_per_s * self._damage.factors.get(end, 1.0)
            if rate != end.shaped_to:
                old_rate, end.shaped_to = end.shaped_to, rate
                queue_bytes = wires.HOST_QUEUE_BYTES if at_host else self._settings.queue_bytes
                old, new = old_rate / end.bond, rate / end.bond  # of each cable
                for place in wires.cable_places(end.bond):
                    shaper = partial(wires.shaper, end.interface, place=place)
                    commands.tc[namespace].append(shaper(new, queue_bytes))
                    if wires.could_jam(old, new):
                        splits.tc[namespace].append(wires.splitting(shaper(old, queue_bytes), new))
                        held_bytes = max(self._settings.queue_bytes, wires.SWITCH_QUEUE_BYTES)
                        drain_s = max(drain_s, held_bytes / old)  # TCP keeps a host's queue short
            # Delay workers enforce a partition; this keeps others' packets from passing through it.
            crosses = at_host and end.peer in self.addresses and self._apart(end.node, end.peer)
            if end.is_cut != (crosses or end in self._damage.cut):
                end.is_cut = not end.is_cut
                commands.ip[namespace] += _neighbours(end)
        if drain_s:
            splits.run()
            time.sleep(drain_s)

    def _lose_packets(self, commands: Commands) -> None:
        """They vanish as they arrive, so they have taken their share of the link."""
        changed = set()
        for end in self._ends.values():
            if end.delivers != (delivers := self._damage.delivered.get(end, 1.0)):
                end.delivers = delivers
                changed.add(end.peer)
        for node in changed:
            arriving = (end for end in self._damage.delivered if end.peer == node)
            losses = {end.far_interface: 1 - end.delivers for end in arriving}
            commands.nft[self.namespaces[node]] += wires.losing(losses)

    def _apart(self, host: str, other: str) -> bool:
        return self._sides.get(host) != self._sides.get(other)

    def _restart_delay(self) -> None:
        """Workers are forks that see the fabric as it is now, so any change needs new ones."""
        topology = self.wiring.topology
        longest_s = max(self._plain_latency_s.max(), topology.latency_ps.max(initial=0) / PS_PER_S)
        holding = set(self._queues) if self._sides or longest_s > NEGLIGIBLE_S else set()
        if holding or self._holding:
            sending = np.sum(topology.rate, where=topology.tail < len(topology.hosts))
            queues = [
                (queue, partial(self._latency_s, node))
                for node, own in self._queues.items()
                for queue in own.sockets
            ]
            self.delay.restart(queues, longest_s, float(sending))
        for node in self._holding - holding:
            self._queues[node].stop()
        for node in holding - self._holding:
            if node in self.addresses:
                self._queues[node].hold_arriving(PEER_PREFIX)
            else:
                self._queues[node].hold_leaving(PORT_PREFIX)
        self._holding = holding

    def _latency_s(self, node: str, source: int, target: int) -> float | None:
        if dotted(source) in self.switch_addresses:
            return 0.0  # the answer to a probe
        try:
            hosts, latency_s = self._journey(source, target)
        except LookupError:
            return None  # no host has that address
        is_last = node == hosts[1] or (node, hosts[1], 1) in self._ends
        return None if self._apart(*hosts) else latency_s * is_last

    def _journey(self, source: int, target: int) -> tuple[Sequence[str], float]:
        for wiring in self._wirings.values():
            plan, topology = wiring.routes.plan, wiring.topology
            if plan.start <= min(source, target) and max(source, target) < plan.end:
                route = plan.route_of(source, target)
                hosts = wiring.ends[route[0]].node, wiring.ends[route[-1]].peer
                return hosts, sum(topology.latency_ps.item(link) for link in route) / PS_PER_S
        hosts = self._owner(source), self._owner(target)
        return hosts, self._plain_latency_s.item(*(self.wiring.topology.index[h] for h in hosts))

    def _owner(self, address: int) -> str:
        for wiring in self._wirings.values():
            if wiring.routes.plan.start <= address < wiring.routes.plan.end:
                return wiring.ends[wiring.routes.plan.locate(address)[0]].peer
        return self._plain_owners[dotted(address)]


def _neighbours(end: End) -> list[str]:
    mac = wires.WRONG_MAC if end.is_cut else wires.MAC
    return [neighbour(end.interface, address, mac) for address in end.next_hops]
