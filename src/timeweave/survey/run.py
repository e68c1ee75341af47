"""A whole survey: find the agents, follow flows until the cables are known, and flood the links."""

from __future__ import annotations

import secrets
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from ipaddress import IPv4Network
from itertools import count
from math import inf
from typing import TypeVar

import msgspec

from timeweave.errors import TimeweaveError
from timeweave.model.documents import require
from timeweave.model.routes import RouteTable
from timeweave.model.topology import Host, Topology
from timeweave.model.topology_file import decode_topology
from timeweave.remote import survey as wire
from timeweave.remote.locations import Locations
from timeweave.remote.messages import Cluster
from timeweave.remote.obstacles import Obstacle, listed
from timeweave.remote.statedir import is_loopback
from timeweave.survey import checks
from timeweave.survey.bonds import Bonds
from timeweave.survey.cabling import Cabling
from timeweave.survey.courses import Course, Courses, Port
from timeweave.survey.distances import too_long_to_fill, unstated_latencies_s
from timeweave.survey.outcome import Outcome, Report
from timeweave.survey.rates import Rates, lack_flows
from timeweave.survey.switches import switch_at

Send = Callable[[wire.Round], dict[str, wire.Finding]]
T = TypeVar("T")

LOOK_S = 8.0  # two heartbeats, and a poll
SLACK_S = 10.0  # for an agent to answer, beyond the time that its order takes
MOST_PASSES = 4
LEAST_RAMP_S, RAMP_TRIPS = 0.3, 20  # for TCP to fill a queue, and recover from overfilling it
LEAST_COUNT_S, COUNTED_PACKETS, LONGEST_S = 0.5, 200, 20.0


@dataclass(frozen=True)
class Options:
    from_scratch: bool = False
    subnet: IPv4Network | None = None
    ranks: int = 1  # of a host that the topology lacks


class Survey:
    def __init__(
        self, send: Send, cluster: Cluster | None, options: Options, say: Callable[[str], None]
    ) -> None:
        """`cluster` is None if the service has no topology yet."""
        self._send, self._options, self._say = send, options, say
        self._name, self._serials = secrets.token_hex(8), count()
        self._cluster = cluster or Cluster(0, msgspec.Raw())
        self._given = (
            decode_topology(bytes(cluster.topology)) if cluster else Topology((), (), (), "ecmp")
        )
        self._notes: list[str] = []
        self._long_flows: set[Course] = set()

    def run(self) -> tuple[Topology, Report]:
        try:
            return self._run()
        finally:
            with suppress(TimeweaveError):  # or else it ends by itself
                self._send(wire.Round(self._name, next(self._serials), 0, last=True))

    def _run(self) -> tuple[Topology, Report]:
        given, options, sights = self._given, self._options, self._look()
        if absent := [host.name for host in given.hosts if host.name not in sights]:
            self._notes.append(f"No agent answered on {', '.join(absent)}.")
        require(len(sights) > 1, " ".join(["A survey needs two running agents.", *self._notes]))
        on_loopback = all(is_loopback(sight.address) for sight in sights.values())
        require(not on_loopback, "the agents are all on loopback, which has no links to measure")
        new = [Host(name, options.ranks) for name in sorted(sights.keys() - set(given.names))]
        hosts = (*given.hosts, *new)
        locations = Locations(given, self._cluster, RouteTable(given), 0)
        courses, stated = Courses(locations, sights, options.subnet), given
        if options.from_scratch or not given.links:
            routing = given.routing if self._cluster.address_base else "ecmp"
            stated = Topology(given.hosts, (), (), routing)
            locations = Locations(stated, Cluster(0, msgspec.Raw()), RouteTable(stated), 0)
        cabling, obstacles = self._check(self._map(courses, locations), locations)
        if cabling.blindness and not stated.links:
            raise TimeweaveError(f"{cabling.blindness}, so a survey can only correct a topology")
        require(cabling.ways, " ".join(["No agent could reach another's port.", *self._notes]))
        if cabling.blindness:
            self._notes.append(f"Cables were taken to lead where stated: {cabling.blindness}.")
        latencies_s, slowdown = self._find_long_cables(cabling, stated), self._cluster.slowdown
        rates, bonds = self._measure(cabling, stated)
        outcome = Outcome(stated, cabling, rates.findings(), bonds, latencies_s, slowdown)
        topology = outcome.topology(hosts, with_addresses=not self._cluster.address_base)
        unreached, unfilled = (
            [":".join(cabling.cables[cable]) for cable in cables]
            for cables in (sorted(cabling.unreached), outcome.unfilled)
        )
        counts = len(sights), len(topology.links), outcome.filled
        return topology, Report(
            *counts, outcome.differences, unreached, unfilled, self._notes, sorted(obstacles)
        )

    def _look(self) -> dict[str, wire.Sight]:
        look = wire.Look()
        found = self._send(wire.Round(self._name, next(self._serials), LOOK_S, everyone=look))
        return self._only(wire.Sight, found)

    def _map(self, courses: Courses, locations: Locations) -> list[Course]:
        """Follow more flows for as long as they may show more."""
        is_blank, tried = not locations.topology.links, []
        switches: Mapping[Port, Hashable] = {
            port: courses.switch_of(port) for port in courses.ports
        }
        cables = None
        for _ in range(MOST_PASSES):
            batch = courses.next_pass(switches)
            self._say(f"Following {len(batch):,} flows between {len(courses.ports):,} ports")
            tried += self._follow(batch)
            cabling = Cabling([*map(_forgetting, tried)] if is_blank else tried, locations)
            found = cabling.switch_of
            switches = {
                port: found.get(port._replace(entry=None) if is_blank else port, switch)
                for port, switch in switches.items()
            }
            stated = len(locations.topology.links)
            is_settled = cabling.cables == cables or len(cabling.cables) == stated
            is_thin = cables is None if cabling.blindness else lack_flows(cabling.ways.values())
            if (
                is_settled
                and not is_thin
                and (cables or not (cabling.unreached or cabling.dead_switches))
            ):
                break
            cables = cabling.cables
        if repeats := courses.repeats(tried, switches):
            self._say(f"Testing the switches' hashes with {len(repeats):,} flows")
            tried += self._follow(repeats)
        return [*map(_forgetting, tried)] if is_blank else tried

    def _follow(self, batch: list[Course]) -> list[Course]:
        longest_s = int(self._given.latency_ps.max(initial=0)) / 1e12 * self._cluster.slowdown
        wait_s, senders = min(0.5 + 20 * longest_s, LONGEST_S), _by_host(batch)
        orders = {
            host: wire.Follow([course.flow for course in own], wait_s)
            for host, own in senders.items()
        }
        most = max(map(len, senders.values()), default=0)
        for host, found in self._order(orders, most + 40 * wait_s, wire.Trails).items():
            for course, trail in zip(senders[host], found.flows, strict=False):
                course.trail = trail
        return batch

    def _check(self, tried: list[Course], locations: Locations) -> tuple[Cabling, set[Obstacle]]:
        """Note what is amiss, and draw the cables from the flows that it leaves trustworthy."""
        sights, doubt = self._look(), "one flow takes several paths" * bool(checks.unsteady(tried))
        self._notes += checks.port_notes(tried, sights)
        closed = checks.closed_to_tcp(tried, sights)
        tried = [course for course in tried if course.target.host not in closed]
        cabling = Cabling(tried, locations, doubt)
        obstacles = checks.obstacles(tried, cabling, locations) | checks.old_kernels(tried, sights)
        # Repeats would be flooded on top of their originals, and show nothing new of the cables.
        tried = [course for course in tried if not course.is_repeat]
        if any(obstacle.kind == "no-ports" for obstacle in obstacles):
            tried = list({course.flow[::2]: course for course in tried}.values())
            answers = {hop for course in tried for hop in course.hops or ()}
            if any(switch_at(locations, address) is None for address in answers):
                doubt = "switches hash no ports, so too few paths show which addresses are whose"
        cabling = Cabling(tried, locations, doubt)
        self._notes += checks.mtu_notes(cabling, self._cluster.mtu)
        if not locations.topology.links and any(course.hops == [] for course in tried):
            self._notes.append(
                "Switches that do not route are invisible, so hosts with no router between them "
                "are written as sharing one."
            )
        untraced = {c.source.host for c in tried if c.is_alive and c not in cabling.ways}
        if untraced:
            self._notes.append(f"Some flows from {listed(sorted(untraced))} could not be followed.")
        if dead := sorted(cabling.dead_switches):
            self._notes.append(f"Nothing crosses {listed(dead)}: a whole switch seems dead.")
        shared = {Obstacle("shared-port", host) for host in sights if sights[host].shares_a_port}
        return cabling, shared | obstacles if locations.topology.routing == "ecmp" else shared

    def _find_long_cables(self, cabling: Cabling, stated: Topology) -> dict[int, float]:
        """Returns the latencies of those that are not stated to be."""
        slowed = stated.slowed(self._cluster.slowdown)
        latencies_s = unstated_latencies_s(cabling.ways, slowed)
        if long := too_long_to_fill(latencies_s, slowed):
            self._notes.append(
                "Flows across these long cables are held back by TCP's windows, and so show only "
                f"a least rate: {listed([':'.join(cabling.cables[k]) for k in sorted(long)])}."
            )
        self._long_flows = {
            course
            for course, way in cabling.ways.items()
            if any(link >> 1 in long for hop in way for link in hop)
        }
        return latencies_s

    def _measure(self, cabling: Cabling, stated: Topology) -> tuple[Rates, dict[int, int]]:
        """Also the number of cables in each port, where that shows."""
        rate = (stated.wire_rate / self._cluster.slowdown).tolist()
        ways = {  # the absent half of a one-way link carries only acknowledgements
            course: way
            for course, way in cabling.ways.items()
            if course.trail
            and course.trail.mtu != 0
            and all(link >= len(rate) or rate[link] for bundle in way for link in bundle)
        }
        bundles = {bundle for way in ways.values() for bundle in way}
        guesses = {b: sum(rate[k] for k in b if k < len(rate)) for b in bundles}
        bonds, by_link = Bonds(ways), dict(enumerate(rate))
        for flows in bonds.rounds():
            self._say(f"Flooding ports with one flow each, {len(flows):,} in all")
            least_rate = min(guesses[b] or inf for course in flows for b in ways[course])
            bonds.record(self._flood(flows, least_rate, 1))
        # A bond is filled only by many flows. So is a port that may be one, or may just be slow.
        sizes = {cable: link.bond for cable, link in enumerate(stated.links)}
        sizes |= {cable: size for cable, size in bonds.sizes(by_link).items() if size > 1}
        while True:
            rates = Rates(ways, guesses, sizes, self._long_flows)
            for number, (flows, least_rate, care) in enumerate(rates.rounds(), 1):
                self._say(f"Round {number}: flooding links with {len(flows):,} flows")
                rates.record(self._flood(flows, least_rate, care))
            found = bonds.sizes(_port_rates(bonds.ports, rates, by_link))
            if all(size <= sizes.get(cable, 1) for cable, size in found.items()):
                return rates, found
            sizes |= dict.fromkeys(bonds.ports, max(*found.values(), *sizes.values(), 1))

    def _flood(
        self, flows: list[Course], least_rate: float, care: int
    ) -> dict[Course, wire.Delivery]:
        trips_s = sorted(c.trail.round_trip_s or 0 for c in flows if c.trail)
        packets_s = COUNTED_PACKETS * self._cluster.mtu / least_rate
        ramp_s = max(LEAST_RAMP_S, RAMP_TRIPS * trips_s[len(trips_s) // 2], packets_s)
        count_s = min(care * max(LEAST_COUNT_S, ramp_s), LONGEST_S)
        ramp_s = min(ramp_s, LONGEST_S)
        senders = _by_host(flows)
        orders = {
            host: wire.Flood([course.flow for course in own], ramp_s, count_s)
            for host, own in senders.items()
        }
        found = self._order(orders, ramp_s + 2 * count_s, wire.Deliveries)
        if lost := ", ".join(sorted(senders.keys() - found.keys())):  # some load went uncounted
            raise TimeweaveError(" ".join([f"the survey lost {lost} midway.", *self._notes]))
        deliveries = {c: d for h in found for c, d in zip(senders[h], found[h].flows, strict=False)}
        for course in self._long_flows.intersection(deliveries):
            deliveries[course] = msgspec.structs.replace(deliveries[course], held_back=False)
        return deliveries

    def _order(
        self, orders: Mapping[str, wire.Order], takes_s: float, kind: type[T]
    ) -> dict[str, T]:
        wait_s = min(takes_s + SLACK_S, 600)
        return self._only(
            kind, self._send(wire.Round(self._name, next(self._serials), wait_s, dict(orders)))
        )

    def _only(self, kind: type[T], findings: Mapping[str, wire.Finding]) -> dict[str, T]:
        for host, finding in findings.items():
            if isinstance(finding, wire.Trouble):
                self._notes.append(f"{host}: {finding.cause}.")
        return {host: finding for host, finding in findings.items() if isinstance(finding, kind)}


def _port_rates(
    ports: Iterable[int], rates: Rates, stated: Mapping[int, float]
) -> dict[int, float]:
    """By link. One that was not filled is taken to be like its way back, if it is stated to be."""
    exact = {bundle for bundle, (_, is_exact) in rates.findings().items() if is_exact}
    found = {}
    for link in (2 * port + back for port in ports for back in (0, 1)):
        is_own = (link,) in exact or stated.get(link) != stated.get(link ^ 1)
        found[link] = max(rates.carried.get((k,), 0) for k in (link, link if is_own else link ^ 1))
    return found


def _by_host(courses: Iterable[Course]) -> dict[str, list[Course]]:
    own = defaultdict(list)
    for course in courses:
        own[course.source.host].append(course)
    return own


def _forgetting(course: Course) -> Course:
    """The same flow, without what the topology says of it."""
    source, target = (port._replace(entry=None) for port in (course.source, course.target))
    return replace(course, source=source, target=target, expected=[])
