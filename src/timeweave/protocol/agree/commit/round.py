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

from timeweave.protocol.agree.messages import Call, Called, Vote
from timeweave.protocol.calls import VARYING_KEY, Roster, abridge, mismatch, signature_with_counts
from timeweave.protocol.liveness import timing


class Stage(Enum):
    CALLING, AUDITING, PLANNING, MOVING = range(4)


class Round:
    stage = Stage.CALLING
    stage_s = 0.0  # when it began, or when the latest call came
    first_call_s: float | None = None  # only once a member has had to wait
    planning_s = 0.0  # for which it had no schedule
    summoned_s = float("-inf")
    shared = False  # the root's own vote has gone to the witnesses
    first_revision = 0  # of the table; votes that were cast under an older one are void
    doomed = False  # it can never commit
    _counted = ""  # the signature of the first call with counts
    timeout_s = inf  # the shortest of its callers'
    own_planned_s = 0.0  # the longest of the hosts' own estimates
    real_planned_s: float | None = None  # by all hosts' loads, once a slow step has them
    busiest_s = 0.0  # that the loads which came with the calls need of any link
    relayed_s = 0.0  # likewise: the longest that small relay buffers make any host's frames take

    def __init__(self, roster: Roster, number: int) -> None:
        self._roster, self.number = roster, number
        self.calls: dict[int, Call] = {}  # these six by position
        self.announced: dict[int, Called] = {}  # by the C; each counts as a call like the root's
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
    def may_begin_again(self) -> bool:
        """On another version (rule 6). It is sure only if it `knows_voters`."""
        voters = (self.calls[i] for i in self.votes if i in self.calls)
        is_awaited = len(self.calls.keys() | self.votes.keys()) < len(self._roster.hosts)
        return is_awaited and all(call.balance and not call.due_bytes for call in voters)

    @property
    def knows_voters(self) -> bool:
        return all(i in self.calls and self.calls[i].due_bytes is not None for i in self.votes)

    def begin_again(self, first_revision: int) -> None:
        self.first_revision, self.shared = first_revision, False
        for each in self.votes, self.called_s, self.held_s:
            each.clear()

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
        return max(self.real_planned_s or self.own_planned_s, self.relayed_s)

    @property
    def is_plan_a_guess(self) -> bool:
        return self.real_planned_s is None and any(call.uneven for call in self.calls.values())

    def wants_load(self, position: int, now: float) -> bool:
        """Only a step that takes long has any use for its planned time."""
        slow = self.stage is Stage.MOVING and now > self.stage_s + timing.HEARTBEAT_S
        return slow and self.calls[position].uneven and position not in self.loads

    @property
    def lacking(self) -> str:
        """The hosts that have yet to hold their results, for a person."""
        return abridge([host for i, host in enumerate(self._roster.hosts) if i not in self.votes])
