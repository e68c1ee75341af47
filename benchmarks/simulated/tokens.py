"""The steps that a group's ranks hand to their agents for one dispatch or combine."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from benchmarks.simulated.ranks import Calls, counted, untouched
from timeweave.bench.mixes import tokens_of
from timeweave.bench.tokens import Tokens
from timeweave.client.experts.routing import GATHERED_BYTES, LEAST_ROOM_BYTES, room_for
from timeweave.model.experts import copies
from timeweave.model.mix import Call
from timeweave.model.routing import ROUTED_AT, Routing, busiest_host, record_type
from timeweave.model.workload import Workload
from timeweave.protocol.calls import RankCall

CHOICE_BYTES = 6  # of a token's side: a weight and an id
COUNT_BYTES = 8


@dataclass(frozen=True, eq=False)
class Routed:
    """One group's tokens in one step."""

    workload: Workload
    targets: np.ndarray  # the ranks that each token chose
    combine: bool

    @staticmethod
    def of(call: Call, step: int) -> Routed | None:
        """Of one group among several, if it has experts."""
        if not (tokens := tokens_of(call)):
            return None
        targets = tokens.placement(len(call.ranks))[tokens.ids(step, np.arange(len(call.ranks)))]
        return Routed(call.workload, targets.astype(np.uint16), call.combines)

    @staticmethod
    def by_group(job: Workload, tokens: Tokens, step: int) -> dict[str, Routed]:
        groups = {}
        for hosts, workload in zip(tokens.groups, tokens.workloads(job), strict=True):
            ranks = np.flatnonzero(np.isin(tokens.host_of, hosts))
            targets = tokens.placement(len(ranks))[tokens.ids(step, ranks)].astype(np.uint16)
            groups[f"group{hosts[0]}"] = Routed(workload, targets, tokens.combine)
        return groups

    def steps(self) -> Iterator[Calls]:
        """As the client's are, once it has seen a call of this size."""
        experts, ranks = self._experts, len(self._host_of)
        if not self.combine:
            room_bytes = room_for(experts.tokens, experts.top_k, ranks)
            small = room_bytes * ranks <= GATHERED_BYTES
            block = 4 * len(self.workload.hosts) + (room_bytes if small else LEAST_ROOM_BYTES)
            gather = RankCall(0, "all-gather", "int32", "", "", *untouched(block, block * ranks))
            yield [gather] * ranks
            if not small:
                records = np.ones((ranks, ranks), np.int64)
                records[:, self._firsts[:-1]] += self._wants
                yield counted(records * record_type(experts.top_k).itemsize)
        yield [call for host in range(len(self.workload.hosts)) for call in self._rows(host)]

    def plain_steps(self) -> Iterator[Calls]:
        """An exchange of counts, and then one copy for each rank."""
        rows = self._counts(self.targets, len(self._host_of))
        if not self.combine:
            data, out = untouched(*[COUNT_BYTES * len(rows)] * 2)
            yield [RankCall(0, "all-to-all", "int64", "", "", data, out)] * len(rows)
        yield counted((rows.T if self.combine else rows) * sum(self._sizes_bytes))

    def by_host(self) -> Workload:
        """As an all-to-all of one copy a host."""
        hosts, sources = len(self.workload.hosts), self._host_of.repeat(self._experts.tokens)
        sent = copies(range(hosts), sources, self._host_of[self.targets])
        matrix = (sent.T if self.combine else sent) * self._experts.token_bytes
        return replace(self.workload, ranks=(1,) * hosts, size=None, matrix=matrix, experts=None)

    @property
    def _experts(self):
        return self.workload.experts

    @property
    def _sizes_bytes(self) -> tuple[int, int]:
        return self._experts.token_bytes, CHOICE_BYTES * self._experts.top_k * (not self.combine)

    @cached_property
    def _host_of(self) -> np.ndarray:
        return np.arange(len(self.workload.hosts), dtype=np.uint16).repeat(self.workload.ranks)

    @cached_property
    def _firsts(self) -> list[int]:
        return np.cumsum((0, *self.workload.ranks)).tolist()

    @cached_property
    def _hosts(self) -> np.ndarray:
        """Each token's own host, and those that want it."""
        return np.c_[self._host_of.repeat(self._experts.tokens), self._host_of[self.targets]]

    @cached_property
    def _wants(self) -> np.ndarray:
        return self._counts(self._hosts, len(self.workload.hosts))

    def _counts(self, owners: np.ndarray, count: int) -> np.ndarray:
        """How many of each rank's tokens have each owner."""
        chosen = np.zeros((len(owners), count), bool)
        np.put_along_axis(chosen, owners, True, axis=1)
        return chosen.reshape(len(self._host_of), -1, count).sum(axis=1)

    def _rows(self, host: int) -> Iterator[RankCall]:
        experts, (row_bytes, side_bytes) = self._experts, self._sizes_bytes
        numbers = np.flatnonzero(self._hosts == host) // self._hosts.shape[1]
        numbers = numbers[np.diff(numbers, prepend=-1) > 0]
        busiest, counts = busiest_host(self._wants, self._firsts), len(self._host_of)
        head = experts.count, experts.top_k, busiest, [experts.tokens] * counts
        routing = Routing.blank(*head, len(numbers))
        routing.records["number"] = numbers
        routing.records["targets"] = targets = self.targets[numbers]
        sides = np.zeros(-(-experts.tokens * side_bytes // 8), np.int64)
        words = np.concatenate([routing.encode(row_bytes, side_bytes), sides])
        kind = ("combine", "bfloat16") if self.combine else ("dispatch", "uint8")
        for rank in range(*self._firsts[host : host + 2]):
            wanted = np.count_nonzero((targets == rank).any(axis=1))
            lengths = experts.tokens * row_bytes, wanted * (row_bytes + side_bytes)
            buffers = untouched(*lengths[:: -1 if self.combine else 1])
            yield RankCall(0, *kind, "", f"rows{ROUTED_AT}0", *buffers, words)
            words = sides
