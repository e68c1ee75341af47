"""Submitted jobs: requests, operators' choices of version, and what is shown about them."""

from __future__ import annotations

import asyncio
import re
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import TypeVar

import msgspec
from msgspec.structs import asdict, replace

from timeweave.control.planning.loop import Planning
from timeweave.control.planning.needs import Need
from timeweave.control.planning.pins import carrying
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.changes import Change
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.demands import matrix_size, workload_of
from timeweave.control.state.records import (
    MESSAGE_COST_S,
    Basis,
    Company,
    Demand,
    Job,
    Pin,
    Plan,
    Request,
)
from timeweave.control.storage.files import Lost, NoSuchBlob, name_of
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool
from timeweave.errors import TimeweaveError
from timeweave.model.documents import naming, require, unknown
from timeweave.model.hostlist import compress
from timeweave.model.limits import MAX_CALLS
from timeweave.model.names import find_hosts
from timeweave.model.recabling import is_named
from timeweave.model.workload_checks import check_workload
from timeweave.remote.admin import DEFAULT_JOB, JobInfo, JobRequest, PlanInfo
from timeweave.remote.connection import Refused
from timeweave.remote.messages import digest

MAX_JOBS = 1024
MAX_PENDING = 512
MAX_ACCEPTED = 4  # of one job's unanswered requests, to go back to
MAX_CHECKS = 8  # uploads and bounds that may wait for a worker at once
CHECKED_AT_ONCE_LINKS = 1024  # without a thread, which would cost more than the check
CHECK_LIMIT_S = 300.0

T = TypeVar("T")


def subject_of(name: str) -> str:
    return f"the job {name!r}"


class Jobs:
    def __init__(
        self, catalog: Catalog, cluster: ClusterState, planning: Planning, pool: Pool
    ) -> None:
        self._catalog, self._cluster, self._planning, self._pool = catalog, cluster, planning, pool
        self._assignments, self._groups = planning.assignments, planning.groups
        self._checks = 0
        self._checking = asyncio.Lock()  # one at a time, so that they never crowd out solves

    async def submit(self, name: str, request: JobRequest, change: Change) -> JobInfo:
        self._check_name(name)
        if change.outcome is None:
            topology, demand = self._cluster.topology, await self._demand(request)
            if company := await self._company(request, demand):
                demand = company.demands[0]
            async with AsyncExitStack() as files:
                for matrix in filter(None, {request.matrix, *(it.matrix for it in request.groups)}):
                    await files.enter_async_context(self._catalog.stored(matrix))
                if demand.avoid_links and topology is not self._cluster.topology:
                    raise Refused("the topology changed while the request was being checked", 409)
                change.once(subject_of(name), lambda: self._accept(name, demand, company, request))
        else:
            demand = self._accepted(name, msgspec.json.decode(change.outcome, type=str))
        while True:
            self._planning.poke()
            if request.wait:
                await self._await_answer(name, demand)
            info = self.info(name, review=False)
            if info.pending or await self._is_kept(info.version):
                return info
            job = self._catalog.jobs.get(name)
            if job and not job.wanted and self._catalog.plans[job.plan].demand == demand:
                self._catalog.jobs[name] = replace(job, wanted=demand, wanted_company=job.company)
            else:
                demand = self._accepted(name, digest(demand))

    def _accept(
        self, name: str, demand: Demand, company: Company | None, request: JobRequest
    ) -> str:
        jobs, job = (
            self._catalog.jobs,
            self._admit(name, *(company.demands if company else [demand])),
        )
        if not job.wanted and sum(bool(other.wanted) for other in jobs.values()) >= MAX_PENDING:
            raise Refused(f"{MAX_PENDING} requests are already waiting for the planner", 429)
        weight, stamp = request.weight or job.weight, self._catalog.stamp()
        if not request.wait:  # one that waits is told if it is overtaken
            earlier = [it for it in job.accepted if it.demand != demand][1 - MAX_ACCEPTED :]
            job = replace(job, accepted=(*earlier, Request(demand, weight, stamp, company)))
        job = replace(job, wanted=demand, wanted_company=company)
        jobs[name] = replace(job, weight=weight, submitted_at=stamp)
        return digest(demand)

    def _accepted(self, name: str, tag: str) -> Demand:
        """The demand with this digest, if it is still the job's latest."""
        job = self._catalog.jobs.get(name, Job())
        plan = self._catalog.plans.get(job.plan)
        if (demand := job.wanted or (plan.demand if plan else None)) and digest(demand) == tag:
            return demand
        raise Refused(
            f"the planner turned it down, or a later request changed or removed the job {name!r}",
            409,
        )

    async def _is_kept(self, version: str) -> bool:
        """A stored plan's file may have rotted since it was last read."""
        try:
            await self._catalog.blobs.get(version)
        except (Lost, NoSuchBlob):
            return False
        return True

    def remove(self, name: str) -> bool:
        """Its silent groups are forgotten too: that is how an operator says that they are over."""
        self._planning.poke()
        silent = self._groups.forget_silent(name)
        return self._catalog.jobs.pop(name, None) is not None or silent

    async def publish(self, name: str, schedule: bytes, change: Change) -> JobInfo:
        """Verify an uploaded schedule against the cluster, store it, and give it to a job."""
        if name:
            self._check_name(name)
        topology = self._cluster.file
        task = tasks.Check(schedule, self._cluster.text)
        checked = await self._in_worker(task, tasks.Checked)
        async with self._storing(schedule, checked, topology) as plan:
            known = self._assignments.plans_with(plan.version)
            known.sort(key=lambda it: it.published_at)
            name = name or self._job_on(plan.demand, [old.job for old in known])
            plan = replace(plan, job=name)
            plan = next((old for old in known if old.job == name), (known or [plan])[0])
            _require_followed(plan)
            plan = replace(plan, demand=self._with_entries_of(name, plan.demand))
            return change.once(subject_of(name), lambda: self._pin(name, plan, False))

    async def roll_back(self, name: str, old: Plan, change: Change, as_previous: bool) -> JobInfo:
        """A stored version is carried to the present topology, as a pin is."""
        name, catalog, topology = name or self._holder_of(old), self._catalog, self._cluster.file
        self._check_name(name)
        if self._has_carried(name, old.version):
            return self._keep_pin(name, change, as_previous)
        old = next((it for it in self._assignments.plans_with(old.version) if it.job == name), old)
        _require_followed(old)
        task = await carrying(catalog, self._cluster, old, old.topology, old.basis)
        matrix = await catalog.blobs.get(old.demand.matrix) if old.demand.matrix else b""
        carried = await self._in_worker(task, tasks.Carried)
        checked = tasks.Checked(carried.facts, old.demand, matrix)
        async with self._storing(carried.schedule or task.schedule, checked, topology) as plan:
            plan = catalog.plans.get(plan.key) or replace(plan, job=name)
            return change.once(subject_of(name), lambda: self._pin(name, plan, as_previous))

    @asynccontextmanager
    async def _storing(
        self, schedule: bytes, checked: tasks.Checked, topology: str
    ) -> AsyncIterator[Plan]:
        """A plan of no job yet, for a schedule that was verified on the topology with that file."""
        async with AsyncExitStack() as files:
            version = await files.enter_async_context(self._catalog.stored(schedule))
            if checked.matrix:
                await files.enter_async_context(self._catalog.stored(checked.matrix))
            if topology != self._cluster.file:
                raise Refused("the topology changed while the schedule was being verified", 409)
            demand, stamp = checked.demand, self._catalog.stamp()
            plan = Plan(version, demand, None, checked.facts, "", len(schedule), stamp)
            yield replace(plan, verified_on=topology)

    def _with_entries_of(self, name: str, listed: Demand) -> Demand:
        """A file lists present links, but a job's `avoid_links` also cover those that may come."""
        links_of, own = self._cluster.links_named, self._groups.demands_of(name)
        avoided = {link for it in listed.avoid_links for link in links_of(it)}
        kept = {it for demand in own[-1:] for it in demand.avoid_links}
        kept = {it for it in kept if avoided.issuperset(links_of(it))}
        if kept.issubset(listed.avoid_links):
            return listed
        kept.update(it for it in listed.avoid_links if not is_named(it, kept))
        return replace(listed, avoid_links=tuple(sorted(kept)))

    def _holder_of(self, plan: Plan) -> str:
        """Jobs with the same workload are given one version, which names only the first."""
        jobs = self._catalog.jobs.items()
        names = sorted(name for name, job in jobs if plan.version in (*job.history, job.previous))
        require(len(names) < 2, f"name the job: it could be {' or '.join(names)}")
        alike = [need.job for need in self._assignments.needs_of(plan.demand)]
        return (names or (alike if len(alike) == 1 else [plan.job]))[0]

    def _has_carried(self, name: str, version: str) -> bool:
        """Whether the job's pin is to this version, and runs here in other numbers."""
        job = self._catalog.jobs.get(name)
        if not (job and job.pin) or job.wanted:
            return False
        fit, pinned = job.pin.on(self._cluster.file), self._catalog.plans[job.pin.plan]
        return pinned.version == version and bool(fit and fit.plan not in ("", job.pin.plan))

    def _keep_pin(self, name: str, change: Change, as_previous: bool) -> JobInfo:
        def keep() -> JobInfo:
            if as_previous:
                job = self._catalog.jobs[name]
                self._catalog.jobs[name] = replace(job, previous=self.info(name).pin)
            return self.info(name)

        return change.once(subject_of(name), keep)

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
        plan, needs = self._catalog.plans.get(job.plan), self._needs(name)
        pin = self._catalog.plans[job.pin.plan].version if job.pin else ""
        pinned, aside = (
            any(it.pinned for it in needs),
            max((it.pin_aside for it in needs), default=""),
        )
        if not pinned and pin in self._catalog.blobs.lost:
            aside = "its file is damaged, and no controller has another"
        fellows = (it.plan for it in needs if job.company and it.demand in job.company.members)
        return JobInfo(
            name,
            plan.version if plan else "",
            any(it.facts.fallback for it in (plan, *fellows) if it),
            submitted=name in self._catalog.jobs,
            pending=job.wanted is not None,
            pinned=pinned,
            weight=job.weight,
            share=self._assignments.division.least_share(name),
            groups=len(active.groups),
            history=list(job.history),
            plans=list(map(_plan_info, needs)),
            silent_hosts=self._assignments.silent_hosts(name),
            pin=pin,
            pin_aside=aside,
            previous=self._previous(job),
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
        for plan, demand, shared, alone in bases:
            plan.bound_alone_s = await self._bound(demand, alone)
            same = shared == alone
            plan.bound_s = plan.bound_alone_s if same else await self._bound(demand, shared)
        return job

    async def _bound(self, demand: Demand, basis: Basis) -> float:
        return await self._in_worker(
            tasks.Bound(await self._planning.problem(demand, basis)), float
        )

    async def _demand(self, request: JobRequest) -> Demand:
        self._cluster.require_topology()
        topology, drained = self._cluster.topology, self._cluster.drained_hosts
        with naming("hosts"):
            hosts = [topology.hosts[host] for host in find_hosts(topology, request.hosts)]
            require(hosts or not request.hosts, "it names no host; leave it out for all of them")
        hosts = hosts or [h for h in topology.hosts if h.ranks and h.name not in drained]
        with naming("no_relay"):
            no_relay = sorted(find_hosts(topology, request.no_relay))
        for link in request.avoid_links:
            require(self._cluster.links_named(link), f"avoid_links: the cluster has no {link}")
        matrix = request.matrix or b""
        demand = Demand(
            request.collective,
            tuple(host.name for host in hosts),
            request.ranks or tuple(host.ranks for host in hosts),
            request.size,
            await name_of(matrix) if matrix else "",
            request.varying,
            tuple(sorted(set(request.avoid_links))),
            tuple(topology.names[host] for host in no_relay),
            MESSAGE_COST_S if request.message_cost_s is None else request.message_cost_s,
            request.experts,
        )

        def checked() -> Demand:
            workload = check_workload(workload_of(demand, topology, matrix))
            return replace(demand, matrix_size=matrix_size(workload))

        slow = matrix or len(topology.links) > CHECKED_AT_ONCE_LINKS
        return await asyncio.to_thread(checked) if slow else checked()

    async def _company(self, request: JobRequest, whole: Demand) -> Company | None:
        require(len(request.groups) <= MAX_CALLS, f"groups: the limit is {MAX_CALLS:,}")
        demands, hosts = [], set(whole.hosts)
        for number, group in enumerate(request.groups):
            with naming(f"groups[{number}]"):
                demands.append(await self._demand(replace(request, **asdict(group))))
                require(hosts.issuperset(demands[-1].hosts), "it has a host that the job has not")
        return Company(whole.shape, tuple(dict.fromkeys(demands))) if demands else None

    def _check_name(self, name: str) -> None:
        require(
            re.fullmatch(r"\w[\w.+@:-]{0,127}", name),
            f"the job name {name[:200]!r} must be 1 to 128 letters, digits and the marks _.+@:-, "
            "and start with a letter or digit",
        )

    def _admit(self, name: str, *demands: Demand) -> Job:
        """The job's record, if it may have these ranks."""
        jobs, topology = self._catalog.jobs, self._cluster.topology
        require(name in jobs or len(jobs) < MAX_JOBS, f"there are {MAX_JOBS} jobs; remove some")
        job = jobs.get(name, Job())
        had = [self._catalog.plans[job.plan].demand] if job.plan else []
        had += job.company.demands if job.company else ()
        closed = self._cluster.drained_hosts.difference(*(it.hosts for it in had))
        for demand in demands:
            for host, ranks in zip(find_hosts(topology, demand.hosts), demand.ranks, strict=True):
                spec = topology.hosts[host]
                require(ranks <= spec.ranks, f"{spec.name!r} has {spec.ranks} ranks, not {ranks}")
                drained = f"{spec.name!r} is drained; leave it out of `hosts`"
                require(spec.name not in closed, drained)
        return job

    async def _await_answer(self, name: str, demand: Demand) -> None:
        rejection: asyncio.Future[TimeweaveError] = asyncio.get_running_loop().create_future()
        self._planning.submits[rejection] = (name, demand)
        try:
            while (job := self._catalog.jobs.get(name)) and job.wanted == demand:
                await self._assignments.job_changed.wait(name)
        finally:
            del self._planning.submits[rejection]
        if rejection.done():
            raise rejection.result()
        if not (job and job.plan and self._catalog.plans[job.plan].demand == demand):
            raise Refused(f"a later request changed or removed the job {name!r}", 409)

    def _job_on(self, demand: Demand, owners: list[str]) -> str:
        """The one job that an upload is evidently meant for. `owners` have had this version."""
        self._planning.refresh()
        shape = (demand.collective, demand.hosts, demand.ranks)
        names = {
            name
            for name, job in self._assignments.active.items()
            if any((d.collective, d.hosts, d.ranks) == shape for d in job.needs)
        }
        if owner := next((it for it in owners if it in (names or self._assignments.active)), ""):
            return owner
        require(len(names) < 2, f"name the job: it could be {' or '.join(sorted(names))}")
        return min(names, default=DEFAULT_JOB)

    def _pin(self, name: str, plan: Plan, as_previous: bool) -> JobInfo:
        job, now = self._admit(name, plan.demand), self._assignments.alone(plan.demand)
        if now.breaks(plan):
            raise Refused(now.broken_link(plan), 409)
        self._catalog.jobs[name] = replace(job, submitted_at=self._catalog.stamp())
        self._assignments.give(name, plan)
        job, pin = self._catalog.jobs[name], Pin(plan.key, now.basis())
        previous = plan.version if as_previous else job.previous  # so a repeat goes no further
        self._catalog.jobs[name] = replace(job, pin=pin, previous=previous)
        self._planning.poke()
        return self.info(name)

    def _previous(self, job: Job) -> str:
        """It may have been collected."""
        if job.wanted and (had := self._catalog.plans.get(job.plan)) and had.demand != job.wanted:
            return had.version  # the last submit has yet to be answered
        return job.before

    async def _in_worker(self, task: tasks.Task, into: type[T]) -> T:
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


def _require_followed(plan: Plan) -> None:
    if plan.named_on:
        raise Refused(
            f"version {plan.version} avoids a cable that a later topology left in doubt; "
            "submit its workload again",
            409,
        )


def _plan_info(need: Need) -> PlanInfo:
    facts = need.plan.facts if need.plan else None
    return PlanInfo(
        need.demand.collective,
        need.demand.size,
        need.plan.version if need.plan else "",
        facts.fallback if facts else False,
        need.priority is None,
        facts.finish_s if facts else None,
        facts.bound_s if facts else None,
        need.error,
        hosts=compress(need.demand.hosts),
        ranks=sum(need.demand.ranks),
        varying=need.demand.varying,
        experts=bool(need.demand.experts),
    )
