"""Each job's time over the links' own bound. A worker finds it, when somebody asks."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from timeweave.control.planning.assignment import Assignments
from timeweave.control.planning.batches import loads_of
from timeweave.control.planning.needs import Need
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import Plan
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool
from timeweave.errors import TimeweaveError
from timeweave.remote.admin import JobInfo

log = logging.getLogger(__name__)

LIMIT_S = 120.0

Subject = tuple[object, ...]  # all that a job's figures depend on


class Appraisals:
    def __init__(
        self, catalog: Catalog, cluster: ClusterState, assignments: Assignments, pool: Pool
    ) -> None:
        self._catalog, self._cluster, self._pool = catalog, cluster, pool
        self._assignments = assignments
        self._latest: dict[str, tuple[Subject, tasks.Appraisal]] = {}
        self._under_way: dict[str, asyncio.Task[None]] = {}
        self._turn = asyncio.Lock()  # one at a time, so that they never crowd out solves

    async def add_to(self, jobs: Sequence[JobInfo], wait_s: float) -> None:
        """Fill in the figures that are known within that time. The work goes on for later calls.

        A job has none while one of its calls lacks a schedule that works.
        """
        self._latest = {k: it for k, it in self._latest.items() if k in self._assignments.active}
        subjects = {job.name: self._subject(job.name) for job in jobs}
        stale = [name for name, it in subjects.items() if it and not self._known(name, it)]
        for name in stale:
            if name not in self._under_way:
                self._under_way[name] = asyncio.create_task(self._appraise(name))
        if stale:
            await asyncio.wait([self._under_way[name] for name in stale], timeout=wait_s)
        for job in jobs:
            if (found := self._known(job.name, subjects[job.name])) and found.bound_s:
                job.links_s, job.links_bound_s = found.links_s, found.bound_s

    def _known(self, name: str, subject: Subject) -> tasks.Appraisal | None:
        latest = self._latest.get(name)
        return latest[1] if latest and latest[0] == subject else None

    def _needs(self, name: str) -> list[tuple[Need, Plan]]:
        job = self._assignments.active.get(name)
        needs = list(job.needs.values()) if job else []
        served = self._assignments.served.values()
        beside = (it.needs for it in served if it.job == name and len(it.needs) > 1)
        direct = {need for its in beside for key, need in its.items() if key.direct}
        needs = [need for need in needs if need not in direct]  # no further call of its group
        planned = [(need, need.plan) for need in needs if need.plan and need.valid]
        return planned if len(planned) == len(needs) else []

    def _subject(self, name: str) -> Subject:
        plans = [(plan.key, need.copies) for need, plan in self._needs(name)]
        return (self._cluster.epoch, *plans) if plans else ()

    async def _appraise(self, name: str) -> None:
        try:
            async with self._turn:
                if subject := self._subject(name):
                    task = await self._task(self._needs(name))
                    self._latest[name] = (
                        subject,
                        await self._pool.run(task, tasks.Appraisal, LIMIT_S),
                    )
        except TimeweaveError as error:
            log.warning("appraisal failed", extra={"job": name, "error": str(error)})
        finally:
            del self._under_way[name]

    async def _task(self, planned: list[tuple[Need, Plan]]) -> tasks.Appraise:
        """On whole links at their present rates, less those that all of the job's calls avoid."""
        cluster, blobs, needs = self._cluster, self._catalog.blobs, [need for need, _ in planned]
        text, links = cluster.text, len(cluster.factors)
        first, places = needs[0].demand, {need.demand.place[1:] for need in needs}
        limited = first if len(places) == 1 else replace(first, avoid_links=(), no_relay=())
        basis = self._assignments.flow_basis(needs[0].job, limited, np.ones(links))
        load = sum(loads_of(needs, links).values(), np.zeros(links))
        demands = [limited, *(need.demand for need in needs[1:])]
        copies, calls = [need.copies for need in needs], []
        for demand, count, (_, plan) in zip(demands, copies, planned, strict=True):
            matrix = await blobs.get(demand.matrix) if demand.matrix else b""
            file = b"" if plan.facts.joint else await blobs.get(plan.version)
            calls.append(tasks.Call(demand, matrix, 0, file, (), count))
        return tasks.Appraise(text, cluster.settings.slowdown, basis, calls, load.tobytes())
