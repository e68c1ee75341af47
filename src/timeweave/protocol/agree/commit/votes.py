"""Counting votes and confirmations: rules 2 and 4."""

from __future__ import annotations

from collections.abc import Collection
from functools import lru_cache

from xxhash import xxh3_64_intdigest

from timeweave.model.membership import QUORUM
from timeweave.protocol.agree.messages import Vote
from timeweave.protocol.calls import Roster


@lru_cache(1024)
def tag_of(signature: str, version: str) -> int:
    return xxh3_64_intdigest(f"{version} {signature}".encode())


def agree(votes: Collection[Vote]) -> bool:
    """Whether they are for one call and version, and every pair's counts match."""
    one_call = len({vote.tag for vote in votes}) == 1
    return one_call and not sum([vote.balance for vote in votes]) % 2**64


def need_no_confirming(votes: Collection[Vote], hosts: int) -> bool:
    """Whether these are all the votes, and no reform can ever ask about their step."""
    return len(votes) == hosts and not any(vote.can_reform for vote in votes)


def too_few(roster: Roster, hosts: int, ranks: int) -> bool:
    """Whether so many hosts, with so many ranks, cannot reform by themselves."""
    return roster.membership.share(hosts, ranks) < QUORUM


def witness_count(roster: Roster) -> int:
    """The fewest first hosts whose confirmations let calls return."""
    size = len(roster.hosts)
    rests = ((n, size - n, roster.size - roster.firsts[n]) for n in range(1, size + 1))
    return next(n for n, hosts, ranks in rests if too_few(roster, hosts, ranks))


class Confirmations:
    """Of one commit, from any hosts."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.sources: set[int] = set()
        self._unaware_ranks = roster.size

    def add(self, source: int) -> bool:
        """True once calls may return."""
        roster = self._roster
        if source not in self.sources:
            self.sources.add(source)
            self._unaware_ranks -= roster.firsts[source + 1] - roster.firsts[source]
        unaware = len(roster.hosts) - len(self.sources)
        return unaware < len(self.sources) and too_few(roster, unaware, self._unaware_ranks)
