"""Finds the one slow sender that will take a step past its limit, while the others hide it.

Each host receives only a part from that sender, so what they have received looks well until the
healthy senders are done. So the most that any host has yet to deliver gets a forecast of its own,
and a date of its own: when that last shrank well. As with the step, it is too late SPARED_S later.
That is never after the call's date, since a burst from behind a slow port looks well too.
"""

from __future__ import annotations

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.round import Round
from timeweave.protocol.agree.trickle import MARGIN, WELL_RATIO, Trickle
from timeweave.protocol.liveness.trouble import Trouble


class Laggard:
    def __init__(self, began_s: float, date_s: float) -> None:
        self._trickle, self._date_s = Trickle(began_s), date_s
        self._trouble: Trouble | None = None

    def assess(
        self, step: Round, now: float, hearing: tuple[float, bool], planned_s: float, date_s: float
    ) -> Trouble | None:
        trickle, was_troubled, self._trouble = self._trickle, self._trouble, None
        # It gets a little faster once the others are done.
        trickle.note((now, step.most_owed), *hearing, MARGIN * planned_s, spared=False)
        if trickle.has_moved(limits.HIDING_S, WELL_RATIO / MARGIN):
            self._date_s = max(self._date_s, min(now - limits.HIDING_S, date_s))
            return None
        if trickle.has_moved(limits.PAUSE_S, WELL_RATIO / MARGIN):  # its port may just have healed
            return None
        since_s, last_s = trickle.since_s, self._date_s + limits.SPARED_S
        is_in_time = since_s < last_s - limits.LAST_SLOWNESS_S and (was_troubled or now < last_s)
        if is_in_time and trickle.moved_s(since_s) >= limits.TRIAL_S and step.waits_for_a_sender:
            self._trouble = Trouble(self._date_s, limits.SPARED_S, "")
        return self._trouble
