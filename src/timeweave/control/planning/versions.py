"""The published versions and the jobs' revisions: listing them, and collecting unused ones."""

from __future__ import annotations

import logging
from collections.abc import Iterable
from itertools import zip_longest

from msgspec.structs import replace

from timeweave.control.groups.running import Groups
from timeweave.control.planning.loop import Planning
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.job import Answer, Revision, row_of
from timeweave.control.state.records import Plan
from timeweave.model.documents import unknown
from timeweave.model.hostlist import compress
from timeweave.remote.admin import CallInfo, Collect, RevisionInfo, VersionInfo
from timeweave.remote.connection import Refused

log = logging.getLogger(__name__)

# Of the unused versions: how many, and how many bytes.
KEPT_REPLANS = (256, 1 << 30)  # past this, the leader collects the oldest that nobody was given
MOST_ACKNOWLEDGED = (32_768, 8 << 30)  # past this, it takes no more work
MOST_RECORD_BYTES = 512 << 20  # likewise. It is a quarter of what etcd may hold
KEPT_REPEATS = 256  # of a job's latest revisions. `collect` drops older ones that were repeated


class Versions:
    def __init__(self, catalog: Catalog, groups: Groups, planning: Planning) -> None:
        self._catalog, self._groups, self._planning = catalog, groups, planning
        self._may_be_full = True  # as of the last count

    def require_room(self) -> None:
        """Nothing that was acknowledged is deleted to make room, so new work must wait for some."""
        self._may_be_full = self._may_be_full and self._is_full(self._unused()[0])
        count, most_bytes = MOST_ACKNOWLEDGED
        limit = f"{count:,} unused versions, or {most_bytes >> 30} GiB of them" * self._may_be_full
        if self._catalog.size_bytes > MOST_RECORD_BYTES:
            limit = f"{MOST_RECORD_BYTES >> 20} MiB of records"
        if limit:
            advice = "make room with `timeweave schedule collect --keep N`"
            raise Refused(f"the controllers hold their limit of {limit}: {advice}", 507)

    def all(self) -> list[VersionInfo]:
        """Oldest first."""
        self._planning.catch_up()
        in_use = self._in_use()
        return [_info(plan, plan.version in in_use) for plan in self._by_version().values()]

    def find(self, version: str) -> Plan:
        plans = self._planning.assignments.plans_with(version)
        if not plans:
            raise Refused(str(unknown("version", version, self._by_version())), 404)
        return max(plans, key=lambda plan: plan.published_at)

    def revision(self, name: str, number: int) -> Revision:
        """One that a job can return to. Otherwise it raises `Refused`, with the cause."""
        last, subject = self._last_revision(name), f"revision {number} of the job {name!r}"
        if not 1 <= number <= last:
            raise Refused(f"there is no {subject}; the latest is {last}", 404)
        if (revision := self._catalog.revisions.get(row_of(name, number))) is None:
            raise Refused(f"{subject} has been collected; name another", 404)
        if revision.gap:
            raise Refused(f"{subject} is not whole, as {revision.gap}; submit it again", 409)
        return revision

    def revisions(self, name: str) -> list[RevisionInfo]:
        """Oldest first. A removed job still has them."""
        self._last_revision(name)
        numbered = self._catalog.revisions.numbered()
        return [self._revision_info(number, it) for job, number, it in numbered if job == name]

    def _last_revision(self, name: str) -> int:
        numbers, jobs = self._catalog.last_revisions, self._planning.assignments.active
        if name not in numbers and name not in jobs:
            raise Refused(str(unknown("job", name, {*numbers, *jobs})), 404)
        return numbers.get(name, 0)

    def _revision_info(self, number: int, revision: Revision) -> RevisionInfo:
        answer, back = revision.answer, revision.back
        calls = zip_longest(self._catalog.demands_in(answer), answer.versions, answer.copies)
        return RevisionInfo(
            number,
            revision.kind,
            answer.version,
            revision.made_at or None,
            revision.weight,
            back.to if back else 0,
            revision.gap,
            [
                CallInfo(it.collective, compress(it.hosts), sum(it.ranks), it.size, version, n or 1)
                for it, version, n in calls
            ],
        )

    def collect(self, request: Collect) -> list[str]:
        """Their files stay until the next sweep."""
        self._planning.catch_up()
        in_use = self._in_use()
        if busy := in_use.intersection(request.versions):
            raise Refused(f"version {min(busy)} is in use; nothing was collected", 409)
        chosen = set(request.versions or self._by_version()) - in_use
        unused = [version for version in self._by_version() if version in chosen]
        kept = set(unused[max(0, len(unused) - request.keep) :])
        wholes = [it.answer.versions for it in self._catalog.revisions.values()]
        kept.update(*[versions for versions in wholes if not kept.isdisjoint(versions)])
        jobs = self._catalog.jobs.items()
        if not request.versions:  # the next submit can still be undone
            kept |= self._versions_in(row_of(name, job.present_revision) for name, job in jobs)
        if request.keep and not request.versions:  # it is making room, and means to spare rollbacks
            kept |= self._versions_in(row_of(name, job.previous_revision) for name, job in jobs)
        collected = self._delete([version for version in unused if version not in kept])
        if not request.versions:
            self._drop_repeats()
        return collected

    def _drop_repeats(self) -> None:
        """Submits of one workload add no version, so nothing else would free their room."""
        catalog, seen = self._catalog, set()
        for name, number, revision in reversed(catalog.revisions.numbered()):
            job, content = catalog.jobs.get(name), (name, revision.answer, revision.weight)
            is_old = number <= catalog.last_revisions[name] - KEPT_REPEATS
            if is_old and content in seen and not (job and job.previous_revision == number):
                del catalog.revisions[row_of(name, number)]
            seen.add(content)

    async def trim(self) -> None:
        (acknowledged, replans), doomed = self._unused(), []
        self._may_be_full = self._is_full(acknowledged)
        count, room_bytes = KEPT_REPLANS
        bequeathed = set(self._planning.assignments.bequeathed)
        replans.sort(key=lambda it: (it.version in bequeathed, it.published_at), reverse=True)
        for plan in replans:
            count -= plan.version not in bequeathed
            room_bytes -= plan.size_bytes
            if min(count, room_bytes) < 0:
                doomed.append(plan.version)
        self._delete(doomed)
        await self._catalog.sweep()

    def _unused(self) -> tuple[list[Plan], list[Plan]]:
        """A plan for each such version that was acknowledged, and for each other."""
        in_use = self._in_use()
        told = {plan.version for plan in self._catalog.plans.values() if plan.acknowledged}
        unused = [plan for version, plan in self._by_version().items() if version not in in_use]
        return [p for p in unused if p.version in told], [
            p for p in unused if p.version not in told
        ]

    @staticmethod
    def _is_full(acknowledged: list[Plan]) -> bool:
        count, most_bytes = MOST_ACKNOWLEDGED
        return len(acknowledged) >= count or sum(it.size_bytes for it in acknowledged) >= most_bytes

    def _delete(self, versions: list[str]) -> list[str]:
        doomed, catalog = set(versions), self._catalog
        for key in [key for key, plan in catalog.plans.items() if plan.version in doomed]:
            del catalog.plans[key]
        if doomed:
            for name, job in catalog.jobs.items():
                history = tuple(version for version in job.history if version not in doomed)
                catalog.jobs[name] = replace(job, history=history)
            for row, revision in list(catalog.revisions.items()):
                answer = revision.answer
                if answer.version in doomed:
                    del catalog.revisions[row]
                elif gone := doomed.intersection(answer.versions):
                    # It stays, so that its version is not taken for a job of one call.
                    left = Answer((answer.plans[answer.lead],), answer.shape)
                    gap = f"its version {min(gone)} has been collected"
                    catalog.revisions[row] = replace(revision, answer=left, gap=gap)
            log.info("collected", extra={"versions": versions})
        return versions

    def _versions_in(self, rows: Iterable[str]) -> set[str]:
        revisions = filter(None, map(self._catalog.revisions.get, rows))
        return {version for it in revisions for version in it.answer.versions}

    def _by_version(self) -> dict[str, Plan]:
        plans = sorted(self._catalog.plans.values(), key=lambda plan: plan.published_at)
        return {plan.version: plan for plan in plans}

    def _in_use(self) -> set[str]:
        self._planning.refresh()
        needs, catalog = self._planning.assignments.needs.values(), self._catalog
        keys = [key for job in catalog.jobs.values() for key in job.answer.plans]
        keys += (key for job in catalog.jobs.values() for pin in job.pins for key in pin.plans)
        named = (catalog.plans[key] for key in keys)  # even if damaged: no record may dangle
        held = (need.plan for need in needs if need.plan)
        return self._groups.versions_in_use() | {plan.version for plan in (*named, *held)}


def _info(plan: Plan, in_use: bool) -> VersionInfo:
    demand, facts = plan.demand, plan.facts
    return VersionInfo(
        plan.version,
        facts.fallback,
        plan.job,
        demand.collective,
        len(demand.hosts),
        sum(demand.ranks),
        demand.size,
        facts.method,
        facts.finish_s,
        facts.bound_s,
        facts.ratio,
        plan.published_at,
        in_use,
    )
