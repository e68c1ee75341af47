"""The IPv4 addresses that let a sender choose a route with ordinary sockets.

Each switch with ports owns an aligned block, laid out as `class | port`, so other switches need one
static route for each class. The destination address names the last switch, the class and the last
port. The source address names the first port, and the class whose tree leads back along the same
links, so acknowledgements share the fate of their data. After the blocks comes one address for the
far end of every directed link: the next hop of static routes, and all of a host-to-host route.
"""

from __future__ import annotations

from bisect import bisect_right
from ipaddress import AddressValueError, IPv4Address, IPv4Network

from timeweave.errors import InputError
from timeweave.model.routes import Route, RouteTable, Tree
from timeweave.model.topology import Topology

DEFAULT_BASE = "10.128.0.0"
PORT_RULE_PRIORITY = 1000  # of the routing rules by which a source address picks its port
CLASS_SLOTS = 256  # fixed, so that an agent can number its routes without building every tree
PRIVATE_NETWORKS = tuple(
    map(IPv4Network, ("10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16"))
)


def private_network(address: IPv4Address) -> IPv4Network | None:
    return next((network for network in PRIVATE_NETWORKS if address in network), None)


def dotted(address: int) -> str:
    return f"{address >> 24}.{address >> 16 & 255}.{address >> 8 & 255}.{address & 255}"


def reverse(route: Route) -> Route:
    return tuple(link ^ 1 for link in reversed(route))


class AddressPlan:
    def __init__(self, topology: Topology, base: str, table: RouteTable | None = None) -> None:
        self.table = table = table or RouteTable(topology)
        self.hashed = topology.routing == "ecmp"
        # The absent half of a one-way link is listed too, because acknowledgements come back on it.
        self.ports: dict[int, list[int]] = {}  # switch -> its links to hosts
        has_trunks = False
        for link, (tail, head) in enumerate(zip(table.tail, table.head, strict=True)):
            if head < table.host_count <= tail:
                self.ports.setdefault(tail, []).append(link)
            has_trunks |= tail >= table.host_count <= head
        self.class_slots = CLASS_SLOTS if has_trunks and not self.hashed else 1
        self._place = {link: i for links in self.ports.values() for i, link in enumerate(links)}
        self._replies: dict[int, tuple[list[Tree], dict[Route, int]]] = {}
        self._hashed: dict[int, dict[int, list[int]]] = {}

        try:
            cursor = int(IPv4Address(base))
        except AddressValueError as error:
            raise InputError(f"address base {base!r} is not an IPv4 address: {error}") from error
        self._network = private_network(IPv4Address(base))
        self.block: dict[int, int] = {}  # switch -> its first address
        for switch in sorted(self.ports, key=self.class_size, reverse=True):
            self.block[switch] = cursor + -cursor % self.block_size(switch)
            cursor = self.block[switch] + self.block_size(switch)
        self._switches, self._starts = list(self.block), list(self.block.values())
        self._links_start = cursor + 1  # never a block's first address, which may end in .0.0
        self.start = min(self._starts, default=cursor)
        self.end = self._links_start + len(table.tail)
        if self.end > int(IPv4Address("224.0.0.0")):
            raise InputError(f"{self.end - self.start} unicast addresses do not fit after {base}")

    def kept_private(self) -> AddressPlan:
        """Raises InputError if it starts in a private network, and ends among others' addresses."""
        if self._network and IPv4Address(self.end - 1) not in self._network:
            raise InputError(
                f"{self.end - self.start:,} addresses from {dotted(self.start)} would leave the "
                f"private network {self._network}; give a lower --address-base"
            )
        return self

    @property
    def next_base(self) -> str:
        """Where the addresses of the next wiring can start, so that both work at once."""
        return dotted(self.end)

    def endpoints(self, route: Route) -> tuple[str, str]:
        """The address to bind and the address to send to."""
        if len(route) == 1:
            return dotted(self.link_address(route[0] ^ 1)), dotted(self.link_address(route[0]))
        out, back = (0, 0) if self.hashed else (self.table.route_class(route), self._back(route))
        if out is None:
            raise InputError(f"the fabric does not offer the route over links {list(route)}")
        source, target = self.port_address(route[0] ^ 1, back), self.port_address(route[-1], out)
        return dotted(source), dotted(target)

    def route_of(self, source: int, target: int) -> Route:
        """The links that a packet between two of these addresses takes; the inverse of `endpoints`.

        Where switches hash, this is one of the paths that they may choose.
        """
        port = self.locate(source)[0] ^ 1
        entry, route_class = self.locate(target)
        node, last = self.table.head[port], self.table.tail[entry]
        if node < self.table.host_count or last < self.table.host_count:
            return (port,)
        trees = self.table.trees(last)
        if route_class >= len(trees) or (node != last and node not in trees[route_class]):
            trees = self.classes(last)
        tree = trees[route_class] if route_class < len(trees) else {}
        route = [port]
        while node in tree:
            route.append(tree[node])
            node = self.table.head[route[-1]]
        return (*route, entry)

    def locate(self, address: int) -> tuple[int, int]:
        """The link that leads to an address, and its class. Raises LookupError if it is unused."""
        if self._links_start <= address < self.end:
            return address - self._links_start, 0
        if not self.start <= address < self._links_start - 1:
            raise LookupError(dotted(address))
        switch = self._switches[bisect_right(self._starts, address) - 1]
        route_class, place = divmod(address - self.block[switch], self.class_size(switch))
        return self.ports[switch][place], route_class

    def link_address(self, link: int) -> int:
        """The address of a link's head."""
        return self._links_start + link

    def port_address(self, entry: int, route_class: int) -> int:
        """The address of the host at the head of `entry`, when reached by this class."""
        switch = self.table.tail[entry]
        return self.block[switch] + route_class * self.class_size(switch) + self._place[entry]

    def class_size(self, switch: int) -> int:
        return 1 << (len(self.ports[switch]) - 1).bit_length()

    def block_size(self, switch: int) -> int:
        return self.class_slots * self.class_size(switch)

    def classes(self, last: int) -> list[Tree]:
        """Every tree that leads to a switch: the route table's, then those for replies alone."""
        offered = self.table.trees(last)
        return offered if self.hashed else offered + self._reply_trees(last)[0]

    def hashed_links(self, last: int) -> dict[int, list[int]]:
        """Where switches hash: the links that each may take towards `last`, by fewest hops.

        A switch that one-way links keep from `last` has only replies for it, and gets one link.
        """
        if last not in self._hashed:
            table = self.table
            hops = {last: 0}
            choices: dict[int, list[int]] = {}
            for switch in (queue := [last]):
                for link in table.links_in[switch]:
                    tail = table.tail[link]
                    if tail >= table.host_count:
                        if tail not in hops:
                            hops[tail] = hops[switch] + 1
                            queue.append(tail)
                        if hops[tail] == hops[switch] + 1:
                            choices.setdefault(tail, []).append(link)
            for switch in queue:
                for link in table.links_out[switch]:
                    head = table.head[link]
                    if head >= table.host_count and head != last and head not in choices:
                        choices[head] = [link ^ 1]
                        queue.append(head)
            self._hashed[last] = choices
        return self._hashed[last]

    def _back(self, route: Route) -> int:
        first, last = self.table.head[route[0]], self.table.tail[route[-1]]
        path = reverse(route[1:-1])
        offered = self.table.paths(last, first).get(path)
        return self._reply_trees(first)[1].get(path, 0) if offered is None else offered

    def _reply_trees(self, first: int) -> tuple[list[Tree], dict[Route, int]]:
        """Packs each reverse that no class offers into the first further tree that it fits.

        A path that finds no free slot is left out, and its replies take class 0.
        """
        if first not in self._replies:
            table = self.table
            taken = len(table.trees(first))
            trees: list[Tree] = []
            class_of: dict[Route, int] = {}
            missing = [
                back
                for last in self.ports
                for back in map(reverse, table.paths(first, last))
                if back not in table.paths(last, first)
            ]
            for path in sorted(missing, key=len):
                hops = {table.tail[link]: link for link in path}
                fits = (
                    slot
                    for slot, tree in enumerate(trees)
                    if all(tree.get(switch, link) == link for switch, link in hops.items())
                )
                slot = next(fits, len(trees))
                if taken + slot < self.class_slots:
                    if slot == len(trees):
                        trees.append({})
                    trees[slot].update(hops)
                    class_of[path] = taken + slot
            self._replies[first] = trees, class_of
        return self._replies[first]
