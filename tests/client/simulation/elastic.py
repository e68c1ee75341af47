"""A job under `timeweave.run`, with subgroups and messages inside its steps.

All ranks' states must be equal at every step, and each rank must apply each step once for as long
as it stays. `python -m tests.client.simulation.elastic N [FIRST]` runs many random stories.
"""

from __future__ import annotations

import contextlib
from random import Random
from unittest.mock import patch

import numpy as np

import timeweave
from tests.client.simulation import story
from tests.client.simulation.cluster import Cluster, Freezable, simulated
from tests.client.simulation.job import ARRIVAL_TIMEOUT_S, Job
from tests.simulation.job import require
from timeweave.client.elastic import recovery

HOSTS = 5
STEP_S = 0.3
SHAPES = "plain", "metrics", "kept start", "subgroup", "fresh", "ring"
FAULTS = "crash", "crash", "crash at a commit", "crash at a commit", "away", "reboot", "restart"
FAULTS += ("crash in a copy",)
CHECKPOINT = 100  # its step


class Training(Job):
    """`shape(step)` says what else a step does."""

    def __init__(self, cluster: Cluster, shape, shrinks=False, steps=None) -> None:
        self.states, self.on_apply, self.on_copy = {}, None, None
        self.shrinks, self.may_load, self.launch_id, self.steps = shrinks, False, "first", steps
        super().__init__(cluster, HOSTS, shape)

    def new_rank(self, number: int) -> Model:
        return (Shrinking if self.shrinks else Model)(self, number)

    def crash_agent(self, host: str, away_s: float) -> None:
        """Its ranks live on, so they get to hear what counts."""
        self.cluster.agents[host].die()
        self.cluster.world.after(away_s, self.cluster.start_agent, host)

    def at_next_commit(self, action, when=lambda rank: True) -> None:
        """As the first rank returns from a step, when others have yet to."""

        def on_apply(rank: Model) -> None:
            if rank.step not in self.states and when(rank):
                self.on_apply = None
                self.cluster.world.after(0, action, rank)

        self.on_apply = on_apply

    def relaunch(self) -> None:
        for rank in self.ranks:
            rank.die()
        self.states.clear()
        self.launch_id = "second"
        self.may_load, self.ranks = True, [self.new_rank(rank.id) for rank in self.ranks]

    def settle(self) -> None:
        """All are members, and go on together."""
        self.make_steps(8)
        require(all(r.group.size == self.size for r in self.ranks), "a rank was left out")

    def finish(self, strike=lambda: None) -> None:
        """`strike` falls about the last commit. Each rank returns, or is told of the end."""
        self.at_next_commit(lambda _: strike(), lambda rank: rank.step == self.steps)
        require(self.run(600, lambda: all(rank.end for rank in self.ranks)), "the job never ends")
        ends = [rank.end for rank in self.ranks]
        require(set(ends) <= {"returned", "too late"} and "returned" in ends, f"it ended: {ends}")
        for rank in self.ranks:
            final = rank.step == self.steps and rank.digest == self.states[self.steps]
            require(final or rank.end != "returned", "a rank returned with another state")


class Model(Freezable):
    def __init__(self, job: Training, number: int) -> None:
        super().__init__(job.kernel)
        self.job, self.id, self.host = job, number, job.hosts[number]
        self.excused, self.doing, self.end = False, "training", ""
        self.values = np.zeros(2, np.int64)  # the step, and a digest of every sum so far
        self.state = timeweave.State({"step": self.values[:1], "digest": self.values[1:]})
        self._kept_gather, self._replicas = None, {}
        self._applied = -2, 0  # its last apply's generation, and the step that followed
        self.where = {"state_dir": job.cluster.state.path, "host": self.host, "ranks": [number]}
        self.where |= {"size": job.size, "job": "job", "launch": "launch"}
        self.where |= {"launch_id": job.launch_id, "arrival_timeout_s": ARRIVAL_TIMEOUT_S}
        self.spawn(self._main)

    @property
    def step(self) -> int:
        return int(self.values[0])

    @property
    def digest(self) -> int:
        return int(self.values[1])

    def check_deadline(self) -> None:
        pass

    def _main(self) -> None:
        try:
            steps = self.job.steps
            timeweave.run(
                self.state, self.compute, self.apply, steps, restore=self.restore, **self.where
            )
            self.end = "returned"
        except timeweave.JobEnded:
            self.end = "too late"
        except timeweave.TimeweaveError as error:
            require(False, f"id {self.id} raised {error!r}")

    def restore(self, _) -> int | None:
        if not (self.job.may_load or self.job.states):
            return None
        require(self.job.may_load, "the job was rolled back to its checkpoint")
        self.values[:] = CHECKPOINT, 7
        return CHECKPOINT

    def compute(self, group: timeweave.Group, state: timeweave.State) -> np.ndarray:
        require(state.step == self.step, "the state has another step's number")
        require(self.step >= CHECKPOINT or not self.job.may_load, "the checkpoint was not loaded")
        generation, step = self._applied
        has_stayed = group.generation <= generation + 1
        require(step == self.step or not has_stayed, "a step that counts was not applied")
        self.group, self._kept_gather = group, self._kept_gather or group.start.all_gather
        total = self.gradient()
        group.all_reduce(total, total)
        return total

    def gradient(self) -> np.ndarray:
        group, shape = self.group, self.job.plan(self.step)
        self.kernel.block(STEP_S)
        if shape == "metrics":
            group.start.all_gather(np.zeros(group.size), np.ones(1))
        elif shape == "kept start":
            self._gather(group, lambda *arrays: self._kept_gather(*arrays).wait())
        elif shape == "subgroup":
            self._in_subgroup(self._replicas.get(group.generation))
        elif shape == "fresh":
            with group.subgroup(range(group.rank % 2, group.size, 2)) as half:
                self._gather(half, half.all_gather)
        elif shape == "ring":
            theirs = np.zeros_like(self.values)
            sending = group.isend(self.values, (group.rank + 1) % group.size)
            group.recv(theirs, (group.rank - 1) % group.size)
            sending.wait()
            require((theirs == self.values).all(), "a message has another state")
        return np.array([*self.values, 1, self.id + 1])

    def _in_subgroup(self, replicas: timeweave.Group | None) -> None:
        if not replicas:
            replicas = self.group.subgroup(range(self.group.size))
            self._replicas = {self.group.generation: replicas}
        self._gather(replicas, replicas.all_gather)

    def _gather(self, group: timeweave.Group, all_gather) -> None:
        states = np.zeros((group.size, 2), np.int64)
        all_gather(states, self.values)
        require((states == self.values).all(), "ranks went on with different states")

    def apply(self, _, total: np.ndarray) -> None:
        *sums, count, ids = total.tolist()
        require(count > 0, "a failed call's output was applied")
        require(sums == (count * self.values).tolist(), "a sum was applied to another state")
        self.values[:] = self.step + 1, (31 * self.values[1] + ids) % 1_000_003
        job, self.excused = self.job, False
        job.log.append((round(self.kernel.now(), 3), self.id, self.group.generation, self.step))
        if job.on_apply:
            job.on_apply(self)
        digest, self._applied = self.digest, (self.group.generation, self.step)
        require(job.states.setdefault(self.step, digest) == digest, "the ranks' states differ")
        job.may_load = False


class Shrinking(Model):
    """A loop that only shrinks. Even ids sum in place, and odd ones ask `counted`."""

    def _main(self) -> None:
        self.group = group = timeweave.connect(**self.where)
        self._kept_gather = group.start.all_gather
        while True:
            total, is_in_place = None, self.id % 2 == 0
            try:
                gradient = self.gradient()
                total = gradient if is_in_place else np.zeros_like(gradient)
                group.all_reduce(total, gradient)
            except timeweave.CollectiveError as error:
                outcome = group.reform()
                counts = error.result is not None if is_in_place else outcome.counted
                if not counts or total is None:
                    continue
                if is_in_place:
                    total[:] = error.result
            self.apply(None, total)


@contextlib.contextmanager
def training(shape="plain", seed=0, **options):
    """Yields the job after its first step."""

    def copy(group, *arguments, real=recovery._copy):
        if job.on_copy:
            job.cluster.world.after(0.03 * job.kernel.random.random() ** 3, job.on_copy)
            job.on_copy = None
        real(group, *arguments)

    with simulated(seed, HOSTS) as cluster, patch.object(recovery, "_copy", copy):
        job = Training(cluster, shape if callable(shape) else lambda _: shape, **options)
        try:
            job.make_steps(1)
            yield job
        except Exception as error:
            error.add_note("\n".join([f"seed {seed}", *map(str, job.log[-30:])]))
            raise


def run_story(seed: int) -> list[tuple]:
    random = Random(f"elastic {seed}")
    with training(lambda step: Random(f"{seed} {step}").choice(SHAPES), seed) as job:
        if seed % 4 == 0:
            job.relaunch()
            job.make_steps(101)
        for _ in range(random.randint(2, 4)):
            job.run(random.choice([0.05, 1, 4]) * random.random())
            for _ in range(random.choice([1, 1, 2])):
                _strike(job, random.choice(FAULTS), random)
                job.run(random.choice([0.05, 1, 4]) * random.random())
            job.run(8)
            job.on_apply = job.on_copy = None
            for rank in job.ranks:
                rank.excused = False
            job.make_steps(2)
        job.settle()
        return job.log


def end_story(seed: int) -> list[tuple]:
    """A fault falls between the last commit and the ranks' returns."""
    random = Random(f"end {seed}")
    with training(random.choice(SHAPES), seed, steps=3) as job:

        def strike() -> None:
            kind = random.choice(["crash", "crash", "reboot", "away", "restart"])
            job.cluster.world.after(0.1 * random.random() ** 2, _strike, job, kind, random)

        job.finish(strike)
        return job.log


def both_stories(seed: int) -> None:
    run_story(seed)
    end_story(seed)


def _strike(job: Training, kind: str, random: Random) -> None:
    host, away_s = random.choice(job.hosts), random.choice([0, 0.5, 5])

    def is_up() -> bool:
        agent = job.cluster.agents[host]
        return not (agent.stopped or agent.door.stopping or hasattr(agent, "stopping"))

    job.log.append((round(job.kernel.now(), 3), kind, host))
    if kind == "crash at a commit":
        job.at_next_commit(lambda _: is_up() and job.crash_agent(host, away_s))
    elif not is_up():
        return
    elif kind == "crash":
        job.crash_agent(host, away_s)
    elif kind == "away":
        job.freeze([job.cluster.agents[host], *job.on(host)], for_s=30)
    elif kind == "crash in a copy":
        job.kill(host, back_after_s=away_s)
        job.on_copy = lambda: _strike(job, "crash", random)
    elif kind == "reboot":
        job.kill(host, back_after_s=away_s)
    else:
        job.cluster.restart_agent(host, away_s)


if __name__ == "__main__":
    story.main(both_stories)
