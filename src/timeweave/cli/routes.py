"""`routes`: what an operator installs so that senders can choose their routes."""

from __future__ import annotations

from collections import Counter
from pathlib import Path

import click
import msgspec

from timeweave.cli.options import PATH, json_option
from timeweave.errors import InputError
from timeweave.model.addresses import DEFAULT_BASE, AddressPlan, dotted
from timeweave.model.names import find_node
from timeweave.model.topology_file import load_topology
from timeweave.testbed.static_routes import (
    FIRST_PORT_TABLE,
    FORWARDING,
    NODE_SYSCTLS,
    ROUTER_SYSCTLS,
    StaticRoutes,
    hash_seed,
)

MAX_INTERFACE_BYTES = 15


@click.command()
@click.argument("topology_file", metavar="TOPOLOGY", type=PATH)
@click.option("--address-base", default=DEFAULT_BASE, show_default=True, help="The first address.")
@click.option("--node", help="Print only this host's or switch's commands.")
@click.option(
    "--interfaces",
    default="port{}",
    show_default=True,
    help="Names for a node's links, in file order: a pattern, or a list such as eth2,eth3.",
)
@click.option(
    "--first-table",
    type=click.IntRange(256, 2**31),
    default=FIRST_PORT_TABLE,
    show_default=True,
    help="A host uses one routing table a port, from this one on.",
)
@click.option("--sysctls", is_flag=True, help="Print Linux's settings instead, for `sysctl -p -`.")
@json_option
def routes(
    topology_file: Path,
    address_base: str,
    node: str | None,
    interfaces: str,
    first_table: int,
    sysctls: bool,
    as_json: bool,
) -> None:
    """Print the addresses and static routes that a fabric needs, as input for `ip -batch`."""
    topology = load_topology(topology_file)
    plan = AddressPlan(topology, address_base).kept_private()
    seen: Counter[int] = Counter()
    places = []  # of each link among those that leave its tail
    for tail in plan.table.tail:
        places.append(seen[tail])
        seen[tail] += 1
    chosen = range(len(topology.names)) if node is None else [find_node(topology, node)]
    names = _interface_names(interfaces, max(seen[each] for each in chosen))
    static = StaticRoutes(plan, lambda link: names[places[link]])
    nodes = {
        topology.names[each]: {
            "links": [
                f"{static.interface(link)} to {topology.names[plan.table.head[link]]}"
                for link in static.links_out(each)
            ],
            "commands": _sysctls(static, each, topology.names[each])
            if sysctls
            else [*static.commands(each, first_table), *_addresses(static, each)],
        }
        for each in chosen
    }
    first, last = dotted(plan.start), dotted(plan.end - 1)
    if as_json:
        block = {"first": first, "last": last, "next_base": plan.next_base}
        click.echo(msgspec.json.encode(block | {"nodes": nodes}))
        return
    click.echo(f"# Addresses {first} to {last}. Another wiring can start at {plan.next_base}.")
    for name, entry in nodes.items():
        click.echo("\n".join([f"# {name}: {', '.join(entry['links'])}", *entry["commands"]]))


def _addresses(static: StaticRoutes, node: int) -> list[str]:
    """A switch that hashes needs addresses by which its answers to probes name it."""
    is_probed = static.plan.hashed and node >= static.plan.table.host_count
    return [
        f"address replace {static.answering_address(link)}/32 dev {static.interface(link)}"
        for link in static.links_out(node) * is_probed
    ]


def _sysctls(static: StaticRoutes, node: int, name: str) -> list[str]:
    ports = (static.interface(link).replace(".", "/") for link in static.links_out(node))
    values = NODE_SYSCTLS | {f"ipv4.conf.{port}.rp_filter": 0 for port in ports}
    if node >= static.plan.table.host_count:
        values |= ROUTER_SYSCTLS | hash_seed(name) if static.plan.hashed else FORWARDING
    return [f"net.{key} = {value}" for key, value in values.items()]


def _interface_names(text: str, count: int) -> list[str]:
    names = [text.replace("{}", str(i)) for i in range(count)] if "{}" in text else text.split(",")
    if len(set(names[:count])) < count:
        raise InputError(f"--interfaces needs {count} different names, or a pattern with {{}}")
    for name in names:
        plain = all(letter.isalnum() or letter in "._-" for letter in name)
        if not plain or not 0 < len(name.encode()) <= MAX_INTERFACE_BYTES:
            raise InputError(f"{name!r} is not an interface's name")
    return names
