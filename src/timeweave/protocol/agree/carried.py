"""The dates that a call brings to a step: from before an agent's restart, or from its first step.

No agent watches a group while it resumes, and the next generation starts with no history. So the
clients keep two dates: when all hosts were last known to be in reach, and when the links were last
known to be fast enough. A date is only a suspicion, and fails nothing. It passes to a trouble that
is there from the start, and evidence ends it: hearing every host, or a step that moves well. Until
then it outlasts any number of restarts, as does a trouble that a moving step already had.

Likewise, if a call's first step is slow and its second trickles from the start, the links slowed in
the first.
"""

from __future__ import annotations

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.clocks import Clocks
from timeweave.protocol.agree.round import Round
from timeweave.protocol.agree.trickle import is_slow
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import Trouble


class Carried:
    def __init__(self, formed_s: float) -> None:
        self.called_s = inf  # of the first step
        self._heard_s, self._silent_by_s = inf, formed_s + limits.UNPROVEN_S
        self._away_s = inf  # in its place, for the next
        self._restarted: set[str] = set()
        # The rest only at the root.
        self._slow_s, self._troubled = inf, False  # the date, and whether a trouble had it
        self._moves_by_s = formed_s + limits.TRIAL_S  # or the step has waited for a late rank
        self.slow_since_s = inf  # for the clients to keep, as is the next
        self.planned_s = 0.0
        self.first_planned_s = inf  # it holds with the date: a new plan may allow for a slow link

    def add(self, now: float, clocks: Clocks) -> None:
        """As one client tells them."""
        if clocks.away_s:
            self._heard_s = min(self._heard_s, now - clocks.unwatched_s)
            self._away_s = min(self._away_s, now - clocks.away_s)
            self._restarted.update(clocks.restarted)
        if clocks.waited_s:
            self.called_s = min(self.called_s, now - clocks.waited_s)
        if clocks.slow_s:
            self.slow_since_s = self._slow_s = min(self._slow_s, now - clocks.slow_s)
        if clocks.moving:
            self._moves_by_s = inf
        if clocks.planned_s:
            self.planned_s = self.first_planned_s = clocks.planned_s
        self._troubled |= clocks.troubled

    def note_commit(self) -> None:
        self._heard_s = self._away_s = self.called_s = inf

    # Hosts in reach

    def note_heard(self, heard_s: float) -> None:
        """All whom this host watches have been alive since then."""
        if heard_s > self._silent_by_s:
            self._heard_s = self._away_s = inf

    def unproven_since_s(self, now: float) -> float:
        """Infinite once a silence would have shown."""
        unproven = now < self._silent_by_s + timing.WARN_S
        return self._leave_time(self._heard_s, limits.ROOT_GIVES_UP_S) if unproven else inf

    def silence(self, trouble: Trouble, hosts: Iterable[str], longest_s: float) -> Trouble:
        """Of one of these hosts. It may be a pause that is new, so it has all the time there is."""
        known_s = self._heard_s if self._restarted.isdisjoint(hosts) else self._away_s
        since_s = self._leave_time(known_s, longest_s)
        if not since_s < trouble.since_s <= self._silent_by_s:
            return trouble
        limit_s = min(trouble.due_s - since_s, longest_s)
        return replace(trouble, since_s=since_s, limit_s=limit_s, slack_s=0.0)

    def _leave_time(self, since_s: float, longest_s: float) -> float:
        """However long the restart took, hosts get time to answer."""
        return max(since_s, self._silent_by_s + timing.WARN_S - longest_s)

    # Links that are fast enough

    def note_step(self, step: Round, leads: bool, now: float) -> None:
        """It has committed. `leads` says that its call has another."""
        self._slow_s = self.first_planned_s = inf
        self._troubled, self.planned_s = False, 0.0
        if leads and step.trickle:
            moved_s = step.trickle.moved_s(step.stage_s)
            if now - step.stage_s - moved_s < limits.LONGEST_LAST_SILENCE_S + timing.WAKING_S:
                moved_s = now - step.stage_s  # a slow way may explain that silence
            if is_slow(moved_s, step.planned_s):
                self._slow_s, self._moves_by_s = step.stage_s, now + limits.TRIAL_S
        self.slow_since_s = self._slow_s

    def spares(self, now: float) -> bool:
        """Whether it is too late to fail a step for what slowed its call before it."""
        return now > self._slow_s + limits.SPARED_S and not self._troubled

    def slowness(
        self, step: Round, now: float, trickling: Trouble | None, deafness: Trouble | None
    ) -> Trouble | None:
        """What the call's date makes of these troubles of its step."""
        trouble, onset_s = trickling, inf
        self._troubled = self._troubled and not step.is_fast_everywhere(now)
        if trickle := step.trickle:
            onset_s = trickle.since_s
            if deafness and trickle.moved_s(deafness.since_s) >= timing.WARN_S:
                trouble, onset_s = deafness, min(onset_s, deafness.since_s)
        since_s = self._slow_s if self._holds(step, now, onset_s) else inf
        trial_s = onset_s + limits.TRIAL_S  # it may soon pass
        if self.spares(now):
            trial_s += limits.TRIAL_S
        elif self._troubled or (trickle and trickle.is_queued):
            trial_s = -inf
        if trouble:
            since_s = max(since_s, trial_s - limits.ROOT_GIVES_UP_S)
        if since_s == inf:
            self._forget(step)
        self.slow_since_s = min(since_s if since_s < inf else self._slow_s, onset_s)
        if since_s == inf or not (trouble or self._troubled):
            return None
        if not trouble:
            reason = "too slow: the step was held up before an agent's restart, and still is"
            return Trouble(since_s, limits.UNDENIED_S, reason)
        limit_s = max(trial_s - since_s, limits.TRICKLE_S)
        return Trouble(since_s, limit_s, trouble.reason, trouble.blamed)

    def _forget(self, step: Round) -> None:
        """The date fails this step no more. The next restart needs it unless the step is fast."""
        self._troubled, self._moves_by_s, self.first_planned_s = False, -inf, inf
        if not step.trickle or step.trickle.fast_s > step.stage_s + limits.UNPROVEN_STEP_S:
            self._slow_s = inf
        if step.trickle and self._slow_s == inf:
            is_guess = step.real_planned_s is None and any(c.uneven for c in step.calls.values())
            self.planned_s = 0.0 if is_guess else step.planned_s

    def _holds(self, step: Round, now: float, onset_s: float) -> bool:
        """Whether the date does. Hosts on healthy links hide a slow one until they are done."""
        if not (trickle := step.trickle):
            return now < self._moves_by_s
        well_s = trickle.moved_s(step.stage_s) - trickle.moved_s(onset_s)
        proof_s = limits.UNPROVEN_STEP_S + min(step.planned_s, limits.LONGEST_HIDING_S)
        return well_s < proof_s and step.stage_s < self._moves_by_s
