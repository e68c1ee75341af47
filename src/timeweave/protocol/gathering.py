"""A host reports through the gatherer that its advice names, and may be that one itself.

A gatherer keeps nothing that matters, so losing one costs its hosts two rounds of advice.
A coordinator that is only late must not seem like that: all hosts would turn to it at once, and
keep it late. So their gatherers answer them meanwhile.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from math import inf

from msgspec.structs import replace

from timeweave.protocol import tuning
from timeweave.protocol.advice import Advice, Bulletin, Gathered, Message, Receipt, Report
from timeweave.protocol.coordinate.digests import unsqueezed, wrap
from timeweave.protocol.coordinate.reporters import Reporters
from timeweave.protocol.coordinate.rounds import GATHER_ROUNDS, GATHERER_TRIES, RECEIPTS_S
from timeweave.protocol.fabric import Fabric, Way, both_ways
from timeweave.protocol.send.line import Line
from timeweave.protocol.world import World

Post = Callable[[Way | None, Message], None]

MOST_RESTS = 64  # reports that go directly, between tries of a gatherer that only others reach


class Gathering:
    def __init__(self, world: World, fabric: Fabric, line: Line, me: int, post: Post) -> None:
        self._fabric, self._line, self._me, self._post = fabric, line, me, post
        self._new_gatherer = partial(Gatherer, world, fabric, line, me, post)
        self._own: Gatherer | None = None  # if it is one
        self._advice: Advice | None = None  # the latest
        self._trip: tuple[Way | None, Way, float] | None = None  # there, back, and its flight
        self._unanswered = self._rests = self._failures = self._salt = 0

    @property
    def spares_line(self) -> bool:
        """Whether its reports go to another host, so that no silence is its own line's fault."""
        return self._gatherer not in (-1, self._me)

    @property
    def _gatherer(self) -> int:
        """-1 while reports go directly."""
        advice = self._advice
        if not advice or advice.coordinator != self._line.coordinator:
            return -1
        return -1 if self._rests > 0 or self._unanswered >= GATHERER_TRIES else advice.gatherer

    def report(self, report: Report, slow: Mapping[int, float]) -> None:
        """The report has the way back and the flight of the line."""
        gatherer, self._rests = self._gatherer, self._rests - 1
        if gatherer < 0:
            self._post(self._line.way, report)
            return
        if self._unanswered or not self._trip:
            self._trip = self._find(gatherer, slow)
        way, report.way_back, report.flight_s = self._trip
        self._unanswered += 1
        self._post(way, Gathered(report.wiring, self._line.coordinator, report))

    def hear(self, advice: Advice) -> Advice:
        """From the coordinator that this host follows. Returns it in full."""
        known = self._advice
        if not known or known.gatherer != advice.gatherer:
            self._trip, self._unanswered, self._rests, self._failures = None, 0, 0, 0
        elif advice.heard and advice.gathered:
            self._unanswered = self._failures = 0
        elif advice.heard and self._unanswered >= GATHERER_TRIES:
            self._trip, self._unanswered, self._failures = None, 0, self._failures + 1
            self._rests = min(2**self._failures, MOST_RESTS)
        self._advice = unsqueezed(advice, len(self._fabric.rate))
        return self._advice

    def on_message(self, message: Gathered | Receipt | Bulletin, arrived_s: float) -> None:
        """A host gathers only for the coordinator that it follows itself."""
        if isinstance(message, Receipt):
            if self._advice and self._advice.gatherer == message.gatherer:
                self._unanswered = 0
            return
        named = message if isinstance(message, Gathered) else message.advice
        if not self._advice or named.coordinator != self._line.coordinator:
            return
        if not self._own or self._own.coordinator != named.coordinator:
            self._own = self._new_gatherer(replace(self._advice, coordinator=named.coordinator))
        if isinstance(message, Gathered):
            self._own.note(message.report, arrived_s)
        else:
            self._own.pass_on(message)

    def _find(self, gatherer: int, slow: Mapping[int, float]) -> tuple[Way | None, Way, float]:
        fabric, penalties, self._salt = self._fabric, both_ways([slow]), self._salt + 1
        out = fabric.find(self._me, gatherer, penalties, self._salt)
        back = fabric.retrace(out, penalties, self._salt) if out else ()
        way = None if out is None else fabric.way(out, self._salt)
        return way, fabric.way(back or (), self._salt), fabric.describe(out or ()).round_trip_s / 2


class Gatherer:
    """Its digests go by its host's own line, which the advice that comes back keeps working."""

    def __init__(
        self, world: World, fabric: Fabric, line: Line, me: int, post: Post, advice: Advice
    ) -> None:
        self._world, self._fabric, self._line, self._post = world, fabric, line, post
        self.coordinator, self._reporters = advice.coordinator, Reporters(fabric, me, post)
        self._serial = 1  # of the next digest
        self._reporters.wanted.summed = True
        self._awaited: set[int] = set()  # hosts of the last round that have not reported since
        self._heard: set[int] = set()  # in this one
        self._me, self._asked_s = me, inf  # since when it has had reports and no bulletin
        self._noted_s = -inf
        self._heed(advice)

    def note(self, report: Report, arrived_s: float) -> None:
        is_first = not self._reporters.fresh
        self._reporters.note(report, arrived_s)
        if arrived_s > self._noted_s + RECEIPTS_S / 2:  # a step has begun
            self._asked_s = inf
        self._asked_s, self._noted_s = min(self._asked_s, arrived_s), arrived_s
        if report.host in self._heard and arrived_s < self._asked_s + RECEIPTS_S:
            self._post(report.way_back, Receipt(report.wiring, self._me))
        self._heard.add(report.host)
        is_last = self._awaited == {report.host}
        self._awaited.discard(report.host)
        if is_first or is_last:
            wait_s = 0 if is_last else GATHER_ROUNDS * self._round_s
            self._world.after(wait_s, partial(self._send, self._serial))

    def pass_on(self, bulletin: Bulletin) -> None:
        advice, self._asked_s = bulletin.advice, inf
        self._heed(unsqueezed(advice, len(self._fabric.rate)))
        self._reporters.wanted.sampled, advice.gathered = bulletin.sampled, True
        deque(self._reporters.advise(bulletin, lambda _: advice.gatherer), maxlen=0)
        waiting = {host.report.host for host in self._reporters.fresh}
        self._awaited, self._heard = self._heard - waiting, waiting

    def _heed(self, advice: Advice) -> None:
        wanted, self._round_s = self._reporters.wanted, advice.alert_s or advice.round_s
        self._round = advice.round
        wanted.watched = advice.watched if len(self._fabric.rate) > tuning.WHOLE_LINKS else None

    def _send(self, serial: int) -> None:
        if serial != self._serial or not self._reporters.fresh:
            return
        digest, line = self._reporters.digest(self._world.now()), self._line
        digest.serial, digest.round, self._serial = serial, self._round, serial + 1
        digest.way_back, digest.flight_s = line.way_back, line.round_trip_s / 2
        if line.coordinator == self.coordinator:
            self._post(line.way, wrap(digest, self._fabric.topology.wiring))
