"""What a group's root believes about the links.

Late frames make a cable a suspect, and senders leave it for the rest of the step. Only a probe,
between steps, turns a suspicion into a belief or drops it; so a late rank or a busy machine never
causes a replan. Links believed slow are probed again and again, which is how recovery is noticed.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from random import Random

from timeweave.model.routes import Route
from timeweave.protocol.calls import Roster
from timeweave.protocol.datagrams import ProbeOrder, ProbeResult, Status
from timeweave.protocol.fabric import Fabric, both_ways
from timeweave.protocol.probes import route_across
from timeweave.protocol.site import Site
from timeweave.remote.messages import LinkReport

MAX_SUSPECT_CABLES = 8  # more than this is a slow machine or network, not a bad link
MAX_PROBES = 16
MIN_EVIDENCE, MAX_EVIDENCE = 2, 12  # late frames that a cable must explain, by the group's size
EXPLAINS = 0.3  # and their share of all the late frames
HEALTHY = 0.88  # a link that measures this share of its rate has all of it
CLEARLY_SLOW = 0.6  # below this, one measurement of a suspect is enough
SLOW_IN_TRAFFIC = 0.3  # frames on its route can cut a healthy link's measurement to a third
HYSTERESIS = 1.2
TRAIN_S, MIN_PACKETS, MAX_PACKETS = 0.025, 9, 96
MAX_TRAIN_S = 0.2  # a link so slow by design is not probed, as the train would clog it
ANSWER_S, SLOWEST = (
    0.8,
    20,
)  # a probe's answer is awaited this long, and for a link this much slower
OWN_BELIEF_S = 10.0  # for this long, a measurement here outranks what the controllers say


@dataclass
class Probe:
    link: int
    route: Route


class LinkWatch:
    def __init__(
        self,
        site: Site,
        roster: Roster,
        wiring: str,
        statuses: Mapping[str, Status],
        changed: Callable[[], None],
    ) -> None:
        self._statuses = statuses
        self._site, self._roster, self._wiring, self._changed = site, roster, wiring, changed
        self._random = Random(roster.id)
        self._beliefs: dict[int, float] = {}
        self._drained: list[int] = []
        self._suspects: set[int] = set()
        self._blame: list[tuple[float, list[int]]] = []  # until when it counts, and the cables
        self._samples: dict[int, list[float]] = {}  # the last two of each link under watch
        self._probed_s: dict[int, float] = {}
        self._last_route: dict[int, Route] = {}
        self._probes: dict[int, Probe] = {}
        self.quiet = False  # set by the root while no frames are on the links
        self.factors: dict[int, float] = {}  # what senders act on; 0 for a suspect

    @property
    def _fabric(self) -> Fabric:
        return self._site.fabrics[self._wiring]

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def describe(self) -> list[str]:
        bad = sorted(self._suspects | set(self._beliefs))
        return [self._fabric.topology.link_name(link) for link in bad]

    def adopt(self, beliefs: dict[int, float], drained: list[int]) -> None:
        """Take what the controllers know, from this and other groups."""
        since_s = self._site.world.now() - OWN_BELIEF_S
        own = {link for link, at_s in self._probed_s.items() if at_s > since_s}
        self._beliefs = {k: f for k, f in beliefs.items() if k not in own and f < 1} | {
            k: f for k, f in self._beliefs.items() if k in own
        }
        self._drained = drained
        self._publish()

    def blame(self, late: Iterable[list[int]], for_s: float) -> None:
        until_s = self._site.world.now() + for_s
        self._blame += ((until_s, cables) for cables in late)

    def forget_blame(self) -> None:
        self._blame.clear()

    def judge(self) -> None:
        """Suspect the few cables that explain the late frames; all of them, where they tie."""
        known, now = {link >> 1 for link in self._suspects}, self._site.world.now()
        evidence = min(max(len(self._roster.hosts) // 8, MIN_EVIDENCE), MAX_EVIDENCE)
        while True:
            self._blame = [
                (s, some) for s, some in self._blame if s > now and known.isdisjoint(some)
            ]
            counts = Counter(cable for _, cables in self._blame for cable in cables)
            most = max(counts.values(), default=0)
            worst = {cable for cable, count in counts.items() if count == most}
            convincing = most >= max(evidence, EXPLAINS * len(self._blame))
            if not convincing or len(known | worst) > MAX_SUSPECT_CABLES:
                break
            known |= worst
        for link in both_ways([[2 * cable for cable in known]]):
            if self._fabric.rate[link] and link not in self._suspects:
                self._suspects.add(link)
                self._samples[link] = []
        if self._publish():
            self._site.world.log("suspect", links=self.describe())

    def probe(self, suspects_only: bool) -> bool:
        """Measure the suspects, and the links believed slow. True if a probe left."""
        busy = {probe.link for probe in self._probes.values()}
        watched = self._suspects.union(() if suspects_only else self._beliefs) - busy
        order = sorted(watched, key=lambda k: (k not in self._suspects, self._probed_s.get(k, 0)))
        for link in order[: MAX_PROBES - len(busy)]:
            self._probe(link)
        return len(self._probes) > len(busy)

    def on_result(self, result: ProbeResult) -> None:
        if not (probe := self._probes.pop(result.probe, None)):
            return
        rate, arrival = self._fabric.rate, result.arrival_bytes_per_s
        # A train shows only a link that is slower than its sender and the rest of its route.
        others = (rate[k] * (self._beliefs.get(k) or 1) for k in probe.route if k != probe.link)
        ceiling = min(rate[probe.link], 0.7 * result.departure_bytes_per_s, *others)
        measured = arrival / rate[probe.link]
        if arrival >= ceiling * HEALTHY:
            measured = 1.0
        elif not self.quiet and measured > SLOW_IN_TRAFFIC * ceiling / rate[probe.link]:
            measured = max(measured, self._beliefs.get(probe.link, 1.0))
        self._measured(probe, measured)

    def _probe(self, link: int) -> None:
        site, fabric = self._site, self._fabric
        topology = fabric.topology
        bad = Counter(dict.fromkeys(self.factors, 4))
        crowded = Counter(k for probe in self._probes.values() for k in probe.route)
        crowded.update(self._last_route.get(link, ()))
        members = {topology.index[host] for host in self._roster.hosts if host in topology.index}
        route = route_across(fabric, link, members, bad + crowded, self._random)
        if route is None or max(map(self._train_s, route)) > MAX_TRAIN_S:
            self._suspects.discard(link)
            self._publish()
            return
        source = topology.names[fabric.table.tail[route[0]]]
        target = topology.names[fabric.table.head[route[-1]]]
        number = next(site.serials)
        self._probes[number], self._last_route[link] = Probe(link, route), route
        share = 1 if link in self._suspects else min(2 * self._beliefs.get(link, 1), 1)
        packets = int(fabric.rate[link] * share * TRAIN_S / fabric.mtu)
        packets = min(max(packets, MIN_PACKETS), MAX_PACKETS)
        # The ways that members' statuses take are known to work.
        to_source, from_target = self._statuses.get(source), self._statuses.get(target)
        way = to_source.way_back if to_source else site.way(fabric, site.host, source, bad, number)
        back = from_target.way if from_target else site.way(fabric, target, site.host, bad, number)
        site.post(
            way, ProbeOrder(number, fabric.describe(route).way, packets, fabric.mtu, back or b"")
        )
        wait_s = ANSWER_S * (1 + len(self._samples.get(link, ()))) + SLOWEST * self._train_s(link)
        site.world.after(wait_s, partial(self._lost, number))

    def _train_s(self, link: int) -> float:
        """How long the shortest train occupies a link that is healthy."""
        return MIN_PACKETS * self._fabric.mtu / self._fabric.rate[link]

    def _lost(self, number: int) -> None:
        if probe := self._probes.pop(number, None):
            self._measured(probe, 0.0)

    def _measured(self, probe: Probe, factor: float) -> None:
        """A belief moves only as far as the last two measurements agree, but for a recovery."""
        link = probe.link
        samples = self._samples[link] = [*self._samples.get(link, [])[-1:], factor]
        self._probed_s[link] = self._site.world.now()
        old = self._beliefs.get(link, 1.0)
        new = 1.0 if factor == 1 else min(max(old, min(samples)), max(samples))
        if (
            len(samples) == 1
            and new < old
            and not (link in self._suspects and 0 < new < CLEARLY_SLOW)
        ):
            self._probe(link)
            return
        was_late = link in self._suspects
        self._suspects.discard(link)
        if (
            1 in (old, new)
            or not old / (1.03 if was_late else HYSTERESIS) <= new <= old * HYSTERESIS
        ):
            self._beliefs[link] = round(new, 3)
            if new != old:
                name = self._fabric.topology.link_name(link)
                self._site.world.log("link", link=name, factor=self._beliefs[link])
                self._site.world.report_links(LinkReport(self._wiring, {link: self._beliefs[link]}))
            if new == 1:
                del self._beliefs[link], self._samples[link]
        self._publish()

    def _publish(self) -> bool:
        factors = self._beliefs | dict.fromkeys([*self._drained, *self._suspects], 0.0)
        if factors == self.factors:
            return False
        self.factors = factors
        self._changed()
        return True
