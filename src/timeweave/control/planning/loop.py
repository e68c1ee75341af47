"""The leader's planning loop: see what is needed, start solves, and publish what they find."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Iterable
from functools import partial
from math import inf
from weakref import WeakSet

from msgspec.structs import replace

from timeweave.control.api import metrics
from timeweave.control.groups.running import Groups
from timeweave.control.planning.assignment import Assignments
from timeweave.control.planning.batches import batch_of
from timeweave.control.planning.conditions import ROUGH_RATIO
from timeweave.control.planning.needs import Need, Priority
from timeweave.control.planning.pins import Pins
from timeweave.control.planning.queue import URGENT, Effort, Queue, Solving
from timeweave.control.planning.rooms import Offer
from timeweave.control.planning.together import Batch, file_of
from timeweave.control.state.catalog import Catalog, NotStored
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.job import Request
from timeweave.control.state.records import Basis, Demand, Facts, Plan
from timeweave.control.storage.files import Lost
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import NoWorker, Pool
from timeweave.control.workers.slices import Slices
from timeweave.errors import InputError, TimeweaveError, Unavailable

log = logging.getLogger(__name__)

TICK_S, BLOCKED_TICK_S = 0.1, 0.02
BUDGET_PART = 0.5  # of the time limit, after which the planner is asked to finish
MIN_FALLBACK_LIMIT_S = 60.0
LOOK_EVERY_S = 0.25  # for agents and groups that have fallen silent
REVIEW_FOR_S = 0.005  # at a time, between requests
DISPATCH_PART, LEAST_REST_S = 0.05, 0.001  # of the time, for looking through a long queue
LARGE_TOPOLOGY_BYTES = 256 << 10
URGENT_BUDGET_S = 4.0  # for a flow that somebody waits for; less than the patience for a fallback
VETTED_AT_ONCE = 16  # schedules in one task, so that the first are stored while others are verified


async def _all(jobs: Iterable[Awaitable[None]]) -> None:
    """Unlike `gather`, it leaves none running when one fails."""
    for outcome in await asyncio.gather(*jobs, return_exceptions=True):
        if outcome is not None:
            raise outcome


class Planning:
    def __init__(
        self,
        catalog: Catalog,
        cluster: ClusterState,
        groups: Groups,
        pool: Pool,
        slices: Slices,
        solve_limit_s: float,
    ) -> None:
        self._catalog, self._cluster, self.groups = catalog, cluster, groups
        self._pool, self._slices, self._solve_limit_s = pool, slices, solve_limit_s
        self.queue = Queue(pool.lanes)
        self.assignments = Assignments(catalog, cluster, groups, self.queue)
        self.pins = Pins(catalog, cluster, pool, self.poke)
        self.submits: dict[asyncio.Future[TimeweaveError], tuple[str, Request]] = {}
        self._tasks: dict[Solving, asyncio.Task[None]] = {}
        self._poked = asyncio.Event()
        self._looked_s = 0.0
        self._mended: WeakSet[Need] = WeakSet()  # whose latest flow was a quick repair
        # The topology that the idle workers have read. A small one is not worth it at a start.
        self._prepared = cluster.text if len(cluster.text) < LARGE_TOPOLOGY_BYTES else b""

    def poke(self) -> None:
        """Say that something has changed. Changes that come together cost one update."""
        self._poked.set()

    def refresh(self) -> None:
        """Bring the jobs, groups and plans that have changed up to date, now."""
        self.assignments.update()

    def catch_up(self) -> None:
        """Bring everything up to date. It costs what there is, not what has changed."""
        self._notice_silence()
        self.assignments.review()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as solves:
            solves.create_task(self.pins.run())
            next_look_s = 0.0
            while True:
                self._poked.clear()
                began_s = time.monotonic()
                if began_s - self._looked_s > LOOK_EVERY_S:
                    self._notice_silence()
                if self.assignments.review(REVIEW_FOR_S):
                    self.poke()
                if (looking_s := time.monotonic()) >= next_look_s:
                    self._dispatch(solves)
                    took_s = time.monotonic() - looking_s
                    next_look_s = looking_s + min(took_s / DISPATCH_PART, TICK_S)
                else:
                    self.poke()
                # However often it is poked, this loop leaves half of the time to requests, unless
                # it is still finding the groups that a fault has hit.
                rest_s = 0 if self.queue.fault_s == inf else time.monotonic() - began_s
                await asyncio.sleep(min(max(rest_s, LEAST_REST_S), TICK_S))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(
                        BLOCKED_TICK_S if self.queue.has_blocked else TICK_S
                    ):
                        await self._poked.wait()

    async def problem(self, demand: Demand, basis: Basis) -> tasks.Problem:
        cluster, blobs = self._cluster, self._catalog.blobs
        text = cluster.text if basis.topology == cluster.file else await blobs.get(basis.topology)
        matrix = await blobs.get(demand.matrix) if demand.matrix else b""
        return tasks.Problem(text, cluster.settings.slowdown, basis, demand, matrix)

    def _notice_silence(self) -> None:
        self._looked_s = time.monotonic()
        self._cluster.notice_silence()
        if self._pool.warm:
            self.groups.notice_silence()
        else:  # a controller that is not ready has no use for the shares that it would free
            self.groups.excuse_silence()

    def _dispatch(self, solves: asyncio.TaskGroup) -> None:
        now_s = time.monotonic()
        if not self._pool.warm:
            for need in self.queue:  # a fallback would come no sooner, so patience lasts
                need.since_s = now_s
            return
        cluster = self._cluster
        if cluster.text is not self._prepared and not self.queue.solving and not any(self.queue):
            self._prepared, task = (
                cluster.text,
                tasks.Prepare(cluster.text, cluster.settings.slowdown),
            )
            solves.create_task(self._pool.prepare(task))
        for solve in self.queue.start_some(now_s, self.assignments.reshared_s):
            if solve.batch:
                work = self._solve_together(solve, self._batch(solve))
            else:
                now = self.assignments.conditions(solve.need)
                work = self._solve(solve, now.basis(), now.rooms)
            self._tasks[solve] = solves.create_task(work)
            self._tasks[solve].add_done_callback(partial(self._finish, solve))
        if obstacle := self.queue.in_the_way():
            self._tasks[obstacle].cancel()

    def _finish(self, solve: Solving, task: asyncio.Task[None]) -> None:
        del self._tasks[solve]
        self.queue.solving.remove(solve)
        self.poke()

    async def _solve(self, solve: Solving, basis: Basis, rooms: Offer | None) -> None:
        kind = "fallback" if solve.fallback else solve.priority.name.lower()
        fields = {"job": solve.need.job, "kind": kind, "hosts": len(solve.demand.hosts)}
        began_s = time.monotonic()
        log.debug("solving", extra=fields)
        try:
            verified = await self._run_worker(solve, basis, rooms)
            self.queue.learn(solve, time.monotonic() - began_s)
            solve.working = False
            self.poke()
            kept = self._uphold(solve, basis, verified)
            rough = solve.effort is Effort.HASTY and verified.facts.ratio > ROUGH_RATIO
            plan = kept or await self._publish(solve, basis, verified, rough)
        except TimeweaveError as error:
            log.warning("solve failed", extra=fields | {"error": str(error)})
            metrics.SOLVES.labels(kind, "failed").inc()
            self._blame(solve, error)
        else:
            took_s = time.monotonic() - began_s
            found = {"version": plan.version, "ratio": plan.facts.ratio, "took_s": round(took_s, 3)}
            log.info("kept" if kept else "planned", extra=fields | found)
            metrics.SOLVES.labels(kind, "kept" if kept else "published").inc()
            metrics.SOLVE_SECONDS.labels(kind).observe(took_s)
        self.assignments.reconsider(solve.need)
        self.refresh()

    def _batch(self, solve: Solving) -> Batch:
        job = list(self.assignments.active[solve.need.job].needs.values())
        # A second look is at the whole flow, as far as that has settled. But one that only follows
        # a repair leaves alone the groups that the fault has not touched.
        if solve.priority is Priority.SECOND_LOOK and not self._mended.issuperset(solve.batch):
            settled = (it for it in job if it.priority is None and not it.pinned)
            solve.batch = {it: it.problem for it in batch_of(solve.need, (*solve.batch, *settled))}
        starts = {
            need: need.plan if need.has_joint_plan else need.forerunner for need in solve.batch
        }
        offers = {need: self.assignments.rooms_for(need) for need in solve.batch}
        rooms = {need: offer.safe if offer else () for need, offer in offers.items()}
        batch = Batch(self._cluster, self.assignments.joint_bases(list(starts)), starts, rooms, job)
        if batch.mends:
            self._mended.update(batch.needs)
        elif solve.priority is not Priority.IMPROVE:  # which replaces a repair that was cut short
            self._mended.difference_update(batch.needs)
        return batch

    async def _solve_together(self, solve: Solving, batch: Batch) -> None:
        """What one flow cannot serve, or fails twice to, is solved alone."""
        kind = "fallback" if solve.fallback else solve.priority.name.lower()
        fields = {"job": solve.need.job, "kind": kind, "groups": len(batch.needs)}
        began_s, budget_s = (
            time.monotonic(),
            BUDGET_PART * self._solve_limit_s * (not solve.fallback),
        )
        budget_s = min(budget_s, URGENT_BUDGET_S) if solve.priority in URGENT else budget_s
        limit_s, left = max(self._solve_limit_s, MIN_FALLBACK_LIMIT_S), set(batch.needs)
        lanes = asyncio.Semaphore(self._pool.lanes)

        async def vet(some: list[tuple[Need, bytes]], rough: bool) -> None:
            needs, files = [need for need, _ in some], [file for _, file in some]
            rooms, cut = [batch.rooms[it] for it in needs], [bool(it.groups) for it in needs]
            task = tasks.Vet(files, batch.bases[needs[0]], rooms, cut)
            async with lanes:
                found = await self._pool.run(task, list[tasks.Verified], limit_s)
            await _all(map(partial(adopt, rough), needs, found))
            solve.advanced_s = time.monotonic()
            self.poke()

        async def adopt(rough: bool, need: Need, verified: tasks.Verified) -> None:
            own, basis = Solving(need, solve.priority, solve.effort, 0, began_s), batch.bases[need]
            if solve.effort is Effort.THOROUGH or not self._uphold(own, basis, verified):
                await self._publish(own, basis, verified, rough)
            self.assignments.reconsider(need)
            left.remove(need)

        try:
            task = await batch.task(self._catalog, budget_s, solve.effort is Effort.THOROUGH)
            solve.is_sent = True
            drafts = await self._pool.run(task, tasks.Drafts, limit_s)
            drafted = list(zip(batch.needs, drafts.schedules, strict=True))
            for need in (need for need, file in drafted if file == b""):
                left.remove(need)
                if need.plan and (held := self._catalog.plans.get(need.plan.key)):
                    self._catalog.plans[held.key] = replace(held, rough=False)
            new = [(need, file) for need, file in drafted if file]
            rough = solve.effort is Effort.HASTY and (drafts.rough or batch.is_late)
            parts = max(-(-len(new) // VETTED_AT_ONCE), min(len(new) // 2, 3 * self._pool.lanes))
            await _all(vet(new[part::parts], rough) for part in range(parts))
        except TimeweaveError as error:
            log.warning("solve failed", extra=fields | {"error": str(error)})
            metrics.SOLVES.labels(kind, "failed").inc()
            for need in left:
                need.put_off(str(error))
            left = {it for it in left if it.failures > 1 or isinstance(error, InputError)}
        else:
            took_s = time.monotonic() - began_s
            found = {"changed": len(new), "ratio": drafts.ratio, "took_s": round(took_s, 3)}
            log.info("planned", extra=fields | found)
            metrics.SOLVES.labels(kind, "published" if new else "kept").inc()
            metrics.SOLVE_SECONDS.labels(kind).observe(took_s)
        for need in left:
            need.declined = solve.batch[need]
            self.assignments.reconsider(need)
        self.refresh()

    async def _run_worker(
        self, solve: Solving, basis: Basis, rooms: Offer | None
    ) -> tasks.Verified:
        # A solve that ran out of time gets longer on its next tries.
        limit_s = self._solve_limit_s * 2 ** min(solve.need.failures, 3)
        if solve.fallback:
            limit_s = max(limit_s, MIN_FALLBACK_LIMIT_S)
        thrifty = self.assignments.division.has_company(solve.need.job, solve.demand.place)
        problem = await self.problem(solve.demand, basis)
        if rooms:
            problem = replace(problem, rooms=rooms.safe, outside_parts=rooms.outside_parts)
        task = tasks.Solve(
            problem,
            solve.fallback,
            solve.effort is Effort.HASTY,
            BUDGET_PART * limit_s,
            await self._previous(solve, basis),
            idle=solve.priority is Priority.SECOND_LOOK,
            cut=solve.priority <= Priority.REPAIR,
            thrifty=thrifty,
        )
        return await self._pool.run(task, tasks.Verified, limit_s)

    async def _previous(self, solve: Solving, basis: Basis) -> bytes:
        need = solve.need
        warm = (
            need.groups and solve.effort is Effort.HASTY and need.demand.collective == "all-to-all"
        )
        return await file_of(self._catalog, need.plan or need.forerunner, basis) if warm else b""

    def _uphold(self, solve: Solving, basis: Basis, verified: tasks.Verified) -> Plan | None:
        """The plan that the need has, if the solve has not beaten it. A switch has its cost."""
        need, plans = solve.need, self._catalog.plans
        if need not in self.assignments.needs_of(solve.demand) or (held := need.plan) is None:
            return None
        if not need.upholds(self.assignments.conditions(need), verified.facts, basis):
            return None
        need.forgive()
        if solve.effort is Effort.THOROUGH:
            plans[held.key] = replace(plans[held.key], rough=False)
        return held

    async def _publish(
        self, solve: Solving, basis: Basis, verified: tasks.Verified, rough: bool
    ) -> Plan:
        size_bytes, demand, facts = len(verified.schedule), solve.demand, verified.facts
        async with self._catalog.stored(verified.schedule) as version:
            needs = self.assignments.needs_of(demand)
            plan = Plan(
                version, demand, basis, facts, solve.need.job, size_bytes, self._catalog.stamp()
            )
            if not needs and demand.matrix:
                return plan  # nobody wants it any more, and its matrix may have been swept
            if demand.avoid_links and basis.topology != self._cluster.file:
                return plan  # those links may have other names now
            known = self._catalog.plans.get(plan.key)
            self._catalog.plans[plan.key] = replace(
                plan,
                facts=_for_all_rooms(facts, known),
                rough=rough and not facts.fallback and (not known or known.rough),
                acknowledged=bool(known and known.acknowledged),
            )
            for need in needs:
                self.assignments.reconsider(need)
                if basis.topology == self._cluster.file and (need is solve.need or need.desperate):
                    need.note(plan, basis)
                need.hopeless = need.stalled = False
                if not facts.fallback:
                    need.forgive()
                elif not solve.fallback:
                    need.put_off("the planner found only a fallback")
                if need.groups:
                    self._slices.prepare(version, verified.slices)
            return plan

    def _blame(self, solve: Solving, error: TimeweaveError) -> None:
        """After a failed solve comes a fallback. If that fails too, the request is turned down.

        A fault of the disks or the workers says nothing of the request. Only a caller who still
        waits is told of it. What was promised, and what a running group needs, is tried again.
        """
        is_last = solve.fallback or isinstance(error, InputError)
        may_pass = isinstance(error, NotStored | NoWorker | Unavailable)
        may_pass = may_pass and not isinstance(error, Lost)
        for need in self.assignments.needs_of(solve.demand):
            if need.problem != solve.problem:
                continue
            need.put_off(str(error))
            need.hopeless = is_last and not may_pass
            if is_last and may_pass:
                need.stall()
            self.assignments.reconsider(need)
            if is_last and need.requested and need.unanswered:
                self._turn_down(need.job, error, may_pass)

    def _turn_down(self, name: str, error: TimeweaveError, may_pass: bool) -> None:
        job = self._catalog.jobs[name]
        latest = job.latest
        kept = job.keeping(lambda it: it.promised if may_pass else it.tag != latest.tag)
        self._catalog.put_job(name, kept)
        for rejection, (its_job, request) in self.submits.items():
            is_kept = any(it.covers(request) for it in kept.requests)
            if its_job == name and latest.covers(request) and not (is_kept or rejection.done()):
                rejection.set_result(error)


def _for_all_rooms(facts: Facts, known: Plan | None) -> Facts:
    """Jobs with other rooms can get one version that takes none, and it must suit them all."""
    if not (known and known.facts.rooms and facts.rooms) or facts.taken_rooms:
        return facts
    return replace(facts, rooms=tuple(map(max, facts.rooms, known.facts.rooms)))
