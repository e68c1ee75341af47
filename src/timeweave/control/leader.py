"""One term of one controller as the leader. The next term starts from the records alone."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time

import msgspec
import numpy as np

from timeweave.control.descriptions import Descriptions
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.groups.metrics.surveys import Surveys
from timeweave.control.groups.metrics.telemetry import Telemetry
from timeweave.control.groups.running import Groups
from timeweave.control.health.health import Health
from timeweave.control.planning.choices import Choices
from timeweave.control.planning.jobs import Jobs
from timeweave.control.planning.loop import Planning
from timeweave.control.planning.orders import Orders
from timeweave.control.planning.stakes import check_jobs_fit, refusal
from timeweave.control.planning.submits import Submits
from timeweave.control.planning.versions import Versions
from timeweave.control.seed import Seed
from timeweave.control.state import drains
from timeweave.control.state.address_space import addresses_for
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.changes import Change, Changes
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.grants import Grants
from timeweave.control.state.job import limited_as
from timeweave.control.state.migration import migrate_jobs
from timeweave.control.state.records import Demand
from timeweave.control.state.renaming import follow_cables
from timeweave.control.state.twins import twins_of
from timeweave.control.storage.files import Lost, name_of
from timeweave.control.workers.pool import Pool
from timeweave.control.workers.slices import Slices
from timeweave.model.recabling import Recabling
from timeweave.model.topology import BYTES_PER_S_PER_GBPS, Topology
from timeweave.remote import admin
from timeweave.remote.statedir import StateDir
from timeweave.remote.telemetry import Wait

log = logging.getLogger(__name__)

CONFIRM_EVERY_S = 1.0
TRIM_EVERY_S = 10.0
SHOWN_MOVES_S = 24 * 3600.0


class Leader:
    def __init__(
        self,
        index: int,
        catalog: Catalog,
        pool: Pool,
        slices: Slices,
        solve_limit_s: float,
        state: StateDir | None = None,
    ) -> None:
        """With no `state`, as in a simulation, it has no secret and so no grants."""
        self._index, self.catalog, self._pool = index, catalog, pool
        self.cluster = cluster = ClusterState(catalog)
        self.changes = Changes(catalog)
        self.grants = Grants(catalog, cluster, state.identity if state else "")
        self.groups = groups = Groups(catalog, cluster)
        self.planning = planning = Planning(catalog, cluster, groups, pool, slices, solve_limit_s)
        self.jobs = Jobs(catalog, cluster, planning, pool)
        self.orders = Orders(cluster, groups, planning)
        self.versions = Versions(catalog, groups, planning)
        self.submits = Submits(catalog, cluster, planning, self.jobs, self.versions)
        self.choices = Choices(catalog, cluster, planning, self.jobs, self.versions)
        unix_s = time.time() - time.monotonic()  # so that a term's clock never jumps
        self.health = Health(
            lambda: time.monotonic() + unix_s,
            catalog.faults,
            catalog.moves,
            lambda: cluster.topology.racks,
            self._choose_coordinators,
        )
        self.rendezvous = Rendezvous(
            catalog.store,
            groups.running,
            catalog.fence,
            lambda: frozenset(cluster.settings.drained_hosts),  # even those that have gone
            is_submitted=lambda job: job in catalog.jobs,
            are_joined=self._are_joined,
            health=self.health,
            hosts_of=self.jobs.hosts_of,
        )
        self.telemetry = Telemetry()
        self.rendezvous.standstills.on_loss = self.telemetry.totals.lose
        self.surveys = Surveys()
        self.descriptions = Descriptions(cluster)

    async def load(self, seed: Seed) -> None:
        await migrate_jobs(self.catalog)
        try:
            await self.cluster.load()
        except Lost:
            text = seed.topology.to_json() if seed.topology else b""
            if await name_of(text) != self.cluster.file:
                raise Lost(
                    "no controller has the topology's file: restore a backup, or start the "
                    "controllers with the one that was last applied as --topology"
                ) from None
            await self.catalog.blobs.put(text)
            await self.cluster.load()
        await self.grants.load()
        if not self.cluster.settings.wirings:
            self.cluster.change(**seed.settings)
            if seed.topology:
                async with self.catalog.stored(seed.topology.to_json()) as file:
                    self.cluster.replace_topology(seed.topology, file, seed.address_base)
            await self.catalog.settle()

    async def keep_house(self) -> None:
        """Agents' signs of life never touch the store, so a cut-off leader must check by itself."""
        with contextlib.closing(self.rendezvous):  # this task lasts just as long as the term
            while True:
                for _ in range(round(TRIM_EVERY_S / CONFIRM_EVERY_S)):
                    await asyncio.sleep(CONFIRM_EVERY_S)
                    self.grants.review()
                    await self.catalog.settle()
                    self.planning.assignments.replace_lost()
                    before, self.cluster.ailing = self.cluster.ailing, self.health.ailing()
                    if self.cluster.ailing - before:
                        self._choose_coordinators()
                self.changes.forget_old()
                self.health.tidy(self.groups.running())
                await self.versions.trim()
                if self.cluster.text and self.cluster.file in self.catalog.blobs.lost:
                    await self.catalog.blobs.put(self.cluster.text)

    def check(self, topology: Topology, base: str | None) -> admin.Applied:
        chosen_base, _ = addresses_for(topology, self.cluster.settings, base)
        check_jobs_fit(self.cluster, self.planning.assignments, topology)
        return admin.Applied(self.cluster.settings.revision, topology.wiring, chosen_base)

    async def apply(self, topology: Topology, base: str | None, change: Change) -> admin.Applied:
        async with self.catalog.stored(topology.to_json()) as file:
            return change.once("the topology", lambda: self._replace(topology, file, base))

    def _replace(self, topology: Topology, file: str, base: str | None) -> admin.Applied:
        applied = self.check(topology, base)  # a job may have come while the file was stored
        recabling = Recabling(self.cluster.topology, topology)
        old_file = self.cluster.file if self.cluster.text else file
        self.cluster.replace_topology(topology, file, base)
        self.grants.review()
        follow_cables(self.catalog, recabling, old_file, file)
        self.planning.pins.review()
        self.planning.poke()
        self.planning.refresh()
        applied.revision = self.cluster.settings.revision
        return applied

    def _choose_coordinators(self) -> None:
        self.cluster.epoch += 1
        self.planning.poke()

    def _are_joined(self, job: str, host: str, other: str) -> bool:
        """Without drained links, and those that the job avoids."""
        if host == other or not self.cluster.topology.index.keys() >= {host, other}:
            return host == other or other not in self.cluster.topology.index
        pair = limited_as(self.groups.extent_of(job), Demand("all-gather", (host, other), (1, 1)))
        return self.planning.assignments.reaches.of(pair).connected

    def drain(self, request: admin.Drain) -> admin.Drained:
        cluster, assignments = self.cluster, self.planning.assignments
        cluster.require_topology()
        reach_of, stakes = assignments.reaches.of, assignments.at_stake()
        reaches = [reach_of(demand) for _, demand, _ in stakes]
        change = drains.changed_settings(cluster.topology, cluster.settings, request)
        before = {field: getattr(cluster.settings, field) for field in change}
        cluster.change(**change)
        for (job, demand, silent), reach in zip(stakes, reaches, strict=True):
            if not request.undo and reach_of(demand).worse_connected_than(reach):
                cluster.change(**before)
                raise refusal(f"that would disconnect the hosts of the job {job!r}", silent)
        log.info("drain", extra={"target": request.target, "undo": request.undo})
        self.planning.poke()
        hosts = set(cluster.settings.drained_hosts)
        jobs = {job for job, demand, _ in stakes if hosts.intersection(demand.hosts)}
        switches = list(cluster.settings.drained_switches)
        return admin.Drained(sorted(hosts), cluster.drained_cables(), sorted(jobs), switches)

    def live_topology(self, for_job: str) -> admin.LiveTopology:
        """The hosts and links of `for_job` count as free."""
        cluster, assignments = self.cluster, self.planning.assignments
        cluster.require_topology()
        self.planning.refresh()
        taken = {
            host for job, demand in assignments.needs if job != for_job for host in demand.hosts
        }
        taken.update(*(hosts for job, hosts in self.rendezvous.spares().items() if job != for_job))
        return admin.LiveTopology(
            msgspec.Raw(cluster.text),
            cluster.working.tolist(),
            assignments.division.newcomers_shares(for_job).tolist(),
            [host.name for host in cluster.hosts() if host.state != "live"],
            sorted(taken),
        )

    def status(self) -> admin.Status:
        self.planning.catch_up()
        cluster, jobs = self.cluster, self.jobs.all()
        needs, solving = self.planning.assignments.needs.values(), self.planning.queue.solving
        topology = cluster.topology
        gbps = (topology.rate / BYTES_PER_S_PER_GBPS).tolist()
        under_way = {need.demand for solve in solving for need in solve.needs}
        closed = np.flatnonzero(cluster.closed_links(())).tolist()  # which steps take for dead
        measured = set(map(topology.link_name, (*cluster.measured, *closed)))
        met = self.telemetry.slowness.slow_links()
        slowing = {name: left for name, left in met.items() if name not in measured}
        slow = [
            admin.SlowLink(link, topology.link_name(link), factor)
            for link, factor in cluster.measured.items()
            if factor < 1
        ]
        return admin.Status(
            self._index,
            cluster.settings.revision,
            cluster.topology.wiring,
            cluster.hosts(),
            slow,
            cluster.drained_cables(),
            jobs,
            versions=len({plan.version for plan in self.catalog.plans.values()}),
            fallbacks=sum(plan.fallback for job in jobs for plan in job.plans),
            queue=admin.QueueInfo(
                sum(need.priority is not None and need.demand not in under_way for need in needs),
                len(solving),
                sum(need.unanswered for need in needs),
                self._pool.lanes,
            ),
            links=[
                admin.MeasuredLink(
                    link,
                    topology.link_name(link),
                    gbps[link],
                    gbps[link] * factor,
                    cluster.rated_s_ago(link),
                )
                for link, factor in cluster.measured.items()
            ],
            late_ranks=self.telemetry.late_ranks(),
            waits=self.waits(),
            slowing_links=slowing,
            obstacles=self.telemetry.obstacles(cluster.heard_hosts()),
            releases=self.telemetry.releases(cluster.heard_hosts()),
            revoked=self.grants.revoked_names(),
            waiting_grants=self.grants.waiting_names(),
            drained_nodes=list(cluster.settings.drained_nodes),
            spares=self.rendezvous.spares(),
            lossy_links=self.telemetry.slowness.lossy_links,
            bad_ports=self.telemetry.bad_ports(),
            sick_hosts=self.health.sick_hosts(),
            moves=self.health.moves(SHOWN_MOVES_S),
            twins=self.twins([*(link.name for link in slow), *slowing]),
        )

    def waits(self, job: str = "") -> list[Wait]:
        """The longest first."""
        stopped = self.rendezvous.standstills.waits(time.monotonic())
        waits = [it for it in stopped if job in ("", it.job)]
        waits += self.telemetry.waits(self.catalog.groups, job)
        return sorted(waits, key=lambda wait: -wait.waited_s)

    def twins(self, links: list[str]) -> dict[str, list[str]]:
        """For each of these links, those that the running jobs' traffic cannot tell from it."""
        needs = self.planning.assignments.needs.values()
        return twins_of(self.cluster.topology, links, (it.links for it in needs if it.groups))
