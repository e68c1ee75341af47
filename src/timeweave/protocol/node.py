"""One agent's protocol: takes events from its world and hands them to its groups."""

from __future__ import annotations

import traceback
from collections.abc import Sequence
from functools import partial
from itertools import chain
from math import inf
from typing import Any, get_args

import msgspec
from cachetools import FIFOCache, TTLCache

from timeweave.errors import InputError
from timeweave.model.cause import Cause
from timeweave.model.membership import Departure, Membership
from timeweave.protocol import datagrams
from timeweave.protocol.advice import Message as SteerMessage
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.callers import Timeouts
from timeweave.protocol.agree.context import Services
from timeweave.protocol.agree.deadline.alarms import Alarm, Alarms
from timeweave.protocol.agree.deadline.clocks import Clocks
from timeweave.protocol.agree.deadline.unmade_routes import Unmade
from timeweave.protocol.agree.group import Group
from timeweave.protocol.agree.messages import (
    Absence,
    Founding,
    GroupMessage,
    Orders,
    Status,
    Summons,
    Verdict,
    Word,
)
from timeweave.protocol.agree.versions.slice_cache import Shelf
from timeweave.protocol.calls import Roster
from timeweave.protocol.datagrams import Assembly, Piece
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.contact import ContactTest
from timeweave.protocol.liveness.messages import Agent, Gone, Leaving, PeerMessage
from timeweave.protocol.liveness.peers import Peers
from timeweave.protocol.liveness.processes import REMEMBERED_RANKS, Processes, Rank, launch_of
from timeweave.protocol.liveness.refusals import Refusals
from timeweave.protocol.liveness.timers import Clock
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Slice
from timeweave.protocol.world import Client, World
from timeweave.remote.messages import GroupOrders

Message = GroupMessage | PeerMessage | Summons | Founding | Alarm | Gone | SteerMessage
decode = msgspec.msgpack.Decoder(Message | Piece).decode
_FOR_GROUPS = frozenset(get_args(GroupMessage))  # a large group's root asks this 600 times a step
EARLY_GROUPS = 64  # whose members have spoken before this host, their root, has made them
RELAYED_WAYS = 4096
_COPIED = frozenset(get_args(Word | Status | Orders))  # which a wary group sends by several ways
REMEMBERED_WORDS = 1024


class Node:
    def __init__(
        self, world: World, host: str, incarnation: int, key: bytes, fabric: Fabric
    ) -> None:
        site = self.site = Site(world, host, incarnation, key, fabric, self._on_message)
        clock = Clock(world)
        processes = Processes(clock)
        peers = Peers(site, clock, processes)
        self.services = Services(site, clock, peers, processes, Shelf(site, clock, self._legacies))
        self._seated: dict[Client, Group] = {}  # until the client goes, which may be after the end
        self._busy: tuple[float, dict[object, str]] = -inf, {}  # when, and each process's group
        self.groups: dict[int, Group] = {}
        site.groups_hosts = lambda: (it.context.roster.hosts for it in self.groups.values())
        self._closed: FIFOCache[int, Group] = FIFOCache(limits.REMEMBERED_GROUPS)
        self._founding: TTLCache[int, None]  # groups whose membership it has just asked for
        self._founding = TTLCache(limits.REMEMBERED_GROUPS, timing.PING_WAIT_S, world.now)
        self._early: TTLCache[int, dict[int, tuple[Status, float]]]  # by group, and by source
        self._early = TTLCache(EARLY_GROUPS, timing.PING_WAIT_S, world.now)
        self._retiring, self._assembly = "", Assembly(world.now)
        self._words_s: dict[bytes, float] = {}  # when each came, so that its copies cost little
        self._unmade = Unmade(world.now)
        self._passed_on: TTLCache[Rank, tuple[str, Cause] | None]  # by each rank that has exited
        self._passed_on = TTLCache(REMEMBERED_RANKS, timing.LEFT_S, world.now)
        self.alarms = Alarms(site, self.groups)
        self._relayed: TTLCache[Way, None] = TTLCache(RELAYED_WAYS, timing.WARN_S, world.now)
        self._refusals = Refusals(site, clock, self._host_stopped)

    # Clients

    def attach(
        self,
        client: Client,
        membership: Membership,
        ranks: tuple[int, ...],
        arrival_timeout_s: float,
        can_reform: bool = True,
        clocks: Clocks | None = None,
        priority: int = 0,
        timeout_s: float = limits.TIMEOUT_S,
    ) -> Group:
        """Join a client to a generation. It then calls and leaves through the Group.

        `clocks` are those of a client that resumes.
        """
        own = self._own_ranks(membership)
        if not ranks or not set(ranks) <= set(own):
            raise InputError(f"ranks {ranks} are not ranks of host {self.site.host}")
        group = self._group_of(membership)
        group.attach(client, ranks, Timeouts(arrival_timeout_s, timeout_s), can_reform)
        if not group.verdict:
            group.context.roster.priority = priority
        if clocks and not group.verdict:
            group.context.carried.add(self.site.world.now(), clocks)
        self.services.processes.attach(client, launch_of(membership), ranks)
        self._seated[client] = group
        return group

    def _own_ranks(self, membership: Membership) -> tuple[int, ...]:
        host = self.site.host
        for member in membership.members:
            if (member.host, member.incarnation) == (host, self.site.incarnation):
                return member.ranks
        raise InputError(f"the agent of host {host} has restarted since the group formed")

    def _group_of(self, membership: Membership) -> Group:
        roster = Roster(membership, self.site.host)
        if not (group := self.groups.get(roster.id) or self._closed.get(roster.id)):
            direct = partial(self._direct_for, roster)
            group = Group(self.services, roster, self._answer_summons, self._on_closed, direct)
            self.groups[roster.id] = group
            group.start()
            for status, arrived_s in self._early.pop(roster.id, {}).values():
                group.on_message(status, arrived_s)
            if self._retiring:
                group.retire(self._retiring)
        return group

    def _direct_for(self, roster: Roster) -> str:
        others = chain(self.groups.values(), self._seated.values())
        return next(filter(None, (other.direct_for(roster) for other in others)), "")

    def detach(self, client: Client) -> None:
        """A client's connection has closed."""
        self.services.processes.detach(client)
        if (group := self._seated.pop(client, None)) and group.legacy:
            self.services.shelf.tidy_soon()
            self._let_go_of(group)

    def _let_go_of(self, group: Group) -> None:
        if group.verdict and group not in self._seated.values():
            group.last_legacy = None

    def _legacies(self) -> set[str]:
        return {each.direct for group in self._seated.values() if (each := group.legacy)} - {""}

    def test_contact(
        self, agent: Agent, survivors: Sequence[str], silence_s: float = limits.SILENCE_S
    ) -> ContactTest:
        return ContactTest(self.services.peers, agent, survivors, silence_s)

    def note_exit(
        self, launch: str, ranks: tuple[int, ...], generation: int, error: tuple[str, Cause] | None
    ) -> None:
        """A process has ended. `error` has its last words, for groups that it has not made."""
        self.services.processes.note_exit(launch, ranks, generation)
        self._passed_on.update({(launch, rank): error for rank in ranks})

    def end_messages(self, family: str, ranks: tuple[int, ...], verdict: Verdict) -> None:
        """These ranks will make no more routes of this family."""
        for summons in self._unmade.end(family, ranks, verdict):
            if not (absence := self._answer_summons(summons)).fault:
                continue
            if summons.way_back:
                self.site.post(summons.way_back, absence)
            elif group := self.groups.get(summons.group):  # this agent, its root, has asked
                group.to_root(absence)

    def retire(self, reason: str) -> None:
        """End every group between two steps, with a verdict that says that it may resume."""
        self._retiring = reason
        for group in list(self.groups.values()):
            group.retire(reason)

    def leave(self) -> None:
        """The last thing before an orderly restart. Other hosts' groups may need this relay."""
        self.site.post_all(2 * list(self._relayed), Leaving())

    @property
    def retired(self) -> bool:
        """Whether every group has ended, and nobody needs this agent to say so."""
        return all(group.is_over for group in self.groups.values())

    # Controllers

    def fabric_loaded(self, fabric: Fabric, newest: bool) -> None:
        self.site.load_fabric(fabric, newest)
        self._forget_fabrics_soon()

    def _forget_fabrics_soon(self) -> None:
        if self.site.has_old_fabrics:
            self.services.shelf.tidy_soon()

    def slice_loaded(self, part: Slice) -> None:
        """The fabric of the slice's wiring must have been loaded."""
        self.services.shelf.add(part)

    def wants_slice(self, version: str) -> bool:
        return self.services.shelf.wants(version)

    def on_group_orders(self, group: int, orders: GroupOrders) -> None:
        if group in self.groups:
            self.groups[group].on_group_orders(orders)

    # Other agents

    def host_refused(self, host: str, trip_s: float = 0.0) -> None:
        """Connections to one of a host's addresses are refused, so long after they are dialled."""
        self._refusals.note(host, trip_s)

    def _host_stopped(self, host: str, refused_s: float) -> None:
        self.services.peers.knocks.refused(host, refused_s)
        self._on_gone(Gone(host, 0, refused_s - timing.REFUSAL_AGE_S))

    def on_datagram(self, data: bytes, arrived_s: float) -> None:
        """`arrived_s` is when the kernel got it, which is long ago if this process stalled."""
        if (short := self.site.short).leases and short.offer_datagram(data, arrived_s):
            return
        if 0 <= arrived_s - self._words_s.get(data, -inf) < limits.COPY_S:
            return
        if not (opened := datagrams.unseal(data, self.site.key)):
            return
        way, body = opened
        if way:
            self.site.pass_on(way, body)
            self._relayed[way] = None
        else:
            self._on_body(body, arrived_s, data)

    def _on_body(self, body: bytes, arrived_s: float, data: bytes = b"") -> None:
        try:
            message = decode(body)
        except (msgspec.DecodeError, RecursionError, UnicodeError):
            return  # from an agent of another release
        if data and type(message) in _COPIED:
            if len(self._words_s) >= REMEMBERED_WORDS:
                self._words_s.clear()
            self._words_s[data] = arrived_s
        if type(message) is not Piece:
            self._on_message(message, arrived_s)
        elif whole := self._assembly.add(message):
            self._on_body(whole, arrived_s)

    def _on_message(self, message: Any, arrived_s: float) -> None:
        try:
            if type(message) in _FOR_GROUPS:
                if group := self.groups.get(message.group) or self._closed.get(message.group):
                    group.on_message(message, arrived_s)
                elif type(message) is Status:  # its root is about to make the group
                    self._early.setdefault(message.group, {})[message.source] = message, arrived_s
            elif isinstance(message, PeerMessage):
                self.services.peers.on_message(message, arrived_s)
            elif isinstance(message, Summons):
                self.site.post(message.way_back or None, self._answer_summons(message))
            elif isinstance(message, Founding):
                self._found(message.membership)
            elif isinstance(message, Alarm):
                self.alarms.on_alarm(message)
            elif isinstance(message, Gone):
                self._on_gone(message)
            else:
                self.site.steer.on_message(message, arrived_s)
        except Exception:  # it is no group's, so it is as good as lost
            self.site.world.log("error", error=traceback.format_exc())

    def _found(self, membership: Membership) -> None:
        first = membership.members[0]
        if (first.host, first.incarnation) == (self.site.host, self.site.incarnation):
            self.site.world.reach(membership, lambda: self._group_of(membership))

    def _on_closed(self, group: Group) -> None:
        self._closed[group.id] = self.groups.pop(group.id)
        self._forget_fabrics_soon()
        self._let_go_of(group)

    def _on_gone(self, gone: Gone) -> None:
        for group in list(self.groups.values()):
            group.host_gone(gone.host, gone.incarnation, gone.echo_s)

    def _answer_summons(self, summons: Summons) -> Absence:
        if leased := self.groups.get(summons.group):
            leased.settle()
        gone = self.services.processes.gone(summons.launch, summons.ranks, summons.generation)
        absence = Absence(summons.group, summons.position, *gone, asked_s=summons.asked_s)
        if group := self.groups.get(summons.group):
            callers = group.member.callers
            absence.absent = callers.name_absent(self._busy_in)
            absence.absent_ids = callers.absent_ids()
            absence.arrival_timeout_s = callers.arrival_timeout_s
            absence.called = not absence.absent
            if not summons.way_back:  # others hear from its root, which knows what has committed
                absence.fault = self._why_unmade(summons)
        elif closed := self._closed.get(summons.group):
            absence.fault = closed.verdict
        elif verdict := self._why_unmade(summons):
            absence.fault = verdict
        elif not summons.position and summons.group not in self._founding:
            self._founding[summons.group], absence.wants_membership = None, True
        if not (absence.fault or absence.called):
            self.alarms.on_summons(summons, absence.absent_ids or summons.ranks)
        return absence

    def _why_unmade(self, summons: Summons) -> Verdict | None:
        """If a rank of this host will never make that route or subgroup."""
        if verdict := self._unmade.verdict_for(summons):
            return verdict
        if ids := self.services.processes.exited(summons.launch, summons.ranks, summons.generation):
            error = self._passed_on.get((summons.launch, ids[0]))
            words, cause = error or ("has left: it has exited", Cause())
            cause = Cause("left", ids) if cause.kind == "other" else cause
            reason = f"a rank on host {self.site.host} {words}"
            return Verdict(reason, departure=Departure.EXITED, cause=cause)
        return None

    def _busy_in(self, client: Client) -> str:
        """The group in which a client's process has a call open."""
        now_s = self.site.world.now()
        if now_s > self._busy[0] + limits.WATCH_S:  # each of a thousand groups may be asking
            busy = {
                waiting.name: group.context.roster.membership.group
                for group in reversed(self.groups.values())
                for waiting in group.member.callers.waiting
            }
            self._busy = now_s, busy
        return self._busy[1].get(client.name, "")
