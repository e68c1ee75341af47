"""Paths between hosts, made only of routes that the fabric offers."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import cached_property
from itertools import pairwise
from math import inf
from random import Random
from typing import NamedTuple

import numpy as np

from timeweave.model.graph import NO_LINK
from timeweave.model.routes import Route, RouteTable
from timeweave.model.topology import Topology
from timeweave.protocol import tuning
from timeweave.protocol.effort import Effort
from timeweave.protocol.long_links import long_links
from timeweave.protocol.slices import Path
from timeweave.pump.pump import Lane
from timeweave.pump.tables import LANE_BYTES

Way = bytes  # lanes end to end; empty from a host to itself
Penalties = Mapping[int, float]  # link -> how much a path should want to avoid it

ETHERNET_BYTES, TCP_IP_BYTES = 14, 52
RELAY_COST = 4  # in links
PENALTY_COST = 10_000
TOO_LONG = 100.0  # the penalty of a link by which no answer would come in time
MAX_TOO_LONG = 9  # such links in one search, so that together they cost less than a forbidden one
FAR_RELAYS = 0.25  # of a detour's, since no pair of two small racks' addresses may work
TREE_VARIANTS = 8
MAX_TREE_BYTES, KEY_ITEM_BYTES = 1 << 20, 130  # of those that are kept, with their keys
MAX_CACHED_PATHS = 1 << 13
KEPT_TRUNK_PATHS = 1 << 12


def cables(links: Iterable[int]) -> set[int]:
    return {link >> 1 for link in links}


def both_ways(paths: Iterable[Iterable[int]]) -> Counter[int]:
    """A penalty on both directions of a cable, once for each path that uses it."""
    return Counter(2 * cable + back for path in paths for cable in cables(path) for back in (0, 1))


def penalty(path: Path, penalties: Penalties) -> float:
    return sum(penalties.get(link, 0) for link in path) if penalties else 0


def salted(way: Way, salt: int) -> Way:
    lanes = bytearray(way)
    lanes[LANE_BYTES - 1 :: LANE_BYTES] = [1 + salt % 255] * (len(way) // LANE_BYTES)
    return bytes(lanes)


def _sharing_equals(values: np.ndarray) -> list[float]:
    distinct, which = np.unique(values, return_inverse=True)
    return list(distinct.astype(object)[which])


class Description(NamedTuple):
    way: Way
    round_trip_s: float
    rate_bytes_per_s: float
    relays: list[int]


class Fabric:
    def __init__(
        self, topology: Topology, lane_of: Callable[[Route], Lane], mtu: int, sharers: int = 1
    ) -> None:
        """In a simulation, so many `sharers` have the one fabric, which keeps routes for all."""
        self.topology, self.mtu = topology, mtu
        self.table = RouteTable(topology, sharers * KEPT_TRUNK_PATHS)
        self.effort = Effort()
        self.rate = _sharing_equals(topology.rate)
        self._rates, self._top_rate = np.append(topology.rate, inf), max(self.rate, default=0)
        self._has_thin_links = bool(
            topology.rate[topology.rate < tuning.THIN * self._top_rate].any()
        )
        self.capped = frozenset((topology.ceiling < inf).nonzero()[0].tolist())
        self.efficiency = (mtu - TCP_IP_BYTES) / (mtu + ETHERNET_BYTES)
        self.latency_s = _sharing_equals(topology.latency_ps / 1e12)
        self._lane_of = lane_of
        self.moves: list[int] = []  # the hosts whose addresses have changed, in that order
        self._descriptions: dict[Path, Description] = {}
        self._trees: dict[object, np.ndarray] = {}
        self._tree_bytes, self._noise = 0, np.random.RandomState()

    @cached_property
    def knows_routes(self) -> bool:
        """Whether frames take the links planned for them, as no switch has a choice to hash."""
        table = self.table
        lasts = {table.tail[k] for links in table.links_in[: table.host_count] for k in links}
        return self.topology.routing == "static" or all(
            table.class_count(last) == 1 for last in lasts if last >= table.host_count
        )

    @cached_property
    def distinct_rates(self) -> tuple[np.ndarray, np.ndarray]:
        """The distinct rates, and the place of each link's among them."""
        distinct, places = np.unique(self.topology.rate, return_inverse=True)
        return distinct, places.astype(np.min_scalar_type(len(distinct)))

    @cached_property
    def is_long(self) -> np.ndarray:
        return long_links(self.topology)

    def legs(self, path: Path) -> list[Route]:
        head, hosts = self.table.head, self.table.host_count
        ends = [i for i, link in enumerate(path, 1) if head[link] < hosts]
        return [path[start:end] for start, end in pairwise([0, *ends])]

    def sure_links(self, path: Path) -> Path:
        """Those that a datagram cannot fail to take. Where switches hash, they are its ports."""
        if self.knows_routes:
            return path
        return tuple(link for leg in self.legs(path) for link in (leg[0], leg[-1]))

    def describe(self, path: Path) -> Description:
        if path not in self._descriptions:
            if len(self._descriptions) > MAX_CACHED_PATHS:
                self._descriptions.clear()
            legs = self.legs(path)
            self._descriptions[path] = Description(
                b"".join(map(self._lane_of, legs)),
                2 * sum(map(self.latency_s.__getitem__, path)),
                min(map(self.rate.__getitem__, path), default=0),
                [self.table.head[leg[-1]] for leg in legs[:-1]],
            )
        return self._descriptions[path]

    def note_moves(self, hosts: Collection[int]) -> None:
        """`lane_of` now gives other lanes to these. Whoever keeps ways must watch `moves`."""
        self.moves += hosts
        self._descriptions.clear()

    def way(self, path: Path, salt: int) -> Way:
        """For datagrams. Where switches hash, each salt gives the same path another chance."""
        way = self.describe(path).way
        return way if self.knows_routes else salted(way, salt)

    def find(
        self,
        source: int,
        target: int,
        penalties: Penalties,
        salt: int,
        no_relay: Collection[int] = (),
    ) -> Path | None:
        """A path of least penalty, then of fewest links; `salt` chooses among equals."""
        if source == target:
            return ()
        random = Random(salt * 65599 + source * 257 + target)
        prices = self.prices(penalties)
        direct = self._route(source, target, prices, random)
        if direct is not None and penalty(direct, penalties) <= self._at_ends(direct, penalties):
            return direct
        tree = self._tree(source, penalties, salt % TREE_VARIANTS, no_relay)
        if tree[target] == NO_LINK:
            return direct
        branch = self._branch(tree, source, target)
        nodes = source, *map(self.table.head.__getitem__, branch)
        stops = [node for node in nodes if node < self.table.host_count]
        if direct is not None and len(stops) == 2:
            return direct
        legs = (self._route(a, b, prices, random) or () for a, b in pairwise(stops))
        relayed = tuple(link for leg in legs for link in leg)
        if direct is not None and penalty(direct, penalties) <= penalty(relayed, penalties):
            return direct
        return relayed

    def least_penalty(self, source: int, target: int, penalties: Penalties) -> float:
        """No path has less. One search serves all targets, so it costs far less than `find`."""
        tree = self._tree(source, penalties, 0, ())
        if tree[target] == NO_LINK:
            return inf
        return penalty(self._branch(tree, source, target), penalties)

    def _branch(self, tree: np.ndarray, source: int, target: int) -> Path:
        """It may pass switches in an order that no route offers."""
        links = [int(tree[target])]
        while (node := self.table.tail[links[-1]]) != source:
            links.append(int(tree[node]))
        return tuple(reversed(links))

    def detour(
        self, source: int, target: int, random: Random, no_relay: Collection[int] = ()
    ) -> Path | None:
        """A random path whose legs have other addresses, for switches that hash nothing else.

        No hash lies between a host and those on its own switch, so those are the usual relays.
        """
        table, barred = self.table, {source, target, *no_relay}

        def beside(host: int) -> list[int]:
            links = (k for port in table.links_out[host] for k in table.links_out[table.head[port]])
            nodes = {table.head[link] for link in links} - barred
            return sorted(node for node in nodes if node < table.host_count)

        def anywhere() -> int:
            place = random.randrange(table.host_count - len(barred))
            for host in sorted(barred):
                place += host <= place
            return place

        relays = [
            anywhere()
            if len(barred) < table.host_count and random.random() < FAR_RELAYS
            else random.choice([end, *beside(end)])
            for end in (source, target)
        ]
        stops = dict.fromkeys([source, *relays, target])
        legs = [self._route(a, b, None, random) for a, b in pairwise(stops)]
        return tuple(link for leg in legs for link in leg or ()) if all(legs) else None

    def quicker(self, path: Path, limit_s: float, find: Callable[[Penalties], Path | None]) -> Path:
        """This path, unless its round trip is over the limit and `find` has one that is not.

        Links are given up one at a time: the quickest that accounts for the excess, so that a
        long link is kept where it is the only one that works.
        """
        other = path
        too_long: dict[int, float] = {}
        while (excess_s := self.describe(other).round_trip_s - limit_s) > 0:
            if len(too_long) == MAX_TOO_LONG or not too_long.keys().isdisjoint(other):
                return path
            links = sorted(other, key=self.latency_s.__getitem__)
            link = next((k for k in links if 2 * self.latency_s[k] >= excess_s), links[-1])
            too_long[link] = TOO_LONG
            other = find(too_long) or other
        return other

    def thin_links(self, path: Path) -> Penalties:
        """If the path is far slower than the best route between its ends, all links that are."""
        rate, table = min(self.rate[link] for link in path), self.table
        if rate >= tuning.THIN * self._top_rate:
            return {}
        routes = self.routes(table.tail[path[0]], table.head[path[-1]])
        least = tuning.THIN * self._widths(routes).max(initial=0)
        thin = np.flatnonzero(self.topology.rate < least).tolist() if rate < least else []
        return dict.fromkeys(thin, tuning.THIN_PRICE)

    def _widths(self, routes: np.ndarray) -> np.ndarray:
        """The rate of each one's slowest link."""
        return self._rates[routes].min(axis=1)

    def retrace(self, path: Path, penalties: Penalties, salt: int) -> Path | None:
        """A path back from where `path` ends: over the same cables, if the fabric offers that."""
        back = tuple(link ^ 1 for link in reversed(path))
        exists = all(self.rate[link] for link in back)
        if exists and all(self.table.route_class(leg) is not None for leg in self.legs(back)):
            return back
        ends = self.table.head[path[-1]], self.table.tail[path[0]]
        return self.find(*ends, penalties, salt)

    def prices(self, penalties: Penalties) -> np.ndarray | None:
        """By link, and then 0 for NO_LINK. None if there are none."""
        if not penalties:
            return None
        self.effort.spend(tuning.PRICED_LINK_US * len(penalties))
        prices = np.zeros(len(self.rate) + 1)
        prices[list(penalties)] = list(penalties.values())
        return prices

    def routes(self, source: int, target: int) -> np.ndarray:
        """As rows of links."""
        rows = self.table.route_rows(source, target)
        self.effort.spend(tuning.ROUTES_US + tuning.LISTED_ROUTE_US * len(rows))
        return rows

    def best_routes(self, source: int, target: int, prices: np.ndarray | None = None) -> np.ndarray:
        """The routes of least price, then not far slower than another, and then of fewest links."""
        if not len(rows := self.routes(source, target)):
            return rows
        if prices is not None:
            costs = prices[rows].sum(axis=1)
            rows = rows[costs == costs.min()]
        if self._has_thin_links:
            widths = self._widths(rows)
            rows = rows[widths >= tuning.THIN * widths.max()]
        if rows[:, -1].min() != NO_LINK:
            return rows
        lengths = np.count_nonzero(rows != NO_LINK, axis=1)
        return rows[lengths == (least := lengths.min()), :least]

    def _at_ends(self, route: Route, penalties: Penalties) -> float:
        """What no path between the same hosts can avoid, since it has to take a port of each."""
        if not penalties:
            return 0
        table = self.table
        ports = table.links_out[table.tail[route[0]]], table.links_in[table.head[route[-1]]]
        least = [min(penalties.get(link, 0) for link in some) for some in ports]
        return sum(least) if len(route) > 1 else max(least)

    def _route(
        self, source: int, target: int, prices: np.ndarray | None, random: Random
    ) -> Route | None:
        """One of the best routes, drawn so that each link's chance follows its rate."""
        if not len(best := self.best_routes(source, target, prices)):
            return None
        rates = self.topology.rate[best]
        chances = (rates / rates[0].max()).prod(axis=1).cumsum()
        place = chances[:-1].searchsorted(random.random() * chances[-1], "right")
        return self.table.route_of(best[place])

    def _tree(
        self, source: int, penalties: Penalties, variant: int, no_relay: Collection[int]
    ) -> np.ndarray:
        """Cheapest paths from a host over all nodes: the link by which each is reached."""
        key = source, frozenset(penalties.items()), variant, frozenset(no_relay)
        self.effort.spend(tuning.PRICED_LINK_US * (len(penalties) + len(no_relay)))
        if key not in self._trees:
            nodes, links = len(self.table.links_out), len(self.rate)
            self._tree_bytes += 4 * nodes + KEY_ITEM_BYTES * (len(penalties) + len(no_relay))
            if self._tree_bytes > MAX_TREE_BYTES:
                self._trees, self._tree_bytes = {}, 0
            costs = np.where(np.arange(nodes) < self.table.host_count, float(RELAY_COST), 0.0)
            costs[list(no_relay)] = inf
            costs[source] = RELAY_COST
            self._noise.seed([variant * 65599 + source])
            noise, prices = self._noise.random_sample(links), self.prices(penalties)
            prices = np.zeros(links) if prices is None else prices
            self._trees[key] = self.table.graph.cheapest(source, prices, PENALTY_COST, noise, costs)
            self.effort.spend(tuning.SEARCH_US + tuning.SEARCHED_LINK_US * links)
        return self._trees[key]
