"""Which hosts a reform leaves out, from what the ranks' errors blamed. No I/O.

1. Hosts that blame the same hosts are one side. When sides blame each other, the data links have
   split the group, and the largest side stays.
2. A host that most of that side blame is left out, unless it repeats the blame, which shows that
   the data links reach it again. Even so it is left out the second time running.
3. A verdict that blames most of the group, and that they repeat, is the word of a root that could
   not hear them. It counts against the hosts that it spared.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from timeweave.model.membership import QUORUM, Membership
from timeweave.remote.rendezvous import Join


@dataclass
class _Side:
    ranks: Counter[str] = field(default_factory=Counter)  # how many have come, by host
    first_rank: int = 1 << 62


class Blame:
    """What some requests say. Thousands repeat one verdict, which is then weighed only once."""

    def __init__(self, membership: Membership, joins: Iterable[Join]) -> None:
        by_verdict: dict[tuple[str, ...], list[Join]] = defaultdict(list)
        for join in joins:
            by_verdict[join.unreachable].append(join)
        self._sides: dict[frozenset[str], _Side] = defaultdict(_Side)  # by whom they blame
        for verdict, its in by_verdict.items():
            side = self._sides[_turned_round(membership, frozenset(verdict), its)]
            for join in its:
                side.ranks[join.host] = side.ranks.get(join.host, 0) + len(join.ranks)
            side.first_rank = min(side.first_rank, *(min(join.ranks) for join in its))
        self.by_anyone: frozenset[str] = frozenset().union(*self._sides)
        self.beyond = self._cut_off()

    def _cut_off(self) -> set[str]:
        """The hosts beyond a split in the data links (rule 1).

        A blamed host that has woken or been reconnected hears the verdict and repeats it, so it is
        on the side that blames it, and stays.
        """
        sides = {blamed: side for blamed, side in self._sides.items() if blamed}
        if len(sides) < 2:
            return set()
        blamed = max(sides, key=lambda it: (sides[it].ranks.total(), -sides[it].first_rank))
        staying = set(sides.pop(blamed).ranks)
        return {
            host
            for their_blame, side in sides.items()
            if not (staying.isdisjoint(their_blame) or blamed.isdisjoint(side.ranks))
            for host in side.ranks
        } - staying

    def judge(self, suspected_before: Collection[str]) -> tuple[set[str], frozenset[str]]:
        """The hosts to leave out, and those that most ranks blame."""
        votes: Counter[str] = Counter()
        voters, came, reached = 0, set[str](), set[str]()
        for blamed, side in self._sides.items():
            hosts = side.ranks.keys() - self.beyond
            weight = sum(map(side.ranks.__getitem__, hosts))
            votes.update(dict.fromkeys(blamed, weight))
            voters += weight
            came |= hosts
            reached |= hosts & blamed
        suspects = frozenset(host for host, count in votes.items() if 2 * count > voters)
        return self.beyond | (suspects & (came - reached).union(suspected_before)), suspects


def _turned_round(group: Membership, blamed: frozenset[str], joins: list[Join]) -> frozenset[str]:
    """Rule 3. A verdict of under half of the hosts is not one."""
    if 2 * len(blamed) <= len(group.members) or blamed.isdisjoint(join.host for join in joins):
        return blamed
    spared = [member for member in group.members if member.host not in blamed]
    is_few = group.share(len(spared), sum(len(member.ranks) for member in spared)) < QUORUM
    return frozenset(member.host for member in spared) if is_few else blamed
