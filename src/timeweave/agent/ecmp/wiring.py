"""Keeps a host's ports, and the tracing of its routes, in step with the cluster's wiring."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Set

from timeweave.agent.carrier import SOURCE_PORTS
from timeweave.agent.ecmp.routes import Routes
from timeweave.agent.ecmp.tracer import Probe
from timeweave.agent.port_rules import separate_ports
from timeweave.model.routes import Route
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.locations import Locations
from timeweave.remote.obstacles import Obstacle


class Wiring:
    def __init__(self, pump: Pump, host: str, probe: Probe, is_paused: Callable[[], bool]) -> None:
        """It sends no probe while it `is_paused`, as for a survey's."""
        self._pump, self._host, self._probe, self._is_paused = pump, host, probe, is_paused
        self._locations: Locations | None = None
        self._routes: Routes | None = None  # where switches hash
        self._shares_a_port = False

    def use(self, locations: Locations) -> None:
        topology, before, self._locations = locations.topology, self._locations, locations
        if not before or before.topology.address != topology.address:
            self.check_ports()
        if self._routes and self._routes.wiring == topology.wiring:
            self._routes.relocate(locations)
            return
        self.close()
        if topology.routing == "ecmp" and self._host in topology.index:
            host = topology.index[self._host]
            self._routes = Routes(locations, host, self._probe, SOURCE_PORTS, self._confine)
            self._routes.tracer.is_paused = self._is_paused

    def close(self) -> None:
        if self._routes:
            self._routes.close()
        self._routes = None

    def check_ports(self) -> bool:
        """Whether Linux uses one interface for several ports, after this agent did what it may."""
        if (known := self._locations) and self._host in known.topology.index:
            host = known.topology.index[self._host]
            self._shares_a_port = not separate_ports(known.topology, known.table, host)
        return self._shares_a_port

    def obstacles(self) -> list[Obstacle]:
        shared = [Obstacle("shared-port", self._host)] * self._shares_a_port
        return sorted({*shared, *(self._routes.obstacles() if self._routes else ())})

    def route_of(self, lane: Lane, port: int) -> Route | None:
        return self._routes.route_of(lane, port) if self._routes else None

    def spare(self, lanes: Iterable[Lane], links: Set[int]) -> None:
        if self._routes:
            self._routes.spare(lanes, links)

    def ignores_ports(self, lane: Lane) -> bool:
        return self._routes is not None and self._routes.ignores_ports(lane)

    def _confine(self, lane: Lane, ports: list[int]) -> None:
        self._pump.allow_ports(lane, sum(1 << port for port in ports))
