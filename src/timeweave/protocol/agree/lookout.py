"""A member's deadlines: the troubles that only it can see, and those that the root cannot end."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.callers import Callers
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.cuts import Cuts
from timeweave.protocol.agree.lateness import Lateness
from timeweave.protocol.agree.messages import Absence, Orders, OutOfTime, Verdict
from timeweave.protocol.agree.reasons import (
    late_ranks,
    name_slow_links,
    silent_and_slow,
    spelled_out,
    too_slow,
    verdict_of,
)
from timeweave.protocol.agree.trickle import is_out_of_time
from timeweave.protocol.agree.uplink import Uplink
from timeweave.protocol.calls import abridge
from timeweave.protocol.exchange.exchange import Exchange
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.peers import Peer
from timeweave.protocol.liveness.trouble import CUT, SILENT, SLOW, Trouble, unless_starving, worst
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
        self._date_s = inf  # of its call
        self._has_moved = False  # that call
        self._lateness, self.cuts = Lateness(), Cuts(context)
        self._planned_s = self._earlier_planned_s = 0.0  # for this step, and its call's others
        self._is_spared, self._last_look_s, self._told_plan_s = False, inf, 0.0  # as the root said
        self.trouble: Trouble | None = None  # found here
        self._root_trouble = root_trouble
        self._summoned_s = -inf
        self._watch = context.timer(self._look)
        uplink.watcher.on_doubt = lambda: self._watch.ensure(0)

    def open_call(self, number: int) -> bool:
        """True if it is the first of this step."""
        if self.called_s is not None:
            return False
        self.called_s = min(self._context.now(), self._context.carried.called_s)
        self._number = number
        self._date_s = min(self._date_s, self.called_s, self._context.carried.date_s)
        self._is_spared = self._context.now() > self._date_s + limits.SPARED_S
        self._watch.ensure(limits.WATCH_S)
        return True

    def note_plan(self, planned_s: float) -> None:
        self._planned_s = max(self._planned_s, planned_s)
        if planned_s >= limits.SHORT_CALL_S:  # the clients must know, should a restart come now
            self._watch.set(0)

    def note_moving(self, step: AnyStep, now: float) -> None:
        self.step, self.moving_s, self._has_moved = step, now, True

    def close_call(self, leads: bool = False) -> None:
        """`leads` says that the call has another step."""
        self._earlier_planned_s = leads * (self._earlier_planned_s + self._planned_s)
        self._planned_s = self._told_plan_s = 0.0
        if not leads:
            self._date_s, self._has_moved, self._is_spared = inf, False, False
        self.called_s = self.step = self.trouble = self._all_called = None
        self._last_look_s = inf

    def note_answer(self, orders: Orders) -> None:
        """It may have waited in a queue, so its times count from the question."""
        if self.called_s is None or (asked_s := self._uplink.questions.get(orders.answers)) is None:
            return
        if orders.slow_s or not self._has_moved:
            self._date_s = max(self._date_s, asked_s - orders.slow_s)
        self._is_spared, self._planned_s = orders.spared, max(self._planned_s, orders.planned_s)
        self._told_plan_s = orders.planned_s
        self._lateness.proven_s = max(self._lateness.proven_s, asked_s - orders.ready_s)
        self._last_look_s = self._date_s + (orders.last_look_s or inf)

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
        if absence.fault:
            self._give_up(absence.fault)
        elif absence.wants_membership:
            self._uplink.found()

    def on_out_of_time(self, news: OutOfTime, arrived_s: float) -> None:
        """The root's last words may have waited in a queue, so that its silence seems shorter."""
        if self.step and arrived_s > self._uplink.heard_s + limits.PAUSE_S:
            self._spread(news)
            self._give_up(news.verdict)

    def _spread(self, news: OutOfTime) -> None:
        """Again and again, since the host that needs it is behind a full queue."""
        for turn in range(limits.LAST_WORDS):
            self._context.clock.after(turn * limits.WATCH_S, partial(self._uplink.spread, news))

    def _look(self) -> None:
        context, uplink = self._context, self._uplink
        now, heard_s, attentive = context.now(), uplink.heard_s, context.clock.attentive
        if uplink.root:
            context.carried.note_heard(heard_s)
            uplink.root.search.avoid(context.peers.avoid(self._exchange.bad_links()))
        known = self.trouble
        if attentive:  # else it can neither find a trouble nor deny one
            self.trouble = self._deaf_peers(now)
        if bool(known) != bool(self.trouble):
            uplink.insist()
        elif self._is_on_trial(now):
            uplink.tell()
        own = unless_starving(self.trouble) if self._is_spared else self.trouble
        trouble = worst([own, self.jam(now, uplink.root), roots := self._root_trouble()])
        if roots and roots.cause.kind == "silent":
            self._note_silent(roots.blamed)
        silence = self._root_silence(now)
        if self.called_s is not None and not attentive:
            self._watch.set(limits.WATCH_S / 2)
        elif now > heard_s + context.tempo.warn_s:
            self._watch.set(
                context.watch_s if self.called_s is not None else context.tempo.heartbeat_s
            )
        elif self.called_s is not None:
            # A call may wait for hours for a late rank, which should cost little.
            calm = uplink.answered and not (self.step or trouble)
            idle = calm and now > self.called_s + timing.WARN_S
            self._watch.set(max(context.tempo.heartbeat_s * idle, limits.WATCH_S))
        self._pass_on_all_called()
        self._beat(now, worst([trouble, silence]))
        if attentive and (verdict := self._overdue(now, trouble, silence)):
            self._give_up(verdict)

    def _is_on_trial(self, now: float) -> bool:
        """A rerun has little time to show that it moves, and one status may be lost."""
        root, is_rerun = self._uplink.root, self._context.carried.date_s < now - limits.TRIAL_S
        is_new = self.step and now < self.moving_s + timing.WAKING_S
        return bool(is_rerun and is_new and root and not root.gap_s)

    def _note_silent(self, hosts: tuple[str, ...]) -> None:
        """If most are, it is more likely the root that is cut off."""
        if limits.MANY_SILENT <= len(hosts) <= len(self._roster.hosts) / 2:
            self._context.site.steer.suspend_repairs(hosts)

    def _beat(self, now: float, trouble: Trouble | None) -> None:
        """Even an agent that has just woken tells what it knows: it may be about to stall again."""
        since_s = trouble.earliest_s if trouble else self._uplink.heard_s
        carried = self._context.carried
        left_s = min(since_s, carried.unproven_since_s(now)) + limits.CLIENT_GIVES_UP_S - now
        if self._last_look_s - limits.SILENCE_S < now < self._last_look_s:  # it may stall by then
            last_s = self._last_look_s + limits.CLIENT_GIVES_UP_S - limits.LAST_LOOK_S
            left_s = min(left_s, max(last_s - now, limits.LAST_SILENCE_S))
        slow_s = now - min(self._date_s if self._has_moved else carried.date_s, now)
        planned_s = self._earlier_planned_s + (carried.planned_s or self._planned_s)
        is_long = planned_s >= limits.SHORT_CALL_S
        known_s = carried.pace.planned_s
        if self._uplink.root:
            known_s = carried.planned_s or self._told_plan_s
        news = trouble.reason if trouble else "", slow_s, known_s
        ready_s, cause = -inf if is_long else now - self._lateness.proven_s, None
        for client in self._callers.waiting:
            if trouble and not cause:
                cause = spelled_out(verdict_of(trouble), self._roster, list).to_pass_on()
            client.beat(left_s, *news, ready_s, cause)

    def jam(self, now: float, peer: Peer | None) -> Trouble | None:
        """Behind so long a queue no verdict comes in time, so each end keeps its own deadline."""
        date_s = self._date_s
        if not peer or self.called_s is None or self._is_spared:
            return None
        if peer.jammed_s > date_s + limits.SPARED_S - limits.TRIAL_S:
            return None
        if not self._has_moved or date_s < self.moving_s + timing.HEARTBEAT_S:
            date_s = min(date_s, max(peer.jammed_s, self.called_s))
        links = name_slow_links(self._exchange.slow_links() or peer.search.describe())
        ends = f"{self._context.site.host} and {peer.agent[0]}"
        reason = f"too slow: messages between hosts {ends} wait in a long queue; {links}"
        return Trouble(date_s, limits.DEAF_S, reason, (), timing.MOST_SLACK_S)

    def _root_silence(self, now: float) -> Trouble | None:
        root, heard_s = self._uplink.root, self._uplink.heard_s
        if not root or now < heard_s + self._context.tempo.warn_s:
            return None
        reason, blamed = f"{self._roster.name(0)} fell silent", (self._roster.hosts[0],)
        limit_s = _for_a_root_s(root.patience_s(self._context.silence_s, heard_s))
        limit_s = max(limit_s, root.excused_s - heard_s)
        silence = Trouble(heard_s, limit_s, reason, blamed, root.lag_s, SILENT)
        ends = self._roster.hosts[0], self._roster.hosts[self._roster.me]
        return self._context.carried.silence(silence, ends, limits.MEMBER_GIVES_UP_S)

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
                f"cut off, or the way is too slow ({way})",
                root,
                cause=SILENT,
            )
        if self.called_s is None:
            return None
        step, last_look_s = self.step, self._last_look_s
        if step and uplink.root and is_out_of_time(now, last_look_s, uplink.root, uplink.arrived_s):
            slowness = trouble.reason if trouble else too_slow(now - self.moving_s, step.planned_s)
            verdict = Verdict(silent_and_slow(roster, root, slowness), root, cause=SILENT)
            self._spread(OutOfTime(roster.id, verdict))
            return verdict
        # A trouble from before the call may be over, which the root is about to say.
        lasted = trouble and now > trouble.earliest_s + limits.MEMBER_GIVES_UP_S
        if trouble and lasted and now > self.called_s + timing.WAKING_S:
            if now < uplink.heard_s + timing.WARN_S:
                return verdict_of(trouble)
            # The root may have been cut off itself, so only its silence is sure.
            return Verdict(
                f"{trouble.reason}; then {roster.name(0)} fell silent", root, cause=SILENT
            )
        return None if uplink.answered else self._await_root(now, now - self.called_s)

    def _await_root(self, now: float, waited_s: float) -> Verdict | None:
        roster, timeout_s = self._roster, self._callers.arrival_timeout_s
        # A root that is silent, or that resumes, may have ranks that have called.
        heard = now < self._uplink.heard_s + timing.DOUBT_S
        settled = now > self._context.formed_s + min(timing.WARN_S, timeout_s - limits.TELLING_S)
        if waited_s > timeout_s - limits.TELLING_S and heard and settled:
            names = f"{name_ranks(roster.ranks(0))} on host {roster.hosts[0]}"
            return late_ranks(names, roster.membership.members[0].ranks, self._number, timeout_s)
        if (
            self._uplink.root
            and waited_s > limits.WATCH_S
            and now > self._summoned_s + limits.SUMMONS_S
        ):
            self._summoned_s = now
            self._uplink.summon()
        return None

    def _deaf_peers(self, now: float) -> Trouble | None:
        roster, moved_s = self._roster, now - self.moving_s
        if not self.step or moved_s < timing.WARN_S:
            return None
        silent_s = self.step.deaf_peers(timing.WARN_S)
        # The date of a longer step lags so far even while it moves well.
        well_s = 2 * limits.HIDING_S + timing.WARN_S if self._planned_s > limits.HIDING_S else 0.0
        is_probed = self._is_spared or now > self._date_s + max(limits.PROBED_S, well_s)
        cut_s = self.cuts.among(self.step, silent_s if is_probed else {}, now, self._is_spared)
        if not silent_s:
            return None
        if self._is_spared:
            self.cuts.spare_queues(now)
            silent_s = cut_s or silent_s
        longest_s = min(max(silent_s.values()), moved_s)
        deaf = [peer for peer, for_s in silent_s.items() if for_s > longest_s - timing.WARN_S]
        reason = (
            f"too slow: host {roster.hosts[roster.me]} got no data through to "
            f"{abridge([roster.name(peer) for peer in deaf])} for {limits.DEAF_S:.0f} s; "
            f"{name_slow_links(self._exchange.slow_links())}"
        )
        # If it reaches few or none, the fault is more likely its own.
        blamed = deaf[0] if len(deaf) == 1 and not self.cuts.is_own_fault else roster.me
        hosts, is_cut = (roster.hosts[blamed],), max(cut_s.values(), default=0) >= longest_s
        return Trouble(now - longest_s, limits.DEAF_S, reason, hosts, cause=CUT if is_cut else SLOW)
