"""Anneal against the model, ask the planner for the true bound, and teach the model the gap."""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np

from timeweave.errors import InputError
from timeweave.machine import cores
from timeweave.model.documents import require
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload
from timeweave.plan.api import bound_s, certificate
from timeweave.plan.build import relay_room
from timeweave.plan.options import Options
from timeweave.plan.place.anneal import Problem, anneal
from timeweave.plan.place.bottlenecks import Bottlenecks, label_islands
from timeweave.plan.place.starts import starts
from timeweave.verify.bound import lower_bound

MAX_FREE_HOSTS = 4096
MAX_REGROUPED_RANKS = 4096
MAX_ROUNDS = 12
MODEL_GAP = 0.001  # bounds this close count as equal
CHAIN_WORK = 250_000_000  # about a nanosecond each; eight times more gains under 1%
CHAINS = ((1, 3e-3), (2, 3e-2), (4, 3e-2), (3, 1e-4))  # (log2 of the norm, first temperature)
HOT_CHAINS = (1, 2)
POLISH = (6, 1e-3)


@dataclass(frozen=True, eq=False)
class Placement:
    workload: Workload  # the job on these hosts, in this order
    bound_s: float
    roles: np.ndarray  # for each rank, the rank of the original job whose traffic it takes


def usable_hosts(job: Workload, free: Sequence[int]) -> list[list[int]]:
    """The free hosts with ranks, by connected part of the cluster. Most such ranks come first."""
    hosts, island = job.topology.hosts, label_islands(job, job.rate > 0, "strong")
    parts: dict[int, list[int]] = {}
    for host in free:
        if hosts[host].ranks:
            parts.setdefault(island[host], []).append(host)
    require(parts, "no free host has ranks")
    return sorted(parts.values(), key=lambda part: -sum(hosts[host].ranks for host in part))


def _searched_hosts(job: Workload, free: Sequence[int]) -> list[list[int]]:
    parts = usable_hosts(job, free)
    require(max(map(len, parts)) <= MAX_FREE_HOSTS, f"at most {MAX_FREE_HOSTS:,} hosts may be free")
    return parts


def place(
    job: Workload, free: Sequence[int], regroup: bool = False, time_limit_s: float = 6.0
) -> tuple[Placement, Placement]:
    """The job as it stands, or else on the first free hosts; and the best placement found.

    Each host is exchanged only for one with as many ranks. With `regroup`, single ranks of a
    matrix move too. The answer is deterministic unless the time limit cuts the search short.
    """
    deadline = time.monotonic() + time_limit_s
    parts = _searched_hosts(job, free)
    require(not regroup or job.matrix is not None, "only a job with a matrix can be regrouped")
    require(
        not regroup or sum(job.ranks) <= MAX_REGROUPED_RANKS,
        f"at most {MAX_REGROUPED_RANKS:,} ranks can be regrouped",
    )
    own, needed = set(job.hosts), Counter(job.ranks)
    parts.sort(key=lambda part: not own.issubset(part))
    found = []
    if own.issubset(free) and not own.issubset(parts[0]):
        with suppress(InputError):  # unless no byte crosses between its parts
            stands = Placement(job, bound_s(check_workload(job)), np.arange(sum(job.ranks)))
            found.append((stands, stands))
    roomy = [it for it in parts if needed <= Counter(job.topology.hosts[n].ranks for n in it)]
    for part in roomy if roomy or found else parts[:1]:  # whose error says what is lacking
        found.append(_place_within(job, np.array(part), regroup, deadline))
        if time.monotonic() > deadline or not found[-1][1].bound_s:
            break
    return found[0][0], min((after for _, after in found), key=lambda it: it.bound_s)


def _place_within(
    job: Workload, hosts: np.ndarray, regroup: bool, deadline: float
) -> tuple[Placement, Placement]:
    ranks, matrix = sum(job.ranks), job.matrix
    if job.varying and job.matrix is not None:  # the hot receivers will move, so expect none
        job = replace(job, matrix=np.repeat(-(-job.matrix.sum(axis=1) // ranks)[:, None], ranks, 1))
    search = _Search(check_workload(on_free_hosts(job, hosts.tolist())), hosts, deadline)
    before = search.best
    has_choices = job.matrix is not None or len(job.hosts) < len(hosts)
    if has_choices and before.bound_s > 0:
        if regroup:
            search.move_ranks()
        search.move_hosts()
    if job.experts or job.matrix is not matrix:
        return _truly_bounded(before, search.best, matrix)
    return before, search.best


def _truly_bounded(
    before: Placement, after: Placement, matrix: np.ndarray | None
) -> tuple[Placement, Placement]:
    """The search went by bytes that need not be sent: evened out, or a copy for each host."""

    def true_s(found: Placement) -> float:
        own = None if matrix is None else matrix[np.ix_(found.roles, found.roles)]
        return bound_s(replace(found.workload, matrix=own, varying=False))

    first = replace(before, bound_s=true_s(before))
    if after is before:
        return first, first
    if (after_s := true_s(after)) > first.bound_s:
        return first, first
    return first, replace(after, bound_s=after_s)


def on_free_hosts(job: Workload, free: list[int]) -> Workload:
    if set(job.hosts) <= set(free):
        return job
    spare = {
        ranks: [host for host in reversed(free) if job.topology.hosts[host].ranks == ranks]
        for ranks in set(job.ranks)
    }
    for ranks, needed in Counter(job.ranks).items():
        found = f"{len(spare[ranks])} are free and connected"
        require(
            needed <= len(spare[ranks]),
            f"the job needs {needed} hosts of {ranks} ranks, but {found}",
        )
    return replace(job, hosts=tuple(spare[ranks].pop() for ranks in job.ranks))


class _Search:
    def __init__(self, job: Workload, free: np.ndarray, deadline: float) -> None:
        self.free, self.deadline = free, deadline
        self.position = {host: position for position, host in enumerate(free.tolist())}
        self.kinds = np.array([job.topology.hosts[host].ranks for host in free])
        self.pool = Bottlenecks(job, free)
        self.best = self._judge(job, np.arange(sum(job.ranks)))[0]

    def move_hosts(self) -> None:
        job, roles = self.best.workload, self.best.roles
        members = list(job.hosts)
        traffic, shard = np.zeros((len(members),) * 2), np.zeros(len(members))
        if job.collective == "all-to-all":
            traffic += job.traffic
        else:
            shard += job.traffic
        seat_host = np.arange(len(self.free))
        for attempt in range(MAX_ROUNDS):
            began = time.monotonic()
            problem = Problem(
                self.pool,
                np.pad(traffic, (0, 1)),
                np.append(shard, 0),
                seat_host,
                self.kinds,
                self.pool.tolls,
            )
            seats = _solve(problem, self._seats(), attempt)
            modelled_s = problem.modelled_bound_s(seats)
            hosts = tuple(self.free[seats].tolist())
            if modelled_s * (1 + MODEL_GAP) >= self.best.bound_s:
                return
            if not (judged := self._consider(replace(job, hosts=hosts), roles)):
                return
            found, proof = judged
            out_of_time = 2 * time.monotonic() - began > self.deadline
            if out_of_time or found.bound_s <= modelled_s * (1 + MODEL_GAP):
                return
            self.pool.learn(proof)

    def move_ranks(self) -> None:
        """Seat single ranks on the hosts that the job has; `move_hosts` may then find better."""
        job = self.best.workload
        assert job.matrix is not None
        traffic = np.pad(job.matrix.astype(float), (0, 1))
        np.fill_diagonal(traffic, 0)
        seat_host = np.repeat(self._seats(), job.ranks)
        no_kinds, no_tolls = np.zeros(len(seat_host), np.int64), self.pool.tolls[:0]
        problem = Problem(self.pool, traffic, np.zeros(len(traffic)), seat_host, no_kinds, no_tolls)
        roles = np.argsort(_solve(problem, np.arange(len(seat_host)), 0))
        self._consider(replace(job, matrix=job.matrix[np.ix_(roles, roles)]), roles)

    def _seats(self) -> np.ndarray:
        return np.array([self.position[host] for host in self.best.workload.hosts])

    def _consider(self, job: Workload, roles: np.ndarray) -> tuple[Placement, np.ndarray] | None:
        """Judge a placement and keep it if it is the best. None if no schedule could serve it."""
        try:
            placement, proof = self._judge(job, roles)
        except InputError:  # the model's cuts do not know which hosts must not relay
            return None
        if placement.bound_s < self.best.bound_s:
            self.best = placement
        return placement, proof

    def _judge(self, job: Workload, roles: np.ndarray) -> tuple[Placement, np.ndarray]:
        """The planner's bound. It has no deadline, since a hurried bound would flatter."""
        if job.moves_nothing:
            return Placement(job, 0.0, roles), np.zeros(0)
        barred = np.flatnonzero(~job.may_relay | (relay_room(job) == 0)).tolist()
        real = check_workload(replace(job, varying=False, no_relay=tuple(barred)))
        proof = certificate(real, Options())
        return Placement(job, lower_bound(real, proof), roles), proof


def _solve(problem: Problem, current: np.ndarray, attempt: int) -> np.ndarray:
    items = len(current)
    move_work = 100 + items * (0.5 + 3 * len(problem.tolls))
    moves = int(min(CHAIN_WORK / move_work, 20_000 + 100 * items * len(problem.seat_host)))
    ruled = [current, *starts(problem, problem.seat_kind[current])]
    first = min(ruled, key=problem.modelled_bound_s)

    def run(chain: int) -> np.ndarray:
        seed = attempt * len(CHAINS) + chain
        power, heat = CHAINS[chain]
        if chain in HOT_CHAINS:  # among few items, one swap changes the bound a great deal
            heat = max(heat, 2 / items)
        rough = anneal(problem, first, power, heat, moves, seed)
        return anneal(problem, rough, *POLISH, moves // 4, seed)

    with ThreadPoolExecutor(cores()) as threads:
        return min([*threads.map(run, range(len(CHAINS))), first], key=problem.modelled_bound_s)
