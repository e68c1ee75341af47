"""The steps of a dispatch or a combine: their routing, their data, and their bounds."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache

import ml_dtypes
import msgspec
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from timeweave.bench import tensors
from timeweave.model.experts import Experts, copies
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload

POOL_PLACES = 1 << 20
TUNING_STEPS = 8
EXACT_SUM = 256  # bfloat16 holds every whole number up to this


class Tokens(msgspec.Struct, frozen=True):
    """Hosts are positions in the workload, and ranks are rank ids."""

    experts: Experts
    ranks: tuple[int, ...]  # of each host
    groups: tuple[tuple[int, ...], ...]  # of hosts; all run each step at once
    combine: bool = False

    @staticmethod
    def of(workload: Workload, group_hosts: int, combine: bool) -> Tokens:
        """The workload has the hosts of all groups, each `group_hosts` in a row; 0 for all."""
        assert workload.experts
        hosts = np.arange(len(workload.hosts)).reshape(-1, group_hosts or len(workload.hosts))
        return Tokens(workload.experts, workload.ranks, tuple(map(tuple, hosts.tolist())), combine)

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(np.uint8 if self.experts.token_bytes % 2 else ml_dtypes.bfloat16)

    @property
    def host_of(self) -> np.ndarray:
        return np.repeat(np.arange(len(self.ranks)), self.ranks)

    def workloads(self, job: Workload) -> list[Workload]:
        """Of the groups."""
        return [with_tokens(job, [job.hosts[host] for host in hosts]) for hosts in self.groups]

    def ranks_with(self, rank: int, members: Sequence[int]) -> np.ndarray:
        """Those of `members` that are in a rank's group."""
        host_of = self.host_of
        hosts = next(group for group in self.groups if host_of[rank] in group)
        return np.array(members)[np.isin(host_of[list(members)], hosts)]

    def placement(self, size: int) -> np.ndarray:
        return np.arange(self.experts.count) * size // self.experts.count

    def ids(self, step: int, group: np.ndarray) -> np.ndarray:
        """Of all a group's tokens. Groups agree on the popular experts, as replicas do."""
        step %= 2**32
        return self.experts.draw([step], [step, group[0]], len(group) * self.experts.tokens)

    def ends(self, step: int, group: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The host that each of a group's tokens starts on, and those that want it."""
        hosts = self.host_of[group]
        targets = self.placement(len(group))[self.ids(step, group)]
        return hosts.repeat(self.experts.tokens), hosts[targets]

    def host_bytes(self, step: int, host: int) -> np.ndarray:
        """Between the hosts of one host's group, when each gets one copy of a token."""
        group = self.ranks_with(sum(self.ranks[:host]), range(sum(self.ranks)))
        sent = copies(range(len(self.ranks)), *self.ends(step, group)) * self.experts.token_bytes
        return sent.T if self.combine else sent

    def by_host(self, workload: Workload) -> Workload:
        """A mean step as an all-to-all of one copy a host: what a peer's pace is tuned to."""
        steps = [self.host_bytes(step, g[0]) for g in self.groups for step in range(TUNING_STEPS)]
        matrix = np.sum(steps, axis=0) // TUNING_STEPS
        ranks = (1,) * len(self.ranks)
        return replace(workload, ranks=ranks, size=None, matrix=matrix, experts=None, rule=None)


def with_tokens(workload: Workload, hosts: Sequence[int], tokens: int | None = None) -> Workload:
    """The same experts on these hosts, with so many tokens a rank."""
    assert workload.experts
    experts = workload.experts
    experts = experts if tokens is None else msgspec.structs.replace(experts, tokens=tokens)
    ranks = tuple(workload.topology.hosts[host].ranks for host in hosts)
    size = experts.size(sum(ranks))
    return check_workload(
        replace(workload, hosts=tuple(hosts), ranks=ranks, size=size, experts=experts)
    )


class TokenBounds:
    """Each token is counted once, over all groups together."""

    def __init__(self, tokens: Tokens) -> None:
        self._tokens, self._cuts = tokens, dict[object, list[np.ndarray]]()

    def of(self, workload: Workload, hosts: Sequence[int], step: int) -> float:
        """`workload` has the rates and the hosts that ran; `hosts` has all, by position."""
        from timeweave.plan.experts import likely_cuts
        from timeweave.verify.bound import flight_bound
        from timeweave.verify.experts import token_bound

        tokens, index = self._tokens, np.array(hosts)
        members = np.flatnonzero(workload.in_job[index[tokens.host_of]])
        groups = [members[np.isin(tokens.host_of[members], group)] for group in tokens.groups]
        ends = [tokens.ends(step, group) for group in groups if len(group)]
        sources, targets = (index[np.concatenate(column)] for column in zip(*ends, strict=True))
        if (key := (workload.hosts, workload.rate.tobytes())) not in self._cuts:
            self._cuts[key] = likely_cuts(workload)
        cuts = self._cuts[key]
        time_s = token_bound(workload, cuts, sources, targets, tokens.combine)
        return max(time_s * tokens.experts.token_bytes, flight_bound(workload))


@cache
def _pool(payload: str, dtype: np.dtype, width: int, limit: int) -> np.ndarray:
    """A row for each place. Random ones are whole numbers, of which any `limit` sum exactly."""
    if payload != tensors.RANDOM:
        return sliding_window_view(tensors.values(payload, dtype, POOL_PLACES + width), width)
    most = EXACT_SUM if dtype == np.uint8 else max(EXACT_SUM // limit, 1)  # bytes wrap
    return sliding_window_view(tensors.whole_numbers(most, POOL_PLACES + width, dtype), width)


def _differing(out: np.ndarray, expected: np.ndarray) -> int:
    """In bytes. If the shape or the type is wrong, all are."""
    fits = (out.shape, out.dtype) == (expected.shape, expected.dtype)
    same = np.count_nonzero(out.view(np.uint8) == expected.view(np.uint8)) if fits else 0
    return max(out.nbytes, expected.nbytes) - int(same)


class TokenPayload:
    """One process's inputs for a step, and the check of its outputs. `own` indexes `group`."""

    def __init__(
        self, tokens: Tokens, group: np.ndarray, own: Sequence[int], payload: str = tensors.RANDOM
    ) -> None:
        self.tokens, self._group, self._own = tokens, group, own
        experts, dtype = tokens.experts, tokens.dtype
        self._pool = _pool(payload, dtype, experts.token_bytes // dtype.itemsize, experts.top_k)
        self._rounds = tokens.combine and payload != tensors.RANDOM and dtype != np.uint8
        self._scatters = payload == tensors.RANDOM and dtype != np.uint8
        self.placement = tokens.placement(len(group))
        self.outs: list[np.ndarray] = []  # whatever the call returned, rank by rank

    def prepare(self, step: int, seed: int) -> None:
        self._seed, self.outs = seed, []
        self._ids = self.tokens.ids(step, self._group)
        self._targets = self.placement[self._ids]
        count = self.tokens.experts.tokens
        self._sent = [np.arange(rank * count, (rank + 1) * count) for rank in self._own]
        self._wanted = [np.flatnonzero((self._targets == rank).any(axis=1)) for rank in self._own]
        self.x = [self._rows(tokens, -1) for tokens in self._sent]
        self.ids = [self._ids[tokens] for tokens in self._sent]
        self.weights = [self._weights(tokens) for tokens in self._sent]

    def results(self) -> list[np.ndarray]:
        return list(map(self._rows, self._wanted, self._own))

    def wrong_bytes(self) -> int:
        if self.tokens.combine:
            pairs = zip(self.outs, self._sent, strict=True)
            return sum(self._wrong_sum_bytes(out, tokens) for out, tokens in pairs)
        return sum(_differing(*pair) for pair in zip(self.outs, self._received(), strict=True))

    def unpoisoned_bytes(self) -> int:
        """A call that fails returns nothing."""
        return 0

    def _received(self) -> list[np.ndarray]:
        pairs = zip(self._wanted, self._own, strict=True)
        return [
            *(self._rows(tokens, -1) for tokens in self._wanted),
            *(np.where(self._targets[t] == rank, self._ids[t], -1) for t, rank in pairs),
            *map(self._weights, self._wanted),
        ]

    def _wrong_sum_bytes(self, out: np.ndarray, tokens: np.ndarray) -> int:
        total, dtype = self._sum(tokens), self.tokens.dtype
        total = tensors.scattered_sums(total) if self._scatters else total
        if not self._rounds or (out.shape, out.dtype) != (total.shape, dtype):
            return _differing(out, total.astype(dtype))
        # A partial sum may be rounded to the rows' type after any term.
        error = self.tokens.experts.top_k * float(ml_dtypes.finfo(dtype).eps) / 2
        return tensors.wrong_sum_bytes(out, total, error * self._sum(tokens, abs))

    def _sum(self, tokens: np.ndarray, of: Callable = np.asarray) -> np.ndarray:
        ranks = np.sort(self._targets[tokens], axis=1)
        new = np.diff(ranks, prepend=-1) > 0
        total = np.zeros(
            (len(tokens), self._pool.shape[1]), np.float32 if self._rounds else np.int32
        )
        for column, counts in zip(ranks.T, new.T, strict=True):
            rows = self._pool[self._places(tokens[counts], column[counts])]
            total[counts] += of(rows.astype(total.dtype))
        return total

    def _places(self, tokens: np.ndarray, maker: np.ndarray | int) -> np.ndarray:
        name = (tokens * (len(self._group) + 1) + maker + 1).astype(np.uint64)
        name ^= np.uint64(hash((self._seed, int(self._group[0]))) % 2**64)
        for odd in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9):
            name *= np.uint64(odd)
            name ^= name >> np.uint64(31)
        return (name % np.uint64(POOL_PLACES)).astype(np.int64)

    def _rows(self, tokens: np.ndarray, maker: np.ndarray | int) -> np.ndarray:
        """Those that a rank makes of these tokens, or for -1 the tokens themselves."""
        rows = self._pool[self._places(tokens, maker)]
        return tensors.scatter(rows) if self._scatters else rows

    def _weights(self, tokens: np.ndarray) -> np.ndarray:
        return (self._places(tokens, -1)[:, None] + self._ids[tokens]).astype(np.float32)
