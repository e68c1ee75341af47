"""Finds a second slowing of a spared step, which is a fault with 30 s of its own.

The mean rate falls whenever the healthy hosts are done, so it goes by the host that has most left.
That must have crawled at one rate, and since then at so much less that it would pass the limit.
Each step is judged by itself, since the slow start of a second one would pass for such a fall.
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
        self._found_s = inf  # since when its rate has seemed to have fallen

    def assess(
        self,
        step: Round,
        now: float,
        hearing: tuple[float, bool],
        planned_s: float,
        looks_ahead: bool,
    ) -> Trouble | None:
        course, (left, whole) = self._course, step.most_left
        course.record((now, left), *hearing)
        since_s, before, after = course.knee()
        has_fallen = FALL * after < before and before * planned_s < SLOWED
        self._found_s = min(self._found_s, now) if has_fallen and whole else inf
        # It must show early and then last, since frames come in bursts.
        if self._found_s > since_s + limits.LAST_SLOWNESS_S or now > since_s + limits.SPARED_S:
            return None
        if course.moved_s(since_s) < limits.TRIAL_S or since_s < course.began_s + BEFORE_S:
            return None
        if FALL * course.rate(STEADY_S) > before:  # its port may just have healed
            return None
        limit_s = MARGIN * step_limit_s(planned_s)
        passes = left > after * (step.stage_s + limit_s - now)
        if passes or (looks_ahead and whole > after * limit_s):
            return Trouble(since_s, limits.TRICKLE_S, "")
        return None
