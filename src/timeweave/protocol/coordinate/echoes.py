"""No frame crosses a dead link, so the coordinator sends itself datagrams across it."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from math import inf
from random import Random
from struct import Struct

import numpy as np

from timeweave.model.routes import Route
from timeweave.protocol import tuning
from timeweave.protocol.advice import Echo, Message
from timeweave.protocol.coordinate.bundles import Bundles
from timeweave.protocol.coordinate.flaps import Flaps
from timeweave.protocol.fabric import Fabric, Way, both_ways, penalty
from timeweave.protocol.world import World

ECHO_GAP_S, MOST_ECHO_GAP_S = 0.02, 60.0
ECHO_SHARE = 0.02  # of the slowest link on their way
MOST_ECHOES = 16  # at one time
LEAST_ECHO_BYTES = 2000  # on a very slow link; still more than a plain Ethernet packet
ECHO_HEAD_BYTES = 200  # of a packet, for its lanes and headers
PAIRS_TRIED, ROUTES_TRIED = 24, 32  # the second for each pair
_DUE = Struct("<d")  # at the start of the padding


class Echoes:
    def __init__(
        self,
        world: World,
        fabric: Fabric,
        bundles: Bundles,
        me: int,
        post: Callable[[Way | None, Message], None],
    ) -> None:
        self._world, self._fabric, self._links = world, fabric, bundles.links
        self._place, self._first = bundles.place, bundles.first
        self._me, self._post = me, post
        self._echoed_s, self._random = -inf, Random(me)
        self._flaps = Flaps(len(self._first))

    def send(self, hosts: set[int], unproven: np.ndarray) -> None:
        """Also across these links, which are back, but have had only late ones."""
        links = self._links
        links.set_aside(self._flaps.review(links.dead, links.has_stand_in, self._world.now()))
        doubted = np.flatnonzero(links.dead | unproven).tolist()
        if doubted and self._world.now() > self._echoed_s + ECHO_GAP_S:
            self._echoed_s, dead = self._world.now(), self._first[links.dead].tolist()
            self._fabric.effort.begin_turn()
            for link in self._random.sample(doubted, min(len(doubted), MOST_ECHOES)):
                if self._fabric.effort.used_up:
                    break
                if self._echo(int(self._first[link]), hosts, both_ways([dead])):
                    self._flaps.note_sent(link, self._world.now())
                else:
                    links.unproven[link] = False

    def hear(self, echo: Echo, arrived_s: float) -> None:
        """A late one shows that its link lives, but it may crawl."""
        if not self._flaps.is_steady(link := int(self._place[echo.link]), arrived_s):
            return
        self._links.revive(link)
        if arrived_s <= _DUE.unpack_from(echo.padding)[0]:
            self._links.unproven[link] = False

    def _circuit(self, route: Route, dead: Mapping[int, float], salt: int) -> Route | None:
        """From this host to the start of a route, along it, and back here."""
        fabric, table = self._fabric, self._fabric.table
        there = fabric.find(self._me, table.tail[route[0]], dead, salt)
        back = fabric.find(table.head[route[-1]], self._me, dead, salt)
        return None if there is None or back is None else (*there, *route, *back)

    def _patience_s(self, way: list[int], size: int) -> float:
        links = self._links
        flight_s = sum(self._fabric.latency_s[k] + size / links.rate[self._place[k]] for k in way)
        queues_s = tuning.BUSY_FRAMES * links.own_frame_s[self._place[way]].sum()
        return float(tuning.STALL_S + flight_s + queues_s)

    def _echo(self, link: int, preferred: set[int], dead: Mapping[int, float]) -> bool:
        """A full packet, since some links lose only those. False if it has no way."""
        fabric, table = self._fabric, self._fabric.table
        route = self._route_across(link, preferred, dead)
        # Where a hash might take it round the link, scouts of datagrams find it back instead.
        is_aimed = fabric.knows_routes or min(table.tail[link], table.head[link]) < table.host_count
        if not route or not is_aimed:
            return False
        if not (path := self._circuit(route, dead, self._random.getrandbits(16))):
            return False
        slowest = self._links.rate[self._place[list(path)]].min()
        size = min(fabric.mtu, max(int(slowest * ECHO_GAP_S), LEAST_ECHO_BYTES))
        due_s = self._world.now() + self._patience_s(list(path), size)
        padding = _DUE.pack(due_s).ljust(size - ECHO_HEAD_BYTES, b"\0")
        self._post(fabric.describe(path).way, Echo(fabric.topology.wiring, link, padding))
        wait_s = min(size / (ECHO_SHARE * slowest) - ECHO_GAP_S, MOST_ECHO_GAP_S)
        self._echoed_s = max(self._echoed_s, self._world.now() + wait_s)
        return True

    def _route_across(
        self, link: int, preferred: set[int], dead: Mapping[int, float]
    ) -> Route | None:
        table = self._fabric.table

        def nearest_hosts(node: int, links: list[list[int]], end: list[int]) -> list[int]:
            seen, frontier = {table.tail[link], table.head[link]}, [node]
            hosts: list[int] = []
            while frontier and not hosts:
                hosts = [other for other in frontier if other < table.host_count]
                frontier = list({end[k] for other in frontier for k in links[other]} - seen)
                seen.update(frontier)
            return [host for host in hosts if host in preferred] or hosts

        sources = nearest_hosts(table.tail[link], table.links_in, table.tail)
        targets = nearest_hosts(table.head[link], table.links_out, table.head)
        if not sources or not targets:
            return None
        pick = self._random.choice
        pairs = dict.fromkeys((pick(sources), pick(targets)) for _ in range(PAIRS_TRIED))
        listed = (self._fabric.routes(a, b) for a, b in pairs if a != b)
        rows = (row for some in listed for row in some[(some == link).any(axis=1)][:ROUTES_TRIED])
        routes = map(table.route_of, rows)
        return min(routes, key=lambda route: (penalty(route, dead), len(route)), default=None)
