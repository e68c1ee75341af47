"""Simulated clients and a simulated controller, and the promises that they check as they go."""

from __future__ import annotations

from dataclasses import dataclass, field
from functools import partial
from math import inf
from types import SimpleNamespace

import numpy as np

from tests.simulation.network import Host, Network
from timeweave.model.cause import Cause
from timeweave.model.membership import Member, Membership
from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.protocol.agree.commit.callers import Timeouts
from timeweave.protocol.calls import RankCall
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.slices import Slice
from timeweave.protocol.sums import reference_reduce_scatter
from timeweave.remote.messages import Assignment, GroupOrders, PlanKey

TIMEOUT_S = 30.0  # of a call, by default
TWO_VERSIONS = "hosts ran different versions of one step"


class Violation(AssertionError):
    """A promise was broken."""


def require(holds: object, promise: str) -> None:
    if not holds:
        raise Violation(promise)


def ample_s(planned_s: float) -> float:
    """A `timeout_s` with room for slow links."""
    return max(TIMEOUT_S, 20 * planned_s)


def _ignore(holds: object, promise: str) -> None:
    """For a group whose messages are forged."""


class Version:
    def __init__(self, schedule: Schedule, name: str) -> None:
        self.schedule, self.name = schedule, name
        cutter = SliceCutter(schedule, name)
        self.slices = {host: Slice(cutter.cut(host)) for host in schedule.workload.hosts}


class Controller:
    """Serves one current version for every key, slowly and unevenly. `replan` may change it."""

    def __init__(self, version: Version, replan=None) -> None:
        self.versions, self.current, self._replan = {version.name: version}, version, replan
        self.factors: dict[int, float] = {}
        self.reports: list[tuple[float, dict[int, float]]] = []
        self.weight, self.coordinators = 1.0, []
        self.direct = ""  # the version that groups get for their direct schedules
        self.asked: set[PlanKey] = set()
        self.is_down = self.submitted = False
        self.delay_s = 0.01  # of each answer
        self._followers: dict[int, tuple] = {}

    def publish(self, version: Version) -> None:
        self.versions[version.name] = self.current = version
        for group in self._followers:
            self._answer(group)

    def fetch_slice(self, host: Host, version: str) -> None:
        if self.is_down:
            return
        part = self.versions[version].slices[host.index]
        host.after(host.network.random.expovariate(20), partial(host.node.slice_loaded, part))

    def follow(self, host: Host, group: int, report) -> None:
        self._followers.pop(group, None)
        if report.wait_s:
            self._followers[group] = host, report
            self._answer(group)

    def report_links(self, host: Host, report) -> None:
        self.reports.append((host.network.now, report.factors))
        self.factors = {k: f for k, f in (self.factors | report.factors).items() if f < 1}
        if self._replan:
            host.network.at(host.network.now + 1, lambda: self.publish(self._replan(self.factors)))

    def wiring(self, host: Host) -> str:
        return host.network.topology.wiring

    def _answer(self, group: int) -> None:
        host, report = self._followers[group]
        if self.is_down:
            return
        self.asked.update(keys := report.keys)
        orders = GroupOrders(
            "",
            [Assignment(key, self.direct if key.direct else self.current.name) for key in keys],
            0,
            self.wiring(host),
            dict(self.factors),
            weight=self.weight,
            coordinators=self.coordinators or [m.host for m in report.membership.members[:3]],
            job=report.membership.job,
            submitted=self.submitted,
        )
        host.after(self.delay_s, lambda: host.node.on_group_orders(group, orders))


@dataclass
class StepData:
    """Fresh inputs for one step, and what the ranks have made of them."""

    data: list[np.ndarray]
    out: list[np.ndarray]
    counts: np.ndarray | None
    op: str
    called_s: dict[int, float] = field(default_factory=dict)  # by first rank of each client
    committed_s: dict[int, float] = field(default_factory=dict)
    witnesses: set = field(default_factory=set)  # clients that would tell a reform of the commit
    holders: set[int] = field(default_factory=set)  # ranks
    versions: dict[tuple, str] = field(default_factory=dict)  # by the ranks of each holder
    suspended: set[tuple] = field(default_factory=set)  # those that only send, on a closed table
    dropped: set[tuple] = field(default_factory=set)  # and of those, all that must hold again
    version: str = ""
    fallback: bool = False
    decided: bool = False
    failed_for_certain: bool = False

    @property
    def duration_s(self) -> float:
        return max(self.committed_s.values()) - max(self.called_s.values())


class Job:
    """Runs `steps` collectives. `shape(step)` gives elements a block, or a matrix of bytes."""

    def __init__(
        self,
        network: Network,
        steps: int,
        shape,
        dtype="float32",
        skew_s=0.0,
        name="job",
        group="world",
        without: int | None = None,
        arrival_timeout_s=30.0,
        checked=True,
        queued=1,
        membership: Membership | None = None,
        can_reform=True,
        workload: Workload | None = None,
        packs=False,
        priority=0,
    ) -> None:
        """The ranks of the host at position `without` make the group only at `join`.

        Each client keeps `queued` calls in flight. Data that is not summed is noise, so that its
        size sets a step's time, unless it `packs`.
        """
        self.network, self.step_count, self._shape = network, steps, shape
        self.dtype, self.skew_s, self.queued = np.dtype(dtype), skew_s, queued
        self.arrival_timeout_s, self.require = arrival_timeout_s, require if checked else _ignore
        self.workload = workload = workload or network.controller.current.schedule.workload
        self.size, self.can_reform = sum(workload.ranks), can_reform
        self.steps: dict[int, StepData] = {}
        self._packs, self.priority, self.timeout_s = packs, priority, TIMEOUT_S
        self._rng = np.random.default_rng(network.random.getrandbits(32))
        firsts = np.cumsum((0, *workload.ranks)).tolist()
        self.hosts = [network.hosts[index] for index in workload.hosts]
        members = tuple(
            Member(host.name, host.incarnation, tuple(range(firsts[i], firsts[i + 1])))
            for i, host in enumerate(self.hosts)
        )
        self.membership = membership or Membership(name, group, 0, members)
        self.clients: list[Client] = []
        self.running: set[Client] = set()
        self.lingers = False  # its clients stay in the group after their last step
        self.lost_hosts: set[Host] = set()  # whose ranks will not join
        for position in range(len(members)):
            if position != without:
                self.join(position)
        self.awaited = without is not None

    def join(self, position: int) -> None:
        own, host = self.membership.members[position].ranks, self.hosts[position]
        self.awaited = False
        if host not in self.lost_hosts:
            for ranks in [own] if self.network.random.random() < 0.7 else [(r,) for r in own]:
                self.clients.append(self.make_client(host, ranks))

    def allow(self, timeout_s: float) -> Job:
        """As if its ranks had passed this `timeout_s`."""
        self.timeout_s = timeout_s
        for client in self.clients:
            client.set_timeouts()
        return self

    def make_client(self, host: Host, ranks: tuple) -> Client:
        return Client(self, host, ranks)

    def subgroup(self, **options) -> Job:
        """One step on a second group of the same ranks."""
        group = f"{self.membership.group}/0.all"
        return Job(self.network, 1, self._shape, name=self.membership.job, group=group, **options)

    def _noise(self, size: int, dtype: np.dtype) -> np.ndarray:
        """With no NaN, so that it equals itself."""
        values = self._rng.integers(0, 256, size * dtype.itemsize, np.uint8).view(dtype)
        with np.errstate(invalid="ignore"):
            values[np.isnan(values)] = 1
        return values

    def step(self, number: int) -> StepData:
        if number not in self.steps:
            shape, ranks, counts, op = self._shape(number), self.size, None, ""
            dtype, collective = self.dtype, self.workload.collective
            if isinstance(shape, np.ndarray):
                counts, dtype = shape, np.dtype(np.uint8)
                sizes = list(zip(shape.sum(axis=1), shape.sum(axis=0), strict=True))
            else:
                data = shape if collective == "all-gather" else shape * ranks
                sizes = [(data, shape if collective == "reduce-scatter" else shape * ranks)] * ranks
            if collective == "reduce-scatter":
                op = self.network.random.choice(["sum", "sum", "avg", "max"])
            self.steps[number] = StepData(
                [
                    (self._rng.random(size) * 120).astype(dtype)
                    if op or self._packs
                    else self._noise(size, dtype)
                    for size, _ in sizes
                ],
                [np.full(size, 127, dtype) for _, size in sizes],
                counts,
                op,
            )
        return self.steps[number]

    def rank_call(self, number: int, step: StepData, rank: int) -> RankCall:
        counts = step.counts
        return RankCall(
            number,
            self.workload.collective,
            step.data[rank].dtype.name,
            step.op,
            "",
            step.data[rank].view(np.uint8).data.toreadonly(),
            step.out[rank].view(np.uint8).data,
            None if counts is None else np.concatenate([counts[rank], counts[:, rank]]),
        )

    def expected(self, step: StepData) -> list[np.ndarray]:
        if self.workload.collective == "all-gather":
            return [np.concatenate(step.data)] * self.size
        if self.workload.collective == "reduce-scatter":
            schedule = self.network.controller.versions[step.version].schedule
            return reference_reduce_scatter(schedule, step.data, step.op, self.workload.ranks)
        cuts = (
            [self.size] * self.size if step.counts is None else step.counts.cumsum(axis=1)[:, :-1]
        )
        blocks = [np.split(data, cut) for data, cut in zip(step.data, cuts, strict=True)]
        return [np.concatenate(column) for column in zip(*blocks, strict=True)]

    def only_sends(self, step: StepData, ranks: tuple) -> bool:
        """Whether their host does. It holds its result at once, and may then change versions."""
        if not isinstance(step.counts, np.ndarray):
            return False
        hosts = np.repeat(range(len(self.workload.ranks)), self.workload.ranks)
        own = hosts == hosts[ranks[0]]
        return step.counts[own][:, ~own].any() and not step.counts[~own][:, own].any()

    def committed(self, step: StepData) -> None:
        self.require(not step.failed_for_certain, "a step both committed and failed for certain")
        if not step.decided:
            self.require(not step.dropped and len(set(step.versions.values())) < 2, TWO_VERSIONS)
            step.decided = True
            for out, expected in zip(step.out, self.expected(step), strict=True):
                self.require(
                    out.tobytes() == expected.tobytes(), "success, but a receiver is wrong"
                )
            step.data = step.out = []

    def require_witnesses(self, step: StepData) -> None:
        self.require(len(step.holders) == self.size, "a call returned that a rank does not hold")
        if not self.can_reform:
            return
        unaware = [client for client in self.clients if client not in step.witnesses]
        few_hosts = 2 * len({client.host for client in unaware}) < len(self.workload.hosts)
        few_ranks = 2 * sum(len(client.ranks) for client in unaware) < self.size
        self.require(few_hosts and few_ranks, "a call returned, and a reform could miss its commit")


class Client:
    def __init__(self, job: Job, host: Host, ranks: tuple) -> None:
        self.job, self.host, self.ranks, self.name = job, host, ranks, ranks
        self.seen = job.membership.committed_step  # the last step that it knows to be committed
        self.seen_s = job.network.now
        self.number = self._made = self.seen + 1
        self.failure, self.failed_s, self.joined_s = "", None, job.network.now
        self.certain, self.blamed, self.resumable = False, (), False
        self.tamper = lambda calls: calls
        self.cause = Cause()  # of its failure
        self.made_s: dict[int, float] = {}  # when it first called each step
        self.ended_s: dict[int, float] = {}  # and when that returned or raised
        self.holds = self.gone = self._watches_tables = False
        self.frozen_s = self.gives_up_s = inf
        self._alive_s = self._asked_s = job.network.now
        job.running.add(self)
        options = job.can_reform, None, job.priority, job.timeout_s
        self.group = host.node.attach(self, job.membership, ranks, job.arrival_timeout_s, *options)
        self._call_soon()

    @property
    def member(self):
        return self.group.member

    @property
    def keeps_time(self) -> bool:
        """Whether it has run all along. This kind of client stands still with its host."""
        return self.frozen_s == inf and not self.host.has_paused

    def leads(self, number: int) -> bool:
        """Whether that step's call has another, as it tells the agent."""
        return any(each.leads for each in self.tamper([SimpleNamespace(step=number, leads=False)]))

    def set_timeouts(self) -> None:
        self.group.set_timeouts(self, Timeouts(self.job.arrival_timeout_s, self.job.timeout_s))

    def leave(self) -> None:
        if not self.gone:
            self.job.running.discard(self)
            self.gone = True
            self.host.after(0, lambda: self.group and self.group.leave(self, "has left"))

    def exit(self) -> None:
        self.leave()
        self.host.post(lambda: self.host.node.detach(self), self.host.node)

    def thaw(self) -> None:
        self.frozen_s = inf
        self._call_soon()

    def held(self, number: int, version: str, fallback: bool) -> bool:
        step = self.job.steps[number]
        # Another host may have yet to hear of the change. It must hold again before any commit.
        excused = step.dropped | (step.suspended - {self.ranks})
        differing = {ranks for ranks, it in step.versions.items() if it != version}
        self.job.require(differing <= excused, TWO_VERSIONS)
        step.version, step.fallback, self.holds = version, fallback, True
        step.versions[self.ranks] = version
        step.holders.update(self.ranks)
        step.suspended.discard(self.ranks)
        step.dropped.discard(self.ranks)
        if not self._watches_tables and self.job.only_sends(step, self.ranks):
            self._watches_tables = True
            self.member._take_table = partial(self._watch_table, self.member._take_table)
        return not self.gone

    def _watch_table(self, take, table, open_step: int) -> None:
        """Notes the one excuse for another version: a step that is dropped under a closed table."""
        member = self.member
        running, step = member.step, self.job.steps.get(member.number)
        take(table, open_step)
        holds = running and step and self.ranks in step.versions
        if not holds or self.ranks in step.dropped or not self.job.only_sends(step, self.ranks):
            return
        if member.step is running:
            (step.suspended.add if member.table.is_closed else step.suspended.discard)(self.ranks)
        elif self.ranks in step.suspended:
            step.dropped.add(self.ranks)

    def last_words(self) -> str:
        return "has left"

    def decided(self, number: int) -> bool:
        self.job.require(number == self.number and self.holds, "a step committed out of turn")
        step = self.job.steps[number]
        self.job.committed(step)
        if not self.gone:
            step.witnesses.add(self)
            self.seen, self.seen_s = number, self.job.network.now
        return not self.gone

    def committed(self, number: int, *_: object) -> None:
        self.decided(number)
        step = self.job.steps[number]
        self.job.require_witnesses(step)
        step.committed_s[self.ranks[0]] = self.ended_s[number] = self.job.network.now
        self.number, self.holds = number + 1, False
        if self.number < self.job.step_count:
            self._call_soon()
        elif self.job.lingers:
            self.job.running.discard(self)
        else:
            self.leave()

    def all_called(self, number: int) -> None:
        pass

    def failed(
        self, reason: str, certain: bool, unreachable: tuple, resumable=False, *rest
    ) -> None:
        if self in self.job.running:
            self.certain, self.blamed, self.resumable = certain, unreachable, resumable
            self.job.running.remove(self)
            self.failure, self.failed_s = reason, self.job.network.now
            self.ended_s[self.number], self.cause = self.failed_s, rest[-1] if rest else Cause()
            if (certain or not self.holds) and (step := self.job.steps.get(self.number)):
                self.job.require(not step.decided, "a step both committed and failed for certain")
                step.failed_for_certain = True

    def beat(self, left_s: float, *_: object) -> None:
        self.gives_up_s = self.job.network.now + left_s

    def silent_s(self) -> float:
        """As with a real process, only the next question shows that one was answered."""
        now = self.job.network.now
        if self._asked_s < self.frozen_s:
            self._alive_s = self._asked_s
        self._asked_s = now
        return now - self._alive_s

    def _call_soon(self) -> None:
        self.host.after(self.job.network.random.random() * self.job.skew_s, self._call)

    def _call(self) -> None:
        until = min(self.number + self.job.queued, self.job.step_count)
        while self._made < until and self.job.network.now < self.frozen_s:
            self.made_s.setdefault(self._made, self.job.network.now)
            self._made += 1
            self.call(self._made - 1)

    def call(self, number: int) -> None:
        job = self.job
        if self not in job.running:
            return
        step = job.step(number)
        step.called_s[self.ranks[0]] = job.network.now
        calls = [job.rank_call(number, step, rank) for rank in self.ranks]
        if calls := self.tamper(calls):
            self.send(calls)

    def send(self, calls: list[RankCall]) -> None:
        self.group.call(self, calls)
