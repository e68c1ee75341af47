"""The published versions: listing them, and collecting those that nobody uses."""

from __future__ import annotations

import logging

from msgspec.structs import replace

from timeweave.control.groups.running import Groups
from timeweave.control.planning.loop import Planning
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.records import Plan
from timeweave.model.documents import unknown
from timeweave.remote.admin import Collect, VersionInfo
from timeweave.remote.connection import Refused

log = logging.getLogger(__name__)

# How many unused versions are kept, and how many bytes of them, before the oldest are collected.
KEPT_ACKNOWLEDGED = (2048, 8 << 30)
KEPT_REPLANS = (256, 1 << 30)


class Versions:
    def __init__(self, catalog: Catalog, groups: Groups, planning: Planning) -> None:
        self._catalog, self._groups, self._planning = catalog, groups, planning

    def all(self) -> list[VersionInfo]:
        """Oldest first."""
        in_use = self._in_use()
        return [_info(plan, plan.version in in_use) for plan in self._by_version().values()]

    def find(self, version: str) -> Plan:
        plans = self._planning.assignments.plans_with(version)
        if not plans and version in self._previous():
            raise Refused(f"version {version} has been collected; name another", 404)
        if not plans:
            raise Refused(str(unknown("version", version, self._by_version())), 404)
        return max(plans, key=lambda plan: plan.published_at)

    def collect(self, request: Collect) -> list[str]:
        """Their files stay until the next sweep."""
        in_use = self._in_use()
        if busy := in_use.intersection(request.versions):
            raise Refused(f"version {min(busy)} is in use; nothing was collected", 409)
        chosen = set(request.versions or self._by_version()) - in_use
        unused = [version for version in self._by_version() if version in chosen]
        return self._delete(unused[: max(0, len(unused) - request.keep)])

    async def trim(self) -> None:
        in_use, doomed = self._in_use(), []
        previous = self._previous()
        told = {plan.version for plan in self._catalog.plans.values() if plan.acknowledged}
        plans = self._catalog.plans.values()
        by_use = sorted(plans, key=lambda it: max(it.published_at, it.given_at), reverse=True)
        newest_first = {plan.version: plan for plan in by_use}
        for acknowledged, (count, room_bytes) in ((True, KEPT_ACKNOWLEDGED), (False, KEPT_REPLANS)):
            for version, plan in newest_first.items():
                if version not in in_use and (version in told) == acknowledged:
                    count, room_bytes = count - 1, room_bytes - plan.size_bytes
                    if min(count, room_bytes) < 0 and version not in previous:
                        doomed.append(version)
        self._delete(doomed)
        await self._catalog.sweep()

    def _delete(self, versions: list[str]) -> list[str]:
        doomed, catalog = set(versions), self._catalog
        for key in [key for key, plan in catalog.plans.items() if plan.version in doomed]:
            del catalog.plans[key]
        if doomed:
            for name, job in catalog.jobs.items():
                history = tuple(version for version in job.history if version not in doomed)
                catalog.jobs[name] = replace(job, history=history, previous=job.before)
            log.info("collected", extra={"versions": versions})
        return versions

    def _previous(self) -> set[str]:
        return {job.before for job in self._catalog.jobs.values()} - {""}

    def _by_version(self) -> dict[str, Plan]:
        plans = sorted(self._catalog.plans.values(), key=lambda plan: plan.published_at)
        return {plan.version: plan for plan in plans}

    def _in_use(self) -> set[str]:
        self._planning.catch_up()
        needs, catalog = self._planning.assignments.needs.values(), self._catalog
        keys = [job.plan for job in catalog.jobs.values() if job.plan]
        keys += (key for job in catalog.jobs.values() if job.pin for key in job.pin.plans)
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
