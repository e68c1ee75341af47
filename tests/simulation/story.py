"""A longer random story for each seed: several groups, two faults apart, and a next generation."""

from __future__ import annotations

from dataclasses import dataclass, field
from functools import partial
from math import inf
from random import Random

import numpy as np

from tests.simulation import history
from tests.simulation.job import Client, Controller, Job, require
from tests.simulation.network import Network
from timeweave.control.groups.membership.generations import GRACE_S, Record, decide
from timeweave.remote.rendezvous import Join, Progress

LAUNCH_ID = "the launch"  # which a replacement must show

MILD = ("none", "loss", "pause", "switch")
FATAL = ("kill", "restart", "leave", "isolate", "freeze host", "freeze rank")
LATE_S, ARRIVAL_TIMEOUT_S = 45.0, 600.0
QUORUMS_TRIED = 8


@dataclass
class Story:
    random: Random
    network: Network
    jobs: list[Job] = field(default_factory=list)
    state: dict = field(default_factory=dict)  # as `history.inject` keeps it
    harmed: dict[str, float] = field(default_factory=dict)  # by job: when a fault first struck it
    excused: set[Client] = field(default_factory=set)  # the faults' own victims

    def strike(self, kind: str) -> None:
        network, main = self.network, self.jobs[0]
        victim = self.random.choice(main.clients)
        host = victim.host
        launch = [job for job in self.jobs if job.membership.job == main.membership.job]
        on_host = [client for job in self.jobs for client in job.clients if client.host is host]
        process = [c for job in launch for c in job.clients if set(c.ranks) & set(victim.ranks)]
        alone = kind in ("leave", "freeze rank")
        for job in launch if alone else self.jobs:
            self.harmed.setdefault(job.membership.job, network.now)
        for job in launch if alone else self.jobs:
            job.lost_hosts.add(host)
        for client in process if alone else on_host if kind != "isolate" else ():
            if kind == "leave":
                client.exit()
            elif kind == "freeze rank":
                client.frozen_s = min(client.frozen_s, network.now)
            client.gone |= kind in ("kill", "restart") and self.random.random() < 0.5
            client.job.running.discard(client)
            self.excused.add(client)
        if kind == "isolate":
            ports = (network.topology.tail == host.index) | (network.topology.head == host.index)
            for link in np.flatnonzero(ports).tolist():
                network.factor[link] = 0
        elif kind == "freeze host":
            host.pause(for_good=True)
        elif not alone:
            host.kill()
            if kind == "restart":
                network.at(network.now + self.random.expovariate(1), partial(self._restart, host))

    def _restart(self, host) -> None:
        if not host.node:
            host.start()

    def retire(self) -> None:
        network, host = self.network, self.random.choice(self.jobs[0].hosts)
        host.after(0, partial(host.node.retire, "is restarting"))
        network.run(network.now + 10, lambda: host.node.retired)
        require(host.node.retired, "an agent could not end its groups")
        host.kill()
        host.start()

    def finish(self, jobs: list[Job], within_s: float) -> None:
        def over() -> bool:
            return not any(job.running or job.awaited for job in jobs)

        self.network.run(self.network.now + within_s, over)
        require(over(), "a rank hangs")

    def check_times(self) -> None:
        for job in self.jobs:
            harmed_s = self.harmed.get(job.membership.job)
            for client in job.clients:
                if client.failure and client not in self.excused:
                    require(harmed_s is not None, f"nothing harmed a group: {client.failure}")
                    late_s = client.failed_s - max(harmed_s, client.joined_s)
                    require(late_s <= 30, f"a failure came after {late_s:.1f} s: {client.failure}")

    def reform(self, clients: list[Client], newcomers: list[Client]) -> Record | None:
        """What the real rules decide if these come, checked against what really happened."""
        job = self.jobs[0]
        arrivals = [_join(client, client in clients) for client in clients + newcomers]
        present = Record(job.membership, launch_id=LAUNCH_ID)
        record = decide(present, arrivals, quiet_s=4 * GRACE_S, waited_s=inf)
        if not isinstance(record, Record):
            return None
        last = record.membership.committed_step
        for number, step in job.steps.items():
            require(number <= last or not step.committed_s, "a reform dropped a returned step")
            require(number > last or step.decided, "a reform counted a step that a rank lacks")
        return record

    def heal(self) -> None:
        network = self.network
        network.factor[:], network.loss = [1.0] * len(network.factor), 0.0
        for host in network.hosts:
            self._restart(host)
            host.resume(for_good=True)


def _join(client: Client, member: bool) -> Join:
    membership, host = client.job.membership, client.host
    held = client.seen + (client.holds and client.seen < client.number)
    progress = Progress(client.seen, held, client.certain) if member else Progress()
    who = str(client.ranks), host.name, host.incarnation, client.ranks, client.job.size
    where = membership.job, membership.group
    return Join(*where, *who, member - 1, progress, admit=True, launch_id=LAUNCH_ID)


def run_story(seed: int, can_reform: bool = True) -> str:
    """How it ended. Raises Violation if a promise breaks."""
    random = Random(f"story {seed}")
    first, other = random.sample(history.versions(seed // history.SEEDS_A_WORKLOAD), 2)
    controller = Controller(first)
    controller.delay_s = random.choice([0.01, 0.01, 3, 12])
    network = Network(first.schedule.workload.topology, seed, controller)
    story = Story(random, network, state=history.calm_state(other))
    try:
        return _tell(story, can_reform)
    except AssertionError as violation:
        violation.add_note(f"story {seed}")
        raise
    finally:
        network.close()


def _tell(story: Story, can_reform: bool) -> str:
    random, network = story.random, story.network
    sizes = [random.choice([0, 1, 1, 60, 509]) for _ in range(2)]
    options = {
        "skew_s": random.choice([0, 0.01, 0.5]),
        "queued": random.choice([1, 3]),
        "arrival_timeout_s": ARRIVAL_TIMEOUT_S,
        "can_reform": can_reform,
    }
    make = partial(Job, network, shape=lambda step: sizes[step % 2], packs=True, **options)
    story.jobs.append(main := make(random.choice([4, 12])))
    if random.random() < 0.3:
        story.jobs.append(make(2, name="other launch"))
    ending = random.choice(["none", "retire", "one", "one", "two", "two"])
    if random.random() < 0.3 and ending != "retire":
        late = random.randrange(len(main.hosts))
        story.jobs.append(subgroup := make(1, group="world/0.all", without=late))
        main.lingers = True  # a process that will make a subgroup stays in its group
        network.at(random.uniform(0, LATE_S), partial(subgroup.join, late))

    start_s = network.controller.delay_s * random.choice([0, 1])
    for kind in random.sample(MILD[:2] if ending == "retire" else MILD, 2):
        mild = partial(history.inject, main, kind, random, story.state)
        network.at(start_s + random.uniform(0, 2), mild)
    network.at(fault_s := start_s + random.uniform(0, 2), lambda: None)
    network.run(fault_s)
    if ending == "retire":
        story.retire()
    elif ending != "none":
        story.strike(random.choice(FATAL))
    if ending == "two":
        second = partial(story.strike, random.choice(FATAL))
        network.at(fault_s + random.uniform(0, 24), lambda: story.state.get("over") or second())
    story.finish(story.jobs, 200)
    story.state["over"] = True

    failed = [client for client in main.clients if client.failure]
    if ending == "retire":
        orderly = all(client.certain and client.resumable for client in failed)
        require(orderly or not all(c.failure for c in main.clients), "a restart was not orderly")
    else:
        story.check_times()
    if not failed or len(failed) + len(story.excused & {*main.clients}) < len(main.clients):
        return "completed"
    if not can_reform and ending != "retire":  # only a resumption, which hears every rank, follows
        return "failed"
    _go_on(story, make)
    return "went on"


def _go_on(story: Story, make) -> None:
    """The next generation has the same ranks, while the last one's messages are still about."""
    random, main = story.random, story.jobs[0]
    alive = [client for client in main.clients if not client.gone]
    if not alive:  # that is a whole restart, which skips the old step numbers
        return
    for _ in range(QUORUMS_TRIED if main.can_reform else 0):
        story.reform(random.sample(alive, random.randint(1, len(alive))), [])
    story.heal()
    record = story.reform(alive, [client for client in main.clients if client.gone])
    if record:
        steps = record.membership.committed_step + 3
        following = make(steps, membership=record.membership)
        story.finish([following], 100)
        for client in following.clients:
            require(not client.failure, f"the next generation failed: {client.failure}")


if __name__ == "__main__":
    history.main(run_story)
