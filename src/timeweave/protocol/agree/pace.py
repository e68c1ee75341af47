"""The root's judgement of a call that has slowed down: it fails within 30 s, or is left to finish.

A call has one *date*, before which slow links cannot have held it up. That is when all hosts had
made it, and holds through both of its steps and any restart. In a long call the date follows
HIDING_S behind, since hosts on healthy links hide a slow one until they are done.

A step that is set to pass its limit is a trouble of that date, which each host then times by
itself. A call that has no such trouble after SPARED_S could only fail late, so it is *spared*: it
has many times its limit, and as long as it moves, a connection that starves will have its turn.
Only a further slowing can then fail it in time.
"""

from __future__ import annotations

from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.laggard import Laggard
from timeweave.protocol.agree.relapse import Relapse
from timeweave.protocol.agree.round import Round, Stage
from timeweave.protocol.agree.sequel import Sequel
from timeweave.protocol.agree.trickle import WELL_RATIO, Trickle, is_slow, step_limit_s
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import SILENT, Trouble, unless_starving, worst

STANDSTILL = (
    f"one host after another gave no sign of life, for {limits.ROOT_GIVES_UP_S:.0f} s in all"
)


class Pace:
    """Of one step, with what its call has brought from an earlier one or an earlier try."""

    def __init__(self) -> None:
        self.date_s = inf  # until it is looked at
        self.planned_s = 0.0  # unless that is a guess
        self.is_spared = False
        self._kept_until_s = -inf  # a date that it has brought, if it moves by then
        self._first_planned_s = inf  # a new plan may allow for the very link that has slowed it
        self._was_troubled = False  # the call, as a restart or this step came
        self._had_waited = False  # all through a restart, before it ever moved
        self._is_troubled = False  # since it last moved well
        self._looked_s = inf
        self._judged_s = 0.0  # for how long it had moved when it was last found to be behind
        self._jammed_s = -inf  # the latest look that found a long queue
        self._busy_s = -inf  # the latest at which it moved well, and a queue explained silences
        self._trickle: Trickle | None = None  # once it moves
        self._laggard: Laggard | None = None  # these three likewise
        self._sequel: Sequel | None = None
        self._relapse: Relapse | None = None
        self._trouble: Trouble | None = None

    def rerun(self, date_s: float, until_s: float, planned_s: float, troubled: bool) -> None:
        """After a restart, as one client tells it."""
        self.date_s, self._kept_until_s = min(self.date_s, date_s), max(self._kept_until_s, until_s)
        self.planned_s = planned_s or self.planned_s
        self._first_planned_s = self.planned_s or inf
        self._was_troubled |= troubled
        self._had_waited = self._kept_until_s < inf

    def after(self, leads: bool, now: float) -> Pace:
        """It has committed. `leads` says that its call has another step."""
        if not self._trickle:  # a quick one is never looked at
            return self if self.date_s == inf else Pace()
        pace = Pace()
        if leads:
            pace.date_s, pace._kept_until_s = self.date_s, inf
            pace._was_troubled = self._is_troubled
            if not is_slow(now - self._trickle.began_s, self.planned_s):
                pace.date_s = max(self.date_s, now - limits.HIDING_S)
        return pace

    def note_jam(self, now: float) -> None:
        self._jammed_s = now
        self._was_troubled = self._is_troubled = True

    def last_look_s(self, step: Round) -> float:
        """From the date until its 30 s are nearly over, if it has no time to spare for a pause."""
        if not (trickle := self._trickle) or self._was_spared:
            return inf
        limit_s = step.stage_s + step_limit_s(step.planned_s) - self.date_s
        if limit_s < limits.LAST_LOOK_S + limits.LAST_SILENCE_S:
            return limits.LAST_LOOK_S
        return limits.LAST_LOOK_S - limits.LAST_SLACK_S if trickle.is_tight else inf

    def assess(
        self,
        step: Round,
        now: float,
        hearing: tuple[float, bool],
        deafness: Trouble | None,
        slow_links: list[str],
        looks_ahead: bool,
    ) -> Trouble | None:
        """`hearing` is when every host last was heard, and whether a queue explains that.

        `looks_ahead` says that a next step will run whole at the rate of the slowest host.
        """
        if not self._trickle:
            is_moving = step.stage is Stage.MOVING
            began_s = step.stage_s - step.unheard_s if is_moving else now
            if began_s > self._kept_until_s:  # it has waited for a late rank, or for its schedule
                self.date_s, self._kept_until_s, self._was_troubled = began_s, -inf, False
            elif step.stage is not Stage.CALLING:
                self._kept_until_s = inf
            self._trickle = Trickle(step.stage_s) if is_moving else None
        is_late = now > self.date_s + limits.SPARED_S and not self._trouble
        has_woken, self._looked_s = now > self._looked_s + limits.PAUSE_S, now
        if deafness and not self.is_spared and (has_woken or self._standstill(now, hearing[1])):
            is_late = False  # it has yet to be judged
        self.is_spared = is_late or self._was_spared
        # A rerun may begin too late to prove slow. Beside a slow link, it must prove well.
        is_rerun = self._kept_until_s == inf and self._first_planned_s <= limits.HIDING_S
        if is_rerun and slow_links and now > self.date_s + limits.TRICKLE_S:
            self._was_troubled = True
        if not (trickle := self._trickle):
            reason = "too slow: the step was held up before an agent's restart, and still is"
            is_held_up = self._was_troubled and self._first_planned_s < inf and not self.is_spared
            self._trouble = (
                Trouble(self.date_s, limits.ROOT_GIVES_UP_S, reason) if is_held_up else None
            )
            return self._trouble
        if self.is_spared:
            self._first_planned_s = inf
        planned_s = min(step.planned_s, self._first_planned_s)
        self.planned_s = 0.0 if step.is_plan_a_guess else planned_s
        trickle.note((now, step.left), *hearing, planned_s, self.is_spared)
        is_long = planned_s > limits.HIDING_S
        is_well = is_long and trickle.has_moved(limits.HIDING_S, WELL_RATIO * step.weight)
        if is_well and hearing[1]:
            self._busy_s = now
        # News of progress that has waited in a long queue is old, and proves nothing of the links.
        if is_well and not self._was_spared and now > self._jammed_s:
            self.date_s = max(self.date_s, now - 2 * limits.HIDING_S)
        if self.date_s > trickle.began_s:
            self._kept_until_s, self._first_planned_s = -inf, inf

        trickling = None
        if trickle.moved_s(trickle.since_s) >= timing.WARN_S:
            trickling = Trouble(trickle.since_s, limits.TRICKLE_S, "")
        self._sequel = self._sequel or Sequel(trickle.began_s)
        ahead = self._sequel.assess(step, now, hearing, planned_s, self.date_s)
        if is_well:
            self._trouble = None
        elif not self.is_spared:
            # A pause may have taken the time for its trial, and must not get it spared.
            is_old = deafness and now > deafness.since_s + limits.LAST_SLOWNESS_S
            trial_s = timing.WARN_S if is_old else limits.TRIAL_S
            is_deaf = deafness and trickle.moved_s(deafness.since_s) >= trial_s
            trickling = self._trouble = worst(
                [
                    self._in_time(trickling, limits.TRIAL_S),
                    self._in_time(deafness if is_deaf else None, limits.LAST_SLOWNESS_S),
                    self._from_the_start(step, now, trickle, planned_s),
                    ahead if looks_ahead else None,
                ]
            )
        self._is_troubled = bool(self._trouble) or (
            self._is_troubled and not trickle.has_moved(limits.PAUSE_S, WELL_RATIO)
        )
        self._laggard = self._laggard or Laggard(trickle.began_s, self.date_s)
        lagging = self._laggard.assess(step, now, hearing, planned_s, self.date_s)
        trickling = worst([trickling, lagging])
        if trickling and deafness:  # which says more
            trickling = replace(trickling, reason=deafness.reason, blamed=deafness.blamed)
        elif trickling:
            reason = step.too_slow(max(trickling.due_s, now), planned_s, slow_links)
            trickling = replace(trickling, reason=reason)
        deafness = unless_starving(deafness) if self.is_spared else deafness
        self._relapse = self._relapse or Relapse(trickle.began_s)
        relapse = self._relapse.assess(step, now, hearing, planned_s, looks_ahead)
        if relapse and self.is_spared and slow_links:  # else its hosts may only be busy
            reason = step.too_slow(max(relapse.due_s, now), planned_s, slow_links)
            trickling = worst([trickling, replace(relapse, reason=reason)])
        return worst([trickling, deafness, self._standstill(now, hearing[1])])

    def _standstill(self, now: float, is_queued: bool) -> Trouble | None:
        since_s = max(self._trickle.still_since_s, self._busy_s) if self._trickle else inf
        if is_queued or now <= since_s + limits.LAST_SLOWNESS_S:
            return None
        return Trouble(since_s, limits.ROOT_GIVES_UP_S, STANDSTILL, cause=SILENT)

    @property
    def _was_spared(self) -> bool:
        """Before this step, whose start may look well only since it hides the slow link."""
        return self._trickle is not None and self._trickle.began_s > self.date_s + limits.SPARED_S

    def _in_time(self, trouble: Trouble | None, trial_s: float) -> Trouble | None:
        """With the call's date, unless that would leave it less than `trial_s` in which to pass."""
        last_s = self.date_s + limits.SPARED_S
        if not trouble or trouble.since_s > last_s - trial_s:
            return None
        since_s = min(self.date_s, trouble.since_s)
        return replace(trouble, since_s=since_s, limit_s=min(trouble.due_s, last_s) - since_s)

    def _from_the_start(
        self, step: Round, now: float, trickle: Trickle, planned_s: float
    ) -> Trouble | None:
        """A later step has no time to wait until the mean shows what its slowest host does."""
        due_s = max(trickle.began_s + timing.WARN_S - self.date_s, limits.SPARED_S)
        if self._trouble or self._was_troubled:  # so only evidence may end it
            due_s = min(due_s, limits.ROOT_GIVES_UP_S)
        if self._kept_until_s == -inf or due_s > limits.ROOT_GIVES_UP_S:
            return None
        # A new agent takes a queue for a pause. With the restart, that would be too long as well.
        age_s = now - trickle.began_s if self._had_waited else trickle.age_s
        if not (self._was_troubled or is_slow(age_s, planned_s)):
            return None
        hidden_s = trickle.age_s - (moved_s := trickle.moved_s(trickle.since_s))
        trickles = moved_s >= timing.WARN_S > hidden_s - min(planned_s, limits.HIDING_S)
        # A slow host's silence passes for a pause, and must not end a trouble.
        self._judged_s = max(trickle.age_s, self._judged_s if self._trouble else 0.0)
        is_behind = trickles or trickle.is_behind(step.least_progress, self._judged_s)
        return Trouble(self.date_s, due_s, "") if is_behind else None
