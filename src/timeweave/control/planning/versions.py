"""The published versions: listing them, and collecting those that nobody uses."""

from __future__ import annotations

import logging

from msgspec.structs import replace

from timeweave.control.groups.running import Groups
from timeweave.control.planning.loop import Planning
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.job import Answer
from timeweave.control.state.records import Plan
from timeweave.model.documents import unknown
from timeweave.remote.admin import Collect, VersionInfo
from timeweave.remote.connection import Refused

log = logging.getLogger(__name__)

# Of the unused versions: how many, and how many bytes.
KEPT_REPLANS = (256, 1 << 30)  # past this, the leader collects the oldest that nobody was given
MOST_ACKNOWLEDGED = (32_768, 8 << 30)  # past this, it takes no more work
MOST_RECORD_BYTES = 512 << 20  # likewise. It is a quarter of what etcd may hold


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
        in_use = self._in_use()
        return [_info(plan, plan.version in in_use) for plan in self._by_version().values()]

    def find(self, version: str) -> Plan:
        plans = self._planning.assignments.plans_with(version)
        if not plans and version in self._previous():
            raise _collected(version)
        if not plans:
            raise Refused(str(unknown("version", version, self._by_version())), 404)
        return max(plans, key=lambda plan: plan.published_at)

    def plans_of(self, answer: Answer) -> list[Plan]:
        """Those of an earlier answer."""
        if answer.partial:
            raise Refused(
                f"an earlier release kept no list of the groups, if any, of {answer.version}: "
                "submit that workload again",
                409,
            )
        for version in answer.versions:
            if not self._planning.assignments.plans_with(version):
                raise _collected(version)
        named = zip(answer.plans, answer.versions, strict=True)
        return [self._catalog.plans.get(key) or self.find(version) for key, version in named]

    def collect(self, request: Collect) -> list[str]:
        """Their files stay until the next sweep."""
        in_use = self._in_use()
        if busy := in_use.intersection(request.versions):
            raise Refused(f"version {min(busy)} is in use; nothing was collected", 409)
        chosen = set(request.versions or self._by_version()) - in_use
        unused = [version for version in self._by_version() if version in chosen]
        kept = set(unused[max(0, len(unused) - request.keep) :])
        wholes = (
            *self._catalog.answers.values(),
            *(it.earlier for it in self._catalog.jobs.values()),
        )
        kept.update(*[it.versions for it in wholes if not kept.isdisjoint(it.versions)])
        if request.keep and not request.versions:  # it is making room, and means to spare rollbacks
            kept |= self._previous()
        return self._delete([version for version in unused if version not in kept])

    async def trim(self) -> None:
        (acknowledged, replans), previous, doomed = self._unused(), self._previous(), []
        self._may_be_full = self._is_full(acknowledged)
        count, room_bytes = KEPT_REPLANS
        for plan in sorted(replans, key=lambda it: it.published_at, reverse=True):
            count, room_bytes = count - 1, room_bytes - plan.size_bytes
            if min(count, room_bytes) < 0 and plan.version not in previous:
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
            for row in [row for row, it in catalog.answers.items() if it.version in doomed]:
                del catalog.answers[row]
            log.info("collected", extra={"versions": versions})
        return versions

    def _previous(self) -> set[str]:
        return {version for job in self._catalog.jobs.values() for version in job.earlier.versions}

    def _by_version(self) -> dict[str, Plan]:
        plans = sorted(self._catalog.plans.values(), key=lambda plan: plan.published_at)
        return {plan.version: plan for plan in plans}

    def _in_use(self) -> set[str]:
        self._planning.catch_up()
        needs, catalog = self._planning.assignments.needs.values(), self._catalog
        keys = [key for job in catalog.jobs.values() for key in job.answer.plans]
        keys += (key for job in catalog.jobs.values() for pin in job.pins for key in pin.plans)
        named = (catalog.plans[key] for key in keys)  # even if damaged: no record may dangle
        held = (need.plan for need in needs if need.plan)
        return self._groups.versions_in_use() | {plan.version for plan in (*named, *held)}


def _collected(version: str) -> Refused:
    return Refused(f"version {version} has been collected; name another", 404)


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
