"""A root's timing of its group's steps, from their votes: the slowest, and who is often late."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple, Protocol

import numpy as np

from timeweave.protocol.advice import unpack
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.duration import planned_for
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Summary
from timeweave.protocol.telemetry.attendance import Arrival
from timeweave.protocol.telemetry.delays import SAMPLE_GAP_S, Sample, is_sample
from timeweave.protocol.telemetry.recent import Record
from timeweave.protocol.world import Saving
from timeweave.remote.rendezvous import COPIES
from timeweave.remote.telemetry import GroupLateness, HeldUp, LateHost, SlowStep, name_members
from timeweave.remote.usage import Loss

MEMORY = 8  # samples
LISTED_HOSTS, NAMED_LINKS = 4, 16


class Voted(Protocol):
    last_rank: int
    arrival: Arrival
    load: bytes


class OwnPart(Protocol):
    """The step on the root's own host."""

    @property
    def summary(self) -> Summary: ...

    @property
    def saving(self) -> Saving: ...

    @property
    def yielded_s(self) -> float: ...


class Totals(Protocol):
    steps: int
    buckets: Sequence[int]  # how many fell in each of STEP_BUCKETS_S
    took_s: float


class Timeline(NamedTuple):
    """By the hosts' positions, and on the root's clock."""

    votes: Mapping[int, Voted]
    called_s: Mapping[int, float]  # by each host's last rank
    held_s: Mapping[int, float]
    planning_s: float  # for which the step had no schedule
    planned_s: float
    real_planned_s: float = 0.0  # by all hosts' counts, if the step took so long that they came
    previous_s: float | None = None  # when the step before it committed


class Stopwatch:
    def __init__(
        self, site: Site, roster: Roster, bad_links: Callable[[], Mapping[int, float]]
    ) -> None:
        self._site, self._roster, self._bad_links = site, roster, bad_links
        self._due_s, self._samples = float("-inf"), 0
        # These travel while the ranks compute, so their size costs the job nothing.
        self._is_backup = roster.membership.group.endswith(COPIES)
        self._sampled_s: float | None = None
        self._means_s, self._planned_s = np.zeros(len(roster.hosts)), 0.0

    @cached_property
    def _hosts(self) -> frozenset[str]:
        return frozenset(self._roster.hosts)

    @cached_property
    def _members(self) -> str:
        return name_members(self._roster.membership)

    def committed(self, record: Record, step: Timeline, own: OwnPart) -> None:
        self._meter(record, step, own.summary, now := self._site.world.now())
        self.sample(record, step, own, now)
        if step.previous_s is not None and is_sample(step.previous_s, now):
            self._time_step(step, own.summary, step.previous_s, now)

    def time(self, sample: Sample) -> None:
        """A group's first sample only says when the next one's time begins."""
        if is_sample(sample.previous_s, sample.committed_s):
            since_s, self._sampled_s = self._sampled_s, sample.committed_s
            if since_s is not None:
                slow, topology = self._slow_links(sample.summary), self._site.fabric.topology
                delays = self._site.recent.delays(self._roster)
                delays.add(sample, since_s, topology, slow)
                delays.uneven_s *= not self._is_backup

    def count(self, title: str, steps: Totals, planned_s: float) -> None:
        """Many steps of one call, of which `sample` sees a few."""
        about = self._roster.membership.job, _kind(title), dict(enumerate(steps.buckets))
        self._site.recent.meter.time_steps(*about, steps.took_s, steps.steps * planned_s)

    def sample(self, record: Record, step: Timeline, own: OwnPart, now: float) -> None:
        """A step that committed at `now`."""
        votes, recent = step.votes, self._site.recent
        first_s, first = min(
            (at_s - votes[i].arrival.spread_us / 1e6, i) for i, at_s in step.called_s.items()
        )
        over_s = now - first_s - step.planned_s
        if not self._is_backup and recent.is_slowest(self._roster.id, now, over_s):
            slow = self._account(record, step, first, first_s, now)
            saving, slow.yielded_s = own.saving, float(own.yielded_s)
            slow.saved_share = saving.saved_bytes / max(saving.packable_bytes, 1)
            slow.uneven_s = self._uneven_s(step, own.summary)
            slow.busiest_host = self._busiest_host(step) if slow.uneven_s else ""
            recent.note_slowest(slow)
        if now > self._due_s:
            self._due_s = now + SAMPLE_GAP_S
            recent.note_lateness(self._roster.id, self._lateness(step))

    def stop(self) -> None:
        self._site.recent.note_end(self._roster.id, self._site.world.now())

    def _meter(self, record: Record, step: Timeline, summary: Summary, now: float) -> None:
        meter, job = self._site.recent.meter, self._roster.membership.job
        called_s, planned_s = max(step.called_s.values()), float(step.planned_s)
        meter.time_step(job, _kind(record.title), now - called_s, planned_s)
        due_s = called_s + step.planning_s + planned_s
        if now > due_s and self._slow_links(summary):
            due_s += self._uneven_s(step, summary)
            if now > due_s:
                meter.lose(Loss(job, "bad_link", due_s, now))

    def _slow_links(self, summary: Summary) -> Mapping[int, float]:
        """Without other hosts' ports, such as those of a host that the job has left."""
        slow, topology = self._bad_links(), self._site.fabric.topology
        if not slow or summary.relayed:
            return slow
        ends = ((link, min(topology.tail[link], topology.head[link])) for link in slow)
        hosts = len(topology.hosts)
        return {k: slow[k] for k, end in ends if end >= hosts or topology.names[end] in self._hosts}

    def _uneven_s(self, step: Timeline, summary: Summary) -> float:
        """What a step's real counts needed beyond its plan."""
        needed_s, fabric = step.real_planned_s, self._site.fabrics.get(summary.wiring)
        if fabric and not needed_s and any(loads := [vote.load for vote in step.votes.values()]):
            needed_s = planned_for(summary, fabric, loads)
        return max(float(needed_s - step.planned_s), 0.0)

    def _busiest_host(self, step: Timeline) -> str:
        votes = step.votes
        return self._roster.hosts[max(votes, key=lambda i: unpack(votes[i].load)[1].max(initial=0))]

    def _account(
        self, record: Record, step: Timeline, first: int, first_s: float, now: float
    ) -> SlowStep:
        roster, topology = self._roster, self._site.fabric.topology
        late = max(step.called_s, key=step.called_s.__getitem__)
        late_s, arrival = step.called_s[late] - first_s, step.votes[late].arrival
        excused_s = _excuse_s(late_s, arrival, step.votes[first].arrival.first_away_us)
        held = sorted(step.held_s, key=step.held_s.__getitem__)
        links = sorted(self._bad_links().items(), key=lambda link: link[1])[:NAMED_LINKS]
        return SlowStep(
            roster.membership.job,
            self._members,
            record.step,
            record.title,
            record.version,
            committed_s=now,
            took_s=now - first_s,
            planned_s=float(step.planned_s),
            late_host=roster.hosts[late],
            late_rank=step.votes[late].last_rank,
            late_s=late_s,
            planning_s=step.planning_s,
            last_host=roster.hosts[held[-1]],
            last_host_s=step.held_s[held[-1]] - step.held_s[held[(len(held) - 1) // 2]],
            slow_links={topology.link_name(k): float(left) for k, left in links},
            group_id=roster.id,
            held_up=HeldUp(arrival.group, arrival.step, excused_s) if excused_s else None,
        )

    def _late_s(self, step: Timeline) -> tuple[np.ndarray, int]:
        """By position: after the median host, less what other groups are to blame for."""
        called_s, votes = step.called_s, step.votes
        median = sorted(called_s, key=called_s.__getitem__)[(len(called_s) - 1) // 2]
        usual_us = votes[median].arrival.last_away_us
        after_s = (called_s[i] - called_s[median] for i in range(len(called_s)))
        own_s = [s - _excuse_s(s, votes[i].arrival, usual_us) for i, s in enumerate(after_s)]
        return np.array(own_s), median

    def _time_step(self, step: Timeline, summary: Summary, previous_s: float, now: float) -> None:
        (late_s, median), votes = self._late_s(step), step.votes
        sample = Sample(summary, step.called_s[median] + late_s, previous_s, now, step.planned_s)
        sample.last_s, sample.planning_s = max(step.called_s.values()), step.planning_s
        sample.away_s = votes[median].arrival.last_away_us / 1e6
        sample.uneven_s = self._uneven_s(step, summary)
        delays, latest = self._site.recent.delays(self._roster), int(late_s.argmax())
        if sample.uneven_s > delays.uneven_s:  # it takes a look at each vote
            delays.busiest_host = self._busiest_host(step)
        delays.late_ranks[latest] = votes[latest].last_rank
        self.time(sample)

    def _lateness(self, step: Timeline) -> GroupLateness:
        votes, hosts, (own_s, _) = step.votes, self._roster.hosts, self._late_s(step)
        self._samples += 1
        weight = 1 / min(self._samples, MEMORY)
        self._means_s += weight * (own_s - self._means_s)
        self._planned_s += weight * (step.planned_s - self._planned_s)
        late = [
            LateHost(hosts[i], votes[i].last_rank, float(self._means_s[i]))
            for i in np.argsort(-self._means_s)[:LISTED_HOSTS].tolist()
            if self._means_s[i] > 0
        ]
        return GroupLateness(self._roster.membership.job, self._planned_s, late, self._members)


def _kind(title: str) -> str:
    """Without its sizes, which are endless. The package's own are "the commit of ..." and so on."""
    return title.removeprefix("the ").partition(" ")[0].rstrip(",:")


def _excuse_s(late_s: float, arrival: Arrival, usual_away_us: int) -> float:
    """The part of a rank's lateness that it spent in other groups."""
    return max(min((arrival.last_away_us - usual_away_us) / 1e6, late_s), 0.0)
