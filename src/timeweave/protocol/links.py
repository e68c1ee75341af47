"""What a group's root believes about the links.

Late frames put a cable on trial. If it is found guilty, senders shun it for the rest of the step.
Unless a probe has confirmed its rate, it stays a suspect until one between steps measures it, and
only that changes a belief; so a late rank or a busy machine causes no replan. Links believed slow
are probed again and again, which is how recovery is noticed.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from timeweave.protocol.blame import Blame
from timeweave.protocol.datagrams import Deliveries, ProbeResult
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.gauge import ANSWER_S, Gauge, Reading, clogs
from timeweave.protocol.site import Site
from timeweave.protocol.trials import SLOW_IN_TRAFFIC, Trial
from timeweave.remote.messages import LinkReport

MAX_PROBES = 16
HEALTHY = 0.88  # a link that shows this share of its ceiling has all of its rate
CLEARLY_SLOW = 0.6  # below this, one quiet measurement of a suspect is enough
LEAST_ESTIMATE = 0.1  # one reading among frames may slow a step's pace only so far
TRIAL_ANSWER_S = 4.0  # a trial's probe waits in the very queue that it is to explain
HYSTERESIS, FINE_HYSTERESIS = 1.2, 1.06  # the second, downwards, for a suspect
OWN_BELIEF_S = 10.0  # for this long, a measurement here outranks what the controllers say


def _confirms(reading: Reading, belief: float) -> bool:
    if belief == 1:
        return reading.measured > HEALTHY  # a lower ceiling could hide a link at half its rate
    return belief / FINE_HYSTERESIS <= reading.measured <= belief * HYSTERESIS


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
        self._estimates: dict[int, float] = {}  # of some of those, from their trials' probes
        self._trials: dict[int, Trial] = {}  # by cable
        self._acquitted_s: dict[int, float] = {}  # cable -> until when it is not tried again
        self._samples: dict[int, list[float]] = {}  # the last two of each link under watch
        self._measured_s: dict[int, float] = {}
        self._measuring: set[int] = set()
        self._late_s = 0.0
        self.planned_bytes_per_s = np.zeros(0)  # on each link; set by the root
        self.quiet = False  # set by the root while no frames are on the links
        self.factors: dict[int, float] = {}  # what senders act on; 0 for an unmeasured culprit
        self.on_trial: list[int] = []  # the cables that senders are asked about

    @property
    def _fabric(self) -> Fabric:
        return self._site.fabrics[self._wiring]

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    @property
    def paced_factors(self) -> dict[int, float]:
        """The pace leaves out estimates: they come one by one, and lost time is never regained."""
        return self.factors | dict.fromkeys(self._shunned, 0.0)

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

    def hear(self, source: int, deliveries: Deliveries) -> None:
        for trial in self._trials.values():
            trial.hear(source, deliveries, self._world.now())

    def judge(self) -> None:
        now = self._world.now()
        known = {link >> 1 for link in self._shunned} | set(self._trials)
        known |= {cable for cable, until_s in self._acquitted_s.items() if until_s > now}
        for cable in sorted(self._blame.culprits(known, now)):
            self._try(cable)

    def end_step(self) -> None:
        self._blame.clear()
        self._trials.clear()
        self._acquitted_s.clear()
        self.on_trial = []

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

    def _send(
        self,
        link: int,
        expected: float,
        report: Callable[[Reading], None],
        wait_s: float = ANSWER_S,
    ) -> bool:
        return self._gauge.measure(
            self._fabric, link, expected, self._beliefs, self._suspects, report, wait_s
        )

    def _try(self, cable: int) -> None:
        links = {link for link in (2 * cable, 2 * cable + 1) if self._fabric.rate[link]}
        self._suspects |= links
        names = {self._fabric.topology.names[host] for host in self._hosts_at(cable)}
        ends = {i for i, host in enumerate(self._gauge.roster.hosts) if host in names}
        trial = self._trials[cable] = Trial(cable, links, ends, self._world.now(), self._late_s)
        for link in sorted(links):
            self._samples[link] = []
            self._test(link, trial, self._beliefs.get(link) or 1)
        self._publish()
        self._world.after(0.75 * self._late_s, partial(self._review, cable, trial))

    def _test(self, link: int, trial: Trial, factor: float) -> None:
        """Probe a link among its frames, unless at this factor the train would clog it."""
        if not clogs(self._fabric, factor * self._fabric.rate[link]):
            self._send(link, min(factor, 0.5), partial(self._tried, link, trial), TRIAL_ANSWER_S)

    def _hosts_at(self, cable: int) -> list[int]:
        table = self._fabric.table
        return [
            end for end in (table.tail[2 * cable], table.head[2 * cable]) if end < table.host_count
        ]

    def _ports_at(self, cable: int) -> list[int]:
        """Every port of the hosts that a cable is plugged into."""
        links_out = self._fabric.table.links_out
        return [port for host in self._hosts_at(cable) for port in links_out[host]]

    def _tried(self, link: int, trial: Trial, reading: Reading) -> None:
        cable, believed = link >> 1, min(reading.ceiling, self._beliefs.get(link, 1))
        if not reading.measured or link not in self._suspects:
            return
        if reading.measured > CLEARLY_SLOW * believed:
            trial.passed.add(link)
            if _confirms(reading, self._beliefs.get(link, 1)):
                trial.sound.add(link)
            trial.measured.pop(link, None)
        else:
            if link not in trial.measured:  # frames may have come between its packets
                self._test(link, trial, reading.measured)
            least = trial.measured.get(link, LEAST_ESTIMATE)
            trial.measured[link] = max(round(reading.measured, 3), least)
        if trial.passed == trial.links:
            self._shunned -= trial.links
            if trial.sound == trial.links:
                self._suspects -= trial.links
            self._acquit(cable, trial)
        elif not self._shunned.isdisjoint(trial.links):
            self._shun(trial)

    def _review(self, cable: int, trial: Trial) -> None:
        if self._trials.get(cable) is not trial:
            return
        planned = sum(self.planned_bytes_per_s[link] for link in trial.links)
        guilty = trial.guilty(planned, self._world.now())
        if guilty is False:
            self._acquit(cable, trial)
            return
        if guilty:
            del self._trials[cable]
            self._shun(trial)
            self._world.log("shunned", links=self.describe())
        else:
            self._world.after(self._late_s / 4, partial(self._review, cable, trial))
        # The fault may be the host's, and then its other ports are no way out.
        for port in self._ports_at(cable):
            tried = port in self._suspects or port >> 1 in self._acquitted_s
            if not tried and len(self._suspects) < MAX_PROBES:
                self._try(port >> 1)

    def _acquit(self, cable: int, trial: Trial) -> None:
        if self._trials.get(cable) is trial:
            del self._trials[cable]
        self._acquitted_s[cable] = self._world.now() + 3 * self._late_s
        self._publish()

    def _shun(self, trial: Trial) -> None:
        self._shunned |= trial.links & self._suspects
        if trial.measured:  # it is slow and not dead, so acknowledgements can cross it
            self._shunned -= trial.passed
        for link in trial.links:
            self._estimates[link] = trial.measured.get(link, 0.0)
        self._publish()

    def _measure(self, link: int) -> None:
        expected = 1 if link in self._suspects else min(2 * self._beliefs.get(link, 1), 1)
        if link in self._shunned and self._estimates[link]:
            expected = min(2 * self._estimates[link], 1)  # a longer train would hold up the commit
        # A slow host's queues can hold up a train, or drop it, which must not pass for a dead link.
        slow = [self.factors[k] for k in (link, *self._ports_at(link >> 1)) if self.factors.get(k)]
        if_lost = min(slow, default=0.0) if link in self._shunned else 0.0
        wait_s = TRIAL_ANSWER_S if if_lost else ANSWER_S
        if self._send(link, expected, partial(self._read, link, if_lost), wait_s):
            self._measuring.add(link)
        else:
            self._settle(link)

    def _read(self, link: int, if_lost: float, reading: Reading) -> None:
        """A belief moves only as far as the last two measurements agree, but for a recovery."""
        self._measuring.discard(link)
        self._measured_s[link] = self._world.now()
        old, factor = self._beliefs.get(link, 1.0), reading.measured
        if factor > HEALTHY * reading.ceiling:
            factor = 1.0
        elif not factor:
            factor = if_lost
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
        shunned = {link: self._estimates[link] for link in self._shunned}
        factors = self._beliefs | shunned | dict.fromkeys(self._drained, 0.0)
        on_trial = sorted(self._trials)
        if (factors, on_trial) != (self.factors, self.on_trial):
            self.factors, self.on_trial = factors, on_trial
            self._changed()
