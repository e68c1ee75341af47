"""The root of a group: it checks the calls, chooses the versions, and gives the last verdict.

    RUNNING -> HALTING   something has failed; members that have not voted end at once
    HALTING -> ENDED     the verdict is certain (rule 5), or it cannot be made so in time

It is never replaced within a generation, so no two hosts can hear different verdicts.
"""

from __future__ import annotations

from collections.abc import Callable, Container, Iterable
from enum import Enum
from math import inf
from typing import Any

from msgspec.structs import replace

from timeweave.protocol.advice import Steering
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member
from timeweave.protocol.agree.commit.reminders import Reminders
from timeweave.protocol.agree.commit.roll import Roll
from timeweave.protocol.agree.commit.round import Round, Stage
from timeweave.protocol.agree.commit.votes import Confirmations, agree, need_no_confirming, tag_of
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.deadline.clocks import refusal
from timeweave.protocol.agree.deadline.lateness import Lateness
from timeweave.protocol.agree.deadline.reasons import MISMATCH
from timeweave.protocol.agree.deadline.root_watch import Watch
from timeweave.protocol.agree.messages import (
    Absence,
    Awaited,
    Call,
    Called,
    Confirmation,
    Farewell,
    Load,
    Orders,
    Recount,
    Reminder,
    Status,
    Summons,
    Verdict,
    Vote,
)
from timeweave.protocol.agree.versions.choice import Versions
from timeweave.protocol.calls import plan_size
from timeweave.protocol.exchange.duration import planned_for, planned_share, sprayed_s
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import SLOW
from timeweave.protocol.short.lease import Finished
from timeweave.protocol.short.shapes import Labels
from timeweave.protocol.telemetry.delays import Sample
from timeweave.protocol.telemetry.recent import Record
from timeweave.protocol.telemetry.stopwatch import Stopwatch, Timeline
from timeweave.remote.messages import GroupOrders, GroupReport, PlanKey


class Phase(Enum):
    RUNNING, HALTING, ENDED = range(3)


RUNNING, HALTING, ENDED = Phase


class Root:
    def __init__(
        self,
        context: Context,
        member: Member,
        summon_own: Callable[[Summons], None],
        on_done: Callable[[], None],
        bequest: Callable[[], str],
    ) -> None:
        self._context, self._member, self._now = context, member, context.now
        self._on_done, self._bequest = on_done, bequest
        roster = self._roster = context.roster
        self._everyone = range(len(roster.hosts))
        self.phase = RUNNING
        self._committed = roster.membership.committed_step
        self.round = Round(roster, self._committed + 1)
        self._confirmations: Confirmations | None = None  # until calls may return from that step
        self._shortcut = False  # the members are finding that out among themselves
        self._outgrown = False  # that step was too long for its version
        self._alone_until = -2
        self._news_s = -inf  # when a step last went ahead, committed or was released
        self.serial = self._leased_orders = 0  # of its newest orders; and how many the C has sent
        self._lateness = Lateness()
        old = context.shelf.predecessors.schedules_for(roster.membership)
        self.versions = Versions(roster, context.site.slices, bequest(), old, context.fabric)
        self._stopwatch = Stopwatch(context.site, roster, member.bad_links)
        self._retiring: tuple[str, float] | None = None  # why, and by when
        self._verdict: Verdict | None = None  # from HALTING on
        self._certain = False
        self.untold: set[int] = set()  # from ENDED on
        self._may_tell = set(self._everyone)  # hosts that live, and have yet to answer a verdict
        self._ended_s = self._repeat_s = 0.0

        self.watch = Watch(context, self, member, summon_own)
        self._repeat = context.timer(self._say_again)
        self._halt = context.timer(self._end)
        self.roll = Roll(context, self.watch.trouble, self.watch.look_now)
        self._reminders = Reminders(context, self.roll.round_trip_s, self._lacking, self._remind)
        spares = int(context.witnesses * limits.SPARE_WITNESSES)
        self._confirmers = self._everyone[: context.witnesses + spares]
        self._reported: tuple[list[PlanKey], list[str]] | None = None
        self._idle, self._idle_s = context.timer(self._close_table), limits.IDLE_S

    def start(self) -> None:
        if self.versions.is_wide:
            self._context.timer(self._ask_for_direct).set(self.versions.settling_s)
        self._follow()
        if self.versions.table.revision:
            self._tell(self._everyone)

    def _ask_for_direct(self) -> None:
        self.versions.is_settled = True
        if self.phase is RUNNING:
            self._follow()

    # From the members

    def may_share(self) -> bool:
        """Asked by its own member, just before that votes."""
        step, versions = self.round, self.versions
        switching = versions.may_change and versions.is_due(self.roll.ready_revision)
        alone = switching or step.number <= self._alone_until or self._retiring
        step.shared = self.phase is RUNNING and not alone
        return step.shared

    def on_vote(self, vote: Vote, arrived_s: float) -> None:
        self._note_vote(vote, arrived_s, vote.table_ready)

    def _note_vote(self, vote: Vote, arrived_s: float, table_seen: int) -> None:
        if vote.step > self.round.number:
            self._catch_up(vote.step)
        step, table = self.round, self.versions.table
        if vote.wary and vote.source:
            self.roll.beware(vote.source)
        if vote.step != step.number:
            return
        if self._confirmations:
            self._release()  # its host has returned from the last step
        if table.coming or vote.table_ready < table.revision:
            self.roll.note_table(vote.source, vote.table_ready, vote.table_ready)
            if not self.roll.has_seen(vote.source, table):
                self._tell([vote.source])
        if table_seen < step.first_revision:
            return
        step.votes[vote.source] = vote
        self._reopen_table()
        if vote.source not in step.held_s:  # a repeat comes later, with the same wait
            step.held_s[vote.source] = arrived_s
            step.called_s[vote.source] = arrived_s - vote.waited_us / 1e6
            if vote.shared and vote.can_reform and not self._context.may_copy:
                self._reminders.cancel()  # another witness makes up for a vote that is lost
            elif step.stage is Stage.MOVING or not step.calls or step.shared:
                self._reminders.await_rest(arrived_s)
        if len(step.votes) == len(self._everyone) and self.phase is not ENDED:
            if agree(step.votes.values()):
                self._commit()
            elif step.stage is Stage.MOVING:
                self.fail(Verdict("the hosts ran different versions"), doomed=True)

    def on_confirmation(self, confirmation: Confirmation, _: float) -> None:
        self._count(confirmation.source, confirmation.step)

    def on_called(self, called: Called, arrived_s: float) -> None:
        if called.step > self.round.number:
            self._catch_up(called.step)
        step = self.round
        has_gone = called.awaits is Awaited.GO_AHEAD and step.stage is Stage.MOVING
        has_crossed = arrived_s < self._news_s + limits.COPY_S
        if called.asks and (called.step < step.number or has_gone) and not has_crossed:
            self.roll.beware(called.source)
            self._remind([called.source], Reminder.COPY)
        if called.step == step.number and self.phase is RUNNING:
            if self._confirmations:
                self._release()
            step.announced[called.source] = called
            self._note_announced([called])

    def on_status(self, status: Status, arrived_s: float) -> None:
        if not self.roll.note(status, arrived_s, self.round.number):
            return
        if self.phase is not ENDED:
            self._learn(status, arrived_s)
        if status.asks:
            self._tell([status.source], status.serial)
        elif not status.table_seen and self.versions.table.revision and not self._verdict:
            self._tell([status.source])

    def on_farewell(self, farewell: Farewell, _: float) -> None:
        self.forget(farewell.source)

    def on_absence(self, absence: Absence, arrived_s: float) -> None:
        if absence.fault:
            self.fail(absence.fault)
        elif absence.source not in self.round.calls:
            self.roll.note_absence(absence, arrived_s)
            self._lateness.note(absence, arrived_s)

    def _catch_up(self, number: int) -> None:
        """A host is at this step, so it has had every vote of the last, and has returned."""
        if number == self.round.number + 1 and self.round.shared and self.phase is not ENDED:
            self._commit()

    def _learn(self, status: Status, arrived_s: float) -> None:
        if status.step > self.round.number:
            self._catch_up(status.step)
        if status.step == self.round.number and self._confirmations:
            self._release()
        if status.vote:
            self._note_vote(status.vote, arrived_s, status.table_seen)
        if status.confirmed:
            self._count(status.source, status.step)
        if status.ended and not (status.vote and status.step == self.round.number):
            self.round.doomed = True
        if status.fault:
            self.fail(self.watch.set_right(status.fault, status.source))
            self._note_last_word(status.source)
        if self.phase is not RUNNING:
            self._settle()
            return
        if status.missed and status.asks and status.step > self._alone_until:
            self._alone_until = status.step + limits.ALONE_STEPS
        if status.step == self.round.number:
            self._note_call(status)
        if self.versions.table.coming:
            self._activate()
        if status.retiring and not self._retiring:
            self._retiring = status.retiring, self._now() + limits.RETIRE_WAIT_S
            self._retire()
        if status.trouble or self.round.first_call_s is not None:
            self.watch.look_soon()

    # Before a step moves

    def _note_call(self, status: Status) -> None:
        step, now = self.round, self._now()
        if status.waited_s is not None:
            step.first_call_s = min(step.first_call_s or inf, now - status.waited_s)
            step.timeout_s = min(step.timeout_s, status.timeout_s)
        if status.call:
            self._add_call(status.source, status.call)
        if not status.source:
            self._note_announced(step.announced.values())

    def _note_announced(self, words: Iterable[Called]) -> None:
        """A host whose call is unlike the root's soon sends its status, which tells how."""
        step, own = self.round, self._member.step
        if not own or not (call := step.calls.get(0)):
            return
        tag = tag_of(call.signature, own.summary.version)
        for word in words:
            if word.tag == tag and word.source not in step.calls and self.phase is RUNNING:
                size = word.size if call.uneven else call.size
                like = Call(call.signature, call.key, size, word.balance, not word.awaits)
                self._add_call(word.source, replace(like, uneven=call.uneven))

    def _add_call(self, source: int, call: Call) -> None:
        step, now = self.round, self._now()
        if even := step.take_out_even(source, call):
            self._recount(even)
            if source in even:
                return
        new, step.calls[source] = source not in step.calls, call
        self._reopen_table()
        step.own_planned_s = max(step.own_planned_s, call.planned_s)
        if new:
            step.stage_s = now
        if new and not call.brief:
            self._reminders.await_rest(now)
        if new and step.all_called:
            self._check_calls(now)
        if call.load is not None:
            self._note_load(source, call.load)
        if (
            step.stage is Stage.MOVING
            and 2 * step.planned_s > limits.PLANNED_SHARE * step.timeout_s
        ):
            self._refuse_if_too_long()

    def _refuse_if_too_long(self) -> None:
        """A plan may allow for a slow link that has healed, so this goes by the stated rates."""
        step, own = self.round, self._member.step
        if not own or step.is_plan_a_guess:
            return
        steps = 1 + self._member.leads
        planned_s = steps * step.planned_s * planned_share(own.summary, own.fabric)
        if reason := refusal(planned_s, step.timeout_s):
            self.fail(Verdict(reason, cause=SLOW))

    def _recount(self, positions: list[int]) -> None:
        """A host that misses this repeats its even call, and is told again."""
        recount = Recount(self._roster.id, self.round.number)
        self.roll.post(positions, recount)
        if 0 in positions:
            self._context.run(self._member.on_recount, recount, self._now())

    def _note_load(self, source: int, load: Load) -> None:
        step, own = self.round, self._member.step
        step.loads[source], step.relayed_s = load.links, max(step.relayed_s, load.relayed_s)
        if own and len(step.loads) == len(self._everyone):
            step.real_planned_s = planned_for(own.summary, own.fabric, step.loads.values())

    def _check_calls(self, now: float) -> None:
        step = self.round
        if reason := step.mismatch():
            self.fail(Verdict(reason, cause=MISMATCH), doomed=True)
        elif sum(call.balance for call in step.calls.values()) % 2**64:
            step.enter(Stage.AUDITING, now)
            step.doomed = True
            self._tell(self._everyone)
        else:
            step.enter(Stage.PLANNING, now)
            self._find_version()

    def _find_version(self) -> None:
        step, versions = self.round, self.versions
        revision = versions.table.revision
        if versions.want(step.key, plan_size(step.mean_size, self._roster.size)):
            self._follow()
        if versions.table.revision != revision:
            self._start_after_planning()
        elif self._start() and (paced := [i for i, it in step.calls.items() if not it.brief]):
            self._tell(paced)
            self._copy_soon(lambda: paced)

    def _start(self) -> bool:
        step = self.round
        if step.stage is not Stage.PLANNING or step.key not in self.versions.table.active:
            return False
        step.enter(Stage.MOVING, self._now())
        self._news_s = step.stage_s
        loads = [call.links for call in step.calls.values() if call.links]
        if (own := self._member.step) and loads and not step.announced:
            step.busiest_s = sprayed_s(own.fabric, loads)
        return True

    def on_group_orders(self, orders: GroupOrders) -> None:
        if self.phase is RUNNING:
            self._context.site.steer.adopt(orders)
            if self.versions.assign(orders.assignments, Steering.of(orders), orders.submitted):
                self._tell(self._everyone)
                self._await_idleness()
            if self.round.stage is Stage.PLANNING and self.versions.is_wide:  # it may take the tree
                self._find_version()
            self._follow()

    def _await_idleness(self) -> None:
        if self.versions.table.coming:
            self._idle_s = limits.IDLE_S
            self._idle.set(self._idle_s + 2 * self._context.round_trip_s)

    def _close_table(self) -> None:
        """Each member answers a new revision, so another try makes up for whatever was lost."""
        if self.phase is RUNNING and self.versions.table.coming and self.round.may_begin_again:
            self.versions.close()
            self._tell(self._everyone)
            self._idle_s = min(2 * self._idle_s, limits.LONGEST_IDLE_S)
            self._idle.set(self._idle_s)

    def _reopen_table(self) -> None:
        if self.versions.table.is_closed and not self.round.may_begin_again:
            self.versions.reopen()
            self._tell(self._everyone)

    def _activate(self) -> None:
        step, versions, ready = self.round, self.versions, self.roll.ready_revision
        if versions.awaits_bequest and versions.is_due(ready) and versions.inherit(self._bequest()):
            self._tell(self._everyone)  # a host may have made the group hours after this one
        answered = versions.table.is_closed and ready == versions.table.revision
        if answered := answered and step.knows_voters:
            step.begin_again(ready + 1)
        if versions.activate(ready, replace=answered):
            self._start_after_planning()
            if self.round.stage is Stage.PLANNING:  # it may have waited for the direct schedule
                self._find_version()
            self._follow()

    def _start_after_planning(self) -> None:
        waited_s = self._now() - self.round.stage_s
        if self._start():
            self.round.planning_s = waited_s
        self._tell(self._everyone)
        self._copy_soon(lambda: list(self._everyone))

    def _follow(self) -> None:
        roster, versions = self._roster, self.versions
        if (needs := (list(versions.wanted.values()), versions.in_use)) != self._reported:
            self._reported = needs
            report = GroupReport(roster.membership, *needs, is_preparing=versions.is_wide)
            self._context.site.world.follow(roster.id, report)

    # The commit

    def _commit(self) -> None:
        step, versions = self.round, self.versions
        votes, own_step = step.votes.values(), self._member.step
        at_once = need_no_confirming(votes, len(self._everyone))
        self._committed, self.round = step.number, Round(self._roster, step.number + 1)
        self._confirmations, self._news_s = Confirmations(self._roster), self._now()
        # Rule 7. Some host has then kept its vote from the others, so they wait for orders.
        whole = len(votes) == len(self._everyone) and not all(vote.shared for vote in votes)
        self._outgrown = whole and self._member.is_outgrown_by(step.voted_size)
        step.shared &= not self._outgrown
        is_shared = step.shared and (0 not in step.votes or step.votes[0].shared)
        self._shortcut = is_shared and (not at_once or all(vote.shared for vote in votes))
        self._shortcut &= not self.roll.sends_copies  # the members' own ways are untested
        switches = versions.may_change and not step.shared
        busy_s = max(own_step.planned_s - self._context.round_trip_s, 0) if own_step else 0
        earned = versions.ran(self._member.key, busy_s)
        if (switches and versions.activate(self.roll.ready_revision, replace=True)) or earned:
            self._follow()
        self._await_idleness()
        if at_once:
            self._release()
        else:
            if is_shared:
                self._member.confirm(to_all=True)
            if not self._shortcut:
                self._tell(self._confirmers)
            self._reminders.await_rest(self._now())
            self._repeat_soon()
        self.roll.note_commit()
        if own_step and len(votes) == len(self._everyone):
            history = self._member.history
            previous_s = history[-2].committed_s if len(history) > 1 else None
            self._context.run(self._record, step, own_step, history[-1], previous_s)
        if self._retiring:
            self._retire()

    def _record(self, step: Round, own: AnyStep, record: Record, previous_s: float | None) -> None:
        """For `status` and `why`, after the orders, and after this host's own ranks have heard."""
        times_s = step.planning_s, own.planned_s, step.real_planned_s or 0.0, previous_s
        timeline = Timeline(step.votes, step.called_s, step.held_s, *times_s)
        if self.phase is not ENDED:
            self._stopwatch.committed(record, timeline, own)

    def _count(self, source: int, step: int) -> None:
        """A host has confirmed a step, perhaps one of whose votes the root has missed some."""
        if self.phase is ENDED:
            return
        if step == self.round.number:
            self._commit()
        if step == self._committed and self._confirmations and self._confirmations.add(source):
            self._release()

    def _release(self) -> None:
        """Calls may return from the committed step."""
        if self.phase is ENDED:
            return
        self._confirmations, self._news_s = None, self._now()
        if self.phase is HALTING:
            self._settle()
            return
        self._repeat.cancel()
        if self._shortcut:
            self._reminders.cancel()
            self._context.run(self._member.finish)
        else:
            self._tell(self._everyone)
            self._copy_soon(self._lacking)

    # Leases to the C

    @property
    def may_lease(self) -> bool:
        """Whether it would share every vote, for as long as it hears nothing but votes."""
        step = self.round
        is_between = step.number == self._member.number and not self._confirmations
        alone = self.versions.may_change or step.number <= self._alone_until or self._retiring
        is_long = not all(call.brief for call in step.calls.values())
        return self.phase is RUNNING and is_between and not (alone or step.doomed or is_long)

    def rest(self) -> None:
        """Before a lease, which any of its timers would end."""
        self._reminders.flush()
        if not self.is_awaited:
            self.watch.rest()

    def take_round(self, number: int, is_shared: bool, serial: int) -> None:
        """Calls have returned from the steps before this one. `serial` is of the C's last orders.

        Once the C has voted it may have told others of the commit, so its vote counts as shared.
        """
        if number > self.round.number:
            self._committed, self.round = number - 1, Round(self._roster, number)
            self._shortcut, self._outgrown = True, False
            self._reminders.cancel()
            self.roll.note_commit()
        self.round.shared = is_shared
        self._leased_orders, self.serial = self._leased_orders + serial - self.serial, serial

    def count_leased(self, labels: Labels, totals: Any, planned_s: float) -> None:
        """The steps of one shape, as short.h adds them up."""
        self._stopwatch.count(labels.label or labels.signature, totals, planned_s)
        busy_s = totals.steps * max(planned_s - self._context.round_trip_s, 0)
        if self.versions.ran(labels.key, busy_s):
            self._follow()

    def time_leased(self, sample: Sample) -> None:
        self._stopwatch.time(sample)

    def sample_leased(self, step: Finished) -> None:
        if len(step.votes) == len(self._everyone):
            votes = {i: vote for i, (vote, _) in step.votes.items()}
            held_s = {i: arrived_s for i, (_, arrived_s) in step.votes.items()}
            called_s = {i: held_s[i] - vote.waited_us / 1e6 for i, vote in votes.items()}
            timeline = Timeline(votes, called_s, held_s, 0.0, step.planned_s)
            self._stopwatch.sample(step.record, timeline, step, step.record.committed_s or 0.0)

    # Sending

    def _lacking(self) -> list[int]:
        """The other hosts whose next word has not come."""
        step = self.round
        heard: Container[int] = step.votes
        if self.phase is not RUNNING or step.stage in (Stage.AUDITING, Stage.PLANNING):
            return []
        if self._confirmations:
            heard = self._confirmations.sources
        elif step.stage is Stage.CALLING and not step.votes:
            heard = step.calls
        return [position for position in self._everyone[1:] if position not in heard]

    def _copy_soon(self, unsure: Callable[[], list[int]]) -> None:
        number = self.round.number
        self._reminders.after_orders(lambda: unsure() if number == self.round.number else [])

    def _remind(self, positions: list[int], reminder: Reminder) -> None:
        if positions:
            self._shortcut &= not self._confirmations  # those that it reminds confirm to it alone
            self._tell(positions, reminder=reminder)

    def _tell(
        self,
        positions: Iterable[int],
        answers: int = 0,
        reminder: Reminder = Reminder.NONE,
        with_proofs: bool = False,
    ) -> None:
        orders, table = self.orders(answers), None if self._verdict else self.versions.table
        orders.reminder, positions = reminder, list(positions)
        if answers or with_proofs:
            now = orders.sent_s = self._now()
            orders.wants_load = bool(answers) and self.round.wants_load(positions[0], now)
            orders.ready_s = now - self._lateness.proven_s
            orders.quiet_s = now - self.roll.alive_s(None if positions[1:] else positions[0])
        self.roll.send(positions, orders, table)
        if 0 in positions:
            orders.table = table
            self._context.run(self._member.on_orders, orders, self._now())

    def orders(self, answers: int = 0) -> Orders:
        stage = self.round.stage
        self.serial = next(self._context.site.serials) + self._leased_orders
        return Orders(
            group=self._roster.id,
            serial=self.serial,
            answers=answers,
            committed=self._committed,
            witnessed=not self._confirmations,
            go_ahead=stage is Stage.MOVING,
            audit=stage is Stage.AUDITING,
            verdict=self._verdict,
            final=self.phase is ENDED,
            certain=self._certain,
            table=None,
            all_called=stage is not Stage.CALLING,
            outgrown=self._outgrown,
            busiest_s=self.round.busiest_s,
            wants_copies=self.roll.sends_copies,
        )

    def _repeat_soon(self) -> None:
        self._repeat_s = self._context.patience_s + 2 * self._context.round_trip_s
        self._set_repeat()

    def _set_repeat(self) -> None:
        """A verdict's time is short, however slow the ways."""
        self._repeat.set(max(self._repeat_s, self.roll.gap_s * (self.phase is RUNNING)))

    def _say_again(self) -> None:
        self._repeat_s = min(2 * self._repeat_s, timing.HEARTBEAT_S)
        self._set_repeat()
        if self.phase is RUNNING and self._confirmations:
            self.watch.look_soon()
            self._remind([0, *self._lacking()], Reminder.LACKING)
        elif self.phase is HALTING:
            self._tell(self._everyone)
        elif self.untold and self._now() < self._ended_s + limits.FAREWELL_S:
            self._tell(self.untold)
        else:
            self._repeat.cancel()
            self.untold.clear()
            self._on_done()

    # For its watch

    @property
    def is_awaited(self) -> bool:
        return self.round.first_call_s is not None or bool(self._confirmations)

    def borrow(self) -> bool:
        if self.versions.disinherit():
            self._find_version()
            self._start_after_planning()
            self._follow()
            return True
        if lent := self.versions.borrow(self.round.key):
            self._start_after_planning()
            self._follow()
        return lent

    def share_proofs(self, positions: Iterable[int]) -> None:
        self._tell(positions, with_proofs=True)

    def on_look(self) -> None:
        if self.round.shared and not self.round.votes[0].can_reform:
            self._remind(self._lacking(), Reminder.LACKING)  # those that have returned never ask
        if self._retiring:
            self._retire()

    # The end

    def _retire(self) -> None:
        assert self._retiring
        reason, by_s = self._retiring
        is_busy = self.round.stage is Stage.MOVING or self.watch.is_overdue or self.watch.owes_news
        if self._now() > by_s or not is_busy:
            self.fail(Verdict(reason, resumable=True))

    def fail(self, verdict: Verdict, doomed: bool = False) -> None:
        """`doomed` says that the present step can never commit."""
        self.round.doomed |= doomed
        if self.phase is not RUNNING:
            return
        self.phase, self._verdict = HALTING, verdict
        self.watch.stop()
        self._may_tell -= {
            i for i in self._everyone if self._roster.hosts[i] in verdict.cause.hosts
        }
        self._settle()
        if self.phase is HALTING:
            self._tell(self._everyone)
            self._repeat_soon()
            # No 30 s are running in an orderly restart, so it can wait for slow answers.
            patient_s = limits.RETIRE_WAIT_S + 2 * self.roll.round_trip_s()
            halt_s = min(limits.HALT_S, self._context.tempo.heartbeat_s)
            self._halt.set(patient_s if verdict.resumable else halt_s)

    def _note_last_word(self, position: int) -> None:
        """Once all survivors have answered, only a vote that is under way can tell more."""
        self._may_tell.discard(position)
        if (
            self.phase is HALTING
            and not self._may_tell
            and self._verdict
            and self._verdict.agent_gone
        ):
            wait_s = self._context.patience_s + 2 * self.roll.round_trip_s()
            self._halt.set(max(min(wait_s, self._halt.due_s - self._now()), 0))

    def _settle(self) -> None:
        step = self.round
        if self.phase is HALTING and not self._confirmations and (step.doomed or not step.shared):
            self._certain = True
            self._end()

    def abandon(self, verdict: Verdict) -> None:
        """End at once, and vouch for nothing."""
        self._verdict = self._verdict or verdict
        self._end()

    def _end(self) -> None:
        if self.phase is ENDED:
            return
        roster, site = self._roster, self._context.site
        self.phase, self._ended_s = ENDED, self._now()
        self.watch.stop()
        self.roll.relax()
        self._tell(self._everyone)
        # Those that are lost ask when they are back. One behind a full queue may not get through.
        blamed = set(self._verdict.blamed if self._verdict else ())
        lost = {i for i in self._everyone if roster.hosts[i] in blamed and self.roll.is_lost(i)}
        self.untold = set(self._everyone) - lost
        self._repeat_soon()
        self._stopwatch.stop()
        site.world.follow(roster.id, GroupReport(roster.membership, [], [], "", 0))

    def forget(self, position: int) -> None:
        """A host has had the final verdict, or is gone."""
        self.untold.discard(position)
        if self.phase is ENDED:
            self.roll.release(position)
        self._note_last_word(position)

    def close(self) -> None:
        self.roll.close()
