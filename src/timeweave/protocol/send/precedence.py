"""Holds a host's steps back while steps of a higher priority, in the same job, need the links.

The coordinator knows which steps share a link, but its advice takes a round. Until it has advised
both, a step stops for as long as any higher one on its host has frames under way.

A step has *credit*, which it spends while it goes below its *owed* speed and regains above that.
Once that is spent it keeps that speed, so it ends well within the limits on slow steps.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from math import inf

from timeweave.protocol import tuning
from timeweave.protocol.send.flow import Flow
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.world import World


@dataclass(slots=True)
class _Account:
    owed_speed: float
    settled_s: float
    due_s: float  # when that speed would end it, or soon after its timetable has left frames behind
    most_credit_s: float
    credit_s: float
    is_starved: bool = False

    def settle(self, speed: float, now: float) -> None:
        earned_s = (now - self.settled_s) * (speed / self.owed_speed - 1)
        self.credit_s = min(max(self.credit_s + earned_s, 0), self.most_credit_s)
        self.settled_s = now
        # For good, or hosts would stop by turns and wait for each other's sums.
        self.is_starved |= self.credit_s < tuning.JITTER_S or now > self.due_s


class Precedence:
    def __init__(self, world: World, reroute: Callable[[], None]) -> None:
        self._world, self._reroute = world, reroute
        self._open: dict[Sending, int] = {}  # with its priority
        self._priorities: Counter[int] = Counter()  # of those
        self._accounts: dict[Sending, _Account] = {}  # a brief step has none, and is never held
        self._seen_s: dict[tuple[int, int], float] = {}  # the last step, by job and priority
        self._alarm_s = inf

    def is_outranked(self, flow: Flow) -> bool:
        """Whether a higher step of its job is likely to come, here or elsewhere."""
        since_s, party = self._world.now() - tuning.OUTRANKED_S, flow.party
        return flow.outranked_s > since_s or any(
            priority > party.priority and at_s > since_s and job == party.job
            for (job, priority), at_s in self._seen_s.items()
        )

    def add(self, sending: Sending, planned_s: float) -> None:
        now, party = self._world.now(), sending.flow.party
        if (key := (party.job, party.priority)) not in self._seen_s:
            since_s = now - tuning.OUTRANKED_S
            self._seen_s = {each: at_s for each, at_s in self._seen_s.items() if at_s > since_s}
        self._seen_s[key] = now
        if sending.brief and sending.flow.is_outranked:  # as a longer step of its kind was
            sending.flow.is_outranked = False
            self._world.after(0, self._reroute)
        self._open[sending] = party.priority
        self._priorities[party.priority] += 1
        if not sending.brief:
            self._accounts[sending] = self._account(sending, planned_s, now)
        if len(self._open) > 1 or not sending.brief:
            self.review()

    def _account(self, sending: Sending, planned_s: float, now: float) -> _Account:
        """An instalment goes on with the credit of the one before."""
        flow, credit_s = sending.flow, min(tuning.CREDIT_S, tuning.CREDIT_SHARE * sending.allowed_s)
        longest_s = max(tuning.OWED_S, tuning.OWED_RATIO * planned_s)
        longest_s = min(longest_s, sending.allowed_s - credit_s)
        same = (replace(it) for other, it in self._accounts.items() if other.flow is flow)
        return next(same, None) or _Account(1 / longest_s, now, now + longest_s, credit_s, credit_s)

    def remove(self, sending: Sending) -> None:
        self._priorities[priority := self._open.pop(sending)] -= 1
        if not self._priorities[priority]:
            del self._priorities[priority]
        self._accounts.pop(sending, None)
        if self._open:
            self.review()

    def review(self) -> None:
        """Call it whenever a step's pace may have changed."""
        if len(self._priorities) < 2 and not any(it.may_be_held for it in self._accounts):
            return
        now = self._world.now()
        next_s = min((self._hold(sending, now) for sending in self._accounts), default=inf)
        if now + next_s < self._alarm_s:
            self._alarm_s = now + next_s
            self._world.after(next_s, partial(self._ring, self._alarm_s))

    def _hold(self, sending: Sending, now: float) -> float:
        """Returns for how long its new speed holds."""
        account, party = self._accounts[sending], sending.flow.party
        if (progress := sending.run.progress()).position_s > 1 and progress.unsent:
            account.due_s = min(account.due_s, now + tuning.CREDIT_S)
        account.settle(sending.speed, now)
        if account.is_starved and not sending.flow.is_starved:
            sending.flow.is_starved = True
            self._world.after(0, self._reroute)
        speed, until_s = sending.advised_hold or (inf, now)
        for_s = until_s - now
        for other in (it for it in self._open if it.flow.party.outranks(party)):
            if other.is_advised and sending.is_advised:
                for_s = max(for_s, other.overtime_s) if sending.advised_hold else for_s
            elif (busy_s := max(other.busy_s, other.overtime_s)) > tuning.JITTER_S:
                speed, for_s = 0.0, max(for_s, busy_s)
        sending.owed_speed = account.owed_speed * account.is_starved
        if for_s <= tuning.JITTER_S:
            sending.advised_hold = None
            sending.hold(inf, now)
            return inf
        sending.hold(speed, now)
        return for_s if account.is_starved else min(for_s, account.credit_s)

    def _ring(self, alarm_s: float) -> None:
        if alarm_s == self._alarm_s:
            self._alarm_s = inf
            self.review()
