"""What the root knows of the step in progress.

    CALLING  -> AUDITING   all have called, and some pair's counts disagree
    CALLING  -> PLANNING   all have called, and the calls match
    PLANNING -> MOVING     the table has a version for them

A step commits from any stage, since a brief one may send the root nothing but votes.
"""

from __future__ import annotations

from collections.abc import Mapping
from enum import Enum
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Call, Vote
from timeweave.protocol.agree.reasons import name_slow_links
from timeweave.protocol.agree.trickle import Trickle, step_limit_s
from timeweave.protocol.calls import VARYING_KEY, Roster, abridge, mismatch, signature_with_counts
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.trouble import Trouble


class Stage(Enum):
    CALLING, AUDITING, PLANNING, MOVING = range(4)


class Round:
    stage = Stage.CALLING
    stage_s = 0.0  # when it began, or when the latest call came
    first_call_s: float | None = None  # only once a member has had to wait
    planning_s = 0.0  # for which it had no schedule
    summoned_s = float("-inf")
    shared = False  # the root's own vote has gone to the witnesses
    doomed = False  # it can never commit
    _counted = ""  # the signature of the first call with counts
    own_planned_s = 0.0  # the longest of the hosts' own estimates
    real_planned_s: float | None = None  # by all hosts' loads, once a slow step has them
    first_planned_s = inf  # before a restart, if the links have been suspect since
    trickle: Trickle | None = None  # once it has been looked at while it moves

    def __init__(self, roster: Roster, number: int) -> None:
        self._roster, self.number = roster, number
        self.calls: dict[int, Call] = {}  # these five by position
        self.loads: dict[int, bytes] = {}
        self.votes: dict[int, Vote] = {}
        self.called_s: dict[int, float] = {}
        self.held_s: dict[int, float] = {}

    def enter(self, stage: Stage, now: float) -> None:
        self.stage, self.stage_s = stage, now

    @property
    def all_called(self) -> bool:
        return len(self.calls) == len(self._roster.hosts)

    @property
    def key(self) -> str:
        return self.calls[0].key

    @property
    def mean_size(self) -> int:
        if self.key != VARYING_KEY:
            return self.calls[0].size
        return self._mean(self.calls)

    @property
    def voted_size(self) -> int:
        return self._mean(self.votes)

    def _mean(self, words: Mapping[int, Call | Vote]) -> int:
        sizes = (word.size * len(self._roster.ranks(i)) for i, word in words.items())
        return sum(sizes) // self._roster.size

    def take_out_even(self, position: int, call: Call) -> list[int]:
        """The hosts whose calls differ from another's only by giving no counts, as of this one.

        They have not called until they give some. An empty step is held at once, so cannot change.
        """
        calls = {position: call}
        if not self._counted and call.key == VARYING_KEY:
            self._counted, calls = call.signature, self.calls | calls
        even = [
            each
            for each, other in (calls.items() if self._counted else ())
            if other.size and not other.uneven
            if signature_with_counts(other.signature) == self._counted
        ]
        for each in even:
            self.calls.pop(each, None)
        return even

    def mismatch(self) -> str:
        if len({call.signature for call in self.calls.values()}) < 2:
            return ""
        signatures = sorted((i, call.signature) for i, call in self.calls.items())
        return mismatch((self._roster.ranks(i), signature) for i, signature in signatures)

    @property
    def planned_s(self) -> float:
        return min(self.real_planned_s or self.own_planned_s, self.first_planned_s)

    def wants_load(self, position: int, now: float) -> bool:
        """Only a step that takes long has any use for its limit."""
        slow = self.stage is Stage.MOVING and now > self.stage_s + timing.HEARTBEAT_S
        return slow and self.calls[position].uneven and position not in self.loads

    @property
    def last_look_s(self) -> float:
        """When the step's 30 s are nearly over, if it has no time to spare for a pause then."""
        if self.stage is not Stage.MOVING:
            return inf
        last_look_s, planned_s = self.stage_s + limits.LAST_LOOK_S, self.planned_s
        if step_limit_s(planned_s) < limits.LAST_LOOKS_END_S:
            return last_look_s
        slowed = limits.SLOWED_RATIO * planned_s < limits.LAST_LOOK_S
        is_tight = slowed and self.trickle and self.trickle.is_tight
        return last_look_s - limits.LAST_SLACK_S if is_tight else inf

    @property
    def crawled_s(self) -> float:
        return self.trickle.crawled_s if self.trickle else -inf

    def is_fast_everywhere(self, now: float) -> bool:
        """Whether every host has had its data about as fast as planned, as far as it has said."""
        if self.stage is not Stage.MOVING or not self.planned_s:
            return False
        least = max(now - self.stage_s, timing.HEARTBEAT_S) / limits.SLOWED_RATIO / self.planned_s
        return all(call.progress >= least for call in self.calls.values())

    def out_of_time(self, now: float, silent: int) -> str:
        moved_s = now - self.stage_s
        return (
            f"too slow: after {moved_s:.0f} s of a step planned for {self.planned_s:.2g} s, "
            f"{self._roster.name(silent)} had also fallen silent"
        )

    def trickling(
        self, now: float, heard_s: float, telling_s: float, slow_links: list[str], spared: bool
    ) -> Trouble | None:
        """`heard_s` is when every host last was, and `telling_s` how long a verdict would take."""
        if self.stage is not Stage.MOVING:
            return None
        trickle = self.trickle = self.trickle or Trickle(self.stage_s)
        waiting = sorted(self.calls.keys() - self.votes.keys())
        left = sum(max(1 - self.calls[i].progress, 1e-6) for i in waiting) / len(self.calls)
        planned_s = self.planned_s
        trickle.share = limits.RERUN_SHARE if self.first_planned_s < inf else 1.0
        trickle.note((now, left), heard_s, telling_s > limits.QUEUED_S, planned_s, spared)
        if self.first_planned_s < inf and not spared:
            trickle.note_slowest(min(call.progress for call in self.calls.values()), planned_s)
        if trickle.moved_s(since_s := trickle.since_s) < timing.WARN_S:
            return None
        due_s = max(since_s + limits.TRICKLE_S - telling_s, now)
        reason = (
            f"too slow: after {due_s - self.stage_s:.0f} s of a step "
            f"planned for {planned_s:.2g} s, {abridge([self._roster.hosts[i] for i in waiting])} "
            f"still lacked data; {name_slow_links(slow_links)}"
        )
        return Trouble(since_s, limits.TRICKLE_S, reason, (), since_s - self.stage_s)
