"""The root's deadlines: silent hosts, frozen or late ranks, slow calls and missing schedules."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from math import inf
from typing import Protocol

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member
from timeweave.protocol.agree.commit.roll import Roll
from timeweave.protocol.agree.commit.round import Round, Stage
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.deadline.reasons import (
    MISMATCH,
    NO_SCHEDULE,
    at_the_deadline,
    late_ranks,
    name_slow_links,
    verdict_of,
)
from timeweave.protocol.agree.messages import Summons, Verdict
from timeweave.protocol.agree.versions.choice import Versions
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import SLOW, Trouble, most_telling, worst


class Watched(Protocol):
    """The root, as its watch sees it."""

    round: Round
    roll: Roll
    versions: Versions

    @property
    def is_awaited(self) -> bool:
        """Whether some rank is known to wait for the others."""

    def fail(self, verdict: Verdict, doomed: bool = False) -> None: ...

    def borrow(self) -> bool:
        """Start the step on another's version, if there is one."""

    def share_proofs(self, positions: Iterable[int]) -> None:
        """Send what an answer would have, unasked."""

    def on_look(self) -> None: ...


class Watch:
    def __init__(
        self, context: Context, root: Watched, own: Member, summon_own: Callable[[Summons], None]
    ) -> None:
        self._context, self._root, self._own, self._summon_own = context, root, own, summon_own
        self._timer = context.timer(self._look)
        self._trouble: Trouble | None = None  # of the next two
        self._loss: Trouble | None = None
        self._deafness: Trouble | None = None
        self._assessed_s, self._told_s = -inf, inf  # the second is the oldest date not yet denied
        self._told_fatal = False  # some trouble since that date could have ended the call
        self._lost_s = -inf  # when a host or a rank last seemed lost
        self._paused_s = -inf  # and when one surely stood still
        self._rested_s = -inf  # from its last look at all members, which in a wide group is long
        self._proven_s = -inf  # the alive date at its last look
        self._posted_s = -inf  # when it last sent proofs to the hosts that may be paused
        self._stopped = False

    def look_now(self) -> None:
        self._timer.set(min(max(self._rested_s - self._context.now(), 0), self._context.watch_s))

    def look_soon(self) -> None:
        self._timer.ensure(limits.WATCH_S)

    def rest(self) -> None:
        """No call is open. A look that is due for the last one would only end a lease."""
        is_due = self._timer.due_s < inf and self._context.clock.attentive
        if is_due and not self._assess(self._context.now()) and self._told_s == inf:
            self._timer.cancel()

    def stop(self) -> None:
        """Its last trouble stays, for members that miss the verdict."""
        self._stopped = True
        self._timer.close()

    def trouble(self) -> Trouble | None:
        """For the heartbeats, which must tell of it even if this agent has only just woken."""
        context = self._context
        if self._stopped or (not self._trouble and context.peers.calm):
            return self._trouble
        fresh_s = timing.URGENT_PULSE_S if self._root.is_awaited else timing.STALL_S
        fresh_s = context.clock.chores.wait_s(fresh_s, context.tempo.heartbeat_s)
        if context.now() > max(self._assessed_s + fresh_s, self._rested_s):
            context.clock.chores.count()
            self._assess(context.now())
        return self._trouble

    def set_right(self, fault: Verdict, source: int) -> Verdict:
        """A member that takes a host for silent, while the others hear it, is itself at fault."""
        roster, now = self._context.roster, self._context.now()
        named, loss = {*fault.cause.hosts} - {roster.hosts[source]}, self._loss
        is_deaf = fault.cause.kind == "silent" and loss and loss.blamed == (roster.hosts[source],)
        if loss and is_deaf and named and self._root.roll.has_heard(named, loss.since_s):
            return verdict_of(loss)  # and not what it passes on from another group
        if not source or fault.cause.kind != "silent" or fault.blamed != (roster.hosts[0],):
            return fault
        blamed = (roster.hosts[source],)
        troubled_s = max(self._context.clock.woke_s, self._root.roll.outnumbered_s)
        is_heard = len(roster.hosts) > 2 and (not self._loss or self._loss.blamed == blamed)
        if not is_heard or now < troubled_s + limits.TIMEOUT_S:
            return fault
        links = name_slow_links(self._own.slow_links())
        reason = f"too slow: {roster.name(source)} could not hear {roster.name(0)} in time; {links}"
        return Verdict(reason, blamed, cause=SLOW)

    def _assess(self, now: float) -> Trouble | None:
        root, slow_links = self._root, self._own.slow_links()
        self._loss, self._deafness = root.roll.loss(now, bool(slow_links)), root.roll.deafness()
        if root.is_awaited:  # a host may have thousands of idle groups
            root.roll.note_proofs(now)
        trouble = most_telling([self._loss, self._deafness])
        is_known = self._trouble and self._trouble.is_fatal
        if trouble and self._trouble and is_known and not self._context.clock.attentive:
            # What came while this agent stood still is too old to put a date forward.
            trouble = worst([trouble, replace(self._trouble, limit_s=inf)])
        self._trouble, self._assessed_s = trouble, now
        self._rested_s = now + min(
            (self._context.now() - now) / timing.LOOKING_SHARE, timing.STALL_S
        )
        if self._loss:
            self._lost_s = now
        if self._trouble:
            self._told_s = min(self._told_s, self._trouble.since_s)
            self._told_fatal |= self._trouble.is_fatal
        return self._trouble

    def _overdue(self, now: float) -> Verdict | None:
        """A loss or a cut ends a call early. Any other trouble only words its error."""
        loss, deafness, step = self._loss, self._deafness, self._root.round
        if loss and now > loss.due_s:
            return verdict_of(loss)
        roll, lookout = self._root.roll, self._own.lookout
        due_s = lookout.due_s(limits.ROOT_GIVES_UP_S)
        loss = loss if loss and roll.is_sure(loss, now) else None
        if loss and loss.cause.kind == "silent":
            self._paused_s = now
        elif deafness and now > self._deaf_until_s(deafness, due_s):
            return verdict_of(deafness)
        if now < due_s - limits.LONGEST_TELLING_S or now < due_s - roll.telling_s:
            return None
        lacking, waited_s = "", now - step.stage_s
        if step.stage is Stage.MOVING:
            lacking = f"{step.lacking} still lacked data"
        elif step.stage is Stage.CALLING and (absent := roll.absent.keys() - step.calls.keys()):
            lacking = f"{roll.name_absent(sorted(absent))[0]} had yet to begin the step"
        elif step.stage is Stage.PLANNING and not loss:
            verdict = self._no_schedule(waited_s)
            if waited_s > self._own.callers.timeout_s / 2:
                return verdict
            lacking = verdict.reason
        slowness = lookout.slowness(now, lacking)
        return at_the_deadline(now, self._context.roster, loss, deafness, slowness)

    def _deaf_until_s(self, deafness: Trouble, due_s: float) -> float:
        """When it ends the call whose deadline is `due_s`."""
        if max(self._paused_s, self._context.clock.woke_s) > deafness.since_s:
            # A pause looks like a cut, and its host needs time to say that it is over.
            return deafness.earliest_s + limits.ROOT_GIVES_UP_S if deafness.is_fatal else inf
        until_s = deafness.since_s + limits.DEAF_S - self._root.roll.telling_s
        # Near the deadline it need not be a cut, so that all hear in time who is at fault.
        near_s = due_s - limits.ROOT_GIVES_UP_S + limits.DEAF_S
        return until_s if deafness.is_fatal else max(until_s, near_s)

    def _look(self) -> None:
        root, now, gap_s = self._root, self._context.now(), self._own.lookout.gap_s
        trouble = self._assess(now)
        since_s, is_fatal = (trouble.since_s, trouble.is_fatal) if trouble else (inf, False)
        # Frames to a host that has just woken are still unanswered, but that ends no call.
        if since_s > self._told_s + timing.WARN_S or (self._told_fatal and not is_fatal):
            self._told_s, self._told_fatal = since_s, is_fatal
            root.roll.reassure()
        if root.round.first_call_s is not None:
            self._share_proofs(now, root.round.first_call_s)
        if not self._context.clock.attentive:
            self._timer.set(gap_s(limits.WATCH_S / 2 if root.is_awaited else limits.WATCH_S))
            if root.round.stage is Stage.CALLING and root.round.first_call_s is not None:
                self._summon(now, root.round.first_call_s, is_urgent=True)
            return
        if root.is_awaited:
            self._timer.set(gap_s(self._context.watch_s if trouble else self._calm_gap_s(now)))
        elif trouble and now < trouble.since_s + limits.MEMBER_GIVES_UP_S:
            self._timer.set(self._context.tempo.heartbeat_s)  # a host may have many idle groups
        unwanted = not self._own.callers.ranks  # no client of its own would ever end it
        if (root.is_awaited or unwanted) and (verdict := self._overdue(now)):
            root.fail(verdict)
        elif root.round.first_call_s is not None:
            self._check_stage(now, root.round.first_call_s)
        if not self._stopped:
            root.on_look()

    def _share_proofs(self, now: float, first_call_s: float) -> None:
        """One pause may follow another before a member could ask again.

        So the end of a pause is told to all at once. A host that is paused is sent proofs of the
        others' lives meanwhile, which it finds as soon as it wakes.
        """
        root, context = self._root, self._context
        before_s = max(self._proven_s, min(first_call_s, context.carried.alive_s))
        self._proven_s = root.roll.alive_s(None)
        if now < before_s + limits.STALE_PROOF_S or root.roll.has_thin_way:
            return  # on a thin way, news comes too late for that, and delays the answers
        if self._proven_s > before_s + limits.STALE_PROOF_S:
            root.share_proofs(range(len(context.roster.hosts)))
        elif now > self._posted_s + timing.LONGEST_RETRY_S:
            self._posted_s = now
            for position in root.roll.paused(now):
                root.share_proofs([position])

    def _calm_gap_s(self, now: float) -> float:
        """A call may wait for hours for a late rank, which should cost little."""
        step = self._root.round
        if step.stage is not Stage.CALLING or step.first_call_s is None:
            return limits.WATCH_S
        waited_s = now - step.first_call_s
        idle = timing.WARN_S < waited_s < self._root.roll.arrival_timeout_s - timing.WARN_S
        return timing.HEARTBEAT_S if idle and not self._owes_proof(now) else limits.WATCH_S

    def _owes_proof(self, now: float) -> bool:
        """After a pause the clients' timers have run on, and another pause may soon follow."""
        if self._root.round.timeout_s < limits.HURRIED_S:
            return True
        return now < max(self._lost_s, self._context.clock.woke_s) + timing.WARN_S

    def _check_stage(self, now: float, first_call_s: float) -> None:
        root, step = self._root, self._root.round
        waited_s = now - step.stage_s
        if step.stage is Stage.PLANNING:
            self._check_plan(waited_s)
        elif step.stage is Stage.AUDITING and waited_s > limits.AUDIT_WAIT_S:
            reason = "counts do not match: a rank sends what another does not expect"
            root.fail(Verdict(reason, cause=MISMATCH))
        elif step.stage is not Stage.CALLING:
            return
        elif waited_s > limits.MISMATCH_WAIT_S and (reason := step.mismatch()):
            root.fail(Verdict(reason, cause=MISMATCH), doomed=True)
        else:
            self._check_arrivals(now, first_call_s)

    def _late_s(self, first_call_s: float) -> float:
        telling_s = limits.TELLING_S + limits.HALT_S * self._root.round.shared
        return first_call_s + self._root.roll.arrival_timeout_s - telling_s

    @property
    def is_overdue(self) -> bool:
        """Whether the arrival timeout is over, and it has yet to find out who is late."""
        step = self._root.round
        first_call_s = step.first_call_s or self._context.carried.called_s
        return step.stage is Stage.CALLING and self._context.now() > self._late_s(first_call_s)

    @property
    def owes_news(self) -> bool:
        """Whether clients that have waited since before a restart have yet to hear who is late."""
        step, context = self._root.round, self._context
        first_call_s = step.first_call_s or context.carried.called_s
        is_new = step.stage is Stage.CALLING and context.now() < context.formed_s + limits.NEWS_S
        return is_new and first_call_s < context.formed_s - limits.OLD_CALL_S

    def _check_arrivals(self, now: float, first_call_s: float) -> None:
        root, context = self._root, self._context
        step, roll, timeout_s = root.round, root.roll, root.roll.arrival_timeout_s
        due_s = self._late_s(first_call_s)
        if first_call_s < context.formed_s:  # then ranks that resume need time to call again
            due_s = max(due_s, min(context.formed_s + timing.WARN_S, context.formed_s + timeout_s))
        roll.call_roll(calling := now > due_s - limits.ROLL_CALL_S)
        late = roll.late(step.calls)
        # Hosts that are heard could have told of a call by now, even if their answers get lost.
        if not late and now > max(due_s, self._lost_s) + timing.WARN_S + timing.HEARTBEAT_S:
            late = [i for i in range(len(context.roster.hosts)) if i not in step.calls]
        if late and now > due_s:
            root.fail(late_ranks(*roll.name_absent(late), step.number, timeout_s))
        else:
            self._summon(now, first_call_s, calling or self.owes_news or self._owes_proof(now))

    def _summon(self, now: float, first_call_s: float, is_urgent: bool) -> None:
        step, roll = self._root.round, self._root.roll
        gap_s = max(limits.WATCH_S / 2 if is_urgent else limits.SUMMONS_S, roll.gap_s)
        if now > max(step.summoned_s + gap_s, first_call_s + limits.WATCH_S / 2):
            step.summoned_s = now
            roll.summon(step.calls, self._summon_own)

    def _check_plan(self, waited_s: float) -> None:
        root = self._root
        if error := root.versions.errors.get(root.round.key):
            root.fail(Verdict(f"no schedule: {error}", cause=NO_SCHEDULE))
        elif waited_s > root.versions.patience_s(root.round.key) and root.borrow():
            return
        elif waited_s > limits.PLAN_WAIT_S:
            root.fail(self._no_schedule(limits.PLAN_WAIT_S))

    def _no_schedule(self, waited_s: float) -> Verdict:
        behind = self._root.roll.name_behind(self._root.versions.table)
        cause = f"{behind} could not fetch it" if behind else "the controllers published none"
        return Verdict(f"no schedule after {waited_s:.0f} s: {cause}", cause=NO_SCHEDULE)
