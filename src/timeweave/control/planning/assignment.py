"""Works out, from the records alone, what every job needs and which version it has for that.

The work follows what changed. A job, group or plan that changed has its own needs judged at once.
Other needs, whose links or shares may have moved, are *reviewed* a few at a time.
"""

from __future__ import annotations

import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Final, TypeVar

import numpy as np
from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from timeweave.control.groups.coordinators import Coordinators, Footprint
from timeweave.control.groups.running import Groups
from timeweave.control.planning.batches import is_joint, may_join, overdrawn
from timeweave.control.planning.conditions import Conditions
from timeweave.control.planning.fitting import demand_for
from timeweave.control.planning.needs import Need
from timeweave.control.planning.queue import SETTLE_S, Queue
from timeweave.control.planning.reach import Reaches
from timeweave.control.planning.rooms import Offer, Rooms, holds_sums, outside_rooms
from timeweave.control.planning.sharing import Division, Tenant, buffer_shares, union
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState
from timeweave.control.state.job import Answer, Company, Job, Revision
from timeweave.control.state.records import Basis, Demand, Facts, Group, Pin, Plan, pack_by_link
from timeweave.control.waking import Signals
from timeweave.remote.messages import GroupOrders, PlanKey

MAX_HISTORY = 32
MAX_LINES = 4096
MENDING_FIRST_S = 2.0  # after a fault, for which repairs go before the groups that it has spared
# Survivors start on the versions of a group that has ended. A job of 4,096 hosts leaves thousands.
MOST_BEQUEATHED, BEQUEATHED_FOR_S = 8192, 3600.0
ANY_CALL = PlanKey("all-to-all", 1, varying=True, direct=True)

K = TypeVar("K")


@dataclass
class ActiveJob:
    """It is submitted, or has a running group."""

    record: Job | None = None
    submitted: dict[Demand, None] = field(default_factory=dict)
    submitted_on: dict[tuple[str, ...], list[Demand]] = field(default_factory=dict)  # by hosts
    groups: set[str] = field(default_factory=set)
    needs: dict[Demand, Need] = field(default_factory=dict)
    joint: bool = False  # its groups are planned as one flow
    rebalanced: tuple[int, float] | None = None  # when its shares were last found too large
    rooms: Rooms = field(default_factory=Rooms)
    held: dict[Demand, str] = field(default_factory=dict)  # the plans of its record's answer
    astray: dict[Demand, None] = field(default_factory=dict)  # those that have chosen another
    copies: dict[Demand, int] = field(default_factory=dict)  # as its submit gave them
    pins: dict[Demand, Pin] = field(default_factory=dict)


@dataclass
class Served:
    """A running group."""

    group: Group
    job: str
    needs: dict[PlanKey, Need]
    shapes: tuple[str, ...] = ()  # by which it could join a job
    crowd: int = 1  # as in its orders
    orders: GroupOrders | None = None  # None once they may have changed

    @cached_property
    def hosts(self) -> tuple[str, ...]:
        return tuple(member.host for member in self.group.membership.members)

    @property
    def root(self) -> str:
        return self.group.membership.members[0].host


class Assignments:
    def __init__(
        self, catalog: Catalog, cluster: ClusterState, groups: Groups, queue: Queue
    ) -> None:
        self._catalog, self._cluster, self._groups, self._queue = catalog, cluster, groups, queue
        self.active: dict[str, ActiveJob] = {}
        self.needs: dict[tuple[str, Demand], Need] = {}
        self.served: dict[str, Served] = {}
        self.rooted_at: dict[str, set[str]] = defaultdict(set)  # groups, by their root's host
        self.reaches = Reaches(cluster)
        self.division, self.coordinators = Division(0), Coordinators(catalog, cluster)
        self.bequeathed: TTLCache[str, None] = TTLCache(MOST_BEQUEATHED, BEQUEATHED_FOR_S)
        self.reshared_s = 0.0  # when the division of links last changed
        self.job_changed, self.orders_changed = Signals(), Signals()  # by job; by root's host

        self._needs_of: dict[Demand, dict[Need, None]] = defaultdict(dict)
        self._plans_of: dict[Demand, dict[str, Plan]] = defaultdict(dict)
        self._known: dict[str, Plan] = {}
        self._keys_of: dict[str, set[str]] = defaultdict(set)  # plans, by version
        # The last need of each kind of call in each group, over the group's generations.
        self._latest: LRUCache[tuple[object, ...], Need] = LRUCache(MAX_LINES)
        self._shaped: dict[str, set[str]] = defaultdict(set)  # groups, by each of their `shapes`

        # What is still to be followed, each in the order of its coming.
        self._plans, self._jobs = catalog.plans.journal(), catalog.jobs.journal()
        self._moved: dict[str, None] = {}  # jobs
        self._due: dict[Need, None] = {}
        self._to_record: dict[str, None] = {}  # jobs whose answers may have changed
        self._to_review: dict[Need, None] = {}
        self._hit: dict[Need, None] = {}  # those of them that run on links which have changed
        self._unwoken: dict[str, None] = {}  # roots whose news waits until repairs have started
        self._to_sum: set[str] = set()  # jobs whose joint plans have changed
        self._unplaced: dict[str, None] = {}  # groups
        self._epoch, self._wiring, self._reviewed_s, self._hit_s = -1, "", 0.0, 0.0
        self._crowds, self._working = np.zeros(0, int), np.zeros(0)
        self._lost: set[str] = set()  # versions, at the last look or since
        self._largest: set[str] = set()  # jobs, at the last review

    def update(self) -> None:
        """Follow the records. A job's new version may in turn change what serves its groups."""
        if changed := self._epoch != self._cluster.epoch:
            self._follow_cluster()
        while (
            self._plans
            or self._jobs
            or self._groups.changed
            or self._moved
            or self._due
            or self._to_record
        ):
            for key in _drained(self._plans):
                self._follow_plan(key)
            for name in _drained(self._jobs):
                self._follow_job(name)
            for name in _drained(self._groups.changed):
                self._follow_group(name)
            for name in _drained(self._moved):
                self._place(name)
            for need in _drained(self._due):
                self._judge(need)
            for name in _drained(self._to_record):
                self._record(name)
        placed = list(_drained(self._unplaced))
        for name in placed:
            self._coordinate(name)
        if placed or changed:
            self._count_crowds(placed)

    def review(self, for_s: float = np.inf) -> bool:
        """Returns whether there is more to review. With no limit, unsettled shares count too."""
        self.update()
        now_s, changed = time.monotonic(), self.division.changed
        if (for_s == np.inf or now_s - self._reviewed_s > SETTLE_S) and changed.any():
            largest = {self.division.largest(can_start) for can_start in (False, True)}
            borrowers = largest | self._largest  # who gain or lose the links that nobody claims
            for need in self.needs.values():
                if need.plan and (need.job in borrowers or changed[need.links].any()):
                    self._to_review[need] = None
            changed[:], self._reviewed_s, self._largest = False, now_s, largest
        is_mending = for_s < np.inf and now_s < self._hit_s + MENDING_FIRST_S
        if not (is_mending and (self._hit or self._queue.has_blocked_to_start)):
            self._wake()
        rest = {} if is_mending and self._queue.has_blocked else self._to_review
        while (needs := self._hit or rest) and time.monotonic() - now_s < for_s:
            self._judge(next(iter(needs)))
            self.update()
        self._queue.fault_s = np.inf if self._hit else self._hit_s
        for name in list(() if self._to_review else self._to_sum):
            self._sum_shares(name)
        return bool(self._hit or rest)

    def _sum_shares(self, name: str) -> None:
        """Once a job has settled, its flow gets a second look if its shares or weights are off."""
        job, cluster, plans = self.active.get(name), self._cluster, self._catalog.plans
        if job and any(it.joint and it.priority is not None for it in job.needs.values()):
            return
        self._to_sum.remove(name)
        for need in job.needs.values() if job else ():
            if need.plan and need.has_joint_plan and need.copies > need.weighed_copies > 0:
                plans[need.plan.key] = replace(plans[need.plan.key], rough=True)
                need.weighed_copies = need.copies
        if job and job.rebalanced != (era := (self._epoch, self.reshared_s)):
            part = cluster.factors * self.division.job_shares(name) / cluster.settings.slowdown
            rate, has_dead_links = cluster.topology.rate * part, not cluster.factors.all()
            for plan in overdrawn(job.needs.values(), rate, has_dead_links):
                plans[plan.key], job.rebalanced = replace(plans[plan.key], rough=True), era
            self.update()

    def review_job(self, name: str) -> None:
        self._due.update(dict.fromkeys(self.active[name].needs.values()))
        self.update()

    def reconsider(self, need: Need) -> None:
        if self.needs.get((need.job, need.demand)) is need:
            self._due[need] = None

    def replace_lost(self) -> None:
        """Leave the versions whose files no disk has, and return to those that are back."""
        before, lost = self._lost, set(self._catalog.blobs.lost)
        self._lost = lost
        if lost:
            self._due.update((n, None) for n in self.needs.values() if n.told[0] in lost)
        for key in (key for version in before - lost for key in self._keys_of.get(version, ())):
            self._plans[key] = None

    def needs_of(self, demand: Demand) -> list[Need]:
        self.update()
        return list(self._needs_of.get(demand, ()))

    def plans_with(self, version: str) -> list[Plan]:
        self.update()
        return [self._catalog.plans[key] for key in self._keys_of.get(version, ())]

    def conditions(self, need: Need) -> Conditions:
        if need.joint:
            shares = self.division.job_shares(need.job)
            return self._conditions(need.demand, shares, True, self.rooms_for(need))
        shares, has_siblings = self.division.shares(need.job, need.demand.place)
        return self._conditions(need.demand, shares, has_siblings, self.rooms_for(need))

    def rooms_for(self, need: Need) -> Offer | None:
        job = self.active[need.job]
        if not (holds_sums(need.demand) and (job.joint or job.rooms.has_others(need.demand))):
            return None
        topology = self._cluster.topology
        buffers = buffer_shares(topology, self.division.job_shares(need.job))
        own = buffers[[topology.index[host] for host in need.demand.hosts]]
        offer = job.rooms.offer(need.demand, own.tolist(), not need.joint)
        return offer.after(need.plan.facts) if need.plan else offer

    def joint_bases(self, needs: list[Need]) -> dict[Need, Basis]:
        """One flow is told which hosts to shun, so all of its calls can have the same factors."""
        job = needs[0].job
        basis = self.flow_basis(job, needs[0].demand, self.division.job_shares(job))
        return {it: replace(basis, no_relay=self.reaches.of(it.demand).spared) for it in needs}

    def flow_basis(self, job: str, demand: Demand, shares: np.ndarray) -> Basis:
        """For any of a job's calls that have this demand's limits.

        A shunned host outside the job has no links in it, so that its return shows as opened links.
        """
        cluster, index = self._cluster, self._cluster.topology.index
        hosts = {host for it in self.active[job].needs for host in it.hosts} & index.keys()
        factors = cluster.factors_for(replace(demand, hosts=tuple(hosts)))
        return Basis(cluster.file, pack_by_link(factors), pack_by_link(shares))

    def alone(self, demand: Demand) -> Conditions:
        return self._conditions(demand, np.ones(len(self._cluster.factors)), False)

    def demands_of(self, group: Group) -> tuple[str, dict[PlanKey, Demand]]:
        """A group's job, and the demand for each of its keys; none if a host of it has gone."""
        topology, membership = self._cluster.topology, group.membership
        job, count = self._groups.job_of(group), len(topology.hosts)
        if any(topology.index.get(it.host, count) >= count for it in membership.members):
            return job, {}
        submitted, extent = self._groups.demands_of(job), self._groups.extent_of(job)
        return job, {key: demand_for(key, membership, submitted, extent) for key in group.keys}

    def at_stake(self) -> list[tuple[str, Demand, bool]]:
        """Each job's demands, and whether only a silent group has it, which may just be paused."""
        self.update()
        stakes = [(job, demand, False) for job, demand in self.needs]
        idle = [(it.group, False) for it in self.served.values() if not it.needs]
        for group, silent in (*idle, *((it, True) for it in self._groups.silent())):
            job, demands = self.demands_of(replace(group, keys=group.keys or (ANY_CALL,)))
            stakes += ((job, it, silent and (job, it) not in self.needs) for it in demands.values())
        for name, record in self._catalog.jobs.items():
            asked = [self._catalog.company(name, request) for request in record.requests]
            stakes += ((name, it, False) for company in asked[:-1] for it in company.demands)
            extents = record.answer.extent, *(company.extent for company in asked)
            stakes += ((name, it, False) for it in extents if it)
        return stakes

    def silent_hosts(self, job: str) -> list[str]:
        hosts = dict.fromkeys(h for demand in self.active[job].submitted for h in demand.hosts)
        return [host for host in hosts if not self._cluster.is_live(host)]

    def give(self, name: str, job: Job, revision: Revision, plans: Sequence[Plan]) -> None:
        """Append a revision, which has these plans, and move the job to it. Its requests end."""
        catalog, answer, back = self._catalog, revision.answer, revision.back
        catalog.acknowledge(plans)
        had, previous = catalog.jobs.get(name, Job()), job.previous_revision
        weight = job.answered.weight
        pinned, was_pinned = ({pin.plan for pin in it.pins} for it in (job, had))
        if back and back.is_undo:
            previous = back.to
        elif pinned != was_pinned or not catalog.has(had, catalog.company_of(answer), weight):
            previous = job.present_revision
        history = (*(old for old in job.history if old != answer.version), answer.version)
        job = replace(job, answer=answer, requests=(), history=history[-MAX_HISTORY:])
        since = self._cluster.settings.topology_since
        revision = replace(revision, topology_since=since, owner=job.owner)
        number = catalog.revisions.append(name, revision)
        catalog.put_job(name, replace(job, present_revision=number, previous_revision=previous))

    def _conditions(
        self, demand: Demand, shares: np.ndarray, has_siblings: bool, rooms: Offer | None = None
    ) -> Conditions:
        cluster, reach = self._cluster, self.reaches.of(demand)
        factors = cluster.factors_for(demand, reach.hope)
        return Conditions(
            cluster.file, cluster.topology, reach, factors, shares, has_siblings, rooms
        )

    def _follow_cluster(self) -> None:
        cluster = self._cluster
        self._epoch = cluster.epoch
        self._moved.update(dict.fromkeys(self.active))
        if self._wiring != cluster.topology.wiring:  # every link has a new number
            self._wiring = cluster.topology.wiring
            self.division = Division(len(cluster.factors))
            self.coordinators = Coordinators(self._catalog, cluster)
            self._groups.changed.update(dict.fromkeys(self._groups.live))
            self._due.update(dict.fromkeys(self.needs.values()))
        working = cluster.working * np.where(cluster.ports(cluster.shunned_hosts()), -1, 1)
        changed = np.resize(self._working, len(working)) != working
        self._working, self._hit_s = working, time.monotonic()

        def is_hit(need: Need) -> bool:
            facts = need.plan.facts if need.plan else None
            return not facts or facts.wiring != self._wiring or changed[facts.used].any()

        needs = sorted(self.needs.values(), key=lambda need: not need.groups)
        self._to_review.update(dict.fromkeys(needs))
        self._hit.update((need, None) for need in needs if need.groups and is_hit(need))
        self.coordinators.review()
        for served in self.served.values():
            served.orders = self._unwoken[served.root] = None
        for group in {group for need in self._hit for group in need.groups} & self.served.keys():
            self._reissue(group)
        if not self._hit:
            self._wake()

    def _wake(self) -> None:
        for root in _drained(self._unwoken):
            self.orders_changed.notify(root)

    def _follow_plan(self, key: str) -> None:
        if plan := self._catalog.plans.get(key):
            self._known[key] = self._plans_of[plan.demand][key] = plan
            self._keys_of[plan.version].add(key)
        elif plan := self._known.pop(key, None):
            _discard(self._plans_of, plan.demand, key)
            _discard(self._keys_of, plan.version, key)
        if plan:
            self._due.update(self._needs_of.get(plan.demand, {}))

    def _follow_job(self, name: str) -> None:
        job, record = self.active.setdefault(name, ActiveJob()), self._catalog.jobs.get(name)
        before, submitted = job.record, dict.fromkeys(self._groups.demands_of(name))
        if list(submitted) != list(job.submitted) or (
            before and record and before.submitted_at != record.submitted_at
        ):
            for demand in (*job.submitted, *submitted):
                self._groups.changed.update(dict.fromkeys(self._shaped.get(demand.shape, ())))
            self._groups.changed.update(dict.fromkeys(job.groups))
        if (before and before.weight) != (record and record.weight):
            for group in job.groups:
                self._reissue(group)
        for demand in (*job.submitted, *submitted):
            self._due[self._need(name, demand)] = None
        plans = self._catalog.plans
        job.held = {plans[key].demand: key for key in (record.answer.plans if record else ())}
        job.pins = {plans[pin.plan].demand: pin for pin in (record.pins if record else ())}
        asked = self._catalog.wanted(name) or (record and self._catalog.company_of(record.answer))
        job.copies = dict(zip(asked.demands, asked.copies, strict=False)) if asked else {}
        job.record, job.submitted, self._moved[name] = record, submitted, None
        job.submitted_on = {}
        for demand in submitted:
            job.submitted_on.setdefault(demand.hosts, []).append(demand)
        self.job_changed.notify(name)

    def _follow_group(self, name: str) -> None:
        if before := self.served.pop(name, None):
            self.active[before.job].groups.remove(name)
            self._moved[before.job] = None
            for shape in before.shapes:
                _discard(self._shaped, shape, name)
            _discard(self.rooted_at, before.root, name)
            self.orders_changed.notify(before.root)
            for need in before.needs.values():
                need.groups.discard(name)
                self._due[need] = None
        self._unplaced[name] = None
        group = self._groups.live.get(name)
        if group is None:
            self.bequeathed.update(dict.fromkeys(before.group.in_use if before else ()))
            return
        job, demands = self.demands_of(group)
        self.active.setdefault(job, ActiveJob()).groups.add(name)
        needs = {key: self._need(job, demand) for key, demand in demands.items()}
        served = self.served[name] = Served(group, job, needs, self._groups.shapes_of(group))
        self._moved[job] = None
        for shape in served.shapes:
            self._shaped[shape].add(name)
        self.rooted_at[served.root].add(name)
        self.orders_changed.notify(served.root)
        for need in needs.values():
            need.groups.add(name)
            self._due[need] = None
            if need.plan is None:  # a new leader carries on with what the group is running
                plans = self._plans_of.get(need.demand, {}).values()
                need.plan = next((plan for plan in plans if plan.version in group.in_use), None)
        for key, need in needs.items():
            line = group.membership.group, key.collective, key.varying, key.direct, key.experts
            last = self._latest.get(line, need)
            if not need.plan and last.demand.hosts != need.demand.hosts:
                need.forerunner = last.plan or last.forerunner
            self._latest[line] = need

    def _need(self, job: str, demand: Demand) -> Need:
        needs = self.active[job].needs
        if demand not in needs:
            need = needs[demand] = self.needs[job, demand] = Need(job, demand)
            self._needs_of[demand][need] = None
        return needs[demand]

    def _place(self, name: str) -> None:
        """Drop the needs that nobody has any more, and claim links for the rest."""
        job, tenant = self.active[name], None
        for need in [n for d, n in job.needs.items() if not n.groups and d not in job.submitted]:
            del job.needs[need.demand], self.needs[name, need.demand]
            _discard(self._needs_of, need.demand, need)
            job.rooms.note_groups(need.demand, (), 0)
            others = job.rooms.note_shrinking(need.demand, False)
            self._due.update((job.needs[it], None) for it in others if it in job.needs)
            self._book_rooms(need, None)
            self._due.pop(need, None)
            self._to_review.pop(need, None)
            self._hit.pop(need, None)
            need.priority = None
            self._queue.file(need)
        if job.record or job.groups:
            demands = {demand.place: demand for demand in job.needs}
            if job.joint != is_joint(len(demands), len(self._cluster.factors), job.joint):
                job.joint = not job.joint
                self._due.update(dict.fromkeys(job.needs.values()))
            tenant = Tenant(
                job.record.weight if job.record else 1.0,
                {place: self.reaches.of(demand).claim for place, demand in demands.items()},
                frozenset(demand.place for demand, need in job.needs.items() if need.groups),
                can_start=bool(job.groups) or not self.silent_hosts(name),
            )
        else:
            del self.active[name]
        if self.division.set(name, tenant):
            self.reshared_s = time.monotonic()

    def _judge(self, need: Need) -> None:
        self._to_review.pop(need, None)
        self._hit.pop(need, None)
        name, demand, catalog = need.job, need.demand, self._catalog
        job, wanted, links = self.active[name], catalog.wanted(name), need.links
        had, requested = job.held.get(demand), bool(wanted and demand in wanted.members)
        if had and not (requested and need.plan):  # a request's choices are stored with its answer
            need.plan = catalog.plans[had]
        need.joint = self._is_joint(need)
        self._count_copies(need)
        if holds_sums(demand):
            self._count_groups(need)
        now = self.conditions(need)
        need.observe(now, requested)
        plans = sorted(self._plans_of.get(demand, {}).values(), key=lambda plan: plan.published_at)
        self._lost |= catalog.blobs.lost  # one may be back before the next look
        plans = [it for it in plans if it.version not in catalog.blobs.lost and not it.named_on]
        if now.rooms:
            held = need.plan and need.plan.key
            plans = [it for it in plans if it.key == held or now.rooms.admits(it.facts)]
        need.choose(now, plans, None if need.requested else job.pins.get(demand))
        taken = need.plan.facts.taken_rooms if need.plan else ()
        self._book_rooms(need, taken if holds_sums(demand) else None)
        self._look_for_room(need, now.rooms is not None)
        self._queue.file(need)
        if had and need.plan and need.plan.key != had:
            job.astray[demand] = self._to_record[name] = None
        if need.requested and need.answered:
            self._to_record[name] = None
        if not np.array_equal(links, need.links):
            self._unplaced.update(dict.fromkeys(need.groups))
        told = need.plan.version if need.plan else "", need.error if need.hopeless else ""
        if told != need.told:
            need.told = told
            if need.joint:
                self._to_sum.add(name)
            for group in need.groups:
                self._reissue(group)

    def _count_copies(self, need: Need) -> None:
        """Running groups call at the same time only as far as they can have ranks of their own."""
        job, demand, topology = self.active[need.job], need.demand, self._cluster.topology
        running = len({self.served[it].group.membership.group for it in need.groups})
        if running > 1 and (host := topology.index.get(demand.hosts[0], -1)) >= 0:
            running = min(running, topology.hosts[host].ranks // demand.ranks[0])
        need.copies = max(job.copies.get(demand, 1), running)
        if need.has_joint_plan and need.copies > need.weighed_copies > 0:
            self._to_sum.add(need.job)

    def _count_groups(self, need: Need) -> None:
        job, buffers = self.active[need.job], self._cluster.topology.relay_buffer
        groups = {self.served[it].group.membership.group for it in need.groups}
        least = int(buffers[buffers > 0].min(initial=buffers.max()))
        others = job.rooms.note_groups(need.demand, groups, least)
        self._due.update((job.needs[it], None) for it in others)

    def _look_for_room(self, need: Need, is_divided: bool) -> None:
        """Nobody waits for a plan that is pinned, or whose replan has failed."""
        job, facts = self.active[need.job], need.plan.facts if need.plan else None
        offer = self.rooms_for(need) if is_divided and facts and len(facts.buffers.at) else None
        is_due = bool(need.groups) and need.priority is not None and not need.failures
        is_shrinking = bool(is_due and facts and offer and offer.is_passed_by(facts))
        if offer and not is_shrinking:
            is_shrinking = any(map(offer.is_passed_by, self._still_running(need)))
        others = job.rooms.note_shrinking(need.demand, is_shrinking)
        self._due.update((job.needs[it], None) for it in others)
        if need.lacks_room != (offer is not None and job.rooms.is_crowded(need.demand)):
            need.lacks_room = not need.lacks_room
            for group in need.groups:
                self._reissue(group)

    def _still_running(self, need: Need) -> Iterator[Facts]:
        """Of its earlier plans that hold sums, and that some of its groups have yet to leave."""
        in_use = {version for it in need.groups for version in self.served[it].group.in_use}
        in_use.discard(need.plan.version if need.plan else "")
        plans = self._plans_of.get(need.demand, {}).values()
        return (it.facts for it in plans if it.version in in_use and len(it.facts.buffers.at))

    def _book_rooms(self, need: Need, taken: tuple[int, ...] | None) -> None:
        job, outside = self.active[need.job], {}
        if taken is not None and need.plan:
            outside = outside_rooms(need.plan, self._cluster.topology)
        others = *job.rooms.give(need.demand, taken), *job.rooms.lend(need.demand, outside)
        self._due.update((job.needs[it], None) for it in others)

    def _record(self, name: str) -> None:
        """Store what a job's needs have chosen: as its request's answer, once all of that has."""
        job, wanted = self.active.get(name), self._catalog.wanted(name)
        if not (job and job.record):
            return
        self._switch(name, job.record)
        if wanted and all(job.needs[it].answered for it in wanted.demands):
            self._answer(name, job.record, wanted)

    def _answer(self, name: str, record: Job, wanted: Company) -> None:
        needs = self.active[name].needs
        if stale := [needs[it] for it in wanted.demands if needs[it] in self._to_review]:
            self._due.update(dict.fromkeys(stale))  # their links may have changed
            return
        chosen = filter(None, (needs[it].plan for it in wanted.demands))
        keys = tuple(plan.key for plan in chosen)
        answer = Answer(keys, wanted.shape, extent=wanted.extent, copies=wanted.copies)
        plans, asked = [self._catalog.plans[key] for key in answer.plans], record.latest
        if asked == record.answered:  # planned again for a lost file: it has its revision
            self._catalog.acknowledge(plans)
            self._catalog.put_job(name, replace(record, answer=answer, requests=()))
            return
        kind: Final = "rollback" if asked.back else "submit"
        revision = Revision(kind, answer, asked.weight, asked.submitted_at, back=asked.back)
        self.give(name, replace(record, answered=asked, pins=()), revision, plans)

    def _switch(self, name: str, record: Job) -> None:
        job = self.active[name]
        chosen = (
            (job.held[demand], job.needs[demand].plan)
            for demand in _drained(job.astray)
            if demand in job.held and not job.needs[demand].requested
        )
        switches = {key: plan for key, plan in chosen if plan and plan.key != key}
        if not switches:
            return
        keys = tuple(switches[key].key if key in switches else key for key in record.answer.plans)
        job.held.update((plan.demand, plan.key) for plan in switches.values())
        job.record = replace(record, answer=replace(record.answer, plans=keys))
        self._catalog.jobs[name] = job.record
        del self._jobs[name]  # or each group's switch would have all the others judged again

    def _is_joint(self, need: Need) -> bool:
        if not (self.active[need.job].joint and may_join(need.demand)):
            return False
        return need.declined != need.problem and self.reaches.of(need.demand).switched

    def _coordinate(self, name: str) -> None:
        served = self.served.get(name)
        if served is None or not self._cluster.topology.index.keys() >= set(served.hosts):
            self.coordinators.remove(name)
            return
        links = union(need.links for need in served.needs.values())
        for group in self.coordinators.place(name, Footprint(served.hosts, links)):
            if group in self.served:
                self._reissue(group)

    def _count_crowds(self, placed: list[str]) -> None:
        before, crowds = self._crowds, self.coordinators.crowds()
        self._crowds = crowds
        if not (crowds.any() or before.any()):
            return
        for name in placed if np.array_equal(before, crowds) else self.served:
            served, crowd = self.served.get(name), self.coordinators.crowd(name, crowds)
            if served and served.crowd != crowd:
                served.crowd = crowd
                self._reissue(name)

    def _reissue(self, group: str) -> None:
        self.served[group].orders = None
        self.orders_changed.notify(self.served[group].root)


def _drained(journal: dict[K, None]) -> Iterator[K]:
    entries = list(journal)
    journal.clear()
    return iter(entries)


def _discard(index: dict, key: object, member: object) -> None:
    members = index[key]
    if isinstance(members, set):
        members.remove(member)
    else:
        del members[member]
    if not members:
        del index[key]
