"""The paths that this host has sent on in one fabric, as the pump numbers them."""

from __future__ import annotations

from collections.abc import Collection
from random import Random

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import link_type
from timeweave.protocol.fabric import Fabric, Way, salted
from timeweave.protocol.send.bonds import Bonds
from timeweave.protocol.send.bypasses import Bypasses
from timeweave.protocol.send.ends import Ends
from timeweave.protocol.send.neighbours import Neighbours
from timeweave.protocol.send.onward import with_onward_stripes
from timeweave.protocol.send.sheaves import Sheaves
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Suspects
from timeweave.pump.pump import Lane, Net, Pump
from timeweave.pump.tables import LANE_BYTES, SPARES

KNOWN_ROUTES_US = 10.0  # of a callback's work, to take up a host's routes that were listed before


class Paths:
    """The pump's links are the fabric's, and then one for each host's relay buffer."""

    def __init__(self, pump: Pump, fabric: Fabric, host: str) -> None:
        self.fabric, self.me = fabric, fabric.topology.index.get(host, -1)
        self.link_count, hosts = len(fabric.rate), fabric.table.host_count
        self.link_type = link_type(self.link_count)
        self.net = Net(pump, self.link_count + hosts, hosts, tuning.POLICY)
        self.net.set_ports([head < hosts for head in fabric.table.head])
        self.suspects = Suspects(fabric, self.net.crossed_s)
        self.sprays, self.ends = self.net.spray(fabric.topology.routing == "ecmp"), Ends(self)
        self.neighbours, self.bypasses = Neighbours(self), Bypasses(self)
        self.bonds = Bonds(self)
        self.sheaves = Sheaves(self.net, fabric)
        self.silent_hosts: tuple[int, ...] = ()
        self.paths: list[Path] = []
        self.packed: list[bytes] = []  # as reports name them
        self.lanes: list[Lane] = []  # the first of each
        self.round_trips_s: list[float] = []
        self._numbers: dict[tuple[Path, int, bool], int] = {}
        self._moves = len(fabric.moves)  # that its lanes allow for
        self._diverse: dict[int, np.ndarray] = {}  # the order of the shortest routes to a host
        self._first_diverse: dict[int, list[Path]] = {}  # which every new version asks for

    def open(self, number: int) -> None:
        """Connect a path, or try a way along it, ahead of its first frame."""
        if self.sprays:
            self.net.greet(number)
        else:
            self.net.pump.open(self.lanes[number])

    def number(self, path: Path, stripe: int = 0, throughout: bool = False) -> int:
        """Each stripe of a path has a connection of its own, named by its lane's last byte.

        Beyond a relay the stripes share theirs, unless this one is apart `throughout`.
        """
        if (number := self._numbers.get((path, stripe, throughout))) is None:
            self.fabric.effort.spend(tuning.NEW_PATH_US)
            _, round_trip_s, rate, relays = self.fabric.describe(path)
            legs = self.fabric.legs(path) if relays else ()
            way = self._way(path, stripe, throughout)
            links = [*path, *(self.link_count + relay for relay in relays)]
            # A relay passes a frame on only once it has all of it.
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
            if not self.sprays:
                self.sheaves.add(number, path)
                self.bonds.consider(path)
            elif not relays:
                self.ends.consider(path, self.lanes[-1])
        return number

    def _way(self, path: Path, stripe: int, throughout: bool) -> Way:
        way, _, _, relays = self.fabric.describe(path)
        way = with_onward_stripes(
            self.fabric, self.me, self.fabric.legs(path) if relays else (), way
        )
        if stripe:
            end = len(way) if throughout else LANE_BYTES
            way = salted(way[:end], stripe - 1) + way[end:]
        return way

    def readdress(self) -> None:
        """Follow the hosts whose addresses have changed. Every path keeps its number."""
        moved, self._moves = set(self.fabric.moves[self._moves :]), len(self.fabric.moves)
        entries = {link for host in moved for link in self.fabric.table.links_in[host]}
        for name, number in self._numbers.items() if moved else ():
            if not entries.isdisjoint(name[0]):
                self.net.readdress(number, way := self._way(*name))
                if self.lanes[number] != way[:LANE_BYTES]:
                    self.net.pump.reset(self.lanes[number])  # so that its frames are sent again
                    self.lanes[number] = way[:LANE_BYTES]
        self.ends.readdress(moved)

    def drop_lanes(self, links: set[int]) -> None:
        """These are back, but TCP would go on backing off on the connections across them."""
        pump = self.net.pump
        for path, lane in zip(self.paths, self.lanes, strict=True) if links else ():
            crosses = not links.isdisjoint(path) and not self.fabric.describe(path).relays
            if crosses and pump.silent_s(lane) > tuning.POLICY.prod_until_s:
                pump.reset(lane)

    def drop_lanes_to(self, host: str) -> None:
        node = self.fabric.topology.index.get(host)
        for path, lane in zip(self.paths, self.lanes, strict=True):
            if self.fabric.table.head[self.fabric.legs(path)[0][-1]] == node:
                self.net.pump.reset(lane)

    def diverse_routes(self, node: int, count: int, avoided: Collection[int] = ()) -> list[Path]:
        """Some shortest routes to a host. Each shares as few links as it can with those before it.

        The order outlasts versions, and so do the connections along the first few.
        """
        first = self._first_diverse.get(node, [])[:count]
        if len(first) == count and not any(link in avoided for path in first for link in path):
            self.fabric.effort.spend(KNOWN_ROUTES_US)
            return first
        routes = self.fabric.best_routes(self.me, node)
        if node not in self._diverse:
            order = self._diverse_order(routes, Random(self.me * 65599 + node))
            self._diverse[node], route_of = order, self.fabric.table.route_of
            self._first_diverse[node] = list(map(route_of, routes[order[:SPARES]]))
        routes = routes[self._diverse[node]]
        if (prices := self.fabric.prices(dict.fromkeys(avoided, 1))) is not None:
            routes = routes[~prices[routes].any(axis=1)]
        return list(map(self.fabric.table.route_of, routes[:count]))

    def _diverse_order(self, routes: np.ndarray, random: Random) -> np.ndarray:
        self.fabric.effort.spend(tuning.ROUTES_US + 2 * tuning.LISTED_ROUTE_US * len(routes))
        order, used = list(range(len(routes))), np.zeros(self.link_count, np.uint8)
        random.shuffle(order)
        for place in range(min(len(order), SPARES)):
            overlaps = used[routes].sum(axis=1)[order[place:]]
            order.insert(place, order.pop(place + int(overlaps.argmin())))
            used[routes[order[place]]] += 1
        return np.array(order, np.min_scalar_type(len(order)))
