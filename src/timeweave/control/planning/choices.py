"""An operator's choices of version: a published file, or a rollback. Each becomes a pin."""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import AsyncExitStack

from msgspec.structs import replace

from timeweave.control.planning.desk import Desk
from timeweave.control.planning.jobs import check_name, subject_of
from timeweave.control.planning.pins import carrying
from timeweave.control.state.changes import Change
from timeweave.control.state.job import Answer, Job, Request, row_of
from timeweave.control.state.records import (
    Demand,
    Pin,
    Plan,
)
from timeweave.control.workers import tasks
from timeweave.model.documents import require
from timeweave.model.hostlist import compress
from timeweave.model.recabling import is_named
from timeweave.remote.admin import DEFAULT_JOB, JobInfo
from timeweave.remote.connection import Refused
from timeweave.remote.telemetry import shorten


class Choices(Desk):
    async def publish(self, name: str, schedule: bytes, change: Change) -> JobInfo:
        """Verify an uploaded schedule against the cluster, store it, and give it to a job."""
        if name:
            check_name(name)
        topology = self._cluster.file
        self._versions.require_room()
        task = tasks.Check(schedule, self._cluster.text)
        checked = await self._jobs.in_worker(task, tasks.Checked)
        async with AsyncExitStack() as files:
            plan = await self._store(files, schedule, checked, topology)
            self._require_topology(topology)
            known = self._assignments.plans_with(plan.version)
            known.sort(key=lambda it: it.published_at)
            name = name or self._job_on(plan.demand, [old.job for old in known])
            plan = replace(plan, job=name)
            plan = next((old for old in known if old.job == name), (known or [plan])[0])
            _require_followed(plan)
            plan = replace(plan, demand=self._with_entries_of(name, plan.demand))
            return change.once(subject_of(name), lambda: self._pin(name, None, [plan], False))

    async def roll_back(
        self, name: str, version: str, change: Change, as_previous: bool
    ) -> JobInfo:
        """Stored versions are carried to the present topology, as pins are."""
        old, topology = self._versions.find(version), self._cluster.file
        name = name or self._holder_of(old)
        check_name(name)
        old = next((it for it in self._assignments.plans_with(version) if it.job == name), old)
        whole = self._whole(name, version, as_previous)
        olds = self._versions.plans_of(whole) if whole else [old]
        present = self._catalog.jobs.get(name, Job()).answer
        if present.layout == (whole or present).layout and self._has_carried(name, olds):
            earlier = whole if as_previous else None
            return change.once(subject_of(name), lambda: self._keep_pins(name, earlier))
        async with AsyncExitStack() as files:
            plans = [await self._carry(files, name, it, len(olds) > 1) for it in olds]
            self._require_topology(topology)
            unlisted = not whole and self._may_have_led_groups(name, version)
            return change.once(
                subject_of(name), lambda: self._pin(name, whole, plans, as_previous, unlisted)
            )

    def _whole(self, name: str, version: str, as_previous: bool) -> Answer | None:
        """All that this version stands for in that job. None if it is only one call's."""
        job, previous = self._catalog.jobs.get(name, Job()), self._jobs.previous(name)
        if as_previous and version == previous.version:
            return previous
        answers, own = self._catalog.answers, self._answer(name, version)
        if version == job.answer.version and not job.answer.alone:
            if own.ambiguous and answers.differ(own, job.answer):
                raise _shared(version)
            return own if own.printed else job.answer
        if own.plans:
            return self._agreed([own])
        if as_previous and job.answer.shape:
            raise Refused(f"{version} is no longer the previous version of the job {name!r}", 409)
        if version == previous.version and not (previous.alone or previous.partial):
            return previous
        others = list(answers.named(version).values())
        has_groups = any(it.shape or it.partial for it in others)
        return self._agreed(others) if has_groups and not self._has_had(name, version) else None

    def _may_have_led_groups(self, name: str, version: str) -> bool:
        """In another job, under release 0.5."""
        others = self._catalog.answers.named(version).values()
        return any(it.unlisted for it in others) and not self._has_had(name, version)

    def _agreed(self, wholes: list[Answer]) -> Answer:
        """One of those that a version stands for, if they all have the same groups."""
        whole = max(wholes, key=lambda it: (it.partial, it.printed))
        if any(it.ambiguous or self._catalog.answers.differ(it, whole) for it in wholes):
            raise _shared(whole.version)
        return whole

    async def _carry(self, files: AsyncExitStack, name: str, old: Plan, is_group: bool) -> Plan:
        """A job may have thousands of groups, so none is verified twice on one topology."""
        catalog, topology = self._catalog, self._cluster.file
        _require_followed(old)
        task = await carrying(catalog, self._cluster, old, old.topology, old.basis)
        matrix = await catalog.blobs.get(old.demand.matrix) if old.demand.matrix else b""
        schedule, facts = task.schedule, old.facts
        if not (is_group and old.topology == topology):
            carried = await self._jobs.in_worker(task, tasks.Carried)
            schedule, facts = carried.schedule or schedule, carried.facts
        plan = await self._store(
            files, schedule, tasks.Checked(facts, old.demand, matrix), topology
        )
        return catalog.plans.get(plan.key) or replace(plan, job=name)

    async def _store(
        self, files: AsyncExitStack, schedule: bytes, checked: tasks.Checked, topology: str
    ) -> Plan:
        """A plan of no job yet, for a schedule that was verified on the topology with that file."""
        version = await files.enter_async_context(self._catalog.stored(schedule))
        if checked.matrix:
            await files.enter_async_context(self._catalog.stored(checked.matrix))
        demand, stamp = checked.demand, self._catalog.stamp()
        plan = Plan(version, demand, None, checked.facts, "", len(schedule), stamp)
        return replace(plan, verified_on=topology)

    def _require_topology(self, file: str) -> None:
        if file != self._cluster.file:
            raise Refused("the topology changed while the schedule was being verified", 409)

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
        answers, jobs = self._catalog.answers, self._catalog.jobs
        alike = [need.job for need in self._assignments.needs_of(plan.demand)]
        names = {name for name in jobs if self._has_had(name, plan.version)}
        names = names or set(alike if len(alike) == 1 else ())
        wholes = answers.named(plan.version)
        meant = [wholes.get(name, Answer((plan.key,))) for name in names]
        # A removed job gives way only to one in which the version stands for the same.
        names.update(n for n, it in wholes.items() if all(answers.differ(it, m) for m in meant))
        require(len(names) < 2, f"name the job: it could be {' or '.join(sorted(names))}")
        return min(names, default=plan.job)

    def _has_had(self, name: str, version: str) -> bool:
        job = self._catalog.jobs.get(name, Job())
        wholes = job.answer, job.earlier, *(self._answer(name, it) for it in job.history)
        return version in job.history or any(version in it.versions for it in wholes)

    def _answer(self, name: str, version: str) -> Answer:
        return self._catalog.answers.get(row_of(name, version), Answer())

    def _has_carried(self, name: str, olds: Sequence[Plan]) -> bool:
        """Whether the job's pins are to these versions, and run here in other numbers."""
        job, plans = self._catalog.jobs.get(name, Job()), self._catalog.plans
        pinned = {plans[pin.plan].version for pin in job.pins}
        if job.requests or pinned != {it.version for it in olds}:
            return False
        fits = ((pin, pin.on(self._cluster.file)) for pin in job.pins)
        return all(fit and fit.plan not in ("", pin.plan) for pin, fit in fits)

    def _keep_pins(self, name: str, earlier: Answer | None) -> JobInfo:
        if earlier:
            self._catalog.jobs[name] = replace(self._catalog.jobs[name], earlier=earlier)
        self._planning.poke()
        return self._jobs.info(name)

    def _job_on(self, demand: Demand, owners: list[str]) -> str:
        """The one job that an upload is evidently meant for. `owners` have had this version."""
        self._planning.refresh()
        active = self._assignments.active.items()
        calls = {
            (n, d.collective) for n, job in active for d in job.needs if d.shape == demand.shape
        }
        names = {name for name, collective in calls if collective == demand.collective}
        if owner := next((it for it in owners if it in (names or self._assignments.active)), ""):
            return owner
        wholes = (
            name for name, job in self._catalog.jobs.items() if job.answer.shape == demand.shape
        )
        names = names or {name for name, _ in calls}.union(wholes)
        require(len(names) < 2, f"name the job: it could be {' or '.join(sorted(names))}")
        return min(names, default=DEFAULT_JOB)

    def _pin(
        self,
        name: str,
        whole: Answer | None,
        chosen: list[Plan],
        as_previous: bool,
        unlisted: bool = False,
    ) -> JobInfo:
        """`chosen` has a plan for each of those of `whole`, or else just one."""
        self._planning.refresh()
        catalog, extent = self._catalog, whole.extent if whole else None
        job = self._jobs.admit(name, [it.demand for it in chosen], extent)
        for plan in chosen:
            if (now := self._assignments.alone(plan.demand)).breaks(plan):
                raise Refused(now.broken_link(plan), 409)
        answer, plans = (whole, chosen) if whole else self._with_one(name, job, chosen[0])
        answer, lead = replace(answer, plans=tuple(plan.key for plan in plans)), answer.lead
        answer = replace(answer, unlisted=answer.unlisted or unlisted)
        pinned = [plans[lead], *(it for it in plans if whole and it is not plans[lead])]
        pins = [Pin(it.key, self._assignments.alone(it.demand).basis()) for it in pinned]
        catalog.answers.note(name, answer, printed=True)
        job = replace(job, answered=Request("", job.weight, catalog.stamp()), pins=tuple(pins))
        self._assignments.give(name, job, answer, plans)
        return self._keep_pins(name, answer if as_previous else None)  # a repeat goes no further

    def _with_one(self, name: str, job: Job, plan: Plan) -> tuple[Answer, list[Plan]]:
        """A job's plans once a single one is pinned. It never drops a group."""
        if not all(self._supersedes(name, job, it, plan) for it in job.requests):
            cause = f"the job {name!r} is still being planned"
            raise Refused(f"{cause}: pin a part of it once its submit is answered", 409)
        own = job.answer.plans[: len(job.answer.plans) - job.answer.has_extra]
        plans = [self._catalog.plans[key] for key in own]
        lead = self._place_of(name, job, [it.demand for it in plans], plan) if plans else 0
        if alone := bool(lead or job.answer.shape):
            plan = self._within(job.answer.extent or plans[0].demand, plan)
        answer = replace(job.answer, lead=lead, alone=alone, has_extra=0 < lead == len(plans))
        answer = replace(answer, unlisted=answer.unlisted and alone)
        return answer, [*plans[:lead], plan, *plans[lead + 1 :]]

    def _supersedes(self, name: str, job: Job, request: Request, plan: Plan) -> bool:
        """Whether this pin would leave nothing of the request, had that been answered first."""
        company = self._catalog.company(name, request)
        if company.shape or job.answer.shape:
            return False
        (asked,) = company.demands
        return _likeness(asked, plan.demand)[0] or not self._place_of(name, job, [asked], plan)

    def _place_of(self, name: str, job: Job, own: list[Demand], plan: Plan) -> int:
        """Which of a job's own calls it is for. One past the last, if for another that it makes."""
        demand, has_groups = plan.demand, bool(job.answer.shape)
        if demand in own:
            return own.index(demand)
        running = [it.demand for it in self._assignments.active[name].needs.values() if it.groups]
        if demand in running:
            return len(own)
        likeness = [_likeness(it, demand) for it in own]
        call = f"{demand.collective} on {shorten(compress(demand.hosts))}"
        if (best := max(likeness))[0]:
            if likeness.count(best) > 1:
                cause = f"has more than one {call}: submit it with this schedule's workload first"
                raise Refused(f"the job {name!r} {cause}", 409)
            return likeness.index(best)
        hosts = set((job.answer.extent or own[0]).hosts)
        is_part = hosts.issuperset(demand.hosts) and (has_groups or demand.shape != own[0].shape)
        if is_part or any(_likeness(it, demand)[0] for it in running):
            return len(own)
        if has_groups:
            cause = f"has groups, but no {call}: submit it with that group first"
            raise Refused(f"the job {name!r} {cause}", 409)
        return 0

    def _within(self, limits: Demand, plan: Plan) -> Plan:
        """A job's `avoid_links` and `no_relay` hold for each of its parts."""
        demand, index = plan.demand, self._cluster.topology.index
        for field in "avoid_links", "no_relay":
            if not (entries := set(getattr(demand, field))).issuperset(getattr(limits, field)):
                demand = replace(
                    demand, **{field: tuple(sorted(entries.union(getattr(limits, field))))}
                )
        relays = any(index.get(host, -1) in plan.facts.relays for host in limits.no_relay)
        if demand != plan.demand and (relays or self._assignments.alone(demand).breaks(plan)):
            raise Refused("it does not keep to the job's `avoid_links` and `no_relay`", 409)
        return replace(plan, demand=demand)


def _shared(version: str) -> Refused:
    cause = f"submits with different groups were given {version}"
    return Refused(f"{cause}: submit the workload that you want again", 409)


def _likeness(group: Demand, demand: Demand) -> tuple[bool, ...]:
    is_same_call = (group.collective, group.shape) == (demand.collective, demand.shape)
    is_same_kind = bool(group.experts) == bool(demand.experts)
    return is_same_call, is_same_kind, group.outline == demand.outline, group == demand


def _require_followed(plan: Plan) -> None:
    if plan.named_on:
        raise Refused(
            f"version {plan.version} avoids a cable that a later topology left in doubt; "
            "submit its workload again",
            409,
        )
