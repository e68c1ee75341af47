"""Finds a second slowing of a spared call, which is a fault with 30 s of its own.

The mean rate falls whenever the healthy hosts are done, so it goes by the host that has most left.
That must have crawled at one rate, and since then at so much less that it would pass the limit.
Progress is counted in planned seconds, so that one course runs through all of the call's steps.
"""

from __future__ import annotations

from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.round import Round
from timeweave.protocol.agree.trickle import MARGIN, STEADY_S, Trickle, step_limit_s
from timeweave.protocol.liveness.trouble import Trouble

FALL = 2.0  # of the rate; chance makes smaller ones
BEFORE_S = 16.0  # over which the first rate is taken, at least
SLOWED = 0.5  # of the planned rate; a quicker host has only hidden the slow one


class Relapse:
    def __init__(self, began_s: float) -> None:
        self._course = Trickle(began_s, kept_s=BEFORE_S + limits.SPARED_S)
        self._done_s, self._left, self._planned_s = 0.0, 1.0, 0.0
        self._found_s = inf  # since when its rate has seemed to have fallen

    def next_step(self) -> Relapse:
        self._done_s, self._left = self._done_s + self._left * self._planned_s, 1.0
        return self

    def assess(
        self,
        step: Round,
        now: float,
        hearing: tuple[float, bool],
        planned_s: float,
        looks_ahead: bool,
    ) -> Trouble | None:
        course, (left, whole) = self._course, step.most_left
        self._done_s += (self._left - left) * planned_s
        self._left, self._planned_s = left, planned_s
        course.record((now, 1 - self._done_s), *hearing)
        since_s, before, after = course.knee()
        has_fallen = since_s > course.began_s + BEFORE_S and FALL * after < before < SLOWED
        self._found_s = min(self._found_s, now) if has_fallen and whole else inf
        # It must show early and then last, since frames come in bursts.
        if self._found_s > since_s + limits.LAST_SLOWNESS_S or now > since_s + limits.SPARED_S:
            return None
        if course.moved_s(since_s) < limits.TRIAL_S or now < step.stage_s + STEADY_S:
            return None
        if FALL * course.rate(STEADY_S) > before:  # its port may just have healed
            return None
        limit_s = MARGIN * step_limit_s(planned_s)
        passes = left * planned_s > after * (step.stage_s + limit_s - now)
        if passes or (looks_ahead and whole * planned_s > after * limit_s):
            return Trouble(since_s, limits.TRICKLE_S, "")
        return None
