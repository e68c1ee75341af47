"""One host's part in one generation of a group: its clients' calls, its vote and its verdict.

WAITING    -> PLANNING   all of this host's ranks have called
PLANNING   -> RUNNING    the table has a version for the call
RUNNING    -> PLANNING   its all-to-all is even, and another host's has counts
RUNNING, HELD -> PLANNING    its version was replaced while another host had not called (rule 6)
RUNNING    -> HELD       the result is whole: tell the clients, then vote (rule 1)
HELD       -> CONFIRMED  the step has committed: tell the clients, then confirm (rule 3)
HELD, CONFIRMED -> WAITING   enough hosts have confirmed, or none need: the calls return (rule 4)
any        -> ENDED      a fault or a verdict; with a vote cast, only when nobody can say more
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import asdict
from enum import Enum
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from timeweave.errors import InputError, TimeweaveError
from timeweave.model.cause import Cause
from timeweave.model.membership import Departure
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.callers import Callers
from timeweave.protocol.agree.commit.shortcut import Shortcut
from timeweave.protocol.agree.commit.uplink import Uplink
from timeweave.protocol.agree.commit.votes import tag_of
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.deadline.member_watch import Lookout
from timeweave.protocol.agree.deadline.reasons import MISMATCH, lost_hosts, spelled_out
from timeweave.protocol.agree.messages import (
    Call,
    Confirmation,
    Counts,
    Farewell,
    GroupMessage,
    Load,
    Orders,
    Recount,
    Reminder,
    RootGone,
    Status,
    Table,
    Verdict,
    Vote,
)
from timeweave.protocol.agree.versions.choice import outgrows, schedules_in
from timeweave.protocol.calls import HostCall, RankCall, plan_size
from timeweave.protocol.exchange.compiled import is_alike
from timeweave.protocol.exchange.direct import origin
from timeweave.protocol.exchange.duration import heaviest
from timeweave.protocol.exchange.exchange import Exchange
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.exchange.step import BegunStep, Repeatable, Step
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness.peers import Peer
from timeweave.protocol.liveness.timing import WARN_S
from timeweave.protocol.liveness.trouble import SILENT, Trouble, shift
from timeweave.protocol.short.lease import Terms
from timeweave.protocol.telemetry.attendance import Attendance
from timeweave.protocol.telemetry.recent import Record
from timeweave.protocol.world import Client

HISTORY = 32  # steps that are logged with a failure


class State(Enum):
    WAITING, PLANNING, RUNNING, HELD, CONFIRMED, ENDED = range(6)


WAITING, PLANNING, RUNNING, HELD, CONFIRMED, ENDED = State


class Ran(NamedTuple):
    """A step of which the C could run the like."""

    call: HostCall
    packets: dict[Client, bytes]
    how: Repeatable
    record: Record
    fallback: bool


class Owner(Protocol):
    """The group, as its member sees it."""

    def to_root(self, message: GroupMessage) -> None:
        """Only on the root's own host."""

    def may_share(self) -> bool:
        """Whether the vote that is about to be cast may go to the witnesses."""

    def own_trouble(self) -> Trouble | None:
        """Only on the root's own host."""

    def member_ran(self, ran: Ran) -> None: ...

    def member_done(self) -> None: ...


class Ahead(NamedTuple):
    """The next step, begun while this one commits."""

    call: HostCall
    step: AnyStep


class Member:
    def __init__(self, context: Context, owner: Owner) -> None:
        self._context, self._owner, self._now = context, owner, context.now
        roster = self._roster = context.roster
        self.state = WAITING
        self.number = roster.membership.committed_step + 1  # of the first step not yet returned
        self.callers = Callers(roster)
        self.attendance = Attendance(roster, context.site.recent.attended)
        self.history: deque[Record] = deque(maxlen=HISTORY)
        self.table = Table()
        self._table_ready = 0
        self._closed_step = -1  # the latest in which the table was closed (rule 6)
        self._call: HostCall | None = None  # from PLANNING on
        self._preparing = False  # its tables are being made, so the root must not yet let all go
        self.step: AnyStep | None = None  # from RUNNING on
        self._vote: Vote | None = None  # from HELD on, and still when ENDED
        self._confirmed = False  # likewise
        self._fallback = False  # as the clients have been told, from HELD on
        self.ahead: Ahead | None = None
        self._orders: Orders | None = None  # the newest
        self.fault: Verdict | None = None  # why the group ends
        self._retiring = ""
        self.told = False  # it has had the final verdict, or the root is gone
        self._audited_s = float("-inf")
        self._spent_s = 0.0  # by all of the host's steps, when this group's last returned

        self._exchange = Exchange(context.site, roster, partial(context.run, self._fail_step))
        self._shortcut = Shortcut(context, self._exchange.bad_links)
        self._uplink = Uplink(context, owner.to_root, self._status, self._is_waiting)
        self.lookout = Lookout(
            context, self._uplink, self.callers, self._exchange, self.end, self._root_trouble
        )
        self._on_whole = partial(context.run, self._hold)
        self._on_slice = partial(context.run, self._load_slices)
        self._on_tables = partial(context.run, self._begin_late)
        self._unprepared: list[str] = []
        self._prepare = context.timer(self._prepare_version)
        self._give_up = context.timer(self._end_unanswered)
        self._linger = context.timer(owner.member_done)
        context.shelf.predecessors.note_start(roster.membership)

    # From the clients and the agent

    def greet(self) -> None:
        """So that the root's table is here before the first call."""
        self._uplink.tell()

    @property
    def key(self) -> str:
        """The kind of the call that is open."""
        return self._call.key if self._call else ""

    @property
    def leads(self) -> bool:
        """Whether the call that is open has another step after this one."""
        return bool(self._call and self._call.leads)

    def call(self, client: Client, calls: list[RankCall]) -> None:
        if not self._queue(client, calls, now := self._now()):
            return
        if self.state is WAITING:
            self._take_calls(now, now)
        else:
            self._run_ahead()

    def _queue(self, client: Client, calls: list[RankCall], called_s: float) -> bool:
        if client not in self.callers.ranks:
            return False
        if problem := self.callers.queue(client, calls, self.number):
            self.leave(client, Verdict(problem))
            return False
        self.attendance.called(self.callers.ranks[client], called_s)
        return True

    def leave(self, client: Client, verdict: Verdict) -> None:
        """The verdict's reason says what the client did."""
        if client in self.callers.ranks:
            reason = f"{self.callers.name(client)} {verdict.reason}"
            own = Cause("left" if verdict.departure else "aborted", self.callers.ids(client))
            own = SILENT if verdict.blamed else own
            cause = own if verdict.cause.kind == "other" else verdict.cause
            self._break(replace(verdict, reason=reason, cause=cause))

    def abandon(self, reason: str) -> None:
        """With no verdict. It names what holds up its call, but blames nobody to the reform."""
        self.end(Verdict(reason, cause=self._holding_up()))

    def _holding_up(self) -> Cause:
        if self._context.now() > self._uplink.heard_s + WARN_S:
            return replace(SILENT, hosts=(self._roster.hosts[0],))
        if trouble := self._root_trouble():
            return replace(trouble.cause, hosts=trouble.cause.hosts or trouble.blamed)
        return Cause()

    def retire(self, reason: str) -> None:
        """Ask the root to end the group between steps."""
        self._retiring = reason
        self._uplink.insist()

    def host_gone(self, position: int) -> None:
        reason = f"{self._roster.name(position)} is dead: its agent has stopped"
        if position and (silent_s := self._context.now() - self._uplink.heard_s) > WARN_S:
            reason += f", after {self._roster.name(0)} had been silent for {silent_s:.0f} s"
        verdict = Verdict(
            reason, agent_gone=True, cause=Cause("dead", (), (self._roster.hosts[position],))
        )
        if not position:
            if not self.told:
                self._uplink.spread(RootGone(self._roster.id))
            self.told = True
            self.end(self.fault or verdict)
            self._linger.set(0)
        elif not self.fault:
            # The root may know better: that it stopped in good order, or that the step committed.
            self.fault = verdict
            self._uplink.insist()
            self._give_up.set(self._verdict_wait_s())

    def _verdict_wait_s(self) -> float:
        root = self._uplink.root
        if root and not set(self.slow_links()).isdisjoint(root.search.describe()):
            return limits.QUEUED_VERDICT_WAIT_S
        return limits.HELD_VERDICT_WAIT_S if self._vote else limits.VERDICT_WAIT_S

    # From other hosts

    def on_vote(self, vote: Vote, _: float = 0.0) -> None:
        if vote.step == self._closed_step:
            return
        if not self._shortcut.count(vote, self.number) or self.state is not HELD:
            return
        if self._shortcut.may_return(self.number):
            self.finish()
        elif self._shortcut.is_witness:
            self.confirm(to_all=True)

    def on_confirmation(self, confirmation: Confirmation, _: float) -> None:
        if confirmation.step == self.number - 1:
            self._shortcut.unheard.discard(confirmation.source)
        if confirmation.step != self.number or self.state not in (HELD, CONFIRMED):
            return
        confirmers = self._shortcut.confirmers
        confirmers.add(confirmation.source)
        if self._shortcut.is_witness and self._roster.me not in confirmers:
            self.confirm(to_all=True)
        elif len(confirmers) == self._context.witnesses:
            self.finish()
        elif len(confirmers) == 1:
            self._close_step()
            self._uplink.expect_soon()

    def on_orders(self, orders: Orders, arrived_s: float) -> None:
        self._uplink.heard(orders)
        if self._orders and orders.serial <= self._orders.serial:
            return
        self._orders = orders
        if orders.reminder and self.state is not ENDED:
            self._heed(orders, arrived_s)
        if self.state is not ENDED:
            self._obey(orders)
        if orders.final:
            self.told = True
            self._uplink.post(Farewell(self._roster.id, self._roster.me))
            self._linger.set(0)
        elif orders.verdict and not orders.answers:
            self._uplink.tell()

    def on_counts(self, counts: Counts, _: float) -> None:
        call = self._call
        if not call or call.counts is None or counts.step != self.number:
            return
        if problem := call.disagreement(counts.source, counts.counts):
            self._break(Verdict(problem, cause=MISMATCH))

    def on_recount(self, recount: Recount, _: float) -> None:
        """The even step cannot have become whole: no frame of the other host's fits it."""
        is_open = recount.step == self.number and self.state in (PLANNING, RUNNING)
        if not is_open or not self._call or self._call.counts is not None:
            return
        self._drop_step()
        calls = [call.with_counts(self._roster.size) for call in self.callers.complete_call(0)]
        self._call = HostCall(self._roster, calls)
        self.history[-1].call = self._call.signature
        self._begin()
        self._uplink.insist()

    def _drop_step(self) -> None:
        for step in self.step, self.ahead.step if self.ahead else None:
            if step:
                step.close(committed=False)
                step.returned()
        self.state, self.step, self.ahead, self._vote = PLANNING, None, None, None

    def _heed(self, reminder: Orders, arrived_s: float) -> None:
        """If it shows that a message was lost, the way may be cut. Send that message again."""
        uplink, present = self._uplink, reminder.committed + 1 == self.number
        lacking = present and reminder.reminder is Reminder.LACKING
        unpaced = self.step and not self.step.brief and not self.lookout.step
        held_back = present and reminder.go_ahead and unpaced
        vote_lost = self._vote and (lacking or held_back)
        call_lost = self._call and lacking and not reminder.go_ahead
        is_lost = vote_lost or call_lost or held_back or reminder.committed == self.number
        if is_lost and arrived_s > uplink.posted_s:  # or else this host was only late
            uplink.beware()
        if self._vote and vote_lost:
            uplink.post(self._renewed(self._vote))
        elif call_lost:
            uplink.tell()
        elif lacking:
            uplink.awaited = True

    def _obey(self, orders: Orders) -> None:
        self.fault = orders.verdict or self.fault
        if orders.table and orders.table.revision > self.table.revision:  # first, for rule 6
            self._take_table(orders.table, orders.committed + 1)
        if orders.committed == self.number and orders.outgrown and not self._fallback:
            self._relabel()
        if orders.committed == self.number and orders.witnessed:
            self.finish()
        elif orders.committed == self.number:
            self.confirm(to_all=False)
        elif orders.committed + orders.witnessed < self.number:
            self._uplink.tell()  # this host has returned, and may never call again
        if orders.verdict:
            if orders.final or not self._vote:
                self.end(self.lookout.set_right(orders.verdict), orders.certain)
            return
        if self.state is PLANNING:
            self._begin()
        if orders.committed + 1 == self.number:
            if orders.all_called:
                self.lookout.note_all_called()
            if orders.go_ahead and self.state in (RUNNING, HELD):
                self._go_ahead(orders.busiest_s)
            elif orders.audit:
                self._audit()
            if orders.sent_s > float("-inf"):
                self.lookout.note_answer(orders)
            if orders.wants_load and self.step:
                self._uplink.post(self._status(with_load=True))

    def _take_table(self, table: Table, open_step: int) -> None:
        was_closed, self.table = self.table.is_closed, table
        if table.is_closed:
            self._closed_step = open_step
        replaced = self.step and self.step.summary.version != table.active.get(self.key)
        if replaced and self.number == open_step == self._closed_step:
            self._drop_step()
            if self.fault:
                self.end(self.fault)
        self._exchange.steer(table.steering)
        self._load_slices()
        if was_closed:
            self._on_whole()

    def _load_slices(self) -> None:
        table = self.table
        versions = {*table.active.values(), *table.coming}
        if self.state is ENDED or self._table_ready == table.revision:
            return
        if self._context.shelf.want(self._on_slice, versions):
            self._table_ready = table.revision
            self._uplink.tell()
            if self._exchange.moves_tokens:
                self._unprepared = list(table.coming)
                self._prepare.set(0)

    def _prepare_version(self) -> None:
        """A dispatch would otherwise meet three new ones in a row before its first row left."""
        if self._unprepared and self.state is not ENDED:
            if origin(version := self._unprepared.pop()) in self._context.site.slices:
                with suppress(TimeweaveError):  # a step that needs it fails in the same way
                    self._context.shelf.adapt(self._roster, version)
                    self._exchange.prepare(version)
            self._prepare.set(0)

    # A step

    def _take_calls(self, first_s: float, last_s: float) -> None:
        """The first and the last of its ranks called at these times."""
        callers = self.callers
        if not callers.open_count:
            return
        first = self.lookout.open_call(self.number, first_s)
        if not (calls := callers.complete_call(0)):
            if first:
                self._uplink.expect()
            return
        try:
            call = self._call = self.ahead.call if self.ahead else callers.join(calls)
        except InputError as error:
            self._break(Verdict(str(error), cause=MISMATCH))
            return
        self.state, label = PLANNING, "" if call.tokens else calls[0].label
        self.history.append(Record(self.number, call.signature, last_s, label=label))
        self._begin()
        # A brief step is over before the root could answer.
        if self.state is not ENDED and not (self.step and self.step.brief and is_alike(call)):
            self._uplink.tell()
            self._uplink.expect()

    def _begin(self) -> None:
        call, ahead = self._call, self.ahead
        if not call or self.table.is_closed or not (version := self.table.active.get(call.key)):
            self._preparing = False
            return
        self._context.shelf.adapt(self._roster, version)
        self._preparing = not self._exchange.is_ready(call, version, self._on_tables)
        if self._preparing:
            return
        self.ahead = None
        if ahead and ahead.step.summary.version == version:
            step = ahead.step
        else:
            if ahead:
                ahead.step.close(committed=False)
            try:
                call.timeout_s = self.callers.timeout_s
                step = self._exchange.start(self.number, call, version, self._on_whole)
            except TimeweaveError as error:
                self._fail_step(error)
                return
        self.state, self.step, self.history[-1].version = RUNNING, step, origin(version)
        self._uplink.expect(step.planned_s)
        if step.whole:
            self._on_whole()

    def _fail_step(self, error: Exception) -> None:
        self._break(Verdict(f"host {self._context.site.host}: {error}"))

    def _begin_late(self) -> None:
        if self.state is PLANNING:
            self._begin()
            self._uplink.insist()  # the answer repeats any go-ahead

    def _go_ahead(self, busiest_s: float) -> None:
        record = self.history[-1]
        if self.step and record.paced_s is None:
            record.paced_s = self._now()
            self.lookout.note_moving(self.step, record.paced_s)
            self.step.confirm(busiest_s)
            if self.state is RUNNING:
                self._uplink.relax()

    def _audit(self) -> None:
        call, roster, now = self._call, self._roster, self._now()
        if call and now > self._audited_s + 1:
            self._audited_s = now
            for position, host in enumerate(roster.hosts):
                counts = Counts(roster.id, roster.me, self.number, call.counts_for(position))
                if position == roster.me:
                    self._context.run(self.on_counts, counts, now)
                else:
                    self._context.site.post_all(self._context.peers.ways_to([host]), counts)

    def _hold(self) -> None:
        step, call = self.step, self._call
        if self.state is not RUNNING or not step or not call or not step.whole:
            return
        if self.table.is_closed:
            return
        version, published = step.summary.version, self.history[-1].version
        fallback = self._fallback = self._is_fallback(step)
        if not self._tell_clients(lambda client: client.held(self.number, published, fallback)):
            return
        self.state, self.history[-1].held_s = HELD, self._now()
        if self._context.may_copy and step.resends:  # what lost those may lie on the way too
            self._uplink.beware()
        outgrown = self.is_outgrown_by(call.size)
        alone = outgrown or self.number == self._closed_step
        shared = not alone and self._shortcut.suits(step.planned_s) and self._owner.may_share()
        roster, callers = self._roster, self.callers
        head = roster.id, roster.me, self.number, tag_of(call.signature, version), call.balance
        vote = Vote(*head, 0, 0, callers.last_rank, shared, callers.can_reform)
        self._context.site.short.log_waits()
        vote.arrival, vote.size = self.attendance.arrival(), call.size * (call.counts is not None)
        if not step.brief and call.load_bytes:
            vote.load = heaviest(step.load)
        vote = self._vote = self._renewed(vote)
        self._uplink.post(vote, self._shortcut.ways(to_all=not vote.can_reform) if shared else ())
        self._await_commit(vote, outgrown)

    def _is_fallback(self, step: AnyStep) -> bool:
        return step.summary.fallback or self.key in self.table.borrowed

    def _await_commit(self, vote: Vote, outgrown: bool) -> None:
        if vote.shared and not vote.can_reform:
            self._uplink.expect_soon()
        else:
            self._uplink.expect()
        self._run_ahead()
        if self._roster.me and (self._shortcut.is_witness or not vote.can_reform) and not outgrown:
            self.on_vote(vote)

    def is_outgrown_by(self, size: int) -> bool:
        """Whether the step that is held would need a label that it lacks, at this mean size."""
        call, step = self._call, self.step
        if not call or not step or call.counts is None or self._fallback:
            return False
        return outgrows(plan_size(size, self._roster.size), step.summary)

    def _relabel(self) -> None:
        if self.state is HELD:
            self._fallback, published = True, self.history[-1].version
            self._tell_clients(lambda client: client.held(self.number, published, True))

    def _renewed(self, vote: Vote) -> Vote:
        waited_us, wary = int((self._now() - self.history[-1].called_s) * 1e6), self._uplink.wary
        return replace(vote, table_ready=self._table_ready, waited_us=waited_us, wary=wary)

    def _run_ahead(self) -> None:
        """Start the next step if both are brief. Its faults can wait for its turn."""
        step, table = self.step, self.table
        if not self._vote or not step or not step.brief or self.ahead or self.fault or table.coming:
            return
        if self.number != self._closed_step and (calls := self.callers.complete_call(1)):
            with suppress(TimeweaveError):
                call = self.callers.join(calls)
                version = table.active.get(call.key, "")
                here = version in self._context.site.slices
                if here and not call.tokens and self._exchange.is_brief(call, version):
                    begun = self._exchange.start(self.number + 1, call, version, self._on_whole)
                    self.ahead = Ahead(call, begun)

    def confirm(self, to_all: bool) -> None:
        """The clients must know first: they take the word to a reform even if this agent dies."""
        if self.state is HELD and self._tell_clients(lambda client: client.decided(self.number)):
            self.state, self._confirmed = CONFIRMED, True
        if self.state is not CONFIRMED:
            return
        confirmation = Confirmation(self._roster.id, self._roster.me, self.number)
        self._uplink.post(confirmation, self._shortcut.ways(to_all) if to_all else ())
        if to_all and self._roster.me:
            self._shortcut.confirmers.add(self._roster.me)
            if len(self._shortcut.confirmers) == self._context.witnesses:
                self.finish()
                return
        self._close_step()
        if to_all and self._roster.me:
            self._uplink.expect_soon()
        else:
            self._uplink.expect()

    def finish(self) -> None:
        """Return from the step that is held."""
        step = self.step
        if self.state not in (HELD, CONFIRMED) or not step:
            return
        self._close_step()
        ran = self._ran(step)
        self.callers.commit(self.number, step.saving)
        step.returned()
        record = self.history[-1]
        record.committed_s, record.resends = self._now(), step.resends
        self._context.site.recent.committed(self._roster, record, step)
        if self._call and (load_bytes := self._call.load_bytes):
            self._context.site.recent.note_load(self._roster, load_bytes)
        self._shortcut.forget(self.number)
        first_s = min(self.attendance.called_s.values())
        self._spent_s = self._context.site.short.spend(record.committed_s - first_s)
        self.attendance.committed(self.number, record.committed_s)
        for client in self.callers.waiting:
            self.attendance.called(self.callers.ranks[client], record.committed_s)
        self.lookout.close_call(self.leads)
        self._context.carried.note_commit()
        self.state, self.number, self._confirmed = WAITING, self.number + 1, False
        self._call = self.step = self._vote = None
        if self.fault:
            self.end(self.fault)
            return
        if ran:
            self._owner.member_ran(ran)
        self._take_calls(now := self._now(), now)

    def _close_step(self) -> None:
        """Once it has committed, nobody needs more of this host's data."""
        if self.step:
            self.lookout.step = None
            self.step.close(committed=True)

    def _tell_clients(self, word: Callable[[Client], bool]) -> bool:
        """False if one has gone, which breaks the group."""
        for client in self.callers.ranks:
            if not word(client):
                self.lose_client(client)
                return False
        return True

    def lose_client(self, client: Client) -> None:
        self.leave(client, Verdict(client.last_words(), departure=Departure.EXITED))

    # Leases to the C

    def _ran(self, step: AnyStep) -> Ran | None:
        call, vote = self._call, self._vote
        if not (self._context.site.short.outside and isinstance(step, Step) and step.repeatable):
            return None
        if not (call and vote) or self._fallback != self._is_fallback(step):
            return None
        longest_s = limits.LEASED_STEP_S if step.brief else limits.LEASED_PACED_S
        if step.planned_s > longest_s or self.is_outgrown_by(call.size):
            return None
        packets = self.callers.first_packets()
        return Ran(call, packets, step.repeatable, self.history[-1], self._fallback)

    def lease_terms(self) -> Terms | None:
        """None unless it waits for nothing. The root adds its own."""
        context, table, uplink = self._context, self.table, self._uplink
        if self.state is not WAITING or self._is_waiting() or self.number == self._closed_step:
            return None
        if table.is_closed or table.coming or self._table_ready != table.revision:
            return None
        root, can_reform = uplink.root, self.callers.can_reform
        shared = len(self._roster.hosts) <= limits.SHORTCUT_HOSTS
        to_root = [root.way or b""] if root else []
        votes_to, to_all = (
            to_root + (self._shortcut.ways(all_hosts) if shared else [])
            for all_hosts in (not can_reform, True)
        )
        head = self._roster.id, self._roster.me, self.number
        vote = Vote(*head, 0, 0, self._table_ready, 0, 0, shared, can_reform, uplink.wary)
        trips_s = 2 * max(context.round_trip_s, root.round_trip_s if root else 0)
        queues = context.round_trip_s < limits.OVERLAPPED_TRIP_S
        orders = self._orders.serial if self._orders else 0
        wary_s = max(uplink.copies_s, root.wary_s if root else 0.0)
        rest = trips_s, self._spent_s, queues, orders, wary_s
        return Terms(vote, self.lookout.goes_on, votes_to, to_all, to_root, *rest)

    def note_losses(self, is_own: bool, wary_s: float) -> None:
        """The C has missed a message, or the root has asked it for copies until then."""
        self._uplink.copies_s = max(self._uplink.copies_s, wary_s)
        if is_own:
            self._uplink.beware()

    @property
    def early_votes(self) -> Iterable[Vote]:
        return self._shortcut.votes_for(self.number)

    def rest(self) -> None:
        self._uplink.rest()
        self.lookout.rest()

    def take_step(self, number: int, begun: BegunStep | None, vote: Vote | None) -> None:
        """The C has finished the steps before this one, and may have begun it and voted."""
        if number > self.number:
            self._shortcut.skip_to(number)
        self.number, self._exchange.begun, self._vote = number, begun, vote

    def note_leased(self, spent_s: float, leads: bool, began_s: float) -> None:
        self._spent_s = spent_s
        self.lookout.note_leased(leads, began_s)

    def take_calls(
        self, calls: Iterable[tuple[Client, list[RankCall], float]], held_s: float, goes: bool
    ) -> None:
        """Those that the C had queued. If it has voted, the clients have been told."""
        for client, own, called_s in calls:
            self._queue(client, own, called_s)
        if times_s := self.attendance.called_s.values():
            self._take_calls(min(times_s), max(times_s))
        if self._exchange.begun and self.state is not ENDED:
            raise TimeweaveError("it could not take over a short step")
        if goes and self.state is RUNNING:
            self._go_ahead(0.0)
        if (vote := self._vote) and self.step:
            self.state, self.history[-1].held_s = HELD, held_s
            self._fallback = self._is_fallback(self.step)
            self._uplink.post(self._renewed(vote))
            self._await_commit(vote, outgrown=False)

    # The end

    def _break(self, verdict: Verdict) -> None:
        """With a vote cast, only others can say what became of the step."""
        known, self.fault = self.fault, self.fault or verdict
        if not self._vote:
            self.end(self.fault)
        elif not known:
            self._uplink.insist()

    def _end_unanswered(self) -> None:
        if self.fault:
            self.end(self.fault)

    def end(self, verdict: Verdict, certain: bool = False) -> None:
        if self.state is ENDED:
            return
        self.state, self.fault, site = ENDED, verdict, self._context.site
        if self.callers.open_count and not verdict.resumable:  # else no step has failed
            recent, group = [asdict(step) for step in self.history], self._roster.membership.group
            site.world.log("failed", group=group, reason=verdict.reason, recent=recent)
            site.recent.failed(self._roster, self.history, self._now())
        self._call = self.step = self.ahead = None
        self.lookout.stop()
        self._exchange.close()
        site.steer.suspend_repairs(lost_hosts(verdict))
        if verdict.cause.kind == "slow" and site.host in verdict.blamed:
            self._context.peers.deaf_s = self._now()
        self.callers.fail(self.for_clients(verdict), certain or not self._vote)
        self._context.shelf.want(self._on_slice, ())
        if self.table.active and not self._context.family:
            schedules = schedules_in(self.table, site.slices)
            self._context.shelf.predecessors.note_end(self._roster.membership, schedules)
        self._linger.set(limits.FAREWELL_S)
        if not (self._orders and self._orders.verdict) and not self.told:
            self._uplink.insist()
        else:
            self._uplink.expect()

    def for_clients(self, verdict: Verdict) -> Verdict:
        return replace(verdict, cause=spelled_out(verdict, self._roster, self.slow_links))

    @property
    def root_peer(self) -> Peer | None:
        return self._uplink.root

    @property
    def way_to_root(self) -> Way | None:
        return self._uplink.root.way if self._uplink.root else None

    def bad_links(self) -> Mapping[int, float]:
        return self._exchange.bad_links()

    def slow_links(self) -> list[str]:
        return self._exchange.slow_links()

    def close(self) -> None:
        self._uplink.close()

    def _root_trouble(self) -> Trouble | None:
        root = self._uplink.root
        return root.troubles.get(self._roster.id) if root else self._owner.own_trouble()

    def _is_waiting(self) -> bool:
        if self.state is ENDED:
            return not self.told
        return bool(self.callers.open_count or self.fault or self._retiring)

    def _status(self, with_load: bool = False) -> Status:
        now, call, step, vote = self._now(), self._call, self.step, self._vote
        called = Call(call.signature, call.key, call.size, call.balance) if call else None
        if self._preparing:
            called = None
        elif called and call:
            called.uneven = call.counts is not None or bool(call.tokens)
        if called and step:
            called.brief, called.planned_s = step.brief, step.planned_s
            called.due_bytes = step.due_bytes
            called.load = Load(step.load, step.relayed_s) if with_load else None
            if called.uneven and step.wants_pace:
                called.links = step.load
        since_s = self.lookout.called_s
        return Status(
            group=self._roster.id,
            source=self._roster.me,
            serial=next(self._context.site.serials),
            reply=self._uplink.reply,
            wary=self._uplink.wary,
            asks=False,
            step=self.number,
            table_seen=self.table.revision,
            table_ready=self._table_ready,
            arrival_timeout_s=self.callers.arrival_timeout_s,
            timeout_s=self.callers.timeout_s,
            waited_s=None if since_s is None else now - since_s,
            call=called,
            vote=vote and self._renewed(vote),
            confirmed=self._confirmed,
            missed=bool(self._shortcut.unheard and vote),
            trouble=self.lookout.trouble and shift(self.lookout.trouble, -now),
            fault=self.fault,
            retiring=self._retiring,
            ended=self.state is ENDED,
        )
