"""A member's deadlines: the troubles that only it can see, and those that the root cannot end."""

from __future__ import annotations

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.callers import Callers
from timeweave.protocol.agree.commit.uplink import Uplink
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.deadline.clocks import due_s, out_of_time
from timeweave.protocol.agree.deadline.cuts import Cuts
from timeweave.protocol.agree.deadline.lateness import Lateness
from timeweave.protocol.agree.deadline.reasons import (
    at_the_deadline,
    is_surely_silent,
    late_ranks,
    name_slow_links,
    so_far,
    spelled_out,
    verdict_of,
)
from timeweave.protocol.agree.messages import Absence, Orders, Verdict
from timeweave.protocol.calls import abridge
from timeweave.protocol.exchange.exchange import Exchange
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import CUT, SILENT, SLOW, Trouble, most_telling
from timeweave.remote.rendezvous import name_ranks


def _for_a_root_s(silence_s: float) -> float:
    return silence_s * limits.ROOT_SILENCE_S / limits.SILENCE_S


class Lookout:
    def __init__(
        self,
        context: Context,
        uplink: Uplink,
        callers: Callers,
        exchange: Exchange,
        give_up: Callable[[Verdict], None],
        root_trouble: Callable[[], Trouble | None],
    ) -> None:
        self._context, self._uplink, self._callers = context, uplink, callers
        self._roster, self._exchange, self._give_up = context.roster, exchange, give_up
        self.called_s: float | None = None  # when the first of this host's ranks called
        self._number = 0
        self._all_called: bool | None = None  # False until the clients have been told so
        self.step: AnyStep | None = None  # while every host is known to run it
        self.moving_s = 0.0  # since when
        self._late_s = self._alive_s = inf  # its call's dates
        self._proven_s = -inf  # when the root last knew every host and rank to be alive
        self._is_hurried = False  # by a short timeout
        self.goes_on = False  # the step is not that call's first
        self._lateness, self.cuts = Lateness(), Cuts(context)
        self.trouble: Trouble | None = None  # found here
        self._root_trouble = root_trouble
        self._summoned_s = -inf
        self._watch = context.timer(self._look)
        uplink.watcher.on_doubt = lambda: self._watch.ensure(0)

    def open_call(self, number: int, now: float) -> bool:
        """True if it is the first of this step."""
        if self.called_s is not None:
            return False
        self.called_s, self._number = min(now, self._context.carried.called_s), number
        if not self.goes_on:
            self._alive_s = min(now, self._context.carried.alive_s)
            self._late_s = min(now, self._context.carried.late_s)
        self._is_hurried = self._callers.timeout_s < limits.HURRIED_S
        self._uplink.gap_s = limits.WATCH_S if self._is_hurried else timing.HEARTBEAT_S
        self._watch.ensure(limits.WATCH_S)
        return True

    def note_moving(self, step: AnyStep, now: float) -> None:
        self.step, self.moving_s = step, now

    def close_call(self, leads: bool = False) -> None:
        """`leads` says that the call has another step."""
        self.goes_on = leads
        self.called_s = self.step = self.trouble = self._all_called = None

    def rest(self) -> None:
        """No call is open. A look that is due for the last one would only end a lease."""
        context, root = self._context, self._uplink.root
        if root:
            root.search.avoid(context.peers.avoid(self._exchange.bad_links()))
        if not (self._root_silence(context.now()) or self._root_trouble() or self.trouble):
            self._watch.cancel()

    def note_leased(self, leads: bool, began_s: float) -> None:
        """Steps have run in C. The last one's call began then, or at 0 if Python saw it begin."""
        self.close_call(leads)
        if began_s:
            self._alive_s = self._late_s = began_s

    def note_answer(self, orders: Orders) -> None:
        """It may have waited in a queue, so its times count from when it can first have left."""
        left_s, root = self._uplink.questions.get(orders.answers, -inf), self._uplink.root
        left_s = max(left_s, root.left_s(orders.sent_s)) if root else orders.sent_s
        self._lateness.proven_s = max(self._lateness.proven_s, left_s - orders.ready_s)
        self._proven_s = max(self._proven_s, left_s - orders.quiet_s)
        if self.called_s is not None and self._proven_s > self._alive_s + limits.STALE_PROOF_S:
            self._watch.set(0)  # so that the clients hear before this agent can stall
        self._move_dates()

    def _move_dates(self) -> None:
        """A rank that is slow to make a step again, or to make a second, has made its call."""
        if not (self.goes_on or self._context.carried.all_called):
            self._late_s = max(self._late_s, self._lateness.proven_s)
        self._alive_s = max(self._alive_s, self._proven_s)

    def due_s(self, gives_up_s: float) -> float:
        """The deadline of the open call, if there is one."""
        if self.called_s is None:
            return inf
        return due_s(self._late_s, self._alive_s, self._callers.timeout_s, gives_up_s)

    def slowness(self, now: float, lacking: str = "") -> str:
        """What to say of a call that has run out of time."""
        timeout_s, links = self._callers.timeout_s, name_slow_links(self._exchange.slow_links())
        words = out_of_time(timeout_s)
        if self._alive_s + limits.TIMEOUT_S + timing.WARN_S < self._late_s + timeout_s:
            words = f"too slow: not every host and rank answered for {now - self._alive_s:.0f} s"
        planned = f"its step was planned for {self.step.planned_s:.2g} s" if self.step else ""
        return "; ".join(filter(None, (words, planned, lacking, links)))

    def note_all_called(self) -> None:
        self._all_called = bool(self._all_called)
        self._pass_on_all_called()

    def _pass_on_all_called(self) -> None:
        """Not for a quick step, in which nobody would take a rank for late."""
        untold = self._all_called is False and self.called_s is not None
        if untold and self._context.now() >= (self.called_s or 0) + limits.WATCH_S / 2:
            self._all_called = True
            for client in self._callers.waiting:
                client.all_called(self._number)

    def stop(self) -> None:
        self.close_call()
        self._watch.close()
        if root := self._uplink.root:
            root.relax(self._uplink.watcher)

    def on_absence(self, absence: Absence, arrived_s: float) -> None:
        """From the root's agent, none of whose ranks has made the group."""
        self._lateness.note(absence, arrived_s)
        self._move_dates()
        if absence.fault:
            self._give_up(absence.fault)
        elif absence.wants_membership:
            self._uplink.found()

    def _look(self) -> None:
        context, uplink = self._context, self._uplink
        now, heard_s, attentive = context.now(), uplink.heard_s, context.clock.attentive
        if uplink.root:
            uplink.root.search.avoid(context.peers.avoid(self._exchange.bad_links()))
        known = self.trouble
        if attentive:  # else it can neither find a trouble nor deny one
            self.trouble = self._deaf_peers(now)
        if (known and known.is_fatal) != (self.trouble and self.trouble.is_fatal):
            uplink.insist()
        trouble = most_telling([self.trouble, roots := self._root_trouble()])
        if roots and roots.cause.kind == "silent":
            self._note_silent(roots.blamed)
        if silence := self._root_silence(now):
            context.peers.company.look(self._roster.hosts, self._roster.hosts[0])
        if self.called_s is not None and not attentive:
            self._watch.set(self.gap_s(limits.WATCH_S / 2))
        elif now > heard_s + context.tempo.warn_s:
            is_open = self.called_s is not None
            self._watch.set(self.gap_s(context.watch_s if is_open else context.tempo.heartbeat_s))
        elif self.called_s is not None:
            # A call may wait for hours for a late rank, which should cost little.
            calm = uplink.answered and not (self.step or trouble or self._is_hurried)
            idle = calm and now > self.called_s + timing.WARN_S
            self._watch.set(self.gap_s(max(context.tempo.heartbeat_s * idle, limits.WATCH_S)))
        self._pass_on_all_called()
        self._beat(now, most_telling([trouble, silence]))
        if attentive and (verdict := self._overdue(now, trouble, silence)):
            self._give_up(verdict)

    def gap_s(self, usual_s: float) -> float:
        """From a look to the next. Among many groups it is longer, until the deadline is near."""
        context = self._context
        context.clock.chores.count()
        left_s = self.due_s(limits.ROOT_GIVES_UP_S) - limits.LONGEST_TELLING_S - context.now()
        most_s = 0.0 if self._is_hurried else min(context.tempo.heartbeat_s, left_s)
        return context.clock.chores.wait_s(usual_s, most_s)

    def set_right(self, verdict: Verdict) -> Verdict:
        """A root that cannot hear this host, while others can, is itself at fault."""
        roster, now, heard_s = self._roster, self._context.now(), self._uplink.heard_s
        is_blamed = verdict.cause == SILENT and verdict.blamed == (roster.hosts[roster.me],)
        if not (is_blamed and len(roster.hosts) == 2 and self._root_silence(now)):
            return verdict  # in a larger group, the root can tell that by itself
        if not self._context.peers.has_reached_any_since(heard_s):
            return verdict
        reason = f"{roster.name(0)} does not hear {roster.name(roster.me)}, though other hosts do"
        return replace(verdict, reason=reason, blamed=(roster.hosts[0],))

    def _note_silent(self, hosts: tuple[str, ...]) -> None:
        """If most are, it is more likely the root that is cut off."""
        if limits.MANY_SILENT <= len(hosts) <= len(self._roster.hosts) / 2:
            self._context.site.steer.suspend_repairs(hosts)

    def _beat(self, now: float, trouble: Trouble | None) -> None:
        """Even an agent that has just woken tells what it knows: it may be about to stall again."""
        if not (clients := self._callers.waiting):
            return
        since_s = trouble.earliest_s if trouble and trouble.is_fatal else self._uplink.heard_s
        context = self._context
        if self._alive_s == context.carried.alive_s and now > context.formed_s + limits.RESUMING_S:
            # A restarted host is still unheard, which the clients must know if this agent stalls.
            since_s = min(since_s, self._alive_s)
        verdict = verdict_of(trouble) if trouble else None
        if not verdict and self.step and (links := self._exchange.slow_links()):
            verdict = Verdict(name_slow_links(links), cause=SLOW)
        cause = spelled_out(verdict, self._roster, list).to_pass_on() if verdict else None
        left_s, words = since_s + limits.CLIENT_GIVES_UP_S - now, verdict.reason if verdict else ""
        ages_s = now - self._lateness.proven_s, now - self._proven_s
        for client in clients:
            client.beat(left_s, words, *ages_s, cause)

    def _root_silence(self, now: float) -> Trouble | None:
        root, heard_s = self._uplink.root, self._uplink.heard_s
        if not root or now < heard_s + self._context.tempo.warn_s:
            return None
        reason, blamed = f"{self._roster.name(0)} fell silent", (self._roster.hosts[0],)
        limit_s = _for_a_root_s(root.patience_s(self._context.silence_s, heard_s))
        limit_s += self._context.peers.company.cut_off_s(heard_s)
        limit_s = max(limit_s, root.excused_s - heard_s)
        return Trouble(heard_s, limit_s, reason, blamed, root.lag_s, SILENT)

    @property
    def has_lost_root(self) -> bool:
        """Also once the group has ended here, when heartbeats go at their usual pace."""
        now = self._context.now() - timing.HEARTBEAT_S
        silence = self._root_silence(now)
        return bool(silence and self._is_root_lost(now, silence))

    def _is_root_lost(self, now: float, silence: Trouble) -> bool:
        """What came while this agent stood still proves little, but is worth waiting for."""
        due_s = silence.due_s
        if self._context.clock.woke_s >= silence.since_s:
            due_s = self._uplink.arrived_s + silence.limit_s
        return now > min(due_s, silence.earliest_s + limits.MEMBER_GIVES_UP_S)

    def _overdue(
        self, now: float, trouble: Trouble | None, silence: Trouble | None
    ) -> Verdict | None:
        roster, uplink, root = self._roster, self._uplink, (self._roster.hosts[0],)
        if uplink.root and silence and self._is_root_lost(now, silence):
            way = abridge(uplink.root.search.describe()) or "there is none"
            return Verdict(
                f"host {roster.hosts[roster.me]} heard nothing from {roster.name(0)} for "
                f"{_for_a_root_s(self._context.silence_s):g} s: one of them is dead, frozen or "
                f"cut off, or the way is too slow ({way}), or a firewall drops their UDP",
                root,
                cause=SILENT,
            )
        if self.called_s is None:
            return None
        # A trouble from before the call may be over, which the root is about to say.
        lasted = (
            trouble and trouble.is_fatal and now > trouble.earliest_s + limits.MEMBER_GIVES_UP_S
        )
        if trouble and lasted and now > self.called_s + timing.WAKING_S:
            if not (uplink.root and is_surely_silent(now, uplink.root, uplink.arrived_s)):
                return verdict_of(trouble)
            # The root may have been cut off itself, so only its silence is sure.
            return Verdict(
                f"{trouble.reason}; then {roster.name(0)} fell silent", root, cause=SILENT
            )
        if now > self.due_s(limits.MEMBER_GIVES_UP_S):
            return self._out_of_time(now, trouble, silence)
        return None if uplink.answered else self._await_root(now, now - self.called_s)

    def _out_of_time(self, now: float, trouble: Trouble | None, silence: Trouble | None) -> Verdict:
        root, loss, deafness = self._uplink.root, None, trouble
        if trouble and trouble.cause.kind == "silent":
            # A root that is behind a full queue may hear nothing from a healthy host for long.
            is_queued = root and root.last_queued_s > limits.QUEUED_S
            sure_s = timing.TOO_OLD_S if is_queued else limits.SURE_SILENCE_S
            loss, deafness = trouble if now > trouble.since_s + sure_s else None, None
        if root and silence and is_surely_silent(now, root, self._uplink.arrived_s):
            loss = most_telling([loss, silence])
        return at_the_deadline(now, self._roster, loss, deafness, self.slowness(now))

    def _await_root(self, now: float, waited_s: float) -> Verdict | None:
        roster, timeout_s = self._roster, self._callers.arrival_timeout_s
        # A root that is silent, or that resumes, may have ranks that have called.
        heard = now < self._uplink.heard_s + timing.DOUBT_S
        settled = now > self._context.formed_s + min(timing.WARN_S, timeout_s - limits.TELLING_S)
        if waited_s > timeout_s - limits.TELLING_S and heard and settled:
            names = f"{name_ranks(roster.ranks(0))} on host {roster.hosts[0]}"
            return late_ranks(names, roster.membership.members[0].ranks, self._number, timeout_s)
        root, gap_s = self._uplink.root, limits.SUMMONS_S * (not self._is_hurried)
        if (
            root
            and waited_s > max(limits.WATCH_S, self._context.patience_s)
            and now > self._summoned_s + max(gap_s, root.retry_gap_s)
        ):
            self._summoned_s = now
            self._uplink.summon()
        return None

    def _deaf_peers(self, now: float) -> Trouble | None:
        roster, moved_s = self._roster, now - self.moving_s
        if not self.step or moved_s < timing.WARN_S:
            return None
        silent_s = self.step.deaf_peers(timing.WARN_S)
        is_probed = now > self._late_s + limits.PROBED_S
        cut_s = self.cuts.among(self.step, silent_s if is_probed else {}, now)
        if not silent_s:
            return None
        if now > self._late_s + limits.CRAWLING_S:
            self.cuts.spare_queues(now)
            silent_s = cut_s or silent_s
        longest_s = min(max(silent_s.values()), moved_s)
        deaf = [peer for peer, for_s in silent_s.items() if for_s > longest_s - timing.WARN_S]
        reason = (
            f"too slow: host {roster.hosts[roster.me]} got no data through to "
            f"{abridge([roster.name(peer) for peer in deaf])} for "
            f"{so_far(now - longest_s, now, limits.DEAF_S)}; "
            f"{name_slow_links(self._exchange.slow_links())}"
        )
        if not self._context.fabric.knows_routes:
            reason += "; or a firewall drops its UDP, which comes from many ports"
        # If it reaches few or none, the fault is more likely its own.
        blamed = deaf[0] if len(deaf) == 1 and not self.cuts.is_own_fault else roster.me
        hosts = (roster.hosts[blamed],)
        if cut_s:
            since_s = now - min(max(cut_s.values()), moved_s)
            roots = self._root_trouble()
            if self._root_silence(now) or (roots and roots.cause == SILENT):
                # Its own pause and then its peer's look like one cut. A loss has its own limit.
                since_s += self._context.clock.stood_still_s(since_s, limits.LONGER_THAN_A_PAUSE_S)
            return Trouble(since_s, limits.DEAF_S, reason, hosts, cause=CUT)
        return Trouble(now - longest_s, inf, reason, hosts)  # its connection may yet have its turn
