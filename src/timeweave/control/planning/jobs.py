"""Submitted jobs: which ranks they may have, and what is shown about them."""

from __future__ import annotations

import asyncio
import re
from collections.abc import Sequence
from typing import TypeVar

from timeweave.control.planning.appraisals import LIMIT_S, Appraisals
from timeweave.control.planning.loop import Planning
from timeweave.control.planning.needs import Need
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.job import Job, row_of
from timeweave.control.state.records import (
    Basis,
    Demand,
)
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool
from timeweave.model.documents import require, unknown
from timeweave.model.hostlist import compress
from timeweave.model.names import find_hosts
from timeweave.remote.admin import DEFAULT_JOB, JobInfo, PlanInfo
from timeweave.remote.connection import Refused
from timeweave.remote.messages import digest

MAX_JOBS = 1024
MAX_JOBS_A_USER = 64
MAX_CHECKS = 8  # uploads and bounds that may wait for a worker at once
CHECK_LIMIT_S = 300.0

T = TypeVar("T")


def subject_of(name: str) -> str:
    return f"the job {name!r}"


def check_name(name: str) -> None:
    require(
        re.fullmatch(r"\w[\w.+@:-]{0,127}", name),
        f"the job name {name[:200]!r} must be 1 to 128 letters, digits and the marks _.+@:-, "
        "and start with a letter or digit",
    )


class Jobs:
    def __init__(
        self, catalog: Catalog, cluster: ClusterState, planning: Planning, pool: Pool
    ) -> None:
        self._catalog, self._cluster, self._planning, self._pool = catalog, cluster, planning, pool
        self._assignments, self._groups = planning.assignments, planning.groups
        self.appraisals = Appraisals(catalog, cluster, planning.assignments, pool)
        self._checks = 0
        self._checking = asyncio.Lock()  # one at a time, so that they never crowd out solves

    def require_own(self, name: str, user: str) -> None:
        """Raises unless this grant's name may change the job. The administrator's is empty."""
        if not user:
            return
        job = self._catalog.jobs.get(name)
        is_free = name != DEFAULT_JOB and not self._groups.has_foreign_groups(name, user)
        if not (job.owner == user if job else is_free):
            raise Refused(f"the job {name!r} does not belong to {user!r}", 403)

    def require_allowed(self, name: str, user: str, weight: float | None) -> None:
        """Raises unless this grant's name may submit the job with that weight."""
        self.require_own(name, user)
        if not user:
            return
        jobs = self._catalog.jobs
        if (weight or 0) > (most := max(jobs.get(name, Job()).weight, 1)):
            raise Refused(f"only the administrator can raise a job's weight above {most:g}", 403)
        if name not in jobs and sum(it.owner == user for it in jobs.values()) >= MAX_JOBS_A_USER:
            raise Refused(f"{user!r} has {MAX_JOBS_A_USER} jobs; remove some", 403)

    def remove(self, name: str, user: str = "") -> bool:
        """Its silent groups are forgotten too: that is how an operator says that they are over."""
        self.require_own(name, user)
        self._planning.poke()
        silent = self._groups.forget_silent(name)
        known = name in self._catalog.jobs
        self._catalog.put_job(name, Job())
        return known or silent

    def info(self, name: str, review: bool = True) -> JobInfo:
        self._planning.refresh()
        if name not in self._assignments.active:
            if any(self._groups.job_of(group) == name for group in self._groups.silent()):
                return JobInfo(name, "", False, False, False, False, 1.0, 1.0, 0, [], [])
            raise Refused(str(unknown("job", name, self._assignments.active)), 404)
        if review:
            self._assignments.review_job(name)
        return self._info(name)

    def _info(self, name: str) -> JobInfo:
        active, job = self._assignments.active[name], self._catalog.jobs.get(name, Job())
        plans, needs = self._catalog.plans, self._needs(name)
        pin = plans[job.pins[0].plan].version if job.pins else ""
        pinned, aside = (
            any(it.pinned for it in needs),
            max((it.pin_aside for it in needs), default=""),
        )
        if not pinned and pin in self._catalog.blobs.lost:
            aside = "its file is damaged, and no controller has another"
        copies = dict(zip(self._catalog.demands_in(job.answer), job.answer.copies, strict=False))
        present = self._catalog.revisions.get(row_of(name, job.present_revision))
        previous = self._catalog.revisions.get(row_of(name, number := self.previous(name)))
        back = present.back if present else None
        return JobInfo(
            name,
            job.answer.version,
            any(plans[key].facts.fallback for key in job.answer.plans),
            submitted=name in self._catalog.jobs,
            pending=bool(job.requests),
            pinned=pinned,
            weight=job.weight,
            share=self._assignments.division.least_share(name),
            groups=len(active.groups),
            history=list(job.history),
            plans=[_plan_info(it, copies.get(it.demand, 1)) for it in needs],
            silent_hosts=self._assignments.silent_hosts(name),
            pin=pin,
            pin_aside=aside,
            previous=previous.answer.version if previous else "",
            layout=digest(job.answer.layout),
            revision=job.present_revision,
            previous_revision=number,
            returned_to=back.to if back else 0,
            replanned=back.replanned if back else "",
            owner=job.owner,
        )

    def all(self) -> list[JobInfo]:
        self._planning.catch_up()
        return list(map(self._info, sorted(self._assignments.active)))

    async def bounds(self, name: str) -> JobInfo:
        """`info`, with each schedule's bound for the job's present share, and if it ran alone."""
        job, assignments = self.info(name), self._assignments
        if not job.plans:
            return job
        # A part of a joint flow keeps the bound for the share that the flow gave it.
        bases = [
            (
                plan,
                need.demand,
                assignments.conditions(need).basis(),
                assignments.alone(need.demand).basis(),
            )
            for plan, need in zip(job.plans, self._needs(name), strict=True)
            if not need.joint
        ]
        await self.appraisals.add_to([job], LIMIT_S)
        for plan, demand, shared, alone in bases:
            plan.bound_alone_s = plan.bound_s = plan.copies * await self._bound(demand, alone)
            if shared != alone:
                plan.bound_s = plan.copies * await self._bound(demand, shared)
        return job

    async def _bound(self, demand: Demand, basis: Basis) -> float:
        return await self.in_worker(tasks.Bound(await self._planning.problem(demand, basis)), float)

    def admit(self, name: str, demands: Sequence[Demand], extent: Demand | None, owner: str) -> Job:
        """The job's record, if it may have these ranks. If it is new, it belongs to `owner`."""
        jobs, topology = self._catalog.jobs, self._cluster.topology
        require(name in jobs or len(jobs) < MAX_JOBS, f"there are {MAX_JOBS} jobs; remove some")
        job = jobs.get(name, Job(owner=owner))
        closed = self._cluster.drained_hosts - self.hosts_of(name)
        for demand in filter(None, (extent, *demands)):
            for host, ranks in zip(find_hosts(topology, demand.hosts), demand.ranks, strict=True):
                spec = topology.hosts[host]
                require(ranks <= spec.ranks, f"{spec.name!r} has {spec.ranks} ranks, not {ranks}")
                drained = f"{spec.name!r} is drained; leave it out of `hosts`"
                require(spec.name not in closed, drained)
        return job

    def hosts_of(self, name: str) -> set[str]:
        """Those that the job has been submitted with, or runs on. A drain leaves them to it."""
        answer = self._catalog.jobs.get(name, Job()).answer
        had = [*self._catalog.demands_in(answer), *filter(None, [answer.extent])]
        if active := self._assignments.active.get(name):
            had += (demand for demand, need in active.needs.items() if need.groups)
        return {host for demand in had for host in demand.hosts}

    def previous(self, name: str) -> int:
        """The revision that `rollback JOB` returns to, or 0. It may have been collected."""
        job, wanted = self._catalog.jobs.get(name, Job()), self._catalog.wanted(name)
        if (back := job.latest.back) and back.is_undo:
            return back.to
        is_changing = wanted and (job.pins or not self._catalog.has(job, wanted, job.weight))
        return job.present_revision if is_changing else job.previous_revision

    async def in_worker(self, task: tasks.Task, into: type[T]) -> T:
        if self._checks >= MAX_CHECKS:
            raise Refused("the planner is busy with other uploads", 429)
        self._checks += 1
        try:
            async with self._checking:
                return await self._pool.run(task, into, CHECK_LIMIT_S)
        finally:
            self._checks -= 1

    def _needs(self, name: str) -> list[Need]:
        return list(self._assignments.active[name].needs.values())


def _plan_info(need: Need, copies: int) -> PlanInfo:
    facts = need.plan.facts if need.plan else None
    return PlanInfo(
        need.demand.collective,
        need.demand.size,
        need.plan.version if need.plan else "",
        facts.fallback if facts else False,
        need.priority is None and not (need.pinned and need.unverified_s),
        copies * facts.finish_s if facts else None,
        copies * facts.bound_s if facts else None,
        need.error,
        hosts=compress(need.demand.hosts),
        ranks=sum(need.demand.ranks),
        varying=need.demand.varying,
        experts=bool(need.demand.experts),
        pinned=need.pinned,
        copies=copies,
    )
