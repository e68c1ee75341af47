"""An agent's business with the controllers. It runs beside the steps and never holds one up."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Any
from urllib.parse import quote

import msgspec

from timeweave.agent.lanes import Directory, prepare_fabric, unpack_lane
from timeweave.agent.line import Line
from timeweave.agent.packet_loss import PacketLoss
from timeweave.agent.stalls import Stalls
from timeweave.agent.surveyor import Surveyor
from timeweave.agent.threads import crew
from timeweave.errors import TimeweaveError
from timeweave.model.membership import Membership
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.node import Node
from timeweave.protocol.slices import Slice
from timeweave.protocol.telemetry.open_calls import open_calls, with_members
from timeweave.pump.pump import Lane
from timeweave.remote.addressing import check_neighbour_table
from timeweave.remote.admin import DEFAULT_JOB
from timeweave.remote.connection import Controllers, Refused, decompressed
from timeweave.remote.line import Kind
from timeweave.remote.locations import Locations
from timeweave.remote.messages import (
    Cluster,
    GroupReport,
    Heard,
    LinkReport,
    News,
    Poll,
    Registration,
    seats_of,
    shape_of,
)
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.release import RELEASE
from timeweave.remote.rendezvous import Holding, launch_name
from timeweave.remote.survey import Task
from timeweave.remote.telemetry import (
    HEARTBEAT_EVERY_S,
    Heartbeat,
    HeartbeatAnswer,
    TraceRequest,
    TraceUpload,
)

log = logging.getLogger(__name__)

CALL_TIMEOUT_S = 15.0
RETRY_S = 0.5
LEAVE_S = 1.0
CONFIRM_S = 1.0  # for the controllers to say where an agent that refuses is now
GATHER_S = 0.1  # link measurements this close together cause one replan
FETCHES_AT_ONCE = 8
SPREAD_S_A_HOST = 0.002  # about what the leader takes to admit an agent
REPORTED_RANKS = 200_000  # in one request, which keeps it within the limit of a body


@dataclass
class _Followed:
    """A group whose root this agent is."""

    group: int
    report: GroupReport
    tag: str = ""  # of its last orders


async def _despite_shortage(errand: Callable[[], Coroutine[None, None, None]]) -> None:
    """Some job's call may have taken all memory, until that call fails."""
    while True:
        with contextlib.suppress(MemoryError):
            return await errand()
        await asyncio.sleep(RETRY_S)


class Errands:
    node: Node

    def __init__(self, controllers: Controllers, line: Line, registration: Registration) -> None:
        self._controllers, self._registration = controllers, registration
        self._line, self._stopping = line, False
        self.directory = Directory(registration.port)
        self.on_locations: Callable[[Locations], None] = lambda newest: None
        self.obstacles: Callable[[], list[Obstacle]] = list
        self.holdings: Callable[[], list[Holding]] = list
        self.compare_grants: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self._cluster: Cluster | None = None
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._reports: dict[str, LinkReport] = {}  # unsent, by wiring
        self._said = "", 0.0  # the last error that it logged, and about when
        self.packet_loss, self._stalls = PacketLoss(), Stalls()
        self._refreshing = asyncio.Lock()
        self._fetching = asyncio.Semaphore(FETCHES_AT_ONCE)
        self._followed: dict[str, _Followed] = {}  # by name
        self._unsent: dict[str, GroupReport] = {}
        self._serial, self._ticket, self._has_joined = 0, "", False
        poll = partial(self._call, "POST", "/v1/surveys/poll", into=Task)
        self.surveyor = Surveyor(poll, registration)

    async def join(self) -> Fabric:
        """Wait for a controller, and register."""
        self._keep_running("waiting", self._survey_while_waiting)
        while True:
            try:
                fabric = await self._load_fabric()
                await self._line.register(self._registration, self._ticket, CALL_TIMEOUT_S)
            except TimeweaveError as error:
                await self._pause(error)
            else:
                break
        self._tasks["waiting"].cancel()
        self._has_joined = True
        if self._cluster and not self._cluster.address_base:
            topology = fabric.topology
            check_neighbour_table(self._registration.address, len(topology.hosts), topology.address)
        return fabric

    def start(self, node: Node) -> None:
        self.node = node
        self._keep_running("heartbeat", self._beat)
        self._keep_running("second connection", self._connect_ahead)
        self._keep_running("stalls", partial(self._stalls.watch, node.site))

    async def _connect_ahead(self) -> None:
        """Or all of a job's agents would shake hands at once, as they fetch their first slices."""
        hosts = len(self.node.site.fabric.topology.hosts)
        await asyncio.sleep(hosts * SPREAD_S_A_HOST * random.uniform(1, 3))
        with contextlib.suppress(TimeweaveError):
            await self._call("GET", "/v1/health")

    async def take_leave(self) -> None:
        """Tell the leader, or it would take this agent's end for a death."""
        self._stopping = True
        with contextlib.suppress(TimeweaveError, TimeoutError):
            await asyncio.wait_for(self._send_heartbeat(), LEAVE_S)

    async def stop_beating(self) -> None:
        """The figures of a heartbeat that is unanswered go back to the meter."""
        if task := self._tasks.get("heartbeat"):
            task.cancel()
            await asyncio.wait([task], timeout=LEAVE_S)

    async def prepare(self, membership: Membership) -> None:
        """Make sure that every member can be addressed."""

        def is_stale() -> bool:
            assert self._cluster
            hosts = self.node.site.fabric.topology.index
            if self._cluster.address_base:
                return any(member.host not in hosts for member in membership.members)
            return any(
                not self.directory.knows(member.host, member.incarnation)
                or member.host not in hosts
                for member in membership.members
            )

        await self._refresh_if(is_stale)

    def refused(self, lane: Lane, trip_s: float) -> None:
        """Nothing listens at a lane's end. A relay may not know that its agent has moved."""
        assert self._cluster
        if not (host := self.directory.host_of(lane)):
            return
        relays = self.node.services.peers.knocks.relays_to(host)
        if self._cluster.address_base or not relays or self._is_fellow(host):
            self.node.host_refused(host, trip_s)
        else:
            self._keep_running(f"refused {host}", partial(self._confirm_refusal, lane, trip_s))

    def _is_fellow(self, host: str) -> bool:
        """Whether it is in a group here, for which its address was made sure of."""
        return any(host in group.context.roster.hosts for group in self.node.groups.values())

    async def _confirm_refusal(self, lane: Lane, trip_s: float) -> None:
        try:
            await asyncio.wait_for(self._refresh_if(lambda: True), CONFIRM_S)
        except (TimeweaveError, TimeoutError):
            if unpack_lane(lane).port != self._registration.port:
                return  # agents here take any free port, so only its silence can tell
        if host := self.directory.host_of(lane):
            self.node.host_refused(host, trip_s)

    def reach(self, membership: Membership, done: Callable[[], object]) -> None:
        async def prepare() -> None:
            with contextlib.suppress(TimeweaveError):  # the group's members will ask again
                await self.prepare(membership)
                done()

        self._keep_running(f"reach {membership.group}", prepare)

    def fetch_slice(self, version: str) -> None:
        self._keep_running(version, partial(self._fetch_slice, version))

    def follow(self, group: int, report: GroupReport) -> None:
        """However many groups there are, one request carries reports and one waits for orders."""
        self._serial += 1
        launch = self._launch_of(report.membership)
        report = msgspec.structs.replace(report, serial=self._serial, launch=launch)
        name = report.name
        if report.wants_orders:
            self._followed.setdefault(name, _Followed(group, report)).report = report
            self._keep_running("poll", self._poll)
        elif self._followed.pop(name, None) is None:
            return  # it has asked for nothing yet
        self._unsent[name] = report
        self._keep_running("report groups", self._report_groups)

    def _launch_of(self, membership: Membership) -> str:
        """A large group is unknown to the controllers until it calls, so its subgroups tell."""
        launch = launch_name(membership.group)
        if membership.job != DEFAULT_JOB or launch == membership.group:
            return ""
        known = (group.context.roster.membership for group in self.node.groups.values())
        whole = next((each for each in known if each.group == launch), None)
        return shape_of(*seats_of(whole)) if whole else ""

    def report_links(self, report: LinkReport) -> None:
        self._reports[report.wiring] = report.after(self._reports.get(report.wiring))
        self._keep_running("report links", self._report_links)

    async def _survey_while_waiting(self) -> None:
        """A survey may write the topology that this host is waiting to be in."""
        while True:
            await asyncio.sleep(2 * RETRY_S)
            if not self._controllers.is_crowded:
                self._survey()

    def _survey(self) -> None:
        self._keep_running("survey", self.surveyor.serve)

    def _keep_running(self, name: str, errand: Callable[[], Coroutine[None, None, None]]) -> None:
        def forget(task: asyncio.Task[None]) -> None:
            if self._tasks.get(name) is task:
                del self._tasks[name]

        # A task is forgotten only a turn of the loop after it ends.
        if name not in self._tasks or self._tasks[name].done():
            self._tasks[name] = asyncio.create_task(_despite_shortage(errand))
            self._tasks[name].add_done_callback(forget)

    async def _call(self, *request: Any, **options: Any) -> Any:
        call = partial(self._controllers.call, *request, timeout_s=CALL_TIMEOUT_S, **options)
        return await crew.run(call)

    async def _pause(self, error: TimeweaveError) -> None:
        if (said := (str(error), time.monotonic() // CALL_TIMEOUT_S)) != self._said:
            log.warning("controllers", extra={"error": said[0]})
            self._said = said
        await asyncio.sleep(RETRY_S)

    async def _load_cluster(self) -> Cluster:
        """The topology is fetched only if it has changed, which it may do again meanwhile."""
        held = self._cluster
        while True:
            described = await self._line.describe(not self._has_joined, CALL_TIMEOUT_S)
            cluster = msgspec.json.decode(decompressed(described.outline), type=Cluster)
            self._ticket = described.ticket
            if held and held.file == cluster.file:
                cluster.topology = held.topology
                return cluster
            text = described.topology and decompressed(described.topology)
            if text := text or await self._call(
                "GET", f"/v1/topologies/{cluster.file}", into=bytes
            ):
                cluster.topology = msgspec.Raw(text)
                return cluster

    async def _load_fabric(self) -> Fabric:
        cluster = await self._load_cluster()
        await crew.run(prepare_fabric, cluster)
        self._cluster = cluster
        fabric = self.directory.fabric(cluster)
        self.on_locations(self.directory.locations(fabric))
        return fabric

    async def _refresh(self) -> None:
        self.node.fabric_loaded(await self._load_fabric(), newest=True)

    async def _catch_up(self, revision: int, peers: Collection[str] = (), file: str = "") -> None:
        """Make sure of the present topology, and that these hosts can be addressed."""

        def is_stale() -> bool:
            assert self._cluster
            unknown = not (self._cluster.address_base or all(map(self.directory.knows, peers)))
            other = revision != self._cluster.revision or file not in ("", self._cluster.file)
            return unknown or other

        await self._refresh_if(is_stale)

    async def _follow_moves(self, places: int) -> None:
        """A group may need any host as a relay. An agent with no group has no such need."""

        def is_stale() -> bool:
            assert self._cluster
            return places != self._cluster.places and bool(self.node.groups)

        await self._refresh_if(is_stale)

    async def _refresh_if(self, is_stale: Callable[[], bool]) -> None:
        """Whoever needs nothing of the controllers waits for nobody who does."""
        if is_stale():
            async with self._refreshing:
                if is_stale():
                    await self._refresh()

    async def _send_heartbeat(self) -> HeartbeatAnswer:
        site = self.node.site
        now_s = site.world.now()
        calls = open_calls(self.node.groups.values(), now_s)
        groups = (group.context.roster.membership.group for group in self.node.groups.values())
        launches = sorted(set(map(launch_name, groups)))
        details = self.obstacles(), RELEASE, calls, self._stopping, launches
        counters = site.recent.report(now_s)
        counters.lost_share, counters.ports = self.packet_loss.take(), self.packet_loss.ports()
        self._stalls.take(counters.vitals)
        beat = Heartbeat(self._registration, counters, now_s, *details, self.holdings())
        try:
            return await self._line.call(Kind.HEARTBEAT, beat, HeartbeatAnswer, CALL_TIMEOUT_S)
        except (TimeweaveError, asyncio.CancelledError) as error:
            if not isinstance(error, Refused):  # or it might be refused for ever
                site.recent.meter.put_back(counters.usage)
            raise

    async def _beat(self) -> None:
        while True:
            try:
                answer = await self._send_heartbeat()
                if answer.compare_grants:
                    self._keep_running("grants", self._compare_grants)
                await self._catch_up(answer.cluster_revision, file=answer.file)
                await self._follow_moves(answer.places)
            except TimeweaveError as error:
                if isinstance(error, Refused):  # a host that has left the topology keeps a list too
                    self._keep_running("grants", self._compare_grants)
                await self._pause(error)
                await asyncio.sleep(HEARTBEAT_EVERY_S * isinstance(error, Refused))
            else:
                if answer.survey:
                    self._survey()
                if answer.unknown:
                    self._keep_running("members", partial(self._tell_members, answer.unknown))
                for request in answer.traces:
                    self._keep_running(request.id, partial(self._upload_trace, request))
                await self._line.until_next_heartbeat()

    async def _compare_grants(self) -> None:
        with contextlib.suppress(TimeweaveError):  # the next heartbeat's answer asks again
            await self.compare_grants()

    async def _tell_members(self, unknown: list[Membership]) -> None:
        with contextlib.suppress(TimeweaveError):  # then another host is asked
            memberships = with_members(self.node.groups.values(), unknown)
            await self._call("POST", "/v1/groups/members", memberships)

    async def _upload_trace(self, request: TraceRequest) -> None:
        site = self.node.site
        upload = TraceUpload(site.host, site.recent.traces(request.job, site.world.now()))
        try:
            await self._call("POST", f"/v1/traces/{request.id}", upload)
        except TimeweaveError as error:
            log.warning("trace not sent", extra={"error": str(error)})

    async def _fetch_slice(self, version: str) -> None:
        path = f"/v1/schedules/{version}/slices/{quote(self._registration.host, safe='')}"
        while self.node.wants_slice(version):
            try:
                async with self._fetching:
                    part = Slice(await self._call("GET", path, into=bytes))
                await self._load_wiring(part)
            except TimeweaveError as error:
                await self._pause(error)
            else:
                self.node.slice_loaded(part)
                log.info("slice held", extra={"version": version})
                return

    async def _load_wiring(self, part: Slice) -> None:
        assert self._cluster
        wiring, fabrics = part.summary.wiring, self.node.site.fabrics
        if wiring not in fabrics or (part.relay_credit and not self._cluster.address_base):
            await self._refresh()
        if wiring not in fabrics:
            old = await self._call("GET", f"/v1/cluster?wiring={wiring}", into=Cluster)
            old.agents, old.heard = [], []  # a refresh may have brought a later list meanwhile
            self.node.fabric_loaded(self.directory.fabric(old), newest=False)

    async def _report_groups(self) -> None:
        while self._unsent:
            batch, ranks = {}, 0
            while self._unsent and ranks < REPORTED_RANKS:
                name = next(iter(self._unsent))
                batch[name] = report = self._unsent.pop(name)
                ranks += sum(8 + len(member.ranks) for member in report.membership.members)
            try:
                heard = await self._call(
                    "POST", "/v1/groups/reports", [*batch.values()], into=Heard
                )
            except TimeweaveError as error:
                # The controllers forget a silent group, so the report of an end is sent only once.
                self._unsent = {
                    n: r for n, r in batch.items() if n in self._followed
                } | self._unsent
                await self._pause(error)
            else:
                for error_text in heard.refused.values():
                    log.warning("group refused", extra={"error": error_text})

    async def _poll(self) -> None:
        agent = self._registration
        while self._followed:
            seen = {name: (it.report.serial, it.tag) for name, it in self._followed.items()}
            poll = Poll(agent.host, agent.incarnation, self._serial, seen)
            try:
                news = await self._call("POST", "/v1/groups/orders", poll, into=News)
                if orders := news.orders.values():
                    peers = {host for it in orders for host in it.coordinators}
                    await self._catch_up(max(it.cluster_revision for it in orders), peers)
            except TimeweaveError as error:
                await self._pause(error)
            else:
                self._take(news)

    def _take(self, news: News) -> None:
        for name in filter(self._followed.__contains__, news.unheard):
            self._followed[name].tag = ""
            self._unsent.setdefault(name, self._followed[name].report)
            self._keep_running("report groups", self._report_groups)
        for name, orders in news.orders.items():
            if followed := self._followed.get(name):
                followed.tag = orders.tag
                self.node.on_group_orders(followed.group, orders)

    async def _report_links(self) -> None:
        await asyncio.sleep(GATHER_S)
        while self._reports:
            wiring, report = self._reports.popitem()
            try:
                await self._call("POST", "/v1/links", report)
            except TimeweaveError as error:
                self._reports[wiring] = self._reports.get(wiring, report).after(report)
                await self._pause(error)
