"""Finds a call whose next step will pass its limit, though this one is set to end inside its own.

A port that slows late in one step costs it little, but the next step runs behind that port whole,
and may begin too late to fail in time. So the host that has most left is timed as if it began anew.
That says nothing behind a link that carries only a part of its bytes.
"""

from __future__ import annotations

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.round import Round
from timeweave.protocol.agree.trickle import MARGIN, WELL_RATIO, Trickle
from timeweave.protocol.liveness.trouble import Trouble


class Sequel:
    def __init__(self, began_s: float) -> None:
        self._trickle = Trickle(began_s)

    def assess(
        self, step: Round, now: float, hearing: tuple[float, bool], planned_s: float, date_s: float
    ) -> Trouble | None:
        trickle, (left, whole) = self._trickle, step.most_left
        trickle.note((now, left), *hearing, MARGIN * planned_s, spared=False)
        if trickle.has_moved(limits.PAUSE_S, WELL_RATIO / MARGIN):  # its port may just have healed
            return None
        since_s = trickle.too_slow_for(whole)
        is_in_time = since_s < date_s + limits.SPARED_S - limits.LAST_SLOWNESS_S
        if is_in_time and trickle.moved_s(since_s) >= limits.TRIAL_S:
            return Trouble(date_s, limits.SPARED_S, "")
        return None
