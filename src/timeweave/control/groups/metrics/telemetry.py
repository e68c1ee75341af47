"""Agents' counters and the gathering of traces. All of it is in the leader's memory only."""

from __future__ import annotations

import secrets
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cache, partial

from msgspec.structs import replace

from timeweave.control.groups.metrics.slowness import Slowness
from timeweave.control.groups.metrics.totals import Totals
from timeweave.control.groups.metrics.waits import Memberships, find_waits
from timeweave.control.state.records import Group
from timeweave.control.waking import Signal
from timeweave.remote.admin import LateRank
from timeweave.remote.connection import Refused
from timeweave.remote.health import Port
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.telemetry import (
    ENDED_S,
    HEARTBEAT_EVERY_S,
    Counters,
    Heartbeat,
    HostStep,
    Trace,
    TraceRequest,
    TraceUpload,
    Wait,
    name_members,
)
from timeweave.remote.usage import REPEATED_USAGES, Usage

GATHER_S = 8.0  # two heartbeats and an upload
OVERDUE_S, STALE_S = HEARTBEAT_EVERY_S + 1, 2 * HEARTBEAT_EVERY_S + 1
LOSSY, FEW_PACKETS = 0.01, 20  # a share of what a port has sent, and what chance may add
MAX_TRACES = 2
MAX_UPLOAD_BYTES, MAX_TRACE_BYTES = 16 << 20, 256 << 20


@dataclass
class Gathering:
    job: str
    awaited: set[str]
    uploads: list[tuple[TraceUpload, float]] = field(default_factory=list)  # and when each came
    size_bytes: int = 0
    heard: Signal = field(default_factory=Signal)


class Telemetry:
    def __init__(self) -> None:
        self.counters: dict[str, Counters] = {}
        self._latest: dict[str, Heartbeat] = {}
        self._counted: dict[str, deque[Usage]] = defaultdict(lambda: deque(maxlen=REPEATED_USAGES))
        self._heard_s: dict[str, float] = {}
        self.slowness, self.totals = Slowness(), Totals()
        self.memberships = Memberships()
        self._gatherings: dict[str, Gathering] = {}

    def hear(self, heartbeat: Heartbeat) -> list[TraceRequest]:
        host = heartbeat.agent.host
        if (usage := heartbeat.counters.usage) not in self._counted[host]:
            self._counted[host].append(usage)
            self.totals.add(usage, time.monotonic() - heartbeat.now_s)
        self.counters[host] = heartbeat.counters
        self._latest[host], self._heard_s[host] = heartbeat, time.monotonic()
        self.slowness.hear(heartbeat)
        wanted = self._gatherings.items()
        return [TraceRequest(id_, g.job) for id_, g in wanted if host in g.awaited]

    def obstacles(self, hosts: Iterable[str]) -> list[Obstacle]:
        heard = filter(None, map(self._latest.get, hosts))
        return sorted({each for heartbeat in heard for each in heartbeat.obstacles})

    def releases(self, hosts: Iterable[str]) -> dict[str, list[str]]:
        found = defaultdict(list)
        for heartbeat in filter(None, map(self._latest.get, hosts)):
            found[heartbeat.release].append(heartbeat.agent.host)
        return dict(found)

    def waits(self, groups: Mapping[str, Group], job: str = "") -> list[Wait]:
        whole = cache(partial(self.memberships.whole, groups=groups))
        calls = (
            (beat.agent.host, replace(call, membership=whole(call.membership)))
            for beat, _ in self._current()
            for call in beat.open_calls
            if job in ("", call.membership.job)
        )
        due_s = time.monotonic() - OVERDUE_S
        return find_waits(calls, {host for host, at_s in self._heard_s.items() if at_s < due_s})

    def bad_ports(self) -> list[Port]:
        """Those that have damaged any frame, or lose more than full queues do. The worst first."""
        ports = (port for beat, _ in self._current() for port in beat.counters.ports)
        bad = (it for it in ports if it.damaged or it.lost > LOSSY * it.sent + FEW_PACKETS)
        return sorted(bad, key=lambda it: (-it.damaged, -it.lost / max(it.sent, 1)))

    def late_ranks(self) -> list[LateRank]:
        """Those of running groups first, and the latest first. A rank stands once."""
        ranks = []
        for beat, ago_s in self._current():
            for group in beat.counters.late.values():
                ended_s = None if group.ended_s is None else beat.now_s + ago_s - group.ended_s
                if (ended_s or 0) < ENDED_S:
                    about = group.planned_s, ago_s, group.members, ended_s
                    ranks += [
                        LateRank(group.job, h.rank, h.host, h.late_s, *about) for h in group.hosts
                    ]
        worst: dict[tuple[str, int, str], LateRank] = {}
        for rank in sorted(ranks, key=lambda it: (it.ended_s_ago is not None, -it.late_s)):
            worst.setdefault((rank.job, rank.rank, rank.host), rank)
        return list(worst.values())

    def _current(self) -> list[tuple[Heartbeat, float]]:
        """Each with its age."""
        ages_s = ((host, time.monotonic() - at_s) for host, at_s in self._heard_s.items())
        return [(self._latest[host], ago_s) for host, ago_s in ages_s if ago_s < STALE_S]

    def take(self, trace_id: str, upload: TraceUpload, size_bytes: int) -> None:
        gathering = self._gatherings.get(trace_id)
        if gathering is None or upload.host not in gathering.awaited:
            return  # late, or a repeat
        gathering.awaited.remove(upload.host)
        if gathering.size_bytes + size_bytes <= MAX_TRACE_BYTES:
            gathering.size_bytes += size_bytes
            gathering.uploads.append((upload, time.monotonic()))
        gathering.heard.notify()

    async def trace(self, job: str, hosts: Iterable[str]) -> Trace:
        if len(self._gatherings) >= MAX_TRACES:
            raise Refused(f"{MAX_TRACES} traces are being gathered already; try again", 429)
        trace_id, gathering = secrets.token_hex(8), Gathering(job, set(hosts))
        self._gatherings[trace_id] = gathering
        try:
            await gathering.heard.until(lambda: not gathering.awaited, GATHER_S)
        finally:
            del self._gatherings[trace_id]
        return _latest_common_step(gathering)


def _latest_common_step(gathering: Gathering) -> Trace:
    """Of the group that committed last, the latest of the steps that the most hosts have."""
    steps: dict[int, dict[str, list[HostStep]]] = defaultdict(dict)
    members, committed_s = {}, {}
    for upload, came_s in gathering.uploads:
        for trace in upload.groups:
            if trace.steps:
                steps[trace.group][upload.host] = trace.steps
                committed_s[trace.group] = came_s - trace.age_s
                if trace.root_of:
                    members[trace.group] = trace.root_of
    if not steps:
        whose = f" of a launch of the job {gathering.job!r}" if gathering.job else ""
        raise Refused(f"no live agent remembers a committed step{whose}", 404)
    group = max(steps, key=committed_s.__getitem__)
    by_host, membership = steps[group], members.get(group)
    holders = Counter(step.step for kept in by_host.values() for step in kept)
    number = max(holders, key=lambda step: (holders[step], step))
    hosts = [member.host for member in membership.members] if membership else sorted(by_host)
    found = {host: s for host in hosts for s in by_host.get(host, ()) if s.step == number}
    job = membership.job if membership else gathering.job
    missing = [host for host in hosts if host not in found]
    return Trace(job, number, found, missing, name_members(membership) if membership else "")
