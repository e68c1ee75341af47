"""Switches that hash, under the agent's real dialer. The search for source ports is left out:
no route's port is ever known, unless the scene has `known_routes`.
"""

from __future__ import annotations

import socket
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import lru_cache
from itertools import islice
from pathlib import Path
from random import Random
from typing import TYPE_CHECKING

from benchmarks.simulated.network import Network, mirror
from timeweave.agent.ecmp.book import Ends
from timeweave.agent.ecmp.dialer import Dialer
from timeweave.agent.packets import SALTED_PORTS
from timeweave.model.routes import Route
from timeweave.pump.pump import Lane
from timeweave.remote.locations import SOURCE_PORTS

if TYPE_CHECKING:
    from benchmarks.simulated.host import Host

ANY_PORTS = range(32768, 61000)  # those that Linux deals out


def _paths(network: Network, port: int, entry: int) -> Collection[Route]:
    """Between a host's port and the link by which another is reached."""
    table = network.fabric.table
    return table.paths(table.head[port], table.tail[entry]) if port != entry else []


def _hashed_route(network: Network, route: Route, port: int) -> Route:
    flow = network.seed, route[0], route[-1], *[port] * (not network.ignores_ports)
    paths = _paths(network, route[0], route[-1])
    if not paths:
        return route
    return route[0], *next(islice(paths, _draw(hash(flow), len(paths)), None)), route[-1]


@lru_cache(1 << 16)
def _draw(flow: int, count: int) -> int:
    return Random(flow).randrange(count)


def datagram_route(network: Network, lane: Lane) -> Route:
    return _hashed_route(network, network.route_of(lane), lane[-1] % SALTED_PORTS)


class Socket:
    """From a chosen port it takes its lane's route, and from any other a random one each way."""

    def __init__(self, network: Network, lane: Lane, origin: tuple[str, int] | None = None) -> None:
        self._network, self._name = network, origin or ("", network.random.choice(ANY_PORTS))
        ways = (route := network.route_of(lane)), mirror(route)
        if (port := self._name[1]) not in SOURCE_PORTS:
            ways = (_hashed_route(network, way, port) for way in ways)
        self._pipe = network.connect(*ways)

    def fileno(self) -> int:
        return self._pipe

    def getsockname(self) -> tuple[str, int]:
        return self._name

    def getsockopt(self, level: int, option: int) -> int:
        """No error: a handshake is answered, or it goes on."""
        return 0

    def setsockopt(self, level: int, option: int, value: int) -> None:
        pass

    def close(self) -> None:
        self._network.native.sim_close(self._pipe)


@dataclass
class _PortBook:
    """Stands in for the dialer's `Steering`. A lane's addresses are its end links."""

    network: Network
    is_full: bool

    @property
    def learns_all(self) -> bool:
        return self.is_full

    def progress(self) -> tuple[int, int, int]:
        return 1, self.is_full, self.is_full

    def paths_of(self, ends: tuple[str, ...]) -> range:
        links = (int.from_bytes(socket.inet_aton(address)) for address in ends[:2])
        return range(len(_paths(self.network, *links)))

    def may_hash(self, source: str, destination: str) -> bool:
        return len(self.paths_of((source, destination))) > 1

    def resolve(self, source: str, destination: str) -> Ends | None:
        return (source, destination, 0) if self.may_hash(source, destination) else None

    def ports(self, ends: Ends, path: int, stripe: int) -> list[int]:
        return [SOURCE_PORTS[path]] if self.is_full else []

    def is_settled(self, ends: Ends, path: int) -> bool:
        return self.is_full

    def ignores_ports(self, ends: Ends) -> bool:
        return self.network.ignores_ports

    def doubt(self, ends: Ends, path: int, port: int) -> bool:
        return False


class _TimedPump:
    """The dialer calls from its own timers, when the pump's clock is behind."""

    def __init__(self, host: Host) -> None:
        self._host = host

    def __getattr__(self, name: str) -> Callable:
        self._host.touch()
        return getattr(self._host.pump, name)


def dialer_of(host: Host, silent: bool) -> Dialer:
    def attach(lane: Lane, sock: Socket) -> int:
        host.touch()
        return host.network.native.sim_attach(sock.fileno(), lane)

    dialer = Dialer(_TimedPump(host), attach, host.name, b"", Path())
    is_full = host.network.known_routes and not (silent or host.network.ignores_ports)
    dialer._steering = _PortBook(host.network, is_full)
    return dialer
