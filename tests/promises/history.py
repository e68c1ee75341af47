"""A record, sorted into calls, steps, generations and faults. No promise is judged here."""

from __future__ import annotations

from bisect import insort
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf
from typing import Any, TypeVar

from tests.promises import record

MOVING_S = 15.0  # after a host has healed, in which an order to leave it may yet be carried out
CRAWL = 0.1  # of a link's rate; with less, a call may run out of time
E = TypeVar("E", bound=record.Event)


@dataclass
class Outage:
    fault: dict[str, Any]
    victims: list[str]
    start: float
    end: float = inf

    @property
    def kind(self) -> str:
        return self.fault["kind"]

    @property
    def on_links(self) -> bool:
        return self.kind in ("slow-host", "kill-switch") or self.kind.endswith("-link")

    @property
    def crawling(self) -> list[str]:
        """The nodes at whose links it leaves so little that a call may run out of time."""
        ends = (self.fault.get(key) for key in ("host", "from", "to"))
        return [end for end in ends if end] if self.fault.get("factor", 1) < CRAWL else []

    @property
    def on_controller(self) -> bool:
        return "controller" in self.fault or "controllers" in self.fault

    @property
    def hides_controllers_from(self) -> list[str]:
        return self.fault.get("hosts", []) if self.kind == "partition" else []

    def hits_rank(self, event: record.RankEvent) -> bool:
        """Whether it is a fault of that process alone."""
        return (self.fault.get("group"), self.fault.get("rank")) == (event.group, event.rank)

    def pauses(self, event: record.RankEvent) -> bool:
        """Whether that process itself stands still, and so can keep no deadline."""
        if self.kind == "pause-process":
            return event.pid in self.fault["pids"]
        is_hit = event.host in self.victims or self.hits_rank(event)
        return is_hit and self.kind in ("pause-host", "pause-rank")

    def victims_in(self, generation: Generation) -> list[str]:
        """A fault of one rank counts against its host, but only in its own group."""
        return generation.hosts if self.fault.get("group") == generation.group else self.victims

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and self.end >= start


@dataclass
class Call:
    called: record.Called
    ended: record.Ended | None = None
    reformed: record.Joined | None = None  # what reform() said, if this is the call it speaks of
    queued: bool = False  # an earlier call of its rank was still in flight
    after_error: bool = False  # an earlier call of its rank raised, with no reform between
    open_until: float = inf  # when it ended, or its process did

    @property
    def outcome(self) -> str | None:
        return self.ended and self.ended.outcome

    @property
    def raised(self) -> bool:
        return self.outcome in ("failed", "unknown")

    def __str__(self) -> str:
        call = self.called
        return (
            f"{call.group} generation {call.generation} call {call.index} ({call.kind}), "
            f"rank {call.rank} on {call.host}"
        )


@dataclass
class Step:
    calls: dict[int, Call] = field(default_factory=dict)  # by launch id

    @property
    def kind(self) -> str:
        return next(iter(self.calls.values())).called.kind

    @property
    def closing(self) -> bool:
        return next(iter(self.calls.values())).called.closing

    @property
    def start(self) -> float:
        return min(call.called.at for call in self.calls.values())

    @property
    def returns(self) -> list[record.Ended]:
        return [call.ended for call in self.calls.values() if call.outcome == "returned"]

    @property
    def counts(self) -> bool:
        """Some rank was told that it stands, by the call or by the reform after it."""
        settled = (c.reformed for c in self.calls.values() if c.raised and c.reformed)
        return bool(self.returns) or any(reformed.counted for reformed in settled)


@dataclass
class Generation:
    group: str
    number: int
    joins: list[record.Joined] = field(default_factory=list)
    steps: dict[int, Step] = field(default_factory=lambda: defaultdict(Step))
    asked_at: float = inf  # when the first of its members began the join that made it

    @property
    def members(self) -> list[int]:
        return self.joins[0].members

    @property
    def hosts(self) -> list[str]:
        return self.joins[0].hosts

    @property
    def errors(self) -> list[Call]:
        calls = (call for step in self.steps.values() for call in step.calls.values())
        return sorted((call for call in calls if call.raised), key=lambda call: call.ended.at)

    def __str__(self) -> str:
        return f"{self.group} generation {self.number}"


class History:
    def __init__(self, events: Iterable[record.Event]) -> None:
        ordered = sorted(events, key=lambda event: event.at)
        # Killing a launch breaks its group, which is no fault of the system's.
        self.stopped_at = {e.group: e.at for e in ordered if isinstance(e, record.Stopped)}
        self.events = [
            event
            for event in ordered
            if not isinstance(event, record.RankEvent)
            or event.at < self.stopped_at.get(event.group, inf)
        ]
        self._by_kind: dict[type, list[Any]] = {}
        outages = {e.number: Outage(e.fault, e.victims, e.at) for e in self.all(record.Injected)}
        for undone in self.all(record.Undone):
            outages[undone.number].end = undone.at
        self.outages = list(outages.values())
        limits_s = (launched.silence_s for launched in self.all(record.Launched))
        self.silence_s = max(limits_s, default=record.SILENCE_S)
        self.timeouts_s = {each.group: each.timeout_s for each in self.all(record.Launched)}
        self.has_long_calls = any(each.long_s for each in self.all(record.Launched))
        self.sharded = {e.group: e.ranks for e in self.all(record.Launched) if e.spares}
        self.generations: dict[tuple[str, int], Generation] = {}
        self.under_run = {event.group for event in self.all(record.Began)}
        self.calls: list[Call] = []
        self.waits: list[tuple[record.RankEvent, float]] = []  # a call, join or commit, and its end
        processes = defaultdict(list)
        for event in self.all(record.RankEvent):
            processes[event.group, event.rank, event.pid].append(event)
        for own in processes.values():
            self._add_process(own)

    def all(self, kind: type[E]) -> list[E]:
        if kind not in self._by_kind:
            self._by_kind[kind] = [event for event in self.events if isinstance(event, kind)]
        return self._by_kind[kind]

    def following(self, generation: Generation) -> Generation | None:
        """Under `run`, a generation that fails before its first step leaves no record."""
        group, number = generation.group, generation.number
        later = [key for key in self.generations if key[0] == group and key[1] > number]
        return self.generations[min(later)] if later else None

    def moved(self, generation: Generation, later: Generation) -> set[int]:
        """The members on hosts that had been made slow, in whose very places spares now are."""
        if len(later.members) != len(generation.members) or later.group not in self.sharded:
            return set()
        at = later.joins[0].at
        slowed = (
            it for it in self.outages if it.kind == "slow-host" and it.overlaps(at - MOVING_S, at)
        )
        sick = {outage.fault["host"] for outage in slowed}
        places = zip(generation.members, generation.hosts, later.hosts, strict=True)
        return {
            member for member, host, to in places if host in sick and to not in generation.hosts
        }

    def woken_at(self, who: record.RankEvent, start: float, end: float) -> float:
        """The later of `start` and the end of the rank's last pause before `end`."""
        pauses = (
            o
            for o in self.outages
            if o.kind.startswith("pause") and (who.host in o.victims or o.hits_rank(who))
        )
        return max([start, *(min(o.end, end) for o in pauses if o.overlaps(start, end))])

    def running_s(self, who: record.RankEvent, start: float, end: float) -> float:
        """For how much of that time the rank's own process was not paused."""
        paused_s, until = 0.0, start
        for outage in sorted(filter(lambda o: o.pauses(who), self.outages), key=lambda o: o.start):
            paused_s += max(min(outage.end, end) - max(outage.start, until), 0.0)
            until = max(until, outage.end)
        return end - start - paused_s

    def _add_process(self, events: list[record.RankEvent]) -> None:
        in_flight: deque[Call] = deque()
        subject = None  # of the next reform: the first call that raised, or else the last
        for before, event, after in zip([None, *events], events, [*events[1:], None], strict=False):
            if isinstance(event, record.Joining | record.Began | record.Computed):
                self.waits.append((event, after.at if after else self._death_of(event)))
            elif isinstance(event, record.Called):
                call = Call(event, queued=bool(in_flight))
                in_flight.append(call)
                self.calls.append(call)
                self._generation(event).steps[event.index].calls[event.rank] = call
            elif isinstance(event, record.Ended):
                call = in_flight.popleft()
                call.ended, call.after_error = event, bool(subject and subject.raised)
                subject = subject if call.after_error else call
                call.open_until = event.done_at or event.at
                self.waits.append((call.called, event.at))
            elif isinstance(event, record.Joined):
                generation = self._generation(event)
                insort(generation.joins, event, key=lambda join: join.at)
                generation.asked_at = min(generation.asked_at, (before or event).at)
                if subject:
                    subject.reformed, subject = event, None
        last = events[-1]
        end = last.at if isinstance(last, record.Crashed) else self._death_of(last)
        for call in in_flight:
            call.open_until = end
            self.waits.append((call.called, end))

    def _generation(self, event: record.Called | record.Joined) -> Generation:
        key = event.group, event.generation
        return self.generations.setdefault(key, Generation(*key))

    def _death_of(self, last: record.RankEvent) -> float:
        kills = [
            max(outage.start, last.at)
            for outage in self.outages
            if outage.kind.startswith("kill")
            and (last.host in outage.victims or outage.hits_rank(last))
            # A kill is stamped just before it is sent, so a rank may write once more.
            if outage.end >= last.at and outage.start >= last.at - 2
        ]
        return min([*kills, self.stopped_at.get(last.group, self.events[-1].at)])
