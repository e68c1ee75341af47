"""Running groups: which are alive, and whose they are."""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from cachetools import LRUCache
from msgspec.structs import replace

from timeweave.control.groups.membership.generations import GRACE_S
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import SILENT_AFTER_S, ClusterState
from timeweave.control.state.records import Demand, Group
from timeweave.errors import Unavailable
from timeweave.model.documents import first_repeat, require
from timeweave.model.limits import MAX_RANKS_PER_HOST
from timeweave.model.membership import Membership
from timeweave.model.names import find_host
from timeweave.model.topology import Topology
from timeweave.remote.admin import DEFAULT_JOB
from timeweave.remote.connection import Refused
from timeweave.remote.credentials import foreign
from timeweave.remote.messages import GroupReport, PlanKey, seats_of, shape_of
from timeweave.remote.quota import Quota
from timeweave.remote.rendezvous import launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

LIVE_FOR_S = 8.0  # after its root's last request
GONE_AFTER_S = 60.0  # if its root's agent is still heard from
FORGOTTEN_AFTER_S = 24 * 3600.0  # if not: the group may be stepping on behind a partition
MAX_GROUPS = 16384
MAX_KEYS = 256
OTHERS = "~others"  # after the name of a user's job, for others' launches. No submit can have it


class Groups:
    def __init__(self, catalog: Catalog, cluster: ClusterState) -> None:
        self._catalog, self._cluster = catalog, cluster
        self._seen_s = dict.fromkeys(catalog.groups, time.monotonic())
        self._quota = Quota(MAX_GROUPS, (g.membership.group for g in catalog.groups.values()))
        self._open: Counter[str] = Counter()
        # These outlive their groups, since a late report may follow the last one.
        self._serials = {_reporter(n, g.membership): g.serial for n, g in catalog.groups.items()}
        self._hosts: LRUCache[tuple[str, str], set[str]] = LRUCache(MAX_GROUPS)  # by job and group
        self._shapes: LRUCache[tuple[str, str], tuple[str, ...]]  # as `Group.launch`
        self._shapes = LRUCache(MAX_GROUPS)
        self._joined: LRUCache[tuple[str, str], str] = LRUCache(MAX_GROUPS)  # as `Group.joined`
        for group in sorted(catalog.groups.values(), key=lambda group: len(group.launch)):
            self._shapes[_launch_key(group.membership)] = group.launch
            if group.joined:
                self._joined[_launch_key(group.membership)] = group.joined
        self._held: dict[str, tuple[float, frozenset[str]]] = {}  # each host's launches, and when
        self.live = dict(catalog.groups)
        self.changed = dict.fromkeys(self.live)  # the names whose entry in `live` has changed
        self.offered: dict[str, dict[PlanKey, str]] = {}  # the versions in each one's last orders

    def hear(self, report: GroupReport) -> None:
        name, table = report.name, self._catalog.groups
        keys, in_use = tuple(dict.fromkeys(report.keys)), tuple(sorted(report.in_use))
        group = Group(report.membership, keys, in_use, report.serial, self._launch_of(report))
        group = replace(group, joined=self._joined_by(group))
        if table.get(name) != group:
            self._check(group)
        self.require_latest(report)
        if not report.wants_orders:
            self._forget(name)
        elif name in table or self._quota.take(group.membership.group):
            if name not in table:
                self._note_generation(report.membership)
            table[name] = group
            self._revive(name)
        else:
            raise Unavailable("the controllers follow too many of this job's groups")
        self._serials[_reporter(name, report.membership)] = report.serial
        if len(self._serials) > 2 * MAX_GROUPS:
            del self._serials[next(iter(self._serials))]

    @contextmanager
    def attending(self, names: Iterable[str]) -> Iterator[None]:
        """Hold those of these groups that are known alive during a request."""
        known = [name for name in names if name in self._seen_s]
        for name in known:
            self._revive(name)
        self._open.update(known)
        try:
            yield
        finally:
            now_s = time.monotonic()
            for name in known:
                self._open[name] -= 1
                if not self._open[name]:
                    del self._open[name]
                if name in self._seen_s:
                    self._seen_s[name] = now_s

    def require_latest(self, report: GroupReport) -> None:
        """An overtaken report would withdraw keys that are awaited, or versions that are in use."""
        if report.serial < self._serials.get(_reporter(report.name, report.membership), 0):
            raise Refused("the group has sent a later report", 409)

    def excuse_silence(self) -> None:
        self._seen_s.update(dict.fromkeys(self.live, time.monotonic()))

    def notice_silence(self) -> None:
        """Look at the clock."""
        now_s = time.monotonic()
        for name, seen_s in list(self._seen_s.items()):
            if name not in self._open and now_s - seen_s > LIVE_FOR_S:
                if self.live.pop(name, None):
                    self.changed[name] = None
                root = self._catalog.groups[name].membership.members[0]
                agent = self._catalog.agents.get(root.host)
                if (
                    (agent is not None and agent.incarnation != root.incarnation)
                    or now_s - seen_s > FORGOTTEN_AFTER_S
                    or self._cluster.heard_throughout(root.host, seen_s, GONE_AFTER_S)
                ):
                    self._forget(name)

    def running(self) -> set[str]:
        """The groups that may still be stepping, by the names that their ranks join them under."""
        return {group.membership.group for group in self._catalog.groups.values()}

    def versions_in_use(self) -> set[str]:
        held = {version for group in self._catalog.groups.values() for version in group.in_use}
        return held.union(*(versions.values() for versions in self.offered.values()))

    def note_launches(self, host: str, launches: Iterable[str]) -> None:
        """An agent has said which launches have a group on its host."""
        self._held[host] = time.monotonic(), frozenset(launches)

    async def require_hosts_kept(self, topology: Topology) -> None:
        """A large launch that has made no call is known only from its agents' heartbeats.

        The last may be from before the launch began or ended, so this waits for the next.
        """
        kept, cluster = {host.name for host in topology.hosts if host.ranks}, self._cluster
        dropped = [it.name for it in cluster.topology.hosts if it.ranks and it.name not in kept]
        began_s = time.monotonic()
        for host in dropped:
            while cluster.is_live(host) and self._held.get(host, (0.0,))[0] < began_s:
                if time.monotonic() > began_s + SILENT_AFTER_S:
                    break
                await asyncio.sleep(0.1)
            if cluster.is_live(host) and host in self._held and self._held[host][1]:
                raise Refused(f"a launch has ranks on {host!r}; end it or move them first", 409)

    def silent(self) -> list[Group]:
        """Those whose root is not heard from, but which are not known to be over."""
        groups = self._catalog.groups
        latest: dict[str, int] = {}
        for membership in (group.membership for group in groups.values()):
            latest[membership.group] = max(latest.get(membership.group, 0), membership.generation)
        return [
            group
            for name, group in groups.items()
            if name not in self.live
            and group.membership.generation == latest[group.membership.group]
            and not self._is_over(group.membership, self._seen_s[name])
        ]

    def forget_silent(self, job: str) -> bool:
        """True if it had any. One that is still running comes back with its next report."""
        groups = self._catalog.groups
        names = [n for n in groups if n not in self.live and self.job_of(groups[n]) == job]
        for name in names:
            self._forget(name)
        return bool(names)

    def shapes_of(self, group: Group) -> tuple[str, ...]:
        """Its launch's, and then its own."""
        launch = self._shapes.get(_launch_key(group.membership), group.launch)
        return tuple(dict.fromkeys((*launch, shape_of(*seats_of(group.membership)))))

    def job_of(self, group: Group) -> str:
        """A launch that names no job belongs to a submitted one on the very same ranks, if any."""
        if (job := group.membership.job) != DEFAULT_JOB:
            return job if self._may_join(group, job) else job + OTHERS
        return self._joined_by(group) or self._job_on(group, self.shapes_of(group)) or job

    def job_of_launch(self, launch: Membership) -> str:
        """As `job_of`. Empty if it has yet to report."""
        groups = self._catalog.groups.values()
        return next((self.job_of(it) for it in groups if it.membership.group == launch.group), "")

    def has_foreign_groups(self, job: str, user: str) -> bool:
        groups = self._catalog.groups.values()
        return any(foreign(user, it.membership.group) for it in groups if self.job_of(it) == job)

    def _may_join(self, group: Group, job: str) -> bool:
        """A user's job serves only that user's launches, so its limits bind nobody else."""
        record = self._catalog.jobs.get(job)
        return not (record and foreign(record.owner, group.membership.group))

    def _joined_by(self, group: Group) -> str:
        """Such a launch stays in the job that it has joined, until that is removed."""
        if group.membership.job != DEFAULT_JOB:
            return ""
        key = _launch_key(group.membership)
        before = self._joined.get(key, "")
        if before not in self._catalog.jobs or not self._may_join(group, before):
            job = self._joined[key] = self._job_on(group, self._shapes.get(key, group.launch))
            if job != before:  # its groups may not report again
                table = self._catalog.groups
                for name in [n for n, it in table.items() if _launch_key(it.membership) == key]:
                    table[name] = replace(table[name], joined=job)
        return self._joined[key]

    def _job_on(self, group: Group, shapes: Iterable[str]) -> str:
        jobs = self._catalog.jobs
        for shape in shapes:
            if names := [n for n in jobs if self._has_shape(n, shape) and self._may_join(group, n)]:
                return max(names, key=lambda n: (n == DEFAULT_JOB, jobs[n].submitted_at))
        return ""

    def demands_of(self, job: str) -> list[Demand]:
        """What a submitted job has a version for, then what it has asked for since."""
        record = self._catalog.jobs.get(job)
        if record is None:
            return []
        wanted = self._catalog.wanted(job)
        return [*self._catalog.demands_in(record.answer), *(wanted.demands if wanted else ())]

    def extent_of(self, job: str) -> Demand | None:
        """A submitted job's own hosts, ranks and limits. A group's pin may have further limits."""
        record = self._catalog.jobs.get(job)
        if record and record.answer.plans:
            return record.answer.extent or self._catalog.plans[record.answer.plans[0]].demand
        wanted = self._catalog.wanted(job)
        return (wanted.extent or wanted.demands[0]) if wanted else None

    def _has_shape(self, job: str, shape: str) -> bool:
        wholes = self._catalog.jobs[job].answer, self._catalog.wanted(job)
        is_whole = any(it.shape == shape for it in wholes if it)
        return is_whole or any(demand.shape == shape for demand in self.demands_of(job))

    def _check(self, group: Group) -> None:
        members = group.membership.members
        require(members, "a group needs a member")
        require(first_repeat(m.host for m in members) is None, "a host is in the group twice")
        require(len(group.keys) <= MAX_KEYS, f"a group may use at most {MAX_KEYS} schedules")
        self._cluster.require_topology()
        for member in members:
            find_host(self._cluster.topology, member.host)
            require(0 < len(member.ranks) <= MAX_RANKS_PER_HOST, f"{member.host}: bad rank count")
        require(all(0 <= key.size < 2**62 for key in group.keys), "a size is out of range")

    def _launch_of(self, report: GroupReport) -> tuple[str, ...]:
        """A launch's subgroups and later generations belong to the job that it joined."""
        membership = report.membership
        key = _launch_key(membership)
        shapes = before = self._shapes.get(key, ())
        if membership.group == key[0] and membership.job == DEFAULT_JOB:
            shapes = tuple(dict.fromkeys((*before[:1], shape_of(*seats_of(membership)))))
        elif report.launch and not shapes:
            shapes = (report.launch[:64],)
        if shapes != before:
            self._shapes[key] = shapes
            kin = (n for n, it in self.live.items() if _launch_key(it.membership) == key)
            self.changed.update(dict.fromkeys(kin))
        return shapes

    def _is_over(self, membership: Membership, seen_s: float) -> bool:
        """Whether some of its hosts have spoken since its root did, and none holds its launch."""
        said = (self._held.get(member.host, (0.0, frozenset())) for member in membership.members)
        since = [launches for at_s, launches in said if at_s > seen_s + HEARTBEAT_EVERY_S]
        return bool(since) and not any(launch_name(membership.group) in it for it in since)

    def _note_generation(self, membership: Membership) -> None:
        """Its first plan must not count on the hosts that the last one lost."""
        key, hosts = (membership.job, membership.group), {m.host for m in membership.members}
        lost = self._hosts.get(key, hosts) - hosts
        if known := self._catalog.moves.get(membership.group):  # a host that it has left is well
            new = hosts - self._hosts.get(key, hosts)
            lost -= {it.host for it in known.moves if it.to in new}
        if lost:
            self._cluster.note_lost(lost, GRACE_S)
        self._hosts[key] = hosts

    def _revive(self, name: str) -> None:
        self._seen_s[name], group = time.monotonic(), self._catalog.groups[name]
        if self.live.get(name) is not group:
            self.live[name], self.changed[name] = group, None

    def _forget(self, name: str) -> None:
        if group := self._catalog.groups.get(name):
            self._quota.give_back(group.membership.group)
        self.changed[name] = None
        for table in (self._catalog.groups, self._seen_s, self.live, self.offered):
            table.pop(name, None)


def _launch_key(membership: Membership) -> tuple[str, str]:
    return launch_name(membership.group), membership.launch


def _reporter(name: str, membership: Membership) -> tuple[str, int]:
    return name, membership.members[0].incarnation
