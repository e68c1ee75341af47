"""The static routes of a fabric, as input for `ip -batch`. The testbed and operators share them."""

from __future__ import annotations

import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from timeweave.model.addresses import PORT_RULE_PRIORITY, AddressPlan, dotted

FIRST_PORT_TABLE = 1000  # clear of the kernel's own table numbers

NODE_SYSCTLS = {"ipv4.conf.all.rp_filter": 0, "ipv4.conf.default.rp_filter": 0}
FORWARDING = {"ipv4.ip_forward": 1}
ROUTER_SYSCTLS = FORWARDING | {
    "ipv4.icmp_errors_use_inbound_ifaddr": 1,
    # Policy 1 would take any hash that a packet already has, which need not be of its ports.
    "ipv4.fib_multipath_hash_policy": 3,
    "ipv4.fib_multipath_hash_fields": 0x37,  # addresses, protocol and ports
}


def hash_seed(node: str) -> dict[str, int]:
    """With one seed everywhere, each tier would repeat the last one's choice."""
    return {"ipv4.fib_multipath_hash_seed": zlib.crc32(node.encode()) or 1}


def prefix(start: int, size: int) -> str:
    return f"{dotted(start)}/{33 - size.bit_length()}"


class StaticRoutes:
    """`interface(link)` names the interface that a directed link leaves by."""

    def __init__(self, plan: AddressPlan, interface: Callable[[int], str]) -> None:
        self.plan = plan
        self.interface = interface
        self._cables: dict[int, list[int]] = {}  # node -> its links out, with absent halves
        for link, tail in enumerate(plan.table.tail):
            self._cables.setdefault(tail, []).append(link)

    def links_out(self, node: int) -> list[int]:
        return self._cables.get(node, [])

    def commands(self, node: int, first_table: int = FIRST_PORT_TABLE) -> Iterator[str]:
        """What one node needs. A host uses one routing table a port, from `first_table` on."""
        for link in self.links_out(node):
            yield self._own(self.plan.link_address(link ^ 1), link)
        if node < self.plan.table.host_count:
            yield from self._host(node, first_table)
        else:
            yield from self._switch(node)

    def answering_address(self, link: int) -> str:
        """Whence a switch answers the probes that come back along its link."""
        return dotted(self.plan.link_address(link ^ 1))

    def next_hop(self, link: int) -> str:
        return f"via {dotted(self.plan.link_address(link))} dev {self.interface(link)} onlink"

    def next_hops(self, weights: Iterable[tuple[int, int]]) -> str:
        """A choice among (link, weight) pairs, by a hash of each flow."""
        return " ".join(f"nexthop {self.next_hop(link)} weight {w}" for link, w in weights)

    def _own(self, address: int, link: int) -> str:
        return f"route replace local {dotted(address)} dev {self.interface(link)}"

    def _host(self, host: int, first_table: int) -> Iterator[str]:
        plan = self.plan
        ports_on = Counter(plan.table.head[port] for port in self.links_out(host))
        for table, port in enumerate(self.links_out(host), first_table):
            peer = plan.table.head[port]
            if peer < plan.table.host_count:
                sources = [dotted(plan.link_address(port ^ 1))]
            else:
                classes = range(1 if plan.hashed else len(plan.classes(peer)))
                addresses = [plan.port_address(port ^ 1, each) for each in classes]
                yield from (self._own(address, port) for address in addresses)
                # Rules are searched one by one, so use a single one where it is unambiguous.
                whole_block = [prefix(plan.block[peer], plan.block_size(peer))]
                sources = whole_block if ports_on[peer] == 1 else list(map(dotted, addresses))
            yield f"route replace default {self.next_hop(port)} table {table}"
            for source in sources:
                yield f"rule add from {source} lookup {table} priority {PORT_RULE_PRIORITY}"

    def _switch(self, switch: int) -> Iterator[str]:
        plan = self.plan
        for last, entries in plan.ports.items():
            trees, size = plan.classes(last), plan.class_size(last)
            if last == switch:
                for route_class in range(1 if plan.hashed else len(trees)):
                    for entry in entries:
                        address = dotted(plan.port_address(entry, route_class))
                        yield f"route replace {address} {self.next_hop(entry)}"
            elif plan.hashed:
                if links := plan.hashed_links(last).get(switch):
                    hops = self.next_hops((link, 1) for link in links)
                    yield f"route replace {prefix(plan.block[last], size)} {hops}"
            else:
                for route_class, tree in enumerate(trees):
                    if switch in tree:
                        addresses = prefix(plan.block[last] + route_class * size, size)
                        yield f"route replace {addresses} {self.next_hop(tree[switch])}"
