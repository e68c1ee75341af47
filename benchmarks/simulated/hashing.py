"""The routes of small datagrams, where switches hash. native/switches.c has those of frames."""

from __future__ import annotations

from collections.abc import Collection
from functools import lru_cache
from itertools import islice
from random import Random
from typing import TYPE_CHECKING

from timeweave.agent.packets import SALTED_PORTS
from timeweave.model.routes import Route
from timeweave.pump.pump import Lane

if TYPE_CHECKING:
    from benchmarks.simulated.network import Network


def _paths(network: Network, port: int, entry: int) -> Collection[Route]:
    """Between a host's port and the link by which another is reached."""
    table = network.fabric.table
    return table.paths(table.head[port], table.tail[entry]) if port != entry else []


def hashed_route(network: Network, route: Route, port: int) -> Route:
    flow = network.seed, route[0], route[-1], *[port] * (not network.ignores_ports)
    paths = _paths(network, route[0], route[-1])
    if not paths:
        return route
    return route[0], *next(islice(paths, _draw(hash(flow), len(paths)), None)), route[-1]


@lru_cache(1 << 16)
def _draw(flow: int, count: int) -> int:
    return Random(flow).randrange(count)


def datagram_route(network: Network, lane: Lane) -> Route:
    return hashed_route(network, network.route_of(lane), lane[-1] % SALTED_PORTS)
