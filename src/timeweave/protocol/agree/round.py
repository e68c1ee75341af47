"""What the root knows of the step in progress.

    CALLING  -> AUDITING   all have called, and some pair's counts disagree
    CALLING  -> PLANNING   all have called, and the calls match
    PLANNING -> MOVING     the table has a version for them

A step commits from any stage, since a brief one may send the root nothing but votes.
"""

from __future__ import annotations

from collections.abc import Mapping
from enum import Enum

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Call, Vote
from timeweave.protocol.agree.reasons import name_slow_links, too_slow
from timeweave.protocol.calls import VARYING_KEY, Roster, abridge, mismatch, signature_with_counts
from timeweave.protocol.liveness import timing

OWED_RATIO = 1.25  # allows for frames whose acknowledgements are on their way


class Stage(Enum):
    CALLING, AUDITING, PLANNING, MOVING = range(4)


class Round:
    stage = Stage.CALLING
    stage_s = 0.0  # when it began, or when the latest call came
    first_call_s: float | None = None  # only once a member has had to wait
    last_call_s = float("-inf")  # when the latest call was made
    unheard_s = 0.0  # and how long it then took to be heard
    planning_s = 0.0  # for which it had no schedule
    summoned_s = float("-inf")
    shared = False  # the root's own vote has gone to the witnesses
    first_revision = 0  # of the table; votes that were cast under an older one are void
    doomed = False  # it can never commit
    _counted = ""  # the signature of the first call with counts
    own_planned_s = 0.0  # the longest of the hosts' own estimates
    crowd = 1  # the most steps that have run at once on any of its hosts
    real_planned_s: float | None = None  # by all hosts' loads, once a slow step has them
    relayed_s = 0.0  # likewise: the longest that small relay buffers make any host's frames take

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
        return max(self.real_planned_s or self.own_planned_s, self.relayed_s) * self.crowd

    @property
    def is_plan_a_guess(self) -> bool:
        return self.real_planned_s is None and any(call.uneven for call in self.calls.values())

    @property
    def is_plan_told(self) -> bool:
        """A short call stays short through a restart, so the members must hear no such guess."""
        is_sure = self.stage is Stage.MOVING and (self.real_planned_s or not self.calls[0].uneven)
        return bool(is_sure) or self.planned_s >= limits.SHORT_CALL_S

    def wants_load(self, position: int, now: float) -> bool:
        """Only a step that takes long has any use for its limit."""
        slow = self.stage is Stage.MOVING and now > self.stage_s + timing.HEARTBEAT_S
        return slow and self.calls[position].uneven and position not in self.loads

    @property
    def _waiting(self) -> list[int]:
        return sorted(self.calls.keys() - self.votes.keys())

    @property
    def left(self) -> float:
        """The share of the step, as the hosts last said. Waiting for a ceiling is progress too."""
        left = sum(max(1 - self.calls[i].received, 1e-6) for i in self._waiting) / len(self.calls)
        paid = [share for call in self.calls.values() for share in call.paid]
        if not paid or any(call.due_bytes is None for call in self.calls.values()):
            return left  # a host's first word must not make it grow
        return left * (1 - sum(paid) / len(paid) / 2)

    @property
    def _knows_debts(self) -> bool:
        return all(call.age_s > limits.OWED_AFTER_S for call in self.calls.values())

    @property
    def most_owed(self) -> float:
        """What one host has yet to deliver, as a share of the most that any sends."""
        owed = [call.owed for call in self.calls.values() if call.owed]
        if not owed or not self._knows_debts:
            return 1.0
        return max(left for left, _ in owed) / max(whole for _, whole in owed)

    @property
    def most_left(self) -> tuple[float, float]:
        """The most that a host has yet to receive or deliver, and of how much.

        Both are shares of the most that any has in all. Under a ceiling, rates say nothing.
        """
        calls = self.calls.values()
        if not self._knows_debts or any(call.paid for call in calls):
            return 1.0, 0.0
        due = ((self.calls[i].received, self.calls[i].due_bytes or 0) for i in self._waiting)
        parts = [((1 - share) * whole, float(whole)) for share, whole in due]
        parts += [(call.owed[0], call.owed[1]) for call in calls if call.owed]
        most = max(1, *(whole for _, whole in parts), *(call.due_bytes or 0 for call in calls))
        left, whole = max(parts, default=(0, 0))
        return left / most, whole / most

    @property
    def waits_for_a_sender(self) -> bool:
        """One host owes far more than any other lacks, so it does not just starve at their port."""
        if not self._knows_debts:
            return False
        owed = {i: call.owed[0] if call.owed else 0 for i, call in self.calls.items()}
        sender = max(owed, key=owed.__getitem__)
        others = (self.calls[i] for i in self._waiting if i != sender)
        lacking = [(1 - call.received) * (call.due_bytes or 0) for call in others]
        # If it owes far more than they all lack, only its news is old.
        return OWED_RATIO * max(lacking, default=0) < owed[sender] < OWED_RATIO * sum(lacking)

    @property
    def weight(self) -> float:
        """The bytes due to a host that still waits, over those due to any. `left` ignores that."""
        due = {i: call.due_bytes or 0 for i, call in self.calls.items()}
        waiting = [due[i] for i in self._waiting]
        return max(sum(waiting) * len(due) / max(sum(due.values()) * len(waiting), 1), 1.0)

    @property
    def least_progress(self) -> float:
        """Of the hosts that are due much. One that is due little may be waiting for its turn."""
        much = sum(call.due_bytes or 0 for call in self.calls.values()) / len(self.calls) / 2
        calls = (self.calls[i] for i in self._waiting)
        needy = (call for call in calls if call.due_bytes is None or call.due_bytes >= much)
        return min((call.received for call in needy), default=1.0)

    def too_slow(self, now: float, planned_s: float, slow_links: list[str]) -> str:
        hosts = abridge([self._roster.hosts[i] for i in self._waiting])
        cause = f"{hosts} still lacked data; {name_slow_links(slow_links)}"
        return too_slow(now - self.stage_s, planned_s, cause)
