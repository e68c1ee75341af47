"""A training loop on a simulated cluster, and the promises that it checks as it goes.

It reforms by itself, so that it can outlive Ctrl-C and read `counted`, and it admits ranks as `run`
does. elastic.py has the stories of `run` itself.
"""

from __future__ import annotations

import contextlib
from itertools import count
from math import inf
from random import Random

import numpy as np

import timeweave
from tests.client.entering import join_launch
from tests.client.simulation.cluster import Cluster, Freezable
from tests.simulation.job import require
from timeweave import CollectiveError

ARRIVAL_TIMEOUT_S = 600.0
PROMISE_S = 30.0
NOTICE_S = 23.0  # for a call that begins long after the fault
FAILURES = CollectiveError, KeyboardInterrupt


class Job:
    """Ids are dealt to hosts in turn. `plan(step)` says what precedes each step's all-reduce."""

    def __init__(self, cluster: Cluster, size: int, plan) -> None:
        self.cluster, self.kernel, self.size, self.plan = cluster, cluster.kernel, size, plan
        self.hosts = list(cluster.agents)
        self.may_fail = False
        self.lost_s: dict[int, float] = {}  # by id: since when its process or host has been lost
        self.departed_s: dict[tuple[int, int], float] = {}  # by generation and id
        self.verdicts: dict[tuple, bool] = {}
        self.log: list[tuple] = []
        self.ranks = [self.new_rank(number) for number in range(size)]

    def new_rank(self, number: int):
        return Rank(self, number)

    def on(self, host: str) -> list[Rank]:
        return [rank for rank in self.ranks if rank.host == host and not rank.dead]

    def lose(self, ranks: list[Rank]) -> None:
        self.may_fail = True
        for rank in ranks:
            rank.excused = True
            self.lost_s.setdefault(rank.id, self.kernel.now())

    def end(self, rank: Rank) -> None:
        self.lose([rank])
        rank.die()

    def kill(self, host: str, back_after_s: float = inf) -> None:
        self.lose(ranks := self.on(host))
        for process in (self.cluster.agents[host], *ranks):
            process.die()
        if back_after_s < inf:
            self.cluster.world.after(back_after_s, self._restart, host, ranks)

    def _restart(self, host: str, ranks: list[Rank]) -> None:
        self.cluster.start_agent(host)
        for rank in ranks:
            self.ranks[rank.id] = self.new_rank(rank.id)

    def freeze(self, processes: list[Freezable], for_s: float = inf) -> None:
        if for_s == inf:
            self.lose([each for each in processes if isinstance(each, Rank)])
        for process in processes:
            process.freeze()
            if for_s < inf:
                self.cluster.world.after(for_s, process.thaw)

    def cut(self, host: str) -> None:
        """Its data links only."""
        self.lose(self.on(host))
        self.cluster.agents[host].cut_s = self.kernel.now()

    def keep_busy(self, rank: Rank, for_s: float) -> None:
        rank.stop()
        rank.busy_until_s = self.kernel.now() + for_s
        self.cluster.world.after(for_s, rank.go_on)

    @property
    def healthy(self) -> list[Rank]:
        return [rank for rank in self.ranks if not rank.excused]

    def run(self, for_s: float, until=lambda: False) -> bool:
        def checked() -> bool:
            for rank in self.healthy:
                rank.check_deadline()
            return until()

        return self.kernel.run(for_s, checked)

    def make_steps(self, steps: int, within_s: float = 300.0) -> None:
        due = max(rank.step for rank in self.ranks) + steps
        done = self.run(within_s, lambda: all(rank.step >= due for rank in self.healthy))
        require(done, f"the job hangs: {[(r.id, r.step, r.doing) for r in self.healthy]}")


class Rank(Freezable):
    def __init__(self, job: Job, number: int) -> None:
        super().__init__(job.kernel)
        self.job, self.id, self.host = job, number, job.hosts[number % len(job.hosts)]
        self.excused, self.busy_until_s, self.wakes_s = False, 0.0, 0.0
        self.lag_s = 0.0  # before each reform
        self.interrupt: tuple[str, int] | None = None  # in the next such call, at which point
        self.doing, self._waiting = "", None
        self._state = np.zeros((2, 1), np.int64)  # the step, and a digest of every sum so far
        self._raised: tuple | None = None
        self.has_state = False
        self.spawn(self._main)

    @property
    def step(self) -> int:
        return int(self._state[0, 0])

    def check_deadline(self) -> None:
        if self._waiting and not self.stopped:
            began_s, needed = self._waiting
            job, generation = self.job, self.group.generation
            lost_s = min(
                min(job.lost_s.get(each, inf), job.departed_s.get((generation, each), inf))
                for each in needed
            )
            due_s = max(lost_s + PROMISE_S, max(began_s, self.busy_until_s) + NOTICE_S)
            require(self.kernel.now() < due_s, f"no error in 30 s: id {self.id} in {self.doing}")

    def _main(self) -> None:
        where = {"state_dir": self.job.cluster.state.path, "host": self.host, "launch": "launch"}
        where |= {"launch_id": "id", "admit": True}
        self.doing = "connect"
        for _ in count():
            with contextlib.suppress(CollectiveError):
                self.group = join_launch(
                    ARRIVAL_TIMEOUT_S, ranks=[self.id], size=self.job.size, job="job", **where
                )
                break
        total, self.has_state = np.zeros(3, np.int64), self.group._is_first
        while True:
            try:
                self._enter()
                self._train(total)
            except FAILURES as error:
                self.job.log.append((round(self.kernel.now(), 3), self.id, self.doing, repr(error)))
                require(self.job.may_fail, f"a call failed though nothing was lost: {error}")
                self.job.departed_s.setdefault((self.group.generation, self.id), self.kernel.now())
                if self.doing not in ("all_reduce", "send", "recv", "broadcast"):
                    self.group.abort("a subgroup has failed")
            self._reform(total)

    def _enter(self) -> None:
        group = self.group
        if not self.has_state and not self.excused:
            self.job.lost_s.pop(self.id, None)
        self._half = group.subgroup(r for r in range(group.size) if r % 2 == group.rank % 2)
        holds, own = np.zeros(group.size, bool), np.array([self.has_state])
        self._call("all_gather", group.members, None, group.all_gather, holds, own)
        require(holds.any(), "no rank is known to have the state")
        for part in () if holds.all() else self._state:
            self._call("broadcast", group.members, None, group.broadcast, part, holds.argmax())
        self.has_state = True

    def _train(self, total: np.ndarray) -> None:
        """Returns when it is time to admit ranks."""
        group = self.group
        for done in count():
            kind, late, late_s = self.job.plan(self.step)
            if kind == "admit" and done:
                return
            self.doing = "computing"
            self.wakes_s = self.kernel.now() + 0.5 + late_s * (self.id == late)
            self.kernel.block(self.wakes_s - self.kernel.now())
            if kind == "half":
                self._gather(self._half)
            elif kind == "queued":
                self._queue_calls()
            elif kind == "fresh":
                if fresh := group.subgroup(range(1 - self.step % 2, group.size)):
                    with fresh:
                        self._gather(fresh)
            elif kind == "message":
                self._message(*Random(self.step).sample(range(group.size), 2))
            data = np.array([*self._state[:, 0], self.id + 1])
            key = group.generation, self.step
            self._call("all_reduce", group.members, key, group.all_reduce, total, data)
            self._apply(total, group.members)

    def _gather(self, subgroup: timeweave.Group) -> None:
        ids = np.zeros(subgroup.size, np.int64)
        self._call(
            "all_gather", subgroup.members, None, subgroup.all_gather, ids, np.array([self.id])
        )
        require(tuple(ids) == subgroup.members, "ranks were renumbered")

    def _queue_calls(self) -> None:
        group = self.group
        outs = np.zeros((3, group.size), np.int64)
        self.doing = "queued"
        calls = [group.start.all_gather(out, np.array([i + self.id])) for i, out in enumerate(outs)]
        self._call("queued", group.members, None, calls[-1].wait)
        require((outs == np.add.outer(range(3), group.members)).all(), "queued calls were mixed up")

    def _message(self, source: int, target: int) -> None:
        group, self._inbox = self.group, np.zeros(1, np.int64)
        key, ends = (group.generation, self.step, "message"), (source, target)
        ids = [group.members[end] for end in ends]
        if group.rank == source:
            self._call("send", ids, key, group.send, np.array([self.step]), target)
        elif group.rank == target:
            self._call("recv", ids, key, group.recv, self._inbox, source)
            require(self._inbox[0] == self.step, "a message is wrong")

    def _call(self, name: str, needed, key, call, *arguments) -> None:
        self.doing, self._waiting, self._raised = name, (self.kernel.now(), needed), key
        fuse = self._fuse(name)
        try:
            with fuse:
                call(*arguments)
        finally:
            self._waiting = None
        self._judge(True)

    def _fuse(self, name: str):
        if not self.interrupt or self.interrupt[0] != name:
            return contextlib.nullcontext()
        (_, point), self.interrupt, self.job.may_fail = self.interrupt, None, True
        return self.kernel.interrupting(1 + point)  # at the first point, the call has not begun

    def _judge(self, counts: bool) -> None:
        if key := self._raised:
            require(self.job.verdicts.setdefault(key, counts) == counts, f"two verdicts on {key}")
        self._raised = None

    def _apply(self, total: np.ndarray, members: tuple[int, ...]) -> None:
        expected = [*(len(members) * self._state[:, 0]), sum(members) + len(members)]
        require(total.tolist() == expected, "ranks went on with different states")
        self._state[:, 0] = self.step + 1, (31 * self._state[1, 0] + total[2]) % 1_000_003

    def _reform(self, total: np.ndarray) -> None:
        group, members, failed, self.doing = self.group, self.group.members, self.doing, "reform"
        generation, outcome = group.generation, None
        self._half.close()
        if self.lag_s:
            self.kernel.block(self.lag_s)
        while not outcome:
            try:
                with self._fuse("reform"):
                    outcome = group._reform(admit=True)
            except FAILURES as error:
                self.job.log.append((round(self.kernel.now(), 3), self.id, "reform", repr(error)))
        self.job.log.append((round(self.kernel.now(), 3), self.id, outcome))
        if outcome.generation > generation + 1:
            require(self.excused, f"id {self.id} was left out, though nothing ailed it")
            self._raised, self.has_state = None, False
        elif self._raised:
            self._judge(outcome.counted)
            if outcome.counted and failed == "all_reduce":
                self._apply(total, members)
            if outcome.counted and failed == "recv":
                require(self._inbox[0] == self.step, "a message counts that did not arrive")
        left_out = set(members) - set(outcome.members) - self.job.lost_s.keys()
        require(not left_out, f"ids {left_out} were left out, though nothing ailed them")
