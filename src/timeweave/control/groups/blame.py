"""Which hosts a reform leaves out, from what the ranks' errors blamed. No I/O.

1. Hosts that blame the same hosts are one side. When sides blame each other, the data links have
   split the group, and the largest side stays.
2. A host that most of that side blame is left out, unless it repeats the blame, which shows that
   the data links reach it again. Even so it is left out the second time running.
3. A verdict that blames most of the group, and that they repeat, is the word of a root that could
   not hear them. It counts against the hosts that it spared.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from timeweave.model.membership import QUORUM, Membership
from timeweave.remote.rendezvous import Join


def cut_off(joins: Sequence[Join]) -> set[str]:
    """The hosts beyond a split in the data links (rule 1).

    A blamed host that has woken or been reconnected hears the verdict and repeats it, so it is on
    the side that blames it, and stays.
    """
    sides: dict[frozenset[str], list[Join]] = {}
    for join in sorted(joins, key=lambda join: min(join.ranks)):
        if join.unreachable:
            sides.setdefault(frozenset(join.unreachable), []).append(join)
    if len(sides) < 2:
        return set()
    blamed = max(sides, key=lambda blamed: sum(len(join.ranks) for join in sides[blamed]))
    staying = {join.host for join in sides.pop(blamed)}
    return {
        join.host
        for their_blame, side in sides.items()
        if their_blame & staying and any(join.host in blamed for join in side)
        for join in side
    } - staying


def turn_round(membership: Membership, joins: Sequence[Join]) -> list[Join]:
    """The same requests, with the blame of rule 3 where it belongs."""
    instead = {}
    for blamed in {join.unreachable for join in joins if join.host in join.unreachable}:
        hosts = set(blamed)
        spared = [member for member in membership.members if member.host not in hosts]
        if membership.share(len(spared), sum(len(member.ranks) for member in spared)) < QUORUM:
            instead[blamed] = tuple(member.host for member in spared)
    return [
        replace(join, unreachable=instead[join.unreachable])
        if join.unreachable in instead
        else join
        for join in joins
    ]


def judge(
    membership: Membership, members: Sequence[Join], suspected_before: Collection[str]
) -> tuple[set[str], frozenset[str]]:
    """The hosts to leave out, and those that most ranks blame."""
    members = turn_round(membership, members)
    beyond = cut_off(members)
    members = [join for join in members if join.host not in beyond]
    blame = Counter(host for join in members for host in set(join.unreachable) for _ in join.ranks)
    voters = sum(len(join.ranks) for join in members)
    suspects = frozenset(host for host, votes in blame.items() if 2 * votes > voters)
    reached = {join.host for join in members if join.host in join.unreachable}
    unreached = {join.host for join in members} - reached
    return beyond | (suspects & unreached.union(suspected_before)), suspects
