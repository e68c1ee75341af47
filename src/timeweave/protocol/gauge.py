"""Measures single links for a group's root, by having hosts near them run probes."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from functools import partial
from random import Random

from timeweave.model.routes import Route
from timeweave.protocol.calls import Roster
from timeweave.protocol.datagrams import ProbeOrder, ProbeResult, Status
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.probes import route_across
from timeweave.protocol.site import Site

TRAIN_S, MIN_PACKETS, MAX_PACKETS = 0.025, 9, 96
MAX_TRAIN_S = 0.2  # a link so slow by design is not probed, as the train would clog it
ANSWER_S = 1.0  # a probe's answer is awaited this long,
SLOWEST = 20  # and for as long as a link this many times slower would take


def clogs(fabric: Fabric, rate_bytes_per_s: float) -> bool:
    """Whether even the shortest train takes too long at this rate."""
    return MIN_PACKETS * fabric.mtu > MAX_TRAIN_S * rate_bytes_per_s


@dataclass(frozen=True)
class Reading:
    """Shares of a link's nominal rate. Both are 0 if no answer came."""

    measured: float
    ceiling: float  # what a healthy link would show, behind this sender and on this route


@dataclass
class _Probe:
    link: int
    route: Route
    beliefs: Mapping[int, float]
    report: Callable[[Reading], None]
    sent_s: float
    crossings: Counter[int] = field(default_factory=Counter)  # of its links, by other trains


class Gauge:
    def __init__(self, site: Site, roster: Roster, statuses: Mapping[str, Status]) -> None:
        self._site, self.roster, self._statuses = site, roster, statuses
        self._random = Random(roster.id)
        self._probes: dict[int, _Probe] = {}
        self._last_route: dict[int, Route] = {}

    def measure(
        self,
        fabric: Fabric,
        link: int,
        expected: float,
        beliefs: Mapping[int, float],
        doubted: Collection[int],
        report: Callable[[Reading], None],
        wait_s: float = ANSWER_S,
    ) -> bool:
        """Send a train long enough to time `expected` of the rate. False if none can be sent."""
        site, index = self._site, fabric.topology.index
        bad = Counter(dict.fromkeys([*beliefs, *doubted], 4))
        crowded = Counter(k for probe in self._probes.values() for k in probe.route)
        crowded.update(self._last_route.get(link, ()))
        members = {index[host] for host in self.roster.hosts if host in index}
        route = route_across(fabric, link, members, bad + crowded, self._random)
        if route is None or clogs(fabric, fabric.describe(route).rate_bytes_per_s):
            return False
        number = next(site.serials)
        probe = _Probe(link, route, beliefs, report, site.world.now())
        for other in self._probes.values():
            if other.sent_s > probe.sent_s - TRAIN_S:
                other.crossings.update(route)
                probe.crossings.update(other.route)
        self._probes[number], self._last_route[link] = probe, route
        # A train sized for a wide uplink would overflow the narrow ports on its route.
        rate = min(fabric.rate[link] * expected, fabric.describe(route).rate_bytes_per_s)
        packets = min(max(int(rate * TRAIN_S / fabric.mtu), MIN_PACKETS), MAX_PACKETS)

        # The ways that members' statuses take are known to work.
        source = fabric.topology.names[fabric.table.tail[route[0]]]
        target = fabric.topology.names[fabric.table.head[route[-1]]]
        to_source, from_target = self._statuses.get(source), self._statuses.get(target)
        way = to_source.way_back if to_source else site.way(fabric, site.host, source, bad, number)
        back = from_target.way if from_target else site.way(fabric, target, site.host, bad, number)
        lane = fabric.describe(route).way
        site.post(way, ProbeOrder(number, lane, packets, fabric.mtu, back or b""))
        wait_s += SLOWEST * MIN_PACKETS * fabric.mtu / fabric.rate[link]
        site.world.after(wait_s, partial(self._lost, number))
        return True

    def on_result(self, fabric: Fabric, result: ProbeResult) -> None:
        if probe := self._probes.pop(result.probe, None):
            link, rate = probe.link, fabric.rate
            factors = {**probe.beliefs, link: 1.0}
            shares = (
                rate[k] * (factors.get(k) or 1) / (1 + probe.crossings[k]) for k in probe.route
            )
            ceiling = min(0.7 * result.departure_bytes_per_s, *shares)
            probe.report(Reading(result.arrival_bytes_per_s / rate[link], ceiling / rate[link]))

    def _lost(self, number: int) -> None:
        if probe := self._probes.pop(number, None):
            probe.report(Reading(0.0, 0.0))
