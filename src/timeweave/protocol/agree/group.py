"""One generation of a group on one host: its member, its root if this is the first host, and in
the end only their last words.
"""

from __future__ import annotations

import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from timeweave.model.cause import Cause
from timeweave.model.membership import Departure
from timeweave.protocol.agree.commit.callers import Timeouts, tell
from timeweave.protocol.agree.commit.leasing import Leasing
from timeweave.protocol.agree.commit.member import Member, Ran, State
from timeweave.protocol.agree.commit.root import Phase, Root
from timeweave.protocol.agree.context import Context, Services
from timeweave.protocol.agree.messages import (
    Absence,
    Called,
    Confirmation,
    Counts,
    Farewell,
    GroupMessage,
    Orders,
    Probe,
    Recount,
    RootGone,
    Status,
    Summons,
    Table,
    Verdict,
    Vote,
)
from timeweave.protocol.agree.versions.choice import DIRECT_KEY, bequest
from timeweave.protocol.agree.versions.readiness import Readiness
from timeweave.protocol.calls import RankCall, Roster
from timeweave.protocol.exchange.direct import origin
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness.processes import launch_of
from timeweave.protocol.liveness.trouble import Trouble
from timeweave.protocol.world import Client
from timeweave.remote.messages import GroupOrders


class Legacy(NamedTuple):
    launch: str
    hosts: Sequence[str]
    table: Table

    @property
    def direct(self) -> str:
        return origin(self.table.active.get(DIRECT_KEY, ""))


class Group:
    """No method but `attach` raises. Once it has closed, they all do nothing."""

    def __init__(
        self,
        services: Services,
        roster: Roster,
        answer_summons: Callable[[Summons], Absence],
        on_closed: Callable[[Group], None],
        bequest: Callable[[], str],
    ) -> None:
        """`bequest` gives a direct schedule that serves until the group has its own, or nothing."""
        self.id, self._site, self._on_closed = roster.id, services.site, on_closed
        self._answer_summons, self._me = answer_summons, roster.me
        context = self.context = Context(services, roster, self._crash)
        self._run = context.run
        self.verdict: Verdict | None = None  # these four once it has closed
        self.last_legacy: Legacy | None = None
        self._last_way: Way | None = None  # to the root
        self._last_orders: Orders | None = None
        member = self.member = Member(context, self)
        self.root: Root | None = None
        self._readiness: Readiness | None = None
        if not roster.me:
            self.root = Root(context, member, self._summon_own, self._close, bequest)
        self._leasing: Leasing | None = None
        counter = self.root or member
        self._handlers: dict[type, Callable[[Any, float], None]] = {
            Vote: counter.on_vote,
            Confirmation: counter.on_confirmation,
            Absence: (self.root or member.lookout).on_absence,
            Counts: member.on_counts,
            Recount: member.on_recount,
            Probe: member.lookout.cuts.on_probe,
        }
        if self.root:
            self._handlers |= {Status: self.root.on_status, Farewell: self.root.on_farewell}
            self._handlers[Called] = self.root.on_called
        else:
            self._handlers |= {Orders: member.on_orders, RootGone: lambda *_: member.host_gone(0)}

    def start(self) -> None:
        self._run(self.root.start if self.root else self.member.greet)

    def direct_for(self, roster: Roster) -> str:
        """Its direct schedule, if that can serve another group."""
        own = self.legacy
        fits = (
            own and own.launch == launch_of(roster.membership) and {*roster.hosts} <= {*own.hosts}
        )
        return bequest(own.table, roster) if own and fits else ""

    @property
    def legacy(self) -> Legacy | None:
        """None once a fault has ended it. After a rank's exit, the rest may go on in others."""
        if self.verdict:
            return self.last_legacy
        member, context = self.member, self.context
        if member.state is State.ENDED and not (member.fault and member.fault.departure):
            return None
        return Legacy(context.launch, context.roster.hosts, member.table)

    # For its clients

    def attach(
        self, client: Client, launch_ids: tuple[int, ...], timeouts: Timeouts, can_reform: bool
    ) -> None:
        """Raises InputError if these are not free ranks of this host."""
        if verdict := self.verdict or (self.member.state is State.ENDED and self.member.fault):
            tell(client, verdict, certain=True)
        else:
            self.member.callers.attach(client, launch_ids, timeouts, can_reform)

    def when_ready(self, tell: Callable[[int], object]) -> None:
        """Call back once this host has prepared what the job submitted, unless the group ends."""
        if not self.verdict:
            self._readiness = self._readiness or Readiness(self.context, self.member)
            self._readiness.when_ready(tell)

    def call(self, client: Client, calls: list[RankCall]) -> None:
        if not self.verdict:
            self._run(self.member.call, client, calls)

    def settle(self) -> None:
        if not self.verdict:
            self.context.settle()

    def leave(
        self,
        client: Client,
        reason: str,
        resumable: bool = False,
        blamed: tuple[str, ...] = (),
        departure: Departure = Departure.NONE,
        cause: Cause | None = None,
    ) -> None:
        if not self.verdict:
            verdict = Verdict(reason, blamed, resumable, departure, cause=cause or Cause())
            self._run(self.member.leave, client, verdict)

    def give_up(self, reason: str) -> None:
        """As at a deadline of its own. The root, if this is it, ends the group itself."""
        if not (self.verdict or self.root):
            self._run(self.member.abandon, reason)

    def set_timeouts(self, client: Client, timeouts: Timeouts) -> None:
        if not self.verdict:
            self.member.callers.set_timeouts(client, timeouts)

    # For its agent

    def on_message(self, message: GroupMessage, arrived_s: float) -> None:
        if handler := self._handlers.get(type(message)):
            self._run(handler, message, arrived_s)
        elif self._last_orders and isinstance(message, Status) and message.asks:
            self._site.post(message.reply.way or None, self._last_orders)
        elif self._last_way and isinstance(message, Orders) and message.final:
            self._site.post(self._last_way, Farewell(self.id, self._me))

    def on_group_orders(self, orders: GroupOrders) -> None:
        if self.root:
            self._run(self.root.on_group_orders, orders)

    def host_gone(self, host: str, incarnation: int, asked_s: float) -> None:
        """After `asked_s`, this host was found to have that incarnation, or none."""
        roster = self.context.roster
        if self.context.formed_s > asked_s or host not in roster.hosts:
            return
        position = roster.hosts.index(host)
        if position != roster.me and roster.membership.members[position].incarnation != incarnation:
            self._run(self._host_gone, position)

    def retire(self, reason: str) -> None:
        if not self.verdict and self.member.state is not State.ENDED:
            self._run(self.member.retire, reason)

    @property
    def is_over(self) -> bool:
        """Whether it has ended, and no host needs this one to say more."""
        root = self.root
        return root.phase is Phase.ENDED and not root.untold if root else self.member.told

    @property
    def awaits_root(self) -> bool:
        """Whether the other hosts would take this one's exit for a death."""
        if self.verdict or self.root or self.member.told:
            return False
        # Once this host has failed the group for its root's silence, nothing is left to resume.
        fault = self.member.fault if self.member.state is State.ENDED else None
        return not fault or fault.resumable or self.context.roster.hosts[0] not in fault.blamed

    @property
    def is_root_worth_waiting_for(self) -> bool:
        """A silence past the group's limit is no pause, however the group has ended here."""
        return self.awaits_root and not self.member.lookout.has_lost_root

    # For its parts

    def to_root(self, message: GroupMessage) -> None:
        self.on_message(message, self.context.now())

    def may_share(self) -> bool:
        return not self.root or self.root.may_share()

    def own_trouble(self) -> Trouble | None:
        return self.root.watch.trouble() if self.root else None

    def member_ran(self, ran: Ran) -> None:
        if not self._leasing:
            self._leasing = Leasing(self.context, self.member, self.root, self.on_message)
        self._leasing.learn(ran)

    def member_done(self) -> None:
        if not self.root:
            self._close()

    def _summon_own(self, summons: Summons) -> None:
        self.to_root(self._answer_summons(summons))

    def _host_gone(self, position: int) -> None:
        self.member.host_gone(position)
        if self.root:
            self.root.forget(position)

    def _crash(self, error: Exception) -> None:
        """After a bug nothing here can be trusted, so each farewell is tried on its own."""
        group = self.context.roster.membership.group
        self._site.world.log("error", group=group, error=traceback.format_exc())
        verdict = Verdict(f"the agent of host {self._site.host} could not go on: {error!r}"[:1000])
        with suppress(Exception):
            self.member.end(verdict)
        self.member.callers.fail(verdict, certain=False)
        if self.root:
            with suppress(Exception):
                self.root.abandon(verdict)
        self._close()

    def _close(self) -> None:
        member, root, self.last_legacy = self.member, self.root, self.legacy
        self.verdict, self._handlers = member.fault or Verdict("the group has ended"), {}
        self._last_orders = msgspec.structs.replace(root.orders(), final=True) if root else None
        self._last_way = member.way_to_root
        self.context.close()
        for part in (member, root):
            if part:
                part.close()
                vars(part).clear()  # its parts refer to each other, and would wait for a collection
        del self.member, self.context, self._run
        self.root = self._readiness = self._leasing = None
        self._on_closed(self)
