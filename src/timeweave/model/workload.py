"""What to plan: one collective among some of a topology's hosts."""

from __future__ import annotations

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

import numpy as np

from timeweave.model.experts import Experts, Rule, expected_bytes
from timeweave.model.topology import PS_PER_S, Topology

Collective = Literal["all-to-all", "all-gather", "reduce-scatter"]
# In an even all-to-all of more hosts, no pair is worth splitting: each is a tiny part of any link.
WIDE_HOSTS = 256


@dataclass(frozen=True, eq=False)
class Workload:
    """Everything that a schedule's correctness depends on.

    Ranks are numbered host by host, in the order of `hosts`. Exactly one of `size` and `matrix`
    is given.
    """

    topology: Topology
    collective: Collective
    hosts: tuple[int, ...]  # the job's hosts, in rank order
    ranks: tuple[int, ...]  # how many ranks each of them has in the job
    size: int | None = None  # bytes of one rank's larger buffer
    matrix: np.ndarray | None = None  # ranks x ranks bytes, row = sender
    varying: bool = False  # counts change at every step, so spread every host's traffic evenly
    avoid_links: tuple[int, ...] = ()  # links that no send may use
    no_relay: tuple[int, ...] = ()  # hosts that must not pass on what they receive
    message_cost_s: float = 0.0  # how long each send keeps its sender busy before the next starts
    experts: Experts | None = None  # the all-to-all is a dispatch of tokens, and their combine
    rule: Rule | None = None  # for those tokens; the planner adds it
    stream_cost_s: float = 0.0  # the message cost, where it holds only for a host's sends in total

    def as_streams(self) -> Workload:
        """For agents, which start all of a stage's sends at once, a frame at a time."""
        return replace(self, message_cost_s=0.0, stream_cost_s=self.send_cost_s)

    def costed_like(self, other: Workload) -> Workload:
        costs = other.message_cost_s, other.stream_cost_s
        if costs == (self.message_cost_s, self.stream_cost_s):
            return self
        return replace(self, message_cost_s=costs[0], stream_cost_s=costs[1])

    @property
    def send_cost_s(self) -> float:
        return max(self.message_cost_s, self.stream_cost_s)

    @property
    def domains(self) -> tuple[int, ...]:
        """As a rule's. With no rule each host is a domain, and gets its own copy of a token."""
        return self.rule.domains if self.rule else tuple(range(len(self.hosts)))

    @property
    def gateways(self) -> list[int]:
        """The hosts that the rule has pass tokens on: those with company in one of many domains."""
        sizes = np.bincount(self.domains)[list(self.domains)]
        return np.array(self.hosts)[(sizes > 1) & (sizes < len(self.hosts))].tolist()

    @cached_property
    def in_job(self) -> np.ndarray:
        """For each of the topology's hosts, whether it has ranks in the job."""
        return self.position >= 0

    @cached_property
    def may_relay(self) -> np.ndarray:
        """For each of the topology's hosts, whether it may pass on what it receives."""
        allowed = np.ones(len(self.topology.hosts), bool)
        allowed[list(self.no_relay)] = False
        return allowed

    @property
    def message_cost_ps(self) -> int:
        return round(self.message_cost_s * PS_PER_S)

    @cached_property
    def moves_nothing(self) -> bool:
        """Whether the collective is over without a byte crossing between hosts."""
        return len(self.hosts) == 1 or not self.streams

    @cached_property
    def streams(self) -> int:
        """How many shards, or pairs of hosts, have bytes. Only a matrix must be summed for that."""
        if self.matrix is not None:
            return int(np.count_nonzero(self.traffic))
        count = len(self.hosts) * bool(self.size)
        return count * (count - 1) if self.collective == "all-to-all" else count

    @cached_property
    def rate(self) -> np.ndarray:
        """Bytes a second that the job may use on each link; 0 where it is absent or avoided.

        Do not change it: the hundreds of workloads of one job may share it.
        """
        if not self.avoid_links:
            return self.topology.rate
        rate = self.topology.rate.copy()
        rate[list(self.avoid_links)] = 0
        return rate

    @cached_property
    def position(self) -> np.ndarray:
        """For each of the topology's hosts, its place in `hosts`, or -1."""
        position = np.full(len(self.topology.hosts), -1)
        position[list(self.hosts)] = np.arange(len(self.hosts))
        return position

    @cached_property
    def traffic(self) -> np.ndarray:
        """Bytes between the job's hosts, by position: a matrix for all-to-all, else each shard."""
        if self.experts is not None:
            traffic = np.array(expected_bytes(self.experts, self.ranks, self.domains), np.int64)
        elif self.matrix is not None:
            firsts = np.cumsum((0, *self.ranks[:-1]))
            by_host = np.add.reduceat(self.matrix, firsts, axis=1, dtype=np.int64)
            traffic = np.add.reduceat(by_host, firsts, axis=0)
        else:
            assert self.size is not None
            shards = np.array(self.ranks, np.int64) * (self.size // sum(self.ranks))
            if self.collective != "all-to-all":
                return shards
            traffic = np.outer(shards, self.ranks)
        np.fill_diagonal(traffic, 0)
        return traffic

    @cached_property
    def demand(self) -> np.ndarray:
        """`traffic` by topology index. As a matrix, it grows with the cluster and not the job."""
        count, sides = len(self.topology.hosts), self.traffic.ndim
        if self.hosts == tuple(range(count)):
            return self.traffic
        demand = np.zeros((count,) * sides, np.int64)
        demand[np.ix_(*[self.hosts] * sides)] = self.traffic
        return demand
