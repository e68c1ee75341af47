"""The votes and confirmations that pass between members, without the root."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable
from math import inf

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.votes import agree, need_no_confirming
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import Vote
from timeweave.protocol.fabric import Way


class Shortcut:
    def __init__(self, context: Context, bad_links: Callable[[], Iterable[int]]) -> None:
        self._context, self._bad_links, self._size = context, bad_links, len(context.roster.hosts)
        self.is_witness = context.roster.me < context.witnesses
        self.confirmers: set[int] = set()  # the witnesses that have confirmed the present step
        self.unheard: set[int] = set()  # hosts whose word for the last step has still not come
        self._votes: dict[int, dict[int, Vote]] = {}  # by step, the present or the next, and source
        self._ways: dict[bool, list[Way]] = {}
        self._ways_revision, self._checked_s = -1, -inf

    def suits(self, planned_s: float) -> bool:
        saved_s = self._context.round_trip_s + limits.WAKE_UPS_S
        return (
            self._size <= limits.SHORTCUT_HOSTS
            and planned_s < limits.SHORTCUT_ROUND_TRIPS * saved_s
        )

    def ways(self, to_all: bool) -> list[Way]:
        """To all or to the witnesses, but not to the root, which the uplink reaches."""
        context, peers = self._context, self._context.peers
        if (now := context.now()) > self._checked_s + limits.WATCH_S:
            self._checked_s = now
            peers.avoid(self._bad_links())
        if self._ways_revision != peers.ways_revision:
            self._ways, self._ways_revision = {}, peers.ways_revision
        if to_all not in self._ways:
            hosts = context.roster.hosts[1 : self._size if to_all else context.witnesses]
            self._ways[to_all] = peers.ways_to(hosts)
        return self._ways[to_all]

    def count(self, vote: Vote, present: int) -> bool:
        """True if this shows that the present step has committed."""
        if vote.step == present - 1 and not vote.can_reform:
            self.unheard.discard(vote.source)
        if not 0 <= vote.step - present <= 1:
            return False
        votes = self._votes.setdefault(vote.step, {})
        votes[vote.source] = vote
        return vote.step == present and len(votes) == self._size and agree(votes.values())

    def votes_for(self, step: int) -> Collection[Vote]:
        return self._votes.get(step, {}).values()

    def skip_to(self, step: int) -> None:
        """Every word for the steps before this one has come."""
        self._votes = {step: self._votes.get(step, {})}
        self.unheard.clear()

    def may_return(self, step: int) -> bool:
        return need_no_confirming(self.votes_for(step), self._size)

    def forget(self, step: int) -> None:
        votes, self.unheard = self._votes.pop(step, {}), set()
        if 0 < len(self.confirmers) < self._context.witnesses:
            self.unheard = set(range(self._context.witnesses)) - self.confirmers
        elif 0 in votes and len(votes) < self._size and not votes[0].can_reform:
            self.unheard = set(range(self._size)) - votes.keys()
        self.confirmers.clear()
