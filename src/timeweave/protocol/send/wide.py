"""A *wide* group's hosts have so many peers that each pair makes do with two routes.

Its links each carry thousands of pairs, so a choice between two evens them out. More routes would
cost every agent thousands of sockets, and seconds to work out.
"""

from __future__ import annotations

from collections.abc import Set
from itertools import chain, islice

from timeweave.model.routes import RouteTable
from timeweave.protocol import tuning
from timeweave.protocol.slices import Path

WIDE_PEERS, WIDE_PEERS_IF_HASHED = 384, 96  # where switches hash, a route has several connections
WIDE_ROUTES = 2


def by_other_ports(table: RouteTable, path: Path, avoided: Set[int]) -> Path | None:
    """A route between the same hosts that is no longer, by the next port of each."""
    source, target = table.tail[path[0]], table.head[path[-1]]
    port, entry = _after(path[0], table.links_out[source]), _after(path[-1], table.links_in[target])
    first, last = table.head[port], table.tail[entry]
    if min(first, last) < table.host_count or port in avoided or entry in avoided:
        return None
    trunks = table.paths(first, last)
    start = int((source * 2**0.5 + target * tuning.GOLDEN) % 1 * len(trunks))
    for links in chain(islice(trunks, start, None), islice(trunks, start)):
        if len(links) + 2 <= len(path) and avoided.isdisjoint(links) and links != path[1:-1]:
            return port, *links, entry
    return (port, entry) if first == last and (port, entry) != path else None


def _after(link: int, links: list[int]) -> int:
    return links[(links.index(link) + 1) % len(links)]
