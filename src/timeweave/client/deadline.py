"""The clocks of a group's first open call. The client keeps them, as an agent can stall or restart.

The agent says at every beat how long is left, by all that it knows. The time runs on between beats,
and only a beat or a commit gives more. A pause of this process itself does not count.

A short call also has one timer that no diagnosis can move. It runs from the call, and only proof
that some rank had yet to call starts it again. So any news that is lost makes it sooner.
It covers all the steps of a call or a message, and the marking of their outputs if they fail.
"""

from __future__ import annotations

from collections.abc import Callable
from math import inf

from timeweave.agent import ipc
from timeweave.client.agent_socket import SILENCE_S
from timeweave.client.resuming import RESUME_S
from timeweave.model.cause import Cause
from timeweave.protocol.agree.clocks import Clocks
from timeweave.protocol.agree.limits import CLIENT_GIVES_UP_S, SPARED_S
from timeweave.protocol.liveness.timing import WARN_S

UNTROUBLED_S = CLIENT_GIVES_UP_S - WARN_S  # left, at least, if the agent knows of no trouble
LAST_CHANCE_S = 2.5  # for an agent that has just woken to find that its bad news is old
RESUMED_CHANCE_S = 4.0  # for the next generation to find that a trouble is over
LONGEST_WAIT_S = 1.0  # between two looks; a longer one was a pause of this process
MOST_CLEANING_S = 8.0  # so that a pause of 15 s still passes
BEAT_GAP_S = 1.75  # a longer one between two beats was a pause
CALM_S = 2.0  # after a trouble, in which news of another rank's call arrives
OVERRUN = f"too slow: the call was open for {CLIENT_GIVES_UP_S:.0f} s with no rank known to be late"


class Deadline:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self.left_s = inf
        self.silent_s = 0.0  # of the agent, counted in waits
        self.called_s = 0.0  # when the call became the first
        self._ready_s = 0.0  # at most, since all ranks made it; -inf if it is not short
        self._led_s = 0.0  # that at the last commit
        self._goes_on = False  # the next step belongs to the same call
        self.cleaning_s = 0.0  # that the open calls would need before they could raise
        self._beat_s = self._troubled_s = self._late_s = -inf  # the latest of each
        self.trouble = ""  # as the agent last described it
        self._cause: Cause | None = None
        self._slow_since_s, self._planned_s = inf, 0.0  # likewise
        self._was_doubted = False  # at any restart
        self._moved = False  # all have made the call
        self._doubted = False  # a trouble from before a restart has yet to be denied
        self._looked_s = self._ended_s = self._well_s = 0.0

    @property
    def is_overrun(self) -> bool:
        return self._ready_s >= CLIENT_GIVES_UP_S - self._spare_s

    @property
    def cause(self) -> Cause:
        """Of running out of time. The host that a silent agent last named may be back."""
        is_known = self.trouble and self.silent_s < WARN_S
        return self._cause if is_known and self._cause else Cause("slow")

    @property
    def _spare_s(self) -> float:
        return min(self.cleaning_s, MOST_CLEANING_S)

    def note_call(self) -> None:
        """While no other is open."""
        self.called_s = self._looked_s = self._beat_s = self._now()
        self._ready_s = self._led_s if self._goes_on else 0.0

    def go_on(self) -> None:
        """The step that has just committed turns out to lead to another."""
        self._goes_on = True

    def note_commit(self, leads: bool = False) -> None:
        """`leads` says that the call has another step."""
        self._spend()
        self._led_s, self._goes_on = self._ready_s, leads
        self.note_call()
        self.left_s, self.trouble, self._doubted = inf, "", False
        self._slow_since_s, self._planned_s, self._moved = inf, 0.0, False
        self._well_s, self._was_doubted = self._ended_s, False

    def note_beat(self, beat: ipc.Beat) -> bool:
        """True if the time is up."""
        self._spend()
        self._slow_since_s = self._looked_s - beat.slow_s if beat.slow_s else inf
        self._planned_s = beat.planned_s
        self._doubted &= beat.left_s < UNTROUBLED_S
        left_s = min(beat.left_s, self.left_s) if self._doubted else beat.left_s
        self.left_s = max(left_s, min(self.left_s, LAST_CHANCE_S + self._spare_s))
        self.trouble = beat.trouble or self.trouble * self._doubted
        self._cause = beat.cause
        self._ready_s = min(self._ready_s, beat.ready_s)
        now_s = self._looked_s
        if now_s > self._beat_s + BEAT_GAP_S or beat.left_s < CLIENT_GIVES_UP_S - BEAT_GAP_S:
            self._troubled_s = now_s
        self._beat_s, self._late_s = now_s, now_s - abs(beat.ready_s)
        return self.left_s <= self._spare_s or self.is_overrun

    def would_know_of_a_call(self, by_s: float) -> bool:
        """Whether no trouble can be hiding that the other ranks had called by then."""
        now_s = self._now()
        is_calm = self._troubled_s + CALM_S < now_s < self._beat_s + BEAT_GAP_S
        return is_calm or self._late_s >= by_s

    def note_silence(self, waited_s: float, limit_s: float = SILENCE_S) -> bool:
        """True if another such wait would be too long."""
        self._spend()
        self.silent_s += waited_s
        is_due = self.left_s < waited_s + self._spare_s or self.is_overrun
        return is_due or self.silent_s + waited_s > limit_s

    def interrupt(self, has_calls: bool, moving: bool = False) -> float:
        """An agent restarts. Returns by when the group must have resumed, if it is in trouble."""
        self._spend()
        now_s = self._ended_s = self._looked_s
        # The agent tells of a trouble only once it has lasted a while.
        untold_s = min(now_s - self.called_s, WARN_S) if has_calls else 0.0
        troubled_s = max(CLIENT_GIVES_UP_S - self.left_s, untold_s)
        self._well_s = now_s - troubled_s
        self._doubted = bool(self.trouble)
        self._was_doubted |= self._doubted
        self._slow_since_s = min(self._slow_since_s, self._well_s) if has_calls else inf
        self._moved |= moving
        if self._moved:  # so no rank has been late yet
            self.called_s = now_s
        due_s = now_s + self.left_s - RESUMED_CHANCE_S if self._doubted else inf
        # Otherwise the resumption may wait for a rank that is late, and has its own limit.
        return min(due_s, now_s + CLIENT_GIVES_UP_S - self._ready_s) if self._moved else due_s

    def resume(
        self,
        has_calls: bool,
        moving: bool,
        contact_s: float | None = None,
        restarted: tuple[str, ...] = (),
    ) -> Clocks:
        """What the next agent must be told, to go on where the last one stopped.

        `contact_s` is when the resumption last found all hosts but the `restarted` in reach of each
        other, if it has looked.
        """
        now_s = self._now()
        self._ready_s = self._ready_s + now_s - self._looked_s if has_calls else 0.0
        self._looked_s = self._troubled_s = now_s
        self._moved |= moving
        if not self._moved and now_s > self._ended_s + RESUME_S:  # so a rank was late meanwhile
            self._ready_s = min(self._ready_s, RESUME_S)
        # A longer resumption has waited for a rank that was only late, so the 30 s do not apply.
        if now_s > self._ended_s + RESUME_S + WARN_S:
            self._well_s, self._slow_since_s = contact_s or now_s, inf
        # A step that slowed longer ago could only fail late, so it starts afresh, to be spared.
        is_in_time = 0 <= now_s - self._slow_since_s < SPARED_S - (not self._doubted)
        troubled = self._doubted and self._moved and is_in_time
        # A slow link can hide a host.
        away_s = now_s - min(self._well_s, self._slow_since_s if troubled else inf)
        unwatched_s = away_s if self._doubted or not contact_s else min(away_s, now_s - contact_s)
        spent_s = min(unwatched_s, now_s - self._well_s)
        self.left_s = max(CLIENT_GIVES_UP_S - spent_s, RESUMED_CHANCE_S) if has_calls else inf
        self.silent_s = 0.0
        if self._moved or not has_calls:
            self.called_s = now_s
        slow_s = max(now_s - self._slow_since_s, 0.0)
        call = (
            now_s - self.called_s,
            self._moved,
            self._planned_s,
            slow_s,
            self._was_doubted and self._moved,
        )
        return Clocks(unwatched_s, restarted, away_s, *call)

    def _spend(self) -> None:
        before_s, self._looked_s = self._looked_s, self._now()
        spent_s = min(self._looked_s - before_s, LONGEST_WAIT_S)
        self.left_s, self._ready_s = self.left_s - spent_s, self._ready_s + spent_s
