"""What the roots of running groups are told, and their waits for it."""

from __future__ import annotations

import asyncio
import time

import numpy as np
from msgspec.structs import replace

from timeweave.control.groups.running import Groups
from timeweave.control.planning.assignment import ActiveJob, Served
from timeweave.control.planning.loop import Planning
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.records import Group
from timeweave.errors import TimeweaveError
from timeweave.remote.messages import (
    Assignment,
    GroupOrders,
    GroupReport,
    Heard,
    News,
    Outline,
    Poll,
    digest,
)

MAX_WAIT_S = 20.0
MAX_OUTLINES = 8  # they travel in every table that a root sends to its members


def _outlines(job: ActiveJob, served: Served) -> list[Outline]:
    """Of a job with many groups, only those that are for this one."""
    own = job.submitted_on.get(served.hosts, ())
    return [it.outline for it in (job.submitted if len(job.submitted) <= MAX_OUTLINES else own)]


class Orders:
    def __init__(self, cluster: ClusterState, groups: Groups, planning: Planning) -> None:
        self._cluster, self._groups, self._planning = cluster, groups, planning
        self._assignments = planning.assignments
        self._factors_tag = (-1, "")  # for one epoch of the cluster

    def hear(self, reports: list[GroupReport]) -> Heard:
        refused = {}
        for report in reports:
            try:
                self._groups.hear(report)
            except TimeweaveError as error:
                refused[report.name] = str(error)
        self._planning.poke()
        return Heard(refused)

    async def poll(self, poll: Poll) -> News:
        deadline_s = time.monotonic() + min(MAX_WAIT_S, poll.wait_s)
        with self._groups.attending(poll.seen):
            while True:
                await asyncio.sleep(0)  # so that requests which came together share one refresh
                self._planning.refresh()
                news = self._news(poll)
                # Other unheard groups may have a report on its way.
                lost = any(poll.seen[n][1] and n not in self._groups.live for n in news.unheard)
                if news.orders or lost or time.monotonic() >= deadline_s:
                    return news
                await self._assignments.orders_changed.wait(
                    poll.host, deadline_s - time.monotonic()
                )

    async def sync(self, report: GroupReport) -> GroupOrders:
        """A report and a poll in one, for a single group."""
        deadline_s, name = time.monotonic() + min(MAX_WAIT_S, report.wait_s), report.name
        self._groups.hear(report)
        self._planning.poke()
        ended = Served(Group(report.membership, (), ()), report.membership.job, {})
        with self._groups.attending([name]):
            while True:
                await asyncio.sleep(0)
                self._groups.require_latest(report)
                self._planning.refresh()
                orders = self._orders(name, self._assignments.served.get(name, ended))
                if orders.tag != report.seen or time.monotonic() >= deadline_s:
                    return orders
                await self._assignments.orders_changed.wait(
                    ended.root, deadline_s - time.monotonic()
                )

    def _news(self, poll: Poll) -> News:
        served, changed = self._assignments.served, {}
        for name in self._assignments.rooted_at.get(poll.host, ()):
            group = served[name].group
            if group.membership.members[0].incarnation != poll.incarnation:
                continue
            if name in poll.seen or group.serial > poll.serial:
                orders = self._orders(name, served[name])
                if name not in poll.seen or orders.tag != poll.seen[name][1]:
                    changed[name] = orders
        unheard = [
            name
            for name, (serial, _) in poll.seen.items()
            if name not in served or served[name].group.serial < serial
        ]
        return News(changed, unheard)

    def _orders(self, name: str, served: Served) -> GroupOrders:
        if served.orders:
            return served.orders
        cluster, active = self._cluster, self._assignments.active.get(served.job) or ActiveJob()
        offered, assignments = self._groups.offered.get(name, {}), []
        in_use = served.group.in_use
        # With no direct schedule to go on with, a wait for room could fail its call.
        can_wait = in_use or any(key.direct and need.plan for key, need in served.needs.items())
        for key in served.group.keys:
            need = served.needs.get(key)
            version = need.plan.version if need and need.plan else offered.get(key, "")
            if (
                need
                and need.lacks_room
                and can_wait
                and not (offered.get(key) or version in in_use)
            ):
                version = ""
            error = need.error if need and need.hopeless and not version else ""
            assignments.append(Assignment(key, version, error))
        if name in self._groups.live:
            self._groups.offered[name] = {a.key: a.version for a in assignments}
        extent = self._groups.extent_of(served.job)
        orders = GroupOrders(
            "",
            assignments,
            cluster.settings.revision,
            cluster.topology.wiring,
            drained_links=np.flatnonzero(cluster.closed_links(served.hosts)).tolist(),
            weight=active.record.weight if active.record else 1.0,
            coordinators=list(self._assignments.coordinators.of(name)),
            job=served.job,
            submitted=served.hosts in active.submitted_on,
            silent_hosts=cluster.poor_relays(served.hosts),
            outlines=_outlines(active, served),
            crowd=served.crowd,
            has_limits=bool(extent and (extent.avoid_links or extent.no_relay)),
        )
        if self._factors_tag[0] != cluster.epoch:
            self._factors_tag = cluster.epoch, digest(cluster.measured)
        tag = digest([orders, self._factors_tag[1]])
        served.orders = replace(orders, tag=tag, link_factors=cluster.measured)
        return served.orders
