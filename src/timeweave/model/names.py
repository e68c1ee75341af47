"""Hosts and links by the names that people give them in files and flags."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

import numpy as np

from timeweave.errors import InputError
from timeweave.model import hostlist
from timeweave.model.documents import first_repeat, require, unknown
from timeweave.model.limits import MAX_NODES
from timeweave.model.topology import Topology


def find_node(topology: Topology, name: str) -> int:
    if name not in topology.index:
        raise unknown("node", name, topology.names)
    return topology.index[name]


def find_host(topology: Topology, name: str) -> int:
    if name not in topology.index:
        raise unknown("host", name, (host.name for host in topology.hosts))
    require(topology.index[name] < len(topology.hosts), f"{name!r} is a switch, not a host")
    return topology.index[name]


def find_switch(topology: Topology, name: str) -> int:
    if name not in topology.index:
        raise unknown("switch", name, (switch.name for switch in topology.switches))
    require(topology.index[name] >= len(topology.hosts), f"{name!r} is a host, not a switch")
    return topology.index[name]


def find_hosts(topology: Topology, lists: str | Iterable[str]) -> tuple[int, ...]:
    """The hosts in some names or Slurm host lists, in order. None may come twice."""
    hosts: list[int] = []
    texts = [lists] if isinstance(lists, str) else list(lists)
    require(len(texts) <= MAX_NODES, f"it has more than the limit of {MAX_NODES:,} entries")
    for text in texts:
        names = [text] if text in topology.index else hostlist.expand(text)
        hosts += (find_host(topology, name) for name in names)
        if len(hosts) > len(topology.hosts):
            break  # one is repeated, however many more follow
    if (host := first_repeat(hosts)) is not None:
        raise InputError(f"the host {topology.names[host]!r} is listed twice")
    return tuple(hosts)


def find_cables(topology: Topology, one: str, other: str, entry: int | None = None) -> list[int]:
    """The entries of `links` between two nodes, either way round, or only the chosen one."""
    tail, head = find_node(topology, one), find_node(topology, other)
    entries = (np.flatnonzero((topology.tail == tail) & (topology.head == head)) // 2).tolist()
    require(entries, f"no link joins {one!r} and {other!r}")
    if entry is None:
        return entries
    require(entry in entries, f"link {entry} does not join {one!r} and {other!r}; {entries} do")
    return [entry]


def named_links(topology: Topology) -> list[tuple[str, str, int]]:
    """A name for each link that outlives rewiring: its ends, and its place among parallel links."""
    seen: Counter[tuple[str, str]] = Counter()
    names = []
    for link in topology.links:
        for ends in ((link.tail, link.head), (link.head, link.tail)):
            names.append((*ends, seen[ends]))
            seen[ends] += 1
    return names
