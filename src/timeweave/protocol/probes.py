"""Measures a route: packets leave back to back, and its slowest link spaces them out."""

from __future__ import annotations

from functools import partial
from itertools import pairwise
from random import Random
from statistics import median_low

from timeweave.model.routes import Route
from timeweave.protocol.datagrams import ProbeOrder, ProbePacket, ProbeResult
from timeweave.protocol.fabric import Fabric, Penalties, penalty
from timeweave.protocol.site import Site

OVERHEAD_BYTES = 100  # room for a packet's other fields and headers
QUIET_S = 0.4  # a train that pauses for this long has lost its end
PAIRS_TRIED = 24


def route_across(
    fabric: Fabric, link: int, preferred: set[int], penalties: Penalties, random: Random
) -> Route | None:
    """A route on which `link` is as nearly as possible the only thing that could be slow."""
    table = fabric.table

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
    pairs = ((random.choice(sources), random.choice(targets)) for _ in range(PAIRS_TRIED))
    routes = [r for a, b in dict.fromkeys(pairs) if a != b for r in table.routes(a, b) if link in r]

    def cost(route: Route) -> tuple[float, float, int]:
        others = tuple(other for other in route if other != link)
        narrowest = min((fabric.rate[other] for other in others), default=0)
        return penalty(others, penalties), -min(narrowest, 2 * fabric.rate[link]), len(route)

    return min(routes, key=cost, default=None)


class Prober:
    """Both ends of a probe. Any host does this for any group's root."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._trains: dict[int, list[tuple[ProbePacket, float, int]]] = {}

    def send(self, order: ProbeOrder) -> None:
        padding = bytes(max(order.packet_bytes - OVERHEAD_BYTES - len(order.way_back), 0))
        for remaining in reversed(range(order.packets)):
            packet = ProbePacket(
                order.probe, remaining, self._site.world.now(), order.way_back, padding
            )
            self._site.post(order.lane, packet)

    def receive(self, packet: ProbePacket, arrived_s: float, wire_bytes: int) -> None:
        train = self._trains.setdefault(packet.probe, [])
        if train and packet.remaining >= train[-1][0].remaining:
            return  # repeated, or held up on the way: its gap says nothing of the rate
        train.append((packet, arrived_s, wire_bytes))
        report = partial(self._report, packet.probe, len(train))
        self._site.world.after(QUIET_S if packet.remaining else 0, report)

    def _report(self, probe: int, length: int) -> None:
        if len(self._trains.get(probe, ())) != length:
            return
        train = self._trains.pop(probe)
        # A shaper lets the first few packets through unspaced, and a stall makes one gap long.
        tail = train[max(len(train) // 4, 3) :]
        if len(tail) > 1:
            first, _, size = tail[0]
            arrival_gap_s = median_low(b[1] - a[1] for a, b in pairwise(tail))
            departure_gap_s = (tail[-1][0].sent_s - first.sent_s) / (len(tail) - 1)
            rates = (size / max(gap_s, 1e-9) for gap_s in (arrival_gap_s, departure_gap_s))
            self._site.post(first.way_back, ProbeResult(probe, *rates))
