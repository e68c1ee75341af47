"""The 30 s as a program sees them: clients keep the real `Deadline`, and resume after restarts.

A client here runs on while its agent stalls. `python -m` tells many random stories, each of one
fault among repeated stalls and restarts.
"""

from __future__ import annotations

from functools import cache, partial
from math import inf
from random import Random

from msgspec.structs import replace

from tests.simulation import history
from tests.simulation.job import Client, Controller, Job, Version, require
from tests.simulation.network import Host, Network
from tests.simulation.test_deadlines import cut_off, drop_large_packets, freeze_rank, slow_down
from tests.simulation.test_promises import star
from timeweave.agent import ipc
from timeweave.agent.door import PAUSED_ROOT_S, RECOVERY_S, ROOT_WAIT_S
from timeweave.client.session.channel import TICK_S
from timeweave.client.session.deadline import Deadline
from timeweave.client.session.resuming import RESUME_S
from timeweave.model.cause import Cause
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

HOSTS = 5
FAULT_S = 15.0


class TimedClient(Client):
    job: TimedJob

    def __init__(self, job: TimedJob, host: Host, ranks: tuple) -> None:
        self.deadline = Deadline(lambda: job.network.now, job.timeout_s)
        self.resume_by_s = inf  # finite while it waits for the next generation
        self.resumed_s = -inf  # when it last did with a step under way, until that commits
        self.is_late, self._all_called, self._heard_s = False, -1, job.network.now
        super().__init__(job, host, ranks)
        self._tick()

    @property
    def has_calls(self) -> bool:
        return self._made > self.number

    @property
    def keeps_time(self) -> bool:
        return self.frozen_s == inf

    def _call_soon(self) -> None:
        network = self.job.network
        network.at(network.now + network.random.random() * self.job.skew_s, self._call)

    def _call(self) -> None:
        if not self.is_late:
            if not self.has_calls:
                self.deadline.note_call()
                self._heard_s = self.job.network.now
            super()._call()

    def call(self, number: int) -> None:
        if self.resume_by_s == inf:
            self.host.post(partial(self._call_in, self.group, number), self.host.node)

    def _call_in(self, group, number: int) -> None:
        if group is self.group and self.resume_by_s == inf:
            super().call(number)
            if (step := self.job.steps.get(number)) and len(step.called_s) == HOSTS:
                self.job.moved_s.setdefault(number, self.job.network.now)

    def committed(self, number: int, *_: object) -> None:
        if self in self.job.running:
            self.deadline.note_commit(self.leads(number))
            self.resumed_s = -inf
            self._hear()
            super().committed(number)

    def beat(
        self,
        left_s: float,
        trouble: str = "",
        ready_s: float = inf,
        quiet_s: float = inf,
        cause: Cause | None = None,
    ) -> None:
        self._hear()
        beat = ipc.Beat(left_s, "", trouble, ready_s, quiet_s, cause)
        if self.deadline.note_beat(beat):
            self.give_up("its agent keeps stalling")

    def failed(
        self, reason: str, certain: bool, unreachable: tuple, resumable=False, *rest
    ) -> None:
        if not resumable:
            super().failed(reason, certain, unreachable, False, *rest)
        elif self in self.job.running:
            self.deadline.interrupt(self._all_called > self.seen)
            self.resume_by_s = self.job.network.now + RESUME_S

    def set_timeouts(self) -> None:
        self.deadline.timeout_s = self.job.timeout_s
        super().set_timeouts()

    def give_up(self, why: str) -> None:
        if self in self.job.running:
            why = self.deadline.reason if self.deadline.is_overrun else why
            self.failure, self.failed_s = f"{self.deadline.trouble}; {why}", self.job.network.now
            self.ended_s[self.number], self.cause = self.failed_s, self.deadline.cause
            says_why = self.deadline.is_overrun or self.deadline.trouble  # as a real client does
            if says_why and self.group:
                self.host.post(partial(self.group.leave, self, self.failure), self.host.node)
            self.exit()

    def resume(self, contact_s: float | None, restarted: tuple[str, ...]) -> None:
        job, settled = self.job, self.job.membership.committed_step
        moving = self._all_called > settled
        self._all_called, self.resume_by_s, self.holds = -1, inf, False
        if settled > self.seen:
            self.deadline.note_commit(self.leads(settled))
        had_calls = self._made > settled + 1
        self.seen, self.number, self._made = settled, settled + 1, settled + 1 + had_calls
        clocks = self.deadline.resume(had_calls, moving, contact_s, restarted)
        self.resumed_s = job.network.now if clocks.moving else -inf
        self._hear()
        self.group = None

        def attach() -> None:
            timeout_s, membership = job.arrival_timeout_s, job.membership
            self.group = self.host.node.attach(
                self, membership, self.ranks, timeout_s, True, clocks, 0, job.timeout_s
            )
            self.call(self.number) if self.has_calls else self._call_soon()

        self.host.post(attach, self.host.node)

    def all_called(self, number: int) -> None:
        self._all_called = number

    def _hear(self) -> None:
        self._heard_s, self.deadline.silent_s = self.job.network.now, 0.0

    def _tick(self) -> None:
        network = self.job.network
        if self not in self.job.running:
            return
        network.at(network.now + TICK_S / 5, self._tick)
        if self.resume_by_s < inf:
            lost = any(client.failure for client in self.job.clients)  # as the controllers say
            is_due = self.has_calls and self.deadline.note_resuming(TICK_S)
            if network.now > self.resume_by_s or lost or is_due:
                self.give_up("the group could not resume")
        elif self.has_calls and network.now >= self._heard_s + TICK_S:
            self._heard_s = network.now
            if self.deadline.note_silence(TICK_S):
                self.give_up("its agent is frozen")


class TimedJob(Job):
    """One rank on each host of a star, in all-to-alls without end."""

    def __init__(self, seed: int = 1, block: int = 64, arrival_timeout_s: float = 1800.0) -> None:
        version = _version(block)
        network = Network(version.schedule.workload.topology, seed, Controller(version))
        network.queue_bytes = 32 << 10
        self._away: set[Host] = set()
        self.stalls: list[tuple[float, float]] = []
        self.contact_s: float | None = None  # as a long resumption would have found
        self.moved_s: dict[int, float] = {}  # when all agents first had each step
        super().__init__(
            network, 1 << 30, lambda _: block, skew_s=0.5, arrival_timeout_s=arrival_timeout_s
        )

    def make_client(self, host: Host, ranks: tuple) -> TimedClient:
        return TimedClient(self, host, ranks)

    def stall(self, index: int, from_s: float, for_s: float, awake_s: float = inf) -> None:
        """That host's agent stands still, again and again if it is awake only for a while."""
        network, host = self.network, self.hosts[index]
        self.stalls.append((from_s, from_s + for_s))
        network.at(from_s, host.pause)
        network.at(from_s + for_s, host.resume)
        if (next_s := from_s + for_s + awake_s) < inf:
            network.at(from_s + for_s, partial(self.stall, index, next_s, for_s, awake_s))

    def restart(self, index: int, at_s: float, gap_s: float) -> None:
        """As the agent's door does it. The next agent starts `gap_s` after this one has gone."""
        network, host, client = self.network, self.hosts[index], self.clients[index]

        def see_out(start_s: float) -> None:
            if network.now > start_s + ROOT_WAIT_S:
                client.group.leave(client, "must wait", resumable=True)
            if host.node.retired or network.now > start_s + PAUSED_ROOT_S:
                network.at(network.now, host.kill)
                network.at(network.now + gap_s, come_back)
            else:
                host.after(0.01, partial(see_out, start_s))

        def stop() -> None:
            if network.now < client.resumed_s + RECOVERY_S and not client.holds:
                host.after(0.01, stop)
            elif host not in self._away:
                self._away.add(host)
                host.node.retire("is restarting")
                see_out(network.now if client.resumed_s > at_s - RECOVERY_S else at_s)

        def come_back() -> None:
            host.start()
            self._away.remove(host)
            self._resume()

        network.at(at_s, partial(host.after, 0, stop))

    def _resume(self) -> None:
        """Through the controllers, so a host whose data links are cut takes part."""
        clients, network = self.clients, self.network
        if self._away or len(self.running) < len(clients):
            return
        if any(client.resume_by_s == inf for client in clients):
            network.at(network.now + 0.1, self._resume)
            return
        old, settled = self.membership, max(client.seen for client in clients)
        members = zip(old.members, self.hosts, strict=True)
        agents = tuple(replace(member, incarnation=host.incarnation) for member, host in members)
        self.membership = replace(
            old, generation=old.generation + 1, members=agents, committed_step=settled
        )
        self.steps = {number: step for number, step in self.steps.items() if number <= settled}
        restarted = tuple(member.host for member in set(agents) - set(old.members))
        for client in clients:
            client.resume(self.contact_s, restarted)

    def run(self, until_s: float) -> list[TimedClient]:
        """The clients that have failed by then."""
        try:
            self.network.run(until_s, lambda: not self.running)
        finally:
            self.network.close()
        return [client for client in self.clients if client.failure]


@cache
def _version(block: int) -> Version:
    hosts = tuple(range(HOSTS))
    workload = Workload(star(HOSTS), "all-to-all", hosts, (1,) * HOSTS, size=4 * block * HOSTS)
    return Version(plan(workload)[0], "planned")


def freeze_host(job: TimedJob, index: int) -> None:
    job.hosts[index].pause(for_good=True)
    freeze_rank(job, index)


FAULTS = None, freeze_host, freeze_rank, cut_off, slow_down, drop_large_packets


def run_timed(seed: int, is_ample: bool = False) -> str:
    """How it ended. Raises Violation if a promise breaks.

    With an ample `timeout_s`, only hosts and ranks that stop must still fail a call in 30 s.
    """
    random = Random(f"timed {seed}")
    fault, victim = random.choice(FAULTS[1:4] if is_ample else FAULTS), random.randrange(HOSTS)
    job = TimedJob(seed, 1 << 16 if fault in (slow_down, drop_large_packets) else 64)
    if is_ample:
        job.allow(3600)
    stalled, restarted = random.sample(range(HOSTS), 2)
    stalls, restarts = random.choice([(True, False), (False, True), (True, True)])
    story = f"seed {seed}: {fault and fault.__name__} on h{victim}"
    if stalls:
        for_s = random.uniform(0.5, 3.5 if restarts or not fault else 14)
        from_s, awake_s = FAULT_S + random.uniform(-10, 20), random.uniform(0.7, 3)
        job.stall(stalled, from_s, for_s, awake_s)
        story += f", h{stalled} stalls from {from_s:.1f} for {for_s:.1f}, awake {awake_s:.1f}"
    if restarts:
        at_s, gap_s = FAULT_S + random.uniform(-12, 20), random.uniform(0.1, 12)
        job.restart(restarted, at_s, gap_s)
        story += f", h{restarted} restarts at {at_s:.1f} for {gap_s:.1f}"
    if not fault:
        failed = job.run(FAULT_S + 60)
        require(not failed, f"nothing harmed the group: {story}: {failed and failed[0].failure}")
        return "completed"
    job.network.at(FAULT_S, partial(fault, job, victim))
    job.run(FAULT_S + 70)
    # A slow or faulty link is timed from the first frames that run into it.
    met_s = FAULT_S
    if fault in (slow_down, drop_large_packets):
        met_s = max(met_s, job.moved_s[max(job.moved_s)])
        met_s = next(
            (until_s for since_s, until_s in job.stalls if since_s < met_s < until_s), met_s
        )
    for client in job.clients:
        if client.frozen_s == inf:
            require(client.failure, f"a rank hangs: {story}")
            late_s = client.failed_s - met_s
            require(late_s <= 30, f"a failure came after {late_s:.1f} s: {story}: {client.failure}")
    return "failed in time"


if __name__ == "__main__":
    history.main(run_timed)
