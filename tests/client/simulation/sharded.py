"""A sharded job with spares, on two racks.

Each try at a step has a result of its own, so parts from two tries would show. The job may go back
one step, and to its checkpoint only where a story allows that.
`python -m tests.client.simulation.sharded N [FIRST]` runs many random stories.
"""

from __future__ import annotations

import contextlib
from math import inf
from random import Random
from unittest.mock import patch

import numpy as np

import timeweave
from tests.client.simulation import cluster as clusters
from tests.client.simulation import story
from tests.client.simulation.cluster import Cluster, Freezable, simulated
from tests.client.simulation.job import ARRIVAL_TIMEOUT_S, Job
from tests.simulation.job import require
from timeweave.client.elastic import shards
from timeweave.model.topology import Host, Link, Switch, Topology

STEP_S = 0.3
CHECKPOINT_EVERY = 4
FAULTS = "kill", "kill", "freeze", "cut", "exit", "crash", "restart", "drain"
MOMENTS = "now", "apply", "apply", "copy"


def two_racks(*ranks: int) -> Topology:
    """The even hosts are in one, and the odd ones in the other."""
    hosts = tuple(Host(f"h{index}", count) for index, count in enumerate(ranks))
    links = [Link(host.name, f"s{index % 2}", 100, 1) for index, host in enumerate(hosts)]
    return Topology(hosts, (*links, Link("s0", "s1", 100, 1)), (Switch("s0"), Switch("s1")))


class Sharded(Job):
    """`ranks` has the processes, by the number that each was launched with."""

    def __init__(self, cluster: Cluster, spares: int, per_host: int, parts, **options) -> None:
        self.per_host, self.parts = per_host, parts
        self.options = {"spares": spares * per_host, "restore": True} | options
        self.places = (len(cluster.agents) - spares) * per_host
        self.may_load, self.loads, self.checkpoint = False, 0, None
        self.latest = self.repeats = self.applied = 0  # steps, as rank 0 counts them
        self.triggers: dict = {}
        super().__init__(cluster, len(cluster.agents) * per_host, None)

    def new_rank(self, number: int) -> Holder:
        return Holder(self, number)

    def at_next(self, moment: str, action) -> None:
        """As the first process applies a step, starts its copies, or fetches shards."""
        self.triggers[moment] = action
        if moment == "now":
            self.reach(moment)

    def reach(self, moment: str) -> None:
        if action := self.triggers.pop(moment, None):
            self.cluster.world.after(0, action)

    def make_steps(self, steps: int, within_s: float = 300.0) -> None:
        due = self.applied + steps
        done = self.run(within_s, lambda: self.applied >= due)
        require(done, f"the job hangs: {[(r.host, r.state.step, r.end) for r in self.ranks]}")

    def ends(self) -> list:
        living = [rank for rank in self.ranks if not rank.stopped]
        require(self.run(900, lambda: all(rank.end for rank in living)), "the job never ends")
        return [rank.end for rank in living]


class Holder(Freezable):
    """Each part holds the step, a digest of all tries that led to it, and its shard's number."""

    def __init__(self, job: Sharded, number: int) -> None:
        super().__init__(job.kernel)
        self.job, self.id, self.host = job, number, job.hosts[number // job.per_host]
        self.excused, self.end = False, None
        ways = {"own": int, "paired": lambda rank: rank // job.per_host // 2}
        ways["near"] = lambda rank: rank // job.per_host % 2  # its replicas share a rack
        self._ways = {name: ways[name] for name in job.parts}
        sharded = {name: np.zeros(3, np.int64) for name in job.parts}
        self.state = timeweave.State({"common": np.zeros(3, np.int64)}, sharded, self._ways or None)
        self._write(number, 0, 0)
        self.spawn(self._main)

    def check_deadline(self) -> None:
        pass

    def _values(self, rank: int, step: int, history: int) -> dict:
        return {
            name: [step, history, self._ways.get(name, (0).__mul__)(rank)] for name in self.state
        }

    def _write(self, *what: int) -> None:
        for name, values in self._values(*what).items():
            self.state[name] = values

    def _main(self) -> None:
        job = self.job
        given = {"state_dir": job.cluster.state.path, "host": self.host, "ranks": [self.id]}
        given |= {"size": job.size, "job": "job", "launch": "launch", "launch_id": "id"}
        given |= job.options | {"restore": job.options["restore"] and self.restore}
        try:
            timeweave.run(
                self.state, self.compute, self.apply, arrival_timeout_s=ARRIVAL_TIMEOUT_S, **given
            )
            self.end = self.state["common"].tolist()
        except timeweave.TimeweaveError as error:
            self.end = error

    def restore(self, state: timeweave.State) -> int | None:
        job = self.job
        if not job.checkpoint:
            return None
        require(job.may_load, "the job was rolled back to its checkpoint")
        job.loads, job.latest = job.loads + 1, job.checkpoint[0]
        self._write(state.rank, *job.checkpoint)
        return job.latest

    def compute(self, group: timeweave.Group, state: timeweave.State) -> int:
        job, history = self.job, int(state["common"][1])
        require(group.members == tuple(range(job.places)), "the group has changed its shape")
        found = {name: array.tolist() for name, array in state.items()}
        require(found == self._values(group.rank, state.step, history), f"mixed parts: {found}")
        histories = np.zeros((group.size, 3), np.int64)
        self.kernel.block(STEP_S)
        group.all_gather(histories, state["common"])
        require((histories == state["common"]).all(), "ranks went on with different states")
        require(state.step >= job.latest - 1, "the job went back by more than a step")
        if state.step % CHECKPOINT_EVERY == 0:
            job.checkpoint = state.step, history
        job.present, self.group = group.hosts, group
        return (31 * history + group.generation + 1) % 1_000_003

    def apply(self, state: timeweave.State, history: int) -> None:
        job = self.job
        self._write(state.rank, state.step + 1, history)
        job.log.append((round(self.kernel.now(), 3), self.host, state.rank, state.step))
        job.reach("apply")
        if state.rank == 0:
            job.applied, job.repeats = job.applied + 1, job.repeats + (state.step < job.latest)
            job.latest = state.step + 1


@contextlib.contextmanager
def sharded(seed=0, hosts=4, spares=1, per_host=1, parts=("own", "paired", "near"), **options):
    """Yields the job after its first steps."""

    def noting(moment, real):
        return lambda *arguments: job.reach(moment) or real(*arguments)

    with (
        patch.object(clusters, "star", two_racks),
        patch.object(shards.Shards, "share", noting("fetch", shards.Shards.share)),
        patch.object(shards.Shards, "start_copies", noting("copy", shards.Shards.start_copies)),
        simulated(seed, hosts + spares) as cluster,
    ):
        job = Sharded(cluster, spares, per_host, parts, **options)
        try:
            job.make_steps(2)
            yield job
        except Exception as error:
            error.add_note("\n".join([f"seed {seed}", *map(str, job.log[-30:])]))
            raise


def strike(job: Sharded, kind: str, host: str, for_s: float = 1e6) -> None:
    agent, later = job.cluster.agents[host], job.cluster.world.after
    if agent.stopped or agent.door.stopping or hasattr(agent, "stopping") or not job.on(host):
        return
    job.log.append((round(job.kernel.now(), 3), kind, host))
    if kind == "kill":
        job.kill(host, for_s)
    elif kind == "freeze":
        job.freeze([agent, *job.on(host)], for_s)
    elif kind == "cut":
        job.cut(host)
        later(for_s, job.kill, host, 0)
    elif kind == "unplug":
        job.cut(host)
        later(for_s, setattr, agent, "cut_s", inf)
    elif kind == "exit":
        job.end(rank := job.on(host)[0])
        later(for_s, lambda: job.ranks.__setitem__(rank.id, job.new_rank(rank.id)))
    elif kind == "crash":
        agent.die()
        later(for_s, job.cluster.start_agent, host)
    elif kind == "restart":
        job.cluster.restart_agent(host, min(for_s, 5))
    elif host not in job.cluster.drained:
        job.cluster.drained.add(host)
        later(for_s, job.cluster.drained.remove, host)


def run_story(seed: int) -> None:
    """Every host comes back. One fault at a time never needs the checkpoint."""
    random = Random(f"sharded {seed}")
    shape = {"spares": random.choice([0, 1, 1, 2]), "per_host": random.choice([1, 1, 2])}
    parts = random.choice([("own",), ("paired",), ("own", "paired", "near")])

    def fault():
        kind, host = random.choice(FAULTS), random.choice(job.hosts)
        for_s = 45 if kind == "cut" else random.choice([0.5, 5, 45])
        return lambda: strike(job, kind, host, for_s)

    with sharded(seed, random.choice([4, 5]), parts=parts, **shape) as job:
        for _ in range(3):
            job.run(random.random())
            job.at_next(random.choice(MOMENTS), fault())
            if may_load := random.random() < 0.4:
                job.at_next(random.choice(["fetch", "fetch", "now"]), fault())
            job.may_load = may_load
            job.make_steps(6)
            job.triggers.clear()
            job.make_steps(4)
        require(not any(rank.end for rank in job.ranks), "a process has given up")


if __name__ == "__main__":
    story.main(run_story)
