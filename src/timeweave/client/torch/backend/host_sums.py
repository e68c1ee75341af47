"""Sums in a fixed order that send one term for each host, where rank order sends one for each rank.

A `Job` needs the same bits from every try of a step, but no particular order. So the ranks that
shared a host when the job began are a *team*. Each team adds its terms in rank order, and the
teams' sums are added in the order of their first ranks. The teams stay as they are if ranks move,
so a move can cost time, but changes no bit.

A small sum brings every term to one rank, which adds them in that same order. So the bits of an
element do not depend on what it is summed beside, as in DDP's buckets, which a resume changes.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np
import torch

from timeweave.client.torch.backend.shared import empty_array
from timeweave.protocol.sums import Summation

LEAST_BYTES = 1 << 19  # of a rank's input: less gains less than the further step costs

Teams = Sequence[Sequence[int]]

# A number for the first host of each global rank, while a `Job` has turned determinism on.
first_hosts: Sequence[int] = ()


def teams_of(global_ranks: Sequence[int]) -> Teams:
    """In the group's ranks. Empty if rank order is as good, or the program has asked for it."""
    if not (first_hosts and torch.is_deterministic_algorithms_warn_only_enabled()):
        return ()
    teams = defaultdict(list)
    for rank, global_rank in enumerate(global_ranks):
        teams[first_hosts[global_rank % len(first_hosts)]].append(rank)
    return list(teams.values()) if 1 < len(teams) < len(global_ranks) else ()


class HostSum:
    """One rank's part in a reduce-scatter of two all-to-alls, with counts in PyTorch's ranks.

    Each member of a team sums the team's terms for an equal share of the receivers.
    """

    def __init__(self, teams: Teams, rank: int, data: np.ndarray, op: str) -> None:
        self._size = size = sum(map(len, teams))
        shard = -(-data.size // size)
        self._starts = [min(shard * each, data.size) for each in range(size + 1)]
        self._teams, self._rank, self._dtype = teams, rank, data.dtype
        self._team = next(team for team in teams if rank in team)
        self._summation = Summation(data.dtype, op, size)

    def inside_team(self) -> tuple[np.ndarray, list[int], list[int]]:
        """The first all-to-all's output, its counts, and the counts of the input."""
        shares = self._shares(self._team)
        sent = {member: self._length(share) for member, share in shares.items()}
        terms = empty_array((len(shares), sent[self._rank]), self._dtype)
        return terms, self._counts(dict.fromkeys(shares, sent[self._rank])), self._counts(sent)

    def between_teams(
        self, terms: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, list[int], list[int]]:
        """Given the first's output: the second's output, input, and the counts of each."""
        share = self._shares(self._team)[self._rank]
        sent = {each: self._length(range(each, each + 1)) for each in share}
        length, senders = self._length(range(self._rank, self._rank + 1)), self._senders()
        sums = empty_array((len(senders), length), self._summation.partial_dtype)
        expected = dict.fromkeys(senders, length)
        return sums, self._added(terms), self._counts(expected), self._counts(sent)

    def result(self, sums: np.ndarray) -> np.ndarray:
        """Given the second's output, whose rows are in the order of their senders."""
        senders = self._senders()
        rows = dict(zip(sorted(senders), sums, strict=True))
        return self._summation.finish(self._added(rows[each] for each in senders))

    def _added(self, rows: Iterable[np.ndarray]) -> np.ndarray:
        first, *rest = rows
        total = empty_array(len(first), self._summation.partial_dtype)
        total[...] = first
        for row in rest:
            self._summation.add(total, row)
        return total

    def _shares(self, team: Sequence[int]) -> dict[int, range]:
        ends = (self._size * index // len(team) for index in range(len(team) + 1))
        return {member: range(*each) for member, each in zip(team, pairwise(ends), strict=True)}

    def _senders(self) -> list[int]:
        """The member of each team that sums for this rank."""
        shares = (each for team in self._teams for each in self._shares(team).items())
        return [member for member, share in shares if self._rank in share]

    def _length(self, ranks: range) -> int:
        return self._starts[ranks.stop] - self._starts[ranks.start]

    def _counts(self, some: dict[int, int]) -> list[int]:
        return [some.get(rank, 0) for rank in range(self._size)]
