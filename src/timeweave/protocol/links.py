"""What a group's root believes about the links.

Late frames put a cable on trial. Unless a probe gets across it at once, senders shun it for the
rest of the step. Either way it stays a suspect until a probe between steps measures it, and only
that changes a belief; so a late rank or a busy machine causes no replan. Links believed slow are
probed again and again, which is how recovery is noticed.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from functools import partial

from timeweave.protocol.blame import Blame
from timeweave.protocol.datagrams import ProbeResult
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.gauge import Gauge, Reading
from timeweave.protocol.site import Site
from timeweave.remote.messages import LinkReport

MAX_PROBES = 16
HEALTHY = 0.88  # a link that shows this share of its ceiling has all of its rate
CLEARLY_SLOW = 0.6  # below this, one quiet measurement of a suspect is enough
SLOW_IN_TRAFFIC = 0.3  # frames on its route can cut a healthy link's measurement to a third
ACQUITS = 0.4
CAUTION_GROWTH, CAUTION_DECAY, MAX_CAUTION = 1.4, 0.9, 12  # for each wrong link, and each step
HYSTERESIS, FINE_HYSTERESIS = 1.2, 1.06  # the second, downwards, for a suspect
OWN_BELIEF_S = 10.0  # for this long, a measurement here outranks what the controllers say


class LinkWatch:
    def __init__(
        self, site: Site, wiring: str, gauge: Gauge, blame: Blame, changed: Callable[[], None]
    ) -> None:
        self._site, self._world, self._wiring = site, site.world, wiring
        self._gauge, self._blame, self._changed = gauge, blame, changed
        self._beliefs: dict[int, float] = {}
        self._drained: list[int] = []
        self._suspects: set[int] = set()
        self._shunned: set[int] = set()  # some of the suspects
        self._trials: dict[int, set[int]] = {}  # cable -> its links that have yet to pass
        self._acquitted_s: dict[int, float] = {}  # cable -> until when it is not tried again
        self._samples: dict[int, list[float]] = {}  # the last two of each link under watch
        self._measured_s: dict[int, float] = {}
        self._measuring: set[int] = set()
        self._late_s = 0.0
        self._caution = 1.0  # lengthens trials where healthy links have been shunned
        self.quiet = False  # set by the root while no frames are on the links
        self.factors: dict[int, float] = {}  # what senders act on; 0 for a shunned link

    @property
    def _fabric(self) -> Fabric:
        return self._site.fabrics[self._wiring]

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def describe(self) -> list[str]:
        bad = sorted(self._shunned | set(self._beliefs))
        return [self._fabric.topology.link_name(link) for link in bad]

    def adopt(self, beliefs: dict[int, float], drained: list[int]) -> None:
        """Take what the controllers know, from this and other groups."""
        since_s = self._world.now() - OWN_BELIEF_S
        own = {link for link, at_s in self._measured_s.items() if at_s > since_s}
        theirs = {k: f for k, f in beliefs.items() if k not in own and f < 1}
        self._beliefs = theirs | {k: f for k, f in self._beliefs.items() if k in own}
        self._drained = drained
        self._publish()

    def blame(self, late: Iterable[list[int]], late_s: float) -> None:
        self._late_s = late_s
        self._blame.add(late, self._world.now() + 3 * late_s)

    def judge(self) -> None:
        now = self._world.now()
        known = {link >> 1 for link in self._shunned} | set(self._trials)
        known |= {cable for cable, until_s in self._acquitted_s.items() if until_s > now}
        for cable in sorted(self._blame.culprits(known, now)):
            self._try(cable)

    def end_step(self) -> None:
        self._caution = max(self._caution * CAUTION_DECAY, 1)
        self._blame.clear()
        self._trials.clear()
        self._acquitted_s.clear()

    def probe(self, everything: bool) -> bool:
        """Measure the suspects, and perhaps the links believed slow. True if a probe left."""
        before = len(self._measuring)
        watched = self._suspects.union(self._beliefs if everything else ()) - self._measuring
        order = sorted(watched, key=lambda k: (k not in self._suspects, self._measured_s.get(k, 0)))
        for link in order[: max(MAX_PROBES - before, 0)]:
            self._measure(link)
        return len(self._measuring) > before

    def on_result(self, result: ProbeResult) -> None:
        self._gauge.on_result(self._fabric, result)

    def _send(self, link: int, expected: float, report: Callable[[Reading], None]) -> bool:
        return self._gauge.measure(
            self._fabric, link, expected, self._beliefs, self._suspects, report
        )

    def _try(self, cable: int) -> None:
        links = {link for link in (2 * cable, 2 * cable + 1) if self._fabric.rate[link]}
        self._suspects |= links
        waiting = self._trials[cable] = set(links)
        for link in sorted(links):
            self._samples[link] = []
            self._send(link, 0.5, partial(self._tried, link, waiting))
        # A train takes longer over a link that is known to be slow.
        trial_s = self._caution * self._late_s * (0.75 if links.isdisjoint(self._beliefs) else 2)
        self._world.after(trial_s, partial(self._shun, cable, waiting))

    def _tried(self, link: int, waiting: set[int], reading: Reading) -> None:
        cable, both = link >> 1, {link, link ^ 1}
        # A train that crossed a backlog too late for its trial must show more to count.
        enough = CLEARLY_SLOW if link in self._shunned else ACQUITS
        if reading.measured > enough * min(reading.ceiling, self._beliefs.get(link, 1)):
            waiting.discard(link)
            if not waiting:
                self._trials.pop(cable, None)
                self._acquitted_s[cable] = self._world.now() + 3 * self._late_s
                self._shunned -= both
                self._publish()

    def _shun(self, cable: int, waiting: set[int]) -> None:
        if self._trials.get(cable) is waiting:
            del self._trials[cable]
            self._shunned |= {2 * cable, 2 * cable + 1} & self._suspects
            self._publish()
            self._world.log("shunned", links=self.describe())
            # The fault may be the host's, and then its other ports are no way out.
            table = self._fabric.table
            for node in (table.tail[2 * cable], table.head[2 * cable]):
                for port in table.links_out[node] if node < table.host_count else ():
                    if port not in self._suspects and len(self._suspects) < MAX_PROBES:
                        self._try(port >> 1)

    def _measure(self, link: int) -> None:
        expected = 1 if link in self._suspects else min(2 * self._beliefs.get(link, 1), 1)
        if self._send(link, expected, partial(self._read, link)):
            self._measuring.add(link)
        else:
            self._settle(link)

    def _read(self, link: int, reading: Reading) -> None:
        """A belief moves only as far as the last two measurements agree, but for a recovery."""
        self._measuring.discard(link)
        self._measured_s[link] = self._world.now()
        old, factor = self._beliefs.get(link, 1.0), reading.measured
        if factor > HEALTHY * reading.ceiling:
            factor = 1.0
            if link in self._shunned:
                self._caution = min(self._caution * CAUTION_GROWTH, MAX_CAUTION)
        if link not in self._suspects:
            if not old / HYSTERESIS <= factor <= old * HYSTERESIS or factor == 1:
                self._suspects.add(link)  # see by how much it has changed when the links are quiet
                self._samples[link] = [factor]
            return
        if factor > SLOW_IN_TRAFFIC * reading.ceiling and not self.quiet:
            factor = 1.0 if factor > min(2 * old, HEALTHY) else old  # where it is never quiet
        samples = self._samples[link] = [*self._samples.get(link, [])[-1:], factor]
        new = 1.0 if factor == 1 else min(max(old, min(samples)), max(samples))
        if len(samples) == 1 and new < old and not (self.quiet and 0 < new < CLEARLY_SLOW):
            self._measure(link)
            return
        lowest = old / FINE_HYSTERESIS
        if new != old and (1 in (old, new) or not lowest <= new <= old * HYSTERESIS):
            self._believe(link, round(new, 3))
        self._settle(link)

    def _believe(self, link: int, factor: float) -> None:
        self._beliefs = {k: f for k, f in (self._beliefs | {link: factor}).items() if f < 1}
        self._world.log("link", link=self._fabric.topology.link_name(link), factor=factor)
        self._world.report_links(LinkReport(self._wiring, {link: factor}))

    def _settle(self, link: int) -> None:
        self._suspects.discard(link)
        self._shunned.discard(link)
        self._publish()

    def _publish(self) -> None:
        factors = self._beliefs | dict.fromkeys([*self._drained, *self._shunned], 0.0)
        if factors != self.factors:
            self.factors = factors
            self._changed()
