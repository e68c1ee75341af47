"""The paths that this host has sent on in one fabric, as the pump numbers them."""

from __future__ import annotations

from collections import Counter
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import link_type
from timeweave.protocol.fabric import Fabric, salted
from timeweave.protocol.send.bypasses import Bypasses
from timeweave.protocol.send.neighbours import Neighbours
from timeweave.protocol.slices import Path
from timeweave.pump.pump import Lane, Net, Pump
from timeweave.pump.tables import LANE_BYTES, SPARES


class Paths:
    """The pump's links are the fabric's, and then one for each host's relay buffer."""

    def __init__(self, pump: Pump, fabric: Fabric, host: str) -> None:
        self.fabric, self.me = fabric, fabric.topology.index.get(host, -1)
        self.link_count, hosts = len(fabric.rate), fabric.table.host_count
        self.link_type = link_type(self.link_count)
        self.net = Net(pump, self.link_count + hosts, hosts, tuning.POLICY)
        self.net.set_ports([head < hosts for head in fabric.table.head])
        self.bundled = False  # whether the coordinator takes its lanes for blind
        self.neighbours, self.bypasses = Neighbours(self), Bypasses(self)
        self.silent_hosts: tuple[int, ...] = ()
        self.paths: list[Path] = []
        self.packed: list[bytes] = []  # as reports name them
        self.lanes: list[Lane] = []  # the first of each
        self.round_trips_s: list[float] = []
        self._numbers: dict[tuple[Path, int, bool], int] = {}
        self._diverse: dict[int, list[Path]] = {}

    def number(self, path: Path, stripe: int = 0, throughout: bool = False) -> int:
        """Each stripe of a path has a connection of its own, named by its lane's last byte.

        Beyond a relay the stripes share theirs, unless this one is apart `throughout`.
        """
        if (number := self._numbers.get((path, stripe, throughout))) is None:
            way, round_trip_s, rate, relays = self.fabric.describe(path)
            if stripe:
                end = len(way) if throughout else LANE_BYTES
                way = salted(way[:end], stripe - 1) + way[end:]
            links = [*path, *(self.link_count + relay for relay in relays)]
            # A relay passes a frame on only once it has all of it.
            legs = self.fabric.legs(path) if relays else ()
            rate = (
                1 / sum(1 / min(map(self.fabric.rate.__getitem__, leg)) for leg in legs)
                if relays and rate
                else rate
            )
            host = self.fabric.table.head[path[-1]]
            number = self.net.add_path(host, links, way, round_trip_s / 2, rate)
            self._numbers[path, stripe, throughout] = number
            self.paths.append(path)
            self.packed.append(np.array(path, self.link_type).tobytes())
            self.lanes.append(way[:LANE_BYTES])
            self.round_trips_s.append(round_trip_s)
        return number

    def diverse_routes(self, node: int) -> list[Path]:
        """The shortest routes to a host. Each shares as few links as it can with those before it.

        The order outlasts versions, and so do the connections along the first few.
        """
        if node not in self._diverse:
            routes, used = self.fabric.best_routes(self.me, node, {}), Counter[int]()
            Random(self.me * 65599 + node).shuffle(routes)
            for place in range(min(len(routes), SPARES)):
                overlaps = [sum(map(used.__getitem__, route)) for route in routes[place:]]
                routes.insert(place, routes.pop(place + overlaps.index(min(overlaps))))
                used.update(routes[place])
            self._diverse[node] = routes
        return self._diverse[node]
