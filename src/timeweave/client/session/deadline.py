"""The deadline of a group's first open call. The client keeps it, as an agent can stall or restart.

`protocol.agree.deadline.clocks` has the rule. The agent's beats bring the proofs that move its two
dates. One deadline covers all the steps of a call or a message, and the marking of their outputs if
they fail. A pause of this process itself does not count.
"""

from __future__ import annotations

from collections.abc import Callable
from math import ceil, inf

from timeweave.agent import ipc
from timeweave.client.session.agent_socket import SILENCE_S
from timeweave.model.cause import Cause
from timeweave.protocol.agree.deadline.clocks import Clocks, due_s, out_of_time
from timeweave.protocol.agree.limits import CLIENT_GIVES_UP_S, TIMEOUT_S
from timeweave.protocol.liveness.timing import WARN_S

UNTROUBLED_S = CLIENT_GIVES_UP_S - WARN_S  # left, at least, if the agent knows of no trouble
LAST_CHANCE_S = 2.5  # for an agent that has just woken to find that its bad news is old
LONGEST_WAIT_S = 1.0  # between two looks; a longer one was a pause of this process
PROOF_S = 7.0  # that the alive date can trail in a healthy group, which marking must leave it
BEAT_GAP_S = 1.75  # a longer one between two beats was a pause
CALM_S = 2.0  # after a trouble, in which news of another rank's call arrives
NO_VERDICT = "gave no verdict in time"


class Deadline:
    def __init__(self, now: Callable[[], float], timeout_s: float = TIMEOUT_S) -> None:
        self._now, self.timeout_s = now, timeout_s
        self.silent_s = 0.0  # of the agent, counted in waits
        self.called_s = 0.0  # when the call became the first
        self.cleaning_s = 0.0  # that the open calls would need before they could raise
        self.trouble = ""  # as the agent last described it
        self.trouble_s = inf  # when it began
        self._cause: Cause | None = None
        self._ready_s = self._quiet_s = 0.0  # the ages of the late date and the alive date
        self._led_s = 0.0  # the first of them at the last commit
        self._goes_on = False  # the open step is not its call's first
        self._moved = False  # all had made the call when an agent restarted
        self._looked_s = 0.0
        self._beat_s = self._troubled_s = self._late_s = -inf  # the latest of each

    @property
    def left_s(self) -> float:
        """Until it must give up, as of its last look."""
        late_s, alive_s = -self._ready_s - self.cleaning_s, -self._quiet_s - self._spare_s
        return due_s(late_s, alive_s, self.timeout_s, CLIENT_GIVES_UP_S)

    @property
    def _spare_s(self) -> float:
        return min(self.cleaning_s, CLIENT_GIVES_UP_S - PROOF_S)

    def is_due(self, within_s: float = 0.0) -> bool:
        return self.left_s <= within_s

    @property
    def is_overrun(self) -> bool:
        """Whether it is the call's `timeout_s` that runs out, and not the time for a loss."""
        late_s = -self._ready_s - self.cleaning_s
        return due_s(late_s, inf, self.timeout_s, CLIENT_GIVES_UP_S) <= LONGEST_WAIT_S

    @property
    def reason(self) -> str:
        """Of running out of time, apart from the `trouble`."""
        if not self.is_overrun:
            return f"not every host and rank answered for {self._quiet_s:.0f} s"
        if self.cleaning_s < WARN_S:
            return out_of_time(self.timeout_s)
        enough_s = ceil(self.timeout_s + self.cleaning_s)
        return (
            f"{out_of_time(self.timeout_s)}, less the {self.cleaning_s:.0f} s that its outputs "
            f"take to mark as failed: pass timeout_s={enough_s} to allow for that"
        )

    @property
    def agents_part(self) -> str:
        """What to say of a silent agent. The time can also run out between two of its beats."""
        is_between_beats = self.silent_s < BEAT_GAP_S and self.is_due(LONGEST_WAIT_S)
        return NO_VERDICT if is_between_beats else f"is frozen: {self.silent_s:.0f} s silent"

    @property
    def cause(self) -> Cause:
        """Of running out of time. The host that a silent agent last named may be back."""
        is_known = self.trouble and self.silent_s < WARN_S
        return self._cause if is_known and self._cause else Cause("slow")

    def note_call(self) -> None:
        """While no other is open."""
        self.called_s = self._looked_s = self._beat_s = self._now()
        self._ready_s, self._quiet_s = self._led_s if self._goes_on else 0.0, 0.0

    def go_on(self) -> None:
        """The step that has just committed turns out to lead to another."""
        self._goes_on = True

    def note_commit(self, leads: bool = False) -> None:
        """`leads` says that the call has another step."""
        self._spend()
        self._led_s, self._goes_on, quiet_s = self._ready_s, leads, self._quiet_s
        self.note_call()
        self._quiet_s = quiet_s if leads else 0.0
        self.trouble, self.trouble_s, self._moved = "", inf, False

    def note_beat(self, beat: ipc.Beat) -> bool:
        """True if the time is up."""
        self._spend()
        now_s, troubled_s = self._looked_s, CLIENT_GIVES_UP_S - beat.left_s
        if not (self._moved or self._goes_on):
            self._ready_s = min(self._ready_s, beat.ready_s)
        self._quiet_s = min(self._quiet_s, beat.quiet_s)
        if beat.left_s < UNTROUBLED_S:  # a fault may be older than the call
            last_chance_s = CLIENT_GIVES_UP_S - LAST_CHANCE_S - self._spare_s
            self._quiet_s = max(self._quiet_s, min(troubled_s, last_chance_s))
        if beat.trouble or self._quiet_s < PROOF_S:  # a new agent's ignorance denies nothing
            self.trouble, self._cause = beat.trouble, beat.cause
            self.trouble_s = now_s - troubled_s
        if now_s > self._beat_s + BEAT_GAP_S or troubled_s > BEAT_GAP_S:
            self._troubled_s = now_s
        self._beat_s, self._late_s = now_s, now_s - beat.ready_s
        return self.is_due()

    def would_know_of_a_call(self, by_s: float) -> bool:
        """Whether no trouble can be hiding that the other ranks had called by then."""
        now_s = self._now()
        is_calm = self._troubled_s + CALM_S < now_s < self._beat_s + BEAT_GAP_S
        return is_calm or self._late_s >= by_s

    def note_silence(self, waited_s: float, limit_s: float = SILENCE_S) -> bool:
        """True if another such wait would be too long."""
        self._spend()
        self.silent_s += waited_s
        return self.is_due(waited_s) or self.silent_s + waited_s > limit_s

    def interrupt(self, moving: bool) -> None:
        """An agent restarts. `moving` says that all ranks had made the call."""
        self._spend()
        self._moved |= moving
        if self._moved:  # so no rank has been late yet
            self.called_s = self._looked_s

    def note_resuming(self, waits_s: float, late_s: float = -inf, alive_s: float = -inf) -> bool:
        """Call at every tick of a resumption with a call open. True if the time is up.

        `late_s` and `alive_s` are the resumption's own proofs, if it has any.
        """
        self._spend()
        self._quiet_s = min(self._quiet_s, self._looked_s - alive_s)
        if not (self._moved or self._goes_on):
            self._ready_s = min(self._ready_s, self._looked_s - late_s)
        return self.is_due(waits_s)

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
        self._spend()
        now_s = self._troubled_s = self._looked_s
        self.silent_s, self._moved = 0.0, self._moved or moving
        if self._moved or not has_calls:
            self.called_s = now_s
        if not has_calls:
            return Clocks()
        away_s = self._quiet_s
        if contact_s is not None:
            self._quiet_s = min(away_s, max(now_s - contact_s, 0.0))
        call = self._ready_s, now_s - self.called_s, self._moved or self._goes_on
        return Clocks(self._quiet_s, restarted, away_s, *call)

    def _spend(self) -> None:
        before_s, self._looked_s = self._looked_s, self._now()
        spent_s = min(self._looked_s - before_s, LONGEST_WAIT_S)
        self._ready_s, self._quiet_s = self._ready_s + spent_s, self._quiet_s + spent_s
