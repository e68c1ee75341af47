"""The memory that a group shares with the C: fills it for a lease, and reads it afterwards."""

from __future__ import annotations

import ctypes
import struct
import weakref
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from math import inf
from typing import Any, NamedTuple

import numpy as np

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Awaited, Called, Confirmation, Vote, Word
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.step import BegunStep
from timeweave.protocol.liveness.timing import WARY_S
from timeweave.protocol.send.holders import Holders
from timeweave.protocol.short import library
from timeweave.protocol.short.host import ShortSteps
from timeweave.protocol.short.shapes import Shape
from timeweave.protocol.slices import Summary
from timeweave.protocol.telemetry.attendance import Arrival
from timeweave.protocol.telemetry.delays import Sample
from timeweave.protocol.telemetry.recent import Record, Sent
from timeweave.protocol.world import NO_SAVING, Link, Saving
from timeweave.pump.library import address_of
from timeweave.pump.pump import Begun, Lane
from timeweave.pump.tables import LOGGED

_QUEUED = struct.Struct("dq")


class Terms(NamedTuple):
    """What a member's next steps have in common, for as long as nothing in Python changes."""

    vote: Vote  # of the next step, with no tag
    leads: bool  # that step is not its call's first
    votes_to: Sequence[Lane]
    confirmations_to: Sequence[Lane]
    ways: Sequence[Lane]  # to the root, or from it to each other host
    trips_s: float  # two round trips
    spent_s: float  # these four as in short.h
    queues: bool
    orders: int
    wary_s: float


class Finished(NamedTuple):
    """One of the steps that the C has kept for telemetry."""

    record: Record
    sent: Sent
    votes: dict[int, tuple[Vote, float]]  # by host, with when each came
    planned_s: float
    summary: Summary
    saving: Saving = NO_SAVING
    yielded_s: float = 0.0


class Lease:
    def __init__(
        self, host: ShortSteps, roster: Roster, witnesses: int, links: Mapping[Link, list[int]]
    ) -> None:
        """`links` has each client's ranks."""
        self._host, self._roster, self.links = host, roster, list(links)
        own, hosts = roster.ranks(roster.me), len(roster.hosts)
        c = self.c = library.Lease(hosts, witnesses, len(own), own.start, roster.size)
        c.decided, c.committed = map(library.form, self.links[0].commit_forms())
        c.saving[:] = list(map(library.form, self.links[0].saving_forms()))
        self._queues = np.empty((len(links), library.QUEUE_BYTES), np.uint8)
        c.callers, c.caller_count = (library.Caller * len(links))(), len(links)
        ids = roster.membership.members[roster.me].ranks
        for index, (link, ranks) in enumerate(links.items()):
            places = array("q", [rank - own.start for rank in ranks])
            caller = c.callers[index]
            caller.descriptor, caller.queue = link.descriptor, address_of(self._queues[index])
            caller.rank_id, caller.rank_count = ids[places[0]], len(ranks)
            caller.ranks = places.tobytes()
        self.counts = np.empty((len(own), 2 * roster.size), np.int64)
        c.counts = address_of(self.counts)
        for step in c.steps:
            step.said, step.votes = (ctypes.c_uint8 * hosts)(), (library.Vote * hosts)()
        for sample in () if roster.me else c.samples:
            sample.called_s, sample.away_s = (
                (ctypes.c_double * hosts)(),
                (ctypes.c_double * hosts)(),
            )
        c.answered_s, c.spares = (
            (ctypes.c_double * hosts)(),
            (library.Targets * library.TURNS * hosts)(),
        )
        c.turns, c.calm_losses = (ctypes.c_uint8 * hosts)(), int(hosts * limits.CALM_LOSSES)
        self.spared: Sequence[Lane] | None = None  # the ways beside which it has its spares
        c.wary_for_s = WARY_S * (hosts <= limits.COPYING_HOSTS)
        c.most_away_s, c.age_s = limits.NOTED_AWAY_S, limits.LEASE_S / 2
        self._make_room(1)
        self.shapes: list[Shape] = []
        self._holds: list[Holders] = []  # of the nets on which the C may begin steps
        self._views: list[memoryview] = []  # which the C may write to

    def _make_room(self, sends: int) -> None:
        self._logs = np.empty((library.KEPT_STEPS, sends), LOGGED)
        self._lengths, self.c.most_sends = np.empty(self._logs.shape, np.int32), sends
        for place, step in enumerate(self.c.steps):
            step.log, step.lengths = self._logs[place].ctypes.data, self._lengths[place].ctypes.data

    def _targets(self, lanes: Sequence[Lane]) -> Any:
        assert self._host.outside
        return library.Targets(self._host.outside.targets(lanes), len(lanes))

    def set_spares(self, terms: Terms, spares: Iterable[Callable[[], Sequence[Lane]]]) -> None:
        """Each of `spares` draws some for one of the terms' ways. Raises as `fill` does."""
        self.spared = None
        for position, (way, draw) in enumerate(
            zip(terms.ways, spares, strict=True), not self._roster.me
        ):
            for turn in range(library.TURNS):
                self.c.spares[position][turn] = self._targets(draw() or [way] * bool(position))
        self.spared = terms.ways

    def fill(self, terms: Terms, shapes: Iterable[Shape]) -> None:
        """Raises OSError if the world cannot send that way."""
        c, vote = self.c, terms.vote
        c.votes_to, c.confirmations_to = map(
            self._targets, (terms.votes_to, terms.confirmations_to)
        )
        if self._roster.me:
            c.root_by = self._targets(terms.ways)
        else:
            c.members, c.confirmers = map(
                self._targets, (terms.ways, terms.ways[: c.witnesses - 1])
            )
        c.vote = library.Vote(vote.group, vote.source, table_ready=vote.table_ready)
        c.vote.shared, c.vote.can_reform, c.vote.wary = vote.shared, vote.can_reform, vote.wary
        self.shapes, c.first = list(shapes), vote.step
        c.shapes = array("L", [ctypes.addressof(shape.c) for shape in self.shapes]).tobytes()
        if (sends := max(shape.most_sends for shape in self.shapes)) > c.most_sends:
            self._make_room(sends)
        c.shape_count, c.patience_s = len(self.shapes), limits.LEASED_STEP_S + terms.trips_s
        c.repeat_s = limits.REPEAT_S + limits.REPEAT_HOST_S * c.hosts + terms.trips_s
        c.spent_s, c.queues, c.excused_s = terms.spent_s, terms.queues, -1
        c.orders, c.wary_s, c.renew_s = terms.orders, terms.wary_s, inf
        for index, link in enumerate(self.links):
            caller, table = c.callers[index], array("Q")
            for number, view in link.used_segments().items():
                table.extend((number, address_of(view), len(view)))
                self._views.append(view)
            caller.segments, caller.segment_count = table.tobytes(), len(table) // 3
            caller.queued_bytes, caller.away[:] = 0, (0, 0, 0)
        c.number, c.stage, c.leads = vote.step, library.WAITING, terms.leads
        c.due_s = c.again_s = inf
        c.last_vote.step = 2**63
        c.run = c.tables = None
        c.call_began_s = c.is_wanted = c.has_lost_frames = 0
        c.gone = self.step(c.number).number = self.step(c.number + 1).number = -1
        for holders in dict.fromkeys(shape.ran.sender.holders for shape in self.shapes):
            holders.hold()
            self._holds.append(holders)

    def let_go(self) -> None:
        """Python has its own hold on the open step's memory and net."""
        while self._holds:
            self._holds.pop().let_go()
        self.shapes, self._views = [], []

    def take_waits(self) -> list[float]:
        """For each client, the time that it has spent in steps since the last call of this."""
        callers = self.c.callers[: self.c.caller_count]
        waits_s = [caller.waited_s for caller in callers]
        for caller in callers:
            caller.waited_s = 0.0
        return waits_s

    def step(self, number: int) -> Any:
        """Its place, which may hold another."""
        zeros = ((number + 1) & ~number).bit_length() - 1
        return self.c.steps[min(zeros, library.KEPT_STEPS - 1)]

    def finished(self) -> list[Finished]:
        """The earliest first."""
        kept = ((step.number, place) for place, step in enumerate(self.c.steps) if step.committed_s)
        return [self._finished(place) for number, place in sorted(kept) if number >= self.c.first]

    def samples(self, began_s: float) -> list[Sample]:
        """Since the last call. The step before the lease committed at `began_s`."""
        c, found = self.c, []
        for it in c.samples[: c.sample_count]:
            shape, called_s = self.shapes[it.shape], np.array(it.called_s[: c.hosts])
            times_s = max(it.previous_s, began_s), it.committed_s, shape.c.planned_s
            away_s, median = np.array(it.away_s[: c.hosts]), called_s.argsort()[(c.hosts - 1) // 2]
            excused_s = np.minimum(away_s - away_s[median], called_s - called_s[median]).clip(0)
            found.append(
                sample := Sample(shape.ran.compiled.summary, called_s - excused_s, *times_s)
            )
            sample.last_s, sample.away_s = float(called_s.max()), float(away_s[median])
        c.sample_count = 0
        return found

    def _finished(self, place: int) -> Finished:
        step = self.c.steps[place]
        shape, sends = self.shapes[step.shape], step.sends
        labels, paths = shape.labels, shape.ran.sender.paths
        times_s = None, step.held_s, step.committed_s
        head = step.number, labels.signature, step.called_s, labels.version
        record = Record(*head, *times_s, step.resends, labels.label)
        frames = self._logs[place, :sends].tobytes(), self._lengths[place, :sends].copy()
        sent = Sent(step.sent_bytes, paths.fabric.topology, paths.paths, step.committed_s, *frames)
        votes = {} if self._roster.me else self._votes(step.number)
        return Finished(record, sent, votes, shape.c.planned_s, shape.ran.compiled.summary)

    def _votes(self, number: int) -> dict[int, tuple[Vote, float]]:
        return {it.source: (_vote_of(it), it.arrived_s) for it in self._said(number, library.VOTE)}

    def _said(self, number: int, kind: int) -> list[Any]:
        step, hosts = self.step(number), self.c.hosts
        said = step.said[:hosts] if step.number == number and step.counts[kind] else ()
        return [step.votes[host] for host, bits in enumerate(said) if bits >> kind & 1]

    def own_vote(self) -> tuple[Vote | None, float]:
        """For the open step, with when it was cast."""
        own = self.c.last_vote
        return (_vote_of(own), own.arrived_s) if self.c.stage >= library.HELD else (None, 0.0)

    def words(self) -> list[tuple[Word, float]]:
        """Other hosts', of the open step and the next, with when each came."""
        group, now, found = self._roster.id, self.c.number, list[tuple[Word, float]]()
        for number in now, now + 1:
            for it in self._said(number, library.CALLED):
                head = group, it.source, number, it.tag, it.balance, it.size
                awaits = Awaited.GO_AHEAD if self.step(number).is_awaited else Awaited.NOTHING
                found.append((Called(*head, awaits, asks=False), it.arrived_s))
            found += self._votes(number).values()
        step = self.step(now)
        for host, bits in enumerate(step.said[: self.c.hosts] if step.number == now else ()):
            if bits >> library.CONFIRMATION & 1:
                found.append((Confirmation(group, host, now), 0.0))
        return [(word, at_s) for word, at_s in found if word.source != self._roster.me]

    def packets(self) -> Iterator[tuple[float, int, int, bytes]]:
        """Each open call's: when it counts from, its place in its queue, and its caller's index."""
        for index, room in enumerate(self._queues):
            queue, at, place = room[: self.c.callers[index].queued_bytes].tobytes(), 0, 0
            while at < len(queue):
                called_s, length = _QUEUED.unpack_from(queue, at)
                at += _QUEUED.size + length
                yield max(called_s, self.c.returned_s), place, index, queue[at - length : at]
                place += 1

    def begun(self) -> BegunStep | None:
        """The open step."""
        c, host = self.c, self._host
        if not c.run:
            return None
        step = self.step(c.number)
        is_whole, shape = c.stage >= library.HELD, self.shapes[step.shape]
        begun = Begun(c.run, c.serial, step.sends, is_whole, bool(c.has_lost_frames), shape)
        if c.tables:
            weakref.finalize(begun, _free, host.native, host.c, c.tables).atexit = False
        return BegunStep(begun, shape.ran.sender, shape.choices.part)


def _free(native: ctypes.CDLL, host: Any, tables: int) -> None:
    native.short_free(ctypes.addressof(host), tables)


def _vote_of(it: Any) -> Vote:
    head = it.group, it.source, it.step, it.tag, it.balance, it.table_ready, it.waited_us
    flags = bool(it.shared), bool(it.can_reform), bool(it.wary)
    return Vote(*head, it.last_rank, *flags, Arrival(*it.arrival), it.size)
