"""The checks that every topology passes whatever its source."""

from __future__ import annotations

from ipaddress import IPv4Address

from timeweave.errors import InputError
from timeweave.model import limits
from timeweave.model.documents import (
    first_repeat,
    require,
    unknown,
)
from timeweave.model.topology import Host, Link, Topology

MAX_BOND = 64


def check_topology(topology: Topology) -> Topology:
    """Return the topology if it makes sense, else raise `InputError`."""
    require(topology.hosts, "hosts: there must be at least one")
    for what, count, limit in (
        ("hosts", len(topology.hosts), limits.MAX_HOSTS),
        ("hosts and switches", len(topology.names), limits.MAX_NODES),
        ("links", len(topology.links), limits.MAX_LINKS),
    ):
        require(count <= limit, f"{count:,} {what} are more than the limit of {limit:,}")
    for number, host in enumerate(topology.hosts):
        if problem := name_problem(host.name) or host_problem(host):
            raise InputError(f"hosts[{number}] ({host.name[:80]!r}): {problem}")
    for number, switch in enumerate(topology.switches):
        if problem := name_problem(switch.name) or _address_problem("address", switch.address):
            raise InputError(f"switches[{number}] ({switch.name[:80]!r}): {problem}")
    if (name := first_repeat(topology.names)) is not None:
        hosts = len(topology.hosts)
        nodes = [node for node, other in enumerate(topology.names) if other == name][:2]
        first, second = (f"hosts[{n}]" if n < hosts else f"switches[{n - hosts}]" for n in nodes)
        raise InputError(f"{second}: duplicate name {name!r}, already used by {first}")
    for number, link in enumerate(topology.links):
        if problem := link_problem(link, topology.index):
            raise InputError(f"links[{number}] ({link.tail[:80]} to {link.head[:80]}): {problem}")
    _check_owners(topology)
    return topology


def _check_owners(topology: Topology) -> None:
    claims = [(switch.address, switch.name) for switch in topology.switches]
    for link in topology.links:
        claims += (link.tail_address, link.tail), (link.head_address, link.head)
    owners: dict[str, str] = {}
    for address, node in claims:
        if address and (owner := owners.setdefault(address, node)) != node:
            raise InputError(f"both {owner} and {node} are given the address {address}")


def _address_problem(key: str, address: str | None) -> str | None:
    if address is None:
        return None
    try:
        IPv4Address(address)
    except ValueError:
        return f"{key} is {address[:80]!r}, which is not an IPv4 address"
    return None


def name_problem(name: str) -> str | None:
    if not 0 < len(name) <= limits.MAX_NAME_LENGTH or not name.isprintable():
        return f"a name must have 1 to {limits.MAX_NAME_LENGTH} printable characters"
    return None


def _rate_problem(key: str, gbps: float | None) -> str | None:
    if gbps is not None and not limits.MIN_GBPS <= gbps <= limits.MAX_GBPS:
        span = f"from {limits.MIN_GBPS:g} to {limits.MAX_GBPS:g}"
        return f"{key} is {gbps:g}, but a rate must be a positive number, {span}"
    return None


def host_problem(host: Host) -> str | None:
    if not 0 <= host.ranks <= limits.MAX_RANKS_PER_HOST:
        return f"ranks is {host.ranks}, but must be from 0 to {limits.MAX_RANKS_PER_HOST:,}"
    if not 0 <= host.relay_buffer_bytes <= limits.MAX_TOTAL_BYTES:
        return f"relay_buffer_bytes is {host.relay_buffer_bytes}, but must be from 0 to 2^60"
    return _rate_problem("rank_gbps", host.rank_gbps)


def link_problem(link: Link, nodes: dict[str, int]) -> str | None:
    for name in (link.tail, link.head):
        if name not in nodes:
            return str(unknown("node", name, nodes))
    if link.tail == link.head:
        return "a link cannot join a node to itself"
    if not 0 <= link.latency_us <= limits.MAX_LATENCY_US:
        return f"latency_us is {link.latency_us:g}, but must be from 0 to {limits.MAX_LATENCY_US:g}"
    if not 1 <= link.bond <= MAX_BOND:
        return f"bond is {link.bond}, but a bond has from 1 to {MAX_BOND} cables"
    if link.back_gbps is not None and not link.duplex:
        return "a one-way link has no back_gbps"
    return (
        _rate_problem("gbps", link.gbps)
        or _rate_problem("back_gbps", link.back_gbps)
        or _rate_problem("max_gbps", link.max_gbps)
        or _address_problem("from_address", link.tail_address)
        or _address_problem("to_address", link.head_address)
    )
