"""An operator's choices: a published file, a stored version, or an earlier revision."""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import AsyncExitStack
from functools import partial

import msgspec
from msgspec.structs import replace

from timeweave.control.planning.desk import Desk
from timeweave.control.planning.jobs import check_name, subject_of
from timeweave.control.planning.pins import carrying
from timeweave.control.planning.submits import Outcome, Submits
from timeweave.control.state.changes import Change
from timeweave.control.state.job import Answer, Job, Request, Return, Revision, row_of
from timeweave.control.state.records import (
    Demand,
    Pin,
    Plan,
)
from timeweave.control.storage.files import Lost
from timeweave.control.workers import tasks
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.documents import require
from timeweave.model.hostlist import compress
from timeweave.model.recabling import is_named
from timeweave.remote.admin import DEFAULT_JOB, JobInfo, Rollback
from timeweave.remote.connection import Refused
from timeweave.remote.telemetry import shorten


class CannotRun(Refused):
    """A schedule uses a link that is dead, drained or avoided."""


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
            return change.once(subject_of(name), lambda: self._pin_one(name, plan))

    async def roll_back(self, asked: Rollback, submits: Submits, change: Change) -> JobInfo:
        """Stored schedules are carried to the present topology, as pins are."""
        require(asked.job or asked.version, "name a `job` or a `version`")
        require(not (asked.version and asked.to is not None), "name a version or `to`, not both")
        require(asked.version or not asked.alone, "`alone` goes with a version")
        if asked.job:
            check_name(asked.job)
        if change.outcome is not None:
            outcome = msgspec.json.decode(change.outcome, type=Outcome)
        elif asked.version:
            outcome = await self._to_version(asked, change)
        else:
            outcome = await self._to_revision(asked.job, asked.to, submits, change)
        return await submits.answer(asked.job, outcome, True, change, is_exact=True)

    async def _to_revision(
        self, name: str, to: int | None, submits: Submits, change: Change
    ) -> Outcome:
        """If the planner's schedules of that time cannot run, its request is planned again."""
        back = Return(self._previous(name) if to is None else to, is_undo=to is None)
        old, topology = self._versions.revision(name, back.to), self._cluster.file
        olds = [self._catalog.plans[key] for key in old.answer.plans]
        for plan in olds:
            _require_followed(plan)

        def require_no_change() -> None:
            self._require_topology(topology)
            self._versions.revision(name, back.to)
            if back.is_undo and self._previous(name) != back.to:
                raise Refused(f"a later request changed the job {name!r}", 409)

        def pin(plans: list[Plan]) -> JobInfo:
            require_no_change()
            job = self._admit(name, plans, old.answer.extent, old.owner)
            lead = old.answer.lead
            order = [lead, *(n for n in range(len(plans)) if n != lead)]
            # The planner stays free to better a fallback that nobody chose.
            pinned = [plans[n] for n in order if not olds[n].facts.fallback or old.chosen]
            return self._pin(name, job, replace(old, kind="rollback", back=back), plans, pinned)

        def ask(cause: str) -> str:
            require_no_change()
            company = self._catalog.company_of(old.answer)
            return submits.accept(name, company, old.weight, True, replace(back, replanned=cause))

        try:
            async with AsyncExitStack() as files:
                plans = [await self._carry(files, name, it, len(olds) > 1) for it in olds]
                return change.once(subject_of(name), lambda: pin(plans))
        except (CannotRun, InputError, InvalidSchedule, Lost) as error:
            if old.chosen:
                raise
            cause = str(error)
        return change.once(subject_of(name), lambda: ask(cause))

    def _previous(self, name: str) -> int:
        self._require_plain_undo(name)
        if number := self._jobs.previous(name):
            return number
        if self._versions.revisions(name):
            cause = f"the job {name!r} has no earlier revision that a rollback would return to"
            raise Refused(f"{cause}: see `job revisions`, and name one with `--to`", 409)
        raise Refused(f"the job {name!r} has no earlier revision", 409)

    def _require_plain_undo(self, name: str) -> None:
        """After a new topology and a replan, the operator may mean to undo either change."""
        job = self._catalog.jobs.get(name, Job())
        present = self._catalog.revisions.get(row_of(name, job.present_revision))
        if not present or job.requests or (present.back and present.back.is_undo):
            return
        is_newer = self._cluster.settings.topology_since > present.topology_since
        if is_newer and job.answer.versions != present.answer.versions:
            number, previous = job.present_revision, job.previous_revision
            raise Refused(
                f"the job {name!r} has had a new topology and new schedules since revision "
                f"{number}: return to that one's schedules with `--to {number}`"
                + f", or undo it with `--to {previous}`"
                * bool(previous),
                409,
            )

    async def _to_version(self, asked: Rollback, change: Change) -> JobInfo:
        """A version names one schedule, and never a submit's other groups."""
        version, topology = asked.version, self._cluster.file
        old, revisions = self._versions.find(version), self._catalog.revisions.numbered()
        uses = [(job, n, it) for job, n, it in revisions if version in it.answer.versions]
        own = [use for use in uses if use[0] == asked.job]
        if not asked.alone:
            _require_one_call(version, own or uses)
        name = asked.job or self._holder_of(old, {job for job, _, _ in uses})
        check_name(name)
        answers = [it.answer for job, _, it in uses if job == name]
        keys = {it.plans[it.versions.index(version)] for it in answers}
        if len(keys) > 1:
            cause = f"revisions of the job {name!r} with different requests have {version}"
            raise Refused(f"{cause}: see `job revisions`, and name one with `--to`", 409)
        old = next((it for it in self._assignments.plans_with(version) if it.job == name), old)
        old = self._catalog.plans[keys.pop()] if keys else old
        is_whole = any(len(it.plans) == 1 and not it.shape for it in answers)
        owner = next((it.owner for job, _, it in reversed(uses) if job == name), "")
        async with AsyncExitStack() as files:
            plan = await self._carry(files, name, old, False)
            self._require_topology(topology)
            pin = partial(self._pin_one, name, plan, is_whole, is_stored=True, owner=owner)
            return change.once(subject_of(name), pin)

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

    def _holder_of(self, plan: Plan, holders: set[str]) -> str:
        """The one job that has had it. `holders` have it in a revision, and may be removed."""
        names = holders.intersection(self._catalog.jobs)
        names = names or {need.job for need in self._assignments.needs_of(plan.demand)} or holders
        require(len(names) < 2, f"name the job: it could be {' or '.join(sorted(names))}")
        return min(names, default=plan.job)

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

    def _admit(self, name: str, plans: Sequence[Plan], extent: Demand | None, owner: str) -> Job:
        self._planning.refresh()
        job = self._jobs.admit(name, [it.demand for it in plans], extent, owner)
        for plan in plans:
            if (now := self._assignments.alone(plan.demand)).breaks(plan):
                raise CannotRun(now.broken_link(plan), 409)
        return job

    def _pin_one(
        self,
        name: str,
        plan: Plan,
        is_whole: bool = False,
        is_stored: bool = False,
        owner: str = "",
    ) -> JobInfo:
        """`is_whole` if it has been that job's only call. `owner` is as in `Jobs.admit`."""
        job = self._admit(name, [plan], None, owner)
        answer, plans = (Answer(), [plan]) if is_whole else self._with_one(name, job, plan)
        revision = Revision("rollback" if is_stored else "publish", answer, None, chosen=True)
        return self._pin(name, job, revision, plans, [plans[answer.lead]])

    def _pin(
        self, name: str, job: Job, revision: Revision, plans: list[Plan], pinned: list[Plan]
    ) -> JobInfo:
        """Append this revision with these plans. If it has no weight, the job's stays."""
        asked = Request("", revision.weight or job.weight, self._catalog.stamp())
        answer = replace(revision.answer, plans=tuple(plan.key for plan in plans))
        revision = replace(revision, answer=answer, weight=asked.weight, made_at=asked.submitted_at)
        pins = tuple(Pin(it.key, self._assignments.alone(it.demand).basis()) for it in pinned)
        self._assignments.give(name, replace(job, answered=asked, pins=pins), revision, plans)
        self._planning.poke()
        return self._jobs.info(name)

    def _with_one(self, name: str, job: Job, plan: Plan) -> tuple[Answer, list[Plan]]:
        """A job's plans once a single one is pinned. It never drops a group."""
        if not all(self._supersedes(name, job, it, plan) for it in job.requests):
            cause = f"the job {name!r} is still being planned"
            raise Refused(f"{cause}: pin a part of it once its submit is answered", 409)
        own = job.answer.plans[: len(job.answer.plans) - job.answer.has_extra]
        plans = [self._catalog.plans[key] for key in own]
        lead = self._place_of(name, job, [it.demand for it in plans], plan) if plans else 0
        if lead or job.answer.shape:
            plan = self._within(job.answer.extent or plans[0].demand, plan)
        answer = replace(job.answer, lead=lead, has_extra=0 < lead == len(plans))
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


def _require_one_call(version: str, uses: Sequence[tuple[str, int, Revision]]) -> None:
    """Whoever names the version that a submit with groups printed may mean all of them."""
    for name, number, revision in reversed(uses):
        answer, subject = revision.answer, f"revision {number} of the job {name!r}"
        if answer.version != version or revision.chosen or not (answer.shape or revision.gap):
            continue
        whole = f"return to all of its groups with `schedule rollback {name} --to {number}`"
        if revision.gap:
            subject, whole = f"{subject}, and {revision.gap}", "submit that workload again"
        advice = f"{whole}, or pin this schedule with `--alone`"
        raise Refused(f"version {version} is one schedule of {subject}: {advice}", 409)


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
