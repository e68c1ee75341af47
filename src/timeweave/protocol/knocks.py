"""Finds out whether a silent host's agent has stopped, or started again.

Only a neighbour can see a host refuse a connection. So a knock goes from relay to relay, each
dials the next, and one that is refused tells whoever knocked.
"""

from __future__ import annotations

from collections import defaultdict

import msgspec

from timeweave.model.membership import Member
from timeweave.protocol.datagrams import Gone, Knock
from timeweave.protocol.limits import STALE_S
from timeweave.protocol.site import Site
from timeweave.protocol.world import LANE_BYTES


def knock(site: Site, group: int, peer: Member) -> None:
    fabric = site.fabric
    if path := site.path(fabric, site.host, peer.host, {}, next(site.serials)):
        relays = (fabric.topology.names[node] for node in fabric.describe(path).relays)
        site.post(b"", Knock(group, site.host, (*relays, peer.host), peer.incarnation))


class Doorman:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._dialled_s: dict[str, dict[tuple[int, str], float]] = defaultdict(dict)

    def on_knock(self, message: Knock) -> None:
        site = self._site
        if not message.ahead:
            if message.incarnation != site.incarnation:
                self._answer(message.group, message.asker, site.host)
            return
        host = message.ahead[0]
        if way := site.way(site.fabric, site.host, host, {}, next(site.serials)):
            site.post(way, msgspec.structs.replace(message, ahead=message.ahead[1:]))
            self._dialled_s[host][message.group, message.asker] = site.world.now()
            site.world.prod(way[:LANE_BYTES])

    def refused(self, host: str) -> None:
        self.sweep()
        for group, asker in self._dialled_s.pop(host, ()):
            self._answer(group, asker, host)

    def sweep(self) -> None:
        since_s = self._site.world.now() - STALE_S
        for host, asked in self._dialled_s.items():
            self._dialled_s[host] = {who: at_s for who, at_s in asked.items() if at_s > since_s}

    def _answer(self, group: int, asker: str, gone: str) -> None:
        site, fabric = self._site, self._site.fabric
        node = fabric.topology.index.get(gone)
        through_it = dict.fromkeys(() if node is None else fabric.table.links_in[node], 1)
        way = site.way(fabric, site.host, asker, through_it, next(site.serials))
        site.post(way, Gone(group, gone))
