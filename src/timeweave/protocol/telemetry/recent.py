"""An agent's counters, and the few committed steps that it keeps for traces.

Hosts are asked for a trace at different moments while their job steps on, yet must all show the
same step. So each keeps, for every k, its latest step whose number plus one has exactly k trailing
zero bits. Two hosts that are d steps apart then share a step less than 3d + 1 steps old.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from heapq import nlargest
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from timeweave.model.topology import Topology
from timeweave.protocol.calls import Roster
from timeweave.protocol.slices import Path
from timeweave.protocol.telemetry.attendance import new_log
from timeweave.protocol.telemetry.delays import Delays
from timeweave.protocol.telemetry.meter import Meter
from timeweave.protocol.world import Saving
from timeweave.pump.tables import LOGGED
from timeweave.remote.health import Vitals
from timeweave.remote.rendezvous import COPIES, launch_name
from timeweave.remote.telemetry import (
    ENDED_S,
    Counters,
    GroupLateness,
    HostStep,
    HostTrace,
    SlowStep,
)

MAX_GROUPS = 8
MAX_FRAMES = 4096  # of one step; a longer log is thinned evenly
KEEP_S = 15.0  # before a group's latest step: longer than it takes to ask every host

LEAST_LOAD_BYTES = 256  # so that a few bytes more, as of a gathered loss, are no load
SLOWEST_OF_S = 1.0
MAX_TIMED, REPORTED_STEPS, REPORTED_GROUPS = 1024, 64, 16

FrameLog = list[tuple[float, float, int, Path]]  # sent, acknowledged, bytes, path


@dataclass
class Record:
    """One step as this host saw it. Times are on its own clock."""

    step: int
    call: str
    called_s: float
    version: str = ""
    paced_s: float | None = None
    held_s: float | None = None
    committed_s: float | None = None
    resends: int = 0
    label: str = ""  # the program's own name for the call, if that differs

    @property
    def title(self) -> str:
        return self.label or self.call


class Sent:
    """What is kept of a step that has closed: none of its tables, and a bounded log."""

    def __init__(
        self,
        sent_bytes: int,
        topology: Topology,
        paths: Sequence[Path],
        closed_s: float,
        log: bytes,
        lengths: np.ndarray,
    ) -> None:
        """`log` has a LOGGED record for each of the frames' `lengths`."""
        self.sent_bytes, self.topology, self.frame_count = sent_bytes, topology, len(lengths)
        if len(lengths) > MAX_FRAMES:
            stride = -(-len(lengths) // MAX_FRAMES)
            log, lengths = np.frombuffer(log, LOGGED)[::stride].tobytes(), lengths[::stride].copy()
        self._paths, self._closed_s, self._log, self._lengths = paths, closed_s, log, lengths

    def add(self, later: Sent) -> None:
        """Another instalment of the same step."""
        self.sent_bytes += later.sent_bytes
        self.frame_count += later.frame_count
        self._log, self._lengths = self._log + later._log, np.r_[self._lengths, later._lengths]

    @property
    def left_out(self) -> int:
        return self.frame_count - len(self._lengths)

    def frame_log(self) -> FrameLog:
        """A commit may overtake the last acknowledgements."""
        frames = zip(np.frombuffer(self._log, LOGGED).tolist(), self._lengths.tolist(), strict=True)
        return [
            (sent_s, acknowledged_s or self._closed_s, length, self._paths[path])
            for (sent_s, acknowledged_s, path), length in frames
            if sent_s
        ]


class Closed(Protocol):
    sent: Sent | None

    @property
    def saving(self) -> Saving: ...


class Kept(NamedTuple):
    record: Record
    committed_s: float
    step: Sent

    def describe(self) -> HostStep:
        record, topology, log = self.record, self.step.topology, self.step.frame_log()
        numbers: dict[Path, int] = {}
        frames = [
            (self._us(sent_s), self._us(acked_s), size, numbers.setdefault(path, len(numbers)))
            for sent_s, acked_s, size, path in log
        ]
        return HostStep(
            record.step,
            record.title,
            record.version,
            self._us(record.called_s),
            None if record.paced_s is None else self._us(record.paced_s),
            self._us(record.held_s or self.committed_s),
            record.resends,
            [" > ".join(topology.names[topology.head[k]] for k in path) for path in numbers],
            frames,
            self.step.left_out,
        )

    def _us(self, time_s: float) -> int:
        return min(round((time_s - self.committed_s) * 1e6), 0)


class Recent:
    def __init__(self) -> None:
        self.counters, self.attended = Counters(), new_log()
        self.meter = Meter()
        self._slowest: dict[tuple[int, float], SlowStep] = {}  # by group and second
        self._delays: dict[int, Delays] = {}  # these two by group, since the last report
        self._loads: dict[int, tuple[Roster, int, float]] = {}  # sums of loads, and of squares
        # Each group's steps by k, the latest last; and the group that committed latest is last.
        self._groups: dict[int, tuple[Roster, dict[int, Kept]]] = {}

    def committed(self, roster: Roster, record: Record, closed: Closed) -> None:
        assert closed.sent
        self.count(1, closed.sent.sent_bytes, record.resends)
        self.counters.saved_bytes += closed.saving.saved_bytes
        self.keep(roster, record, closed.sent)

    def count(self, steps: int, sent_bytes: int, resends: int) -> None:
        counters = self.counters
        counters.steps += steps
        counters.sent_bytes += sent_bytes
        counters.resends += resends

    def keep(self, roster: Roster, record: Record, step: Sent) -> None:
        """A step that has been counted."""
        assert record.committed_s is not None
        self.counters.last_step_s = record.committed_s - record.called_s
        self.meter.committed(roster.membership, record.called_s)
        _, steps = self._groups.pop(roster.id, (roster, {}))
        self._groups[roster.id] = roster, steps
        k = ((record.step + 1) & ~record.step).bit_length()
        if steps:
            since_s = steps[next(reversed(steps))].committed_s - KEEP_S
            while steps[oldest := next(iter(steps))].committed_s < since_s:
                del steps[oldest]
        steps.pop(k, None)
        steps[k] = Kept(record, record.committed_s, step)
        if len(self._groups) > MAX_GROUPS:
            del self._groups[next(iter(self._groups))]

    def failed(self, roster: Roster, history: Sequence[Record], now: float) -> None:
        self.counters.failures += 1
        is_open = history and history[-1].committed_s is None
        self.meter.failed(roster.membership, history[-1].called_s if is_open else now, now)

    def note_load(self, roster: Roster, load_bytes: int, steps: int = 1) -> None:
        """The sum of so many steps' `HostCall.load_bytes`.

        Each weighs as much as its bytes, or the mean would depend on how many tiny calls, such as
        `run`'s commits, fall between two heartbeats. Backups are no work of the host's ranks.
        """
        if roster.membership.group.endswith(COPIES):
            return
        _, total, squares = self._loads.get(roster.id, (roster, 0, 0.0))
        _put(self._loads, roster.id, (roster, total + load_bytes, squares + load_bytes**2 / steps))

    def delays(self, roster: Roster) -> Delays:
        if roster.id not in self._delays:
            _put(self._delays, roster.id, Delays(roster))
        return self._delays[roster.id]

    def note_lateness(self, group: int, lateness: GroupLateness) -> None:
        _put(self.counters.late, str(group), lateness)

    def note_end(self, group: int, now: float) -> None:
        if lateness := self.counters.late.get(str(group)):
            self.note_lateness(group, replace(lateness, ended_s=now))

    def is_slowest(self, group: int, now: float, over_s: float) -> bool:
        """Whether a step that overran its plan by so much is its group's slowest of this second."""
        rival = self._slowest.get((group, now // SLOWEST_OF_S))
        return rival is None or over_s > rival.took_s - rival.planned_s

    def note_slowest(self, step: SlowStep) -> None:
        _put(self._slowest, (step.group_id, step.committed_s // SLOWEST_OF_S), step)

    def report(self, now: float) -> Counters:
        """A copy, with the latest ranks, and the slowest steps since the last report."""
        late = self.counters.late
        for group, lateness in list(late.items()):
            if not lateness.hosts or now > (lateness.ended_s or now) + ENDED_S:
                del late[group]
        latest = nlargest(REPORTED_GROUPS, late.items(), key=lambda it: it[1].hosts[0].late_s)
        steps = nlargest(REPORTED_STEPS, self._slowest.values(), key=lambda step: step.took_s)
        steps.sort(key=lambda step: step.committed_s)
        usage, loads = self.meter.take(now), dict[str, float]()
        for roster, total, squares in self._loads.values():
            launch = launch_name(roster.membership.group)
            loads[launch] = max(loads.get(launch, 0.0), LEAST_LOAD_BYTES + squares / total)
        counters = replace(self.counters, late=dict(latest), slow_steps=steps, usage=usage)
        longest = nlargest(REPORTED_STEPS, self._delays.values(), key=lambda it: it.span_s)
        counters.delays, counters.vitals = [it.report() for it in longest], Vitals(load_bytes=loads)
        self._slowest, self._delays, self._loads = {}, {}, {}
        return counters

    def traces(self, job: str, now: float) -> list[HostTrace]:
        return [
            HostTrace(
                roster.id,
                None if roster.me else roster.membership,
                now - max(kept.committed_s for kept in steps.values()),
                [kept.describe() for kept in steps.values()],
            )
            for roster, steps in list(self._groups.values())
            if job in ("", roster.membership.job)
        ]


def _put(table: dict[Any, Any], key: object, value: object) -> None:
    table[key] = value
    if len(table) > MAX_TIMED:
        del table[next(iter(table))]
