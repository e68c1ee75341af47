"""The elastic loop of docs/client.md, as printed, with subgroups and messages inside its steps.

All ranks' states must be equal at every step. `python -m tests.client.simulation.elastic N [FIRST]`
runs many random stories.
"""

from __future__ import annotations

import contextlib
from math import inf
from random import Random

import numpy as np

import timeweave
from tests.client.simulation import story
from tests.client.simulation.cluster import Cluster, Freezable, simulated
from tests.client.simulation.job import ARRIVAL_TIMEOUT_S, Job
from tests.docs.pages import printed
from tests.simulation.job import require
from timeweave.client.group import join_launch

HOSTS = 5
STEP_S = 0.3
SHAPES = "plain", "metrics", "kept start", "subgroup", "fresh", "ring"
FAULTS = "crash", "crash", "crash at a commit", "crash at a commit", "away", "reboot", "restart"


class Training(Job):
    """`shape(step)` says what else a step does."""

    def __init__(self, cluster: Cluster, shape, admit_every=4, loop="", hosts=HOSTS) -> None:
        self.loop: dict = {}
        exec(loop or printed("docs/client.md", "elastic.py"), self.loop)
        self.admit_every, self.states, self.on_apply = admit_every, {}, None
        self.may_load, self.on_connect = False, lambda: None
        self.launch_id = "first"
        super().__init__(cluster, hosts, shape)

    def new_rank(self, number: int) -> Model:
        return Model(self, number)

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
        self.make_steps(2 * self.admit_every)
        require(all(r.group.size == self.size for r in self.ranks), "a rank was left out")


class Model(Freezable):
    def __init__(self, job: Training, number: int) -> None:
        super().__init__(job.kernel)
        self.job, self.id, self.host = job, number, job.hosts[number]
        self.excused, self.doing = False, "training"
        self.state = np.zeros(2, np.int64)  # the step, and a digest of every sum so far
        self._kept_gather, self._replicas = None, {}
        self.spawn(self._main)

    @property
    def step(self) -> int:
        return int(self.state[0])

    def check_deadline(self) -> None:
        pass

    def _main(self) -> None:
        job, where = self.job, {"state_dir": self.job.cluster.state.path, "host": self.host}
        where |= {"launch_id": job.launch_id, "admit": True}
        self.group = join_launch(
            ARRIVAL_TIMEOUT_S, ranks=[self.id], size=job.size, job="job", launch="launch", **where
        )
        job.on_connect()
        self._kept_gather = self.group.start.all_gather
        job.loop["train"](self.group, self, inf, job.admit_every)

    def load_checkpoint(self) -> None:
        require(self.job.may_load, "the job was rolled back to its checkpoint")
        self.state[:] = 100, 7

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
            theirs = np.zeros_like(self.state)
            sending = group.isend(self.state, (group.rank + 1) % group.size)
            group.recv(theirs, (group.rank - 1) % group.size)
            sending.wait()
            require((theirs == self.state).all(), "a message has another state")
        return np.array([*self.state, 1, self.id + 1])

    def _in_subgroup(self, replicas: timeweave.Group | None) -> None:
        if not replicas:
            for old in self._replicas.values():
                old.close()
            replicas = self.group.subgroup(range(self.group.size))
            self._replicas = {self.group.generation: replicas}
        self._gather(replicas, replicas.all_gather)

    def _gather(self, group: timeweave.Group, all_gather) -> None:
        states = np.zeros((group.size, 2), np.int64)
        all_gather(states, self.state)
        require((states == self.state).all(), "ranks went on with different states")

    def apply(self, total: np.ndarray) -> None:
        *sums, count, ids = total.tolist()
        require(count > 0, "a failed call's output was applied")
        require(sums == (count * self.state).tolist(), "a sum was applied to another state")
        self.state[:] = self.step + 1, (31 * self.state[1] + ids) % 1_000_003
        job, self.excused = self.job, False
        job.log.append((round(self.kernel.now(), 3), self.id, self.group.generation, self.step))
        if job.on_apply:
            job.on_apply(self)
        digest = int(self.state[1])
        require(job.states.setdefault(self.step, digest) == digest, "the ranks' states differ")
        job.may_load = False


@contextlib.contextmanager
def training(shape="plain", seed=0, **options):
    """Yields the job after its first step."""
    with simulated(seed, HOSTS) as cluster:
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
            job.on_apply = None
            for rank in job.ranks:
                rank.excused = False
            job.make_steps(2)
        job.settle()
        return job.log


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
    elif kind == "reboot":
        job.kill(host, back_after_s=away_s)
    else:
        job.cluster.restart_agent(host, away_s)


if __name__ == "__main__":
    story.main(run_story)
