"""The cut bound, and the cuts that come close to it.

A set of nodes that holds a member of the job must take in every shard that starts outside it, so
the collective lasts at least (those bytes) / (the rate entering the set). Here a cut is always
given by that receiving set; the certificate is its complement.
"""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.workload import Workload
from timeweave.plan.gather.network import Network
from timeweave.plan.ragged import group_by

SLACK = 1e-7  # a cut that is short by less than this share of its need is not short
PEELING_ROUNDS = 4


@kernel
def _short_cuts(
    first: np.ndarray,
    arcs_in: np.ndarray,
    arc_tail: np.ndarray,
    residual: np.ndarray,
    supply: np.ndarray,
    sinks: np.ndarray,
) -> np.ndarray:
    """For each sink that cannot draw all of `supply`, the nodes on its side of a minimum cut.

    Arc `a ^ 1` is the reverse of arc `a`. Once a sink is done it supplies without limit and the
    flow is kept (Hao and Orlin), so that later searches end after a few steps. No cut is missed:
    each is examined with the first sink that it holds.
    """
    node_count, total = len(supply), supply.sum()
    tiny = total * 1e-13
    sides = np.zeros((len(sinks), node_count), np.bool_)
    seen = np.zeros(node_count, np.int64)
    onward = np.zeros(node_count, np.int64)  # the arc from each node towards the sink
    queue = np.zeros(node_count, np.int64)
    found = search = 0
    for sink in sinks:
        need = total
        blocked = True
        reached = 0
        while blocked and need > total * SLACK:
            search += 1
            queue[0], seen[sink], reached, at, blocked = sink, search, 1, 0, False
            while at < reached and need > total * SLACK and not (blocked and at > 64):
                node = queue[at]
                at += 1
                if supply[node] > tiny:
                    amount, hop = min(need, supply[node]), node
                    while hop != sink:
                        amount = min(amount, residual[onward[hop]])
                        hop = arc_tail[onward[hop] ^ 1]
                    hop = node
                    while hop != sink:
                        residual[onward[hop]] -= amount
                        residual[onward[hop] ^ 1] += amount
                        hop = arc_tail[onward[hop] ^ 1]
                    need -= amount
                    supply[node] -= amount
                    if supply[node] > tiny:
                        blocked = True
                        continue
                for position in range(first[node], first[node + 1]):
                    arc = arcs_in[position]
                    if residual[arc] > tiny and seen[arc_tail[arc]] != search:
                        seen[arc_tail[arc]], onward[arc_tail[arc]] = search, arc
                        queue[reached] = arc_tail[arc]
                        reached += 1
        if need > total * SLACK:
            for at in range(reached):
                sides[found, queue[at]] = True
            found += 1
        supply[sink] = np.inf
    return sides[:found]


@dataclass(frozen=True, eq=False)
class FlowGraph:
    """Arcs with rates, and the bytes that start at each node."""

    tail: np.ndarray
    head: np.ndarray
    rate: np.ndarray
    shard: np.ndarray
    sinks: np.ndarray
    sender: np.ndarray  # the node that each host's sends leave from

    @classmethod
    def of(
        cls, network: Network, tail: np.ndarray, head: np.ndarray, rate: np.ndarray
    ) -> FlowGraph:
        """A host that must not relay is split in two: one node receives, and the other sends."""
        split = np.flatnonzero(~network.relays)
        sender = np.arange(network.node_count)
        sender[split] = network.node_count + np.arange(len(split))
        shard = np.zeros(network.node_count + len(split))
        shard[sender[: network.host_count]] = network.shard
        members = split[network.in_job[split]]
        return cls(
            tail=np.concatenate([sender[tail], sender[members]]),
            head=np.concatenate([head, members]),
            rate=np.concatenate([rate, np.full(len(members), np.inf)]),
            shard=shard,
            sinks=np.flatnonzero(network.in_job),
            sender=sender[: network.host_count],
        )

    @classmethod
    def physical(cls, network: Network) -> FlowGraph:
        return cls.of(network, network.tail, network.head, network.rate)

    def short_cuts(self, within_s: float) -> np.ndarray:
        """Cuts, one a row, that cannot take in their bytes in this time; none only if all can."""
        arc_tail = np.stack([self.tail, self.head], axis=1).ravel()
        arc_head = np.stack([self.head, self.tail], axis=1).ravel()
        residual = np.stack([self.rate, np.zeros_like(self.rate)], axis=1).ravel()
        first, arcs_in = group_by(arc_head, len(self.shard))
        return _short_cuts(first, arcs_in, arc_tail, residual, self.shard / within_s, self.sinks)

    def entering(self, side: np.ndarray) -> np.ndarray:
        return side[..., self.head] & ~side[..., self.tail]

    def seconds(self, side: np.ndarray) -> float:
        """How long a cut needs; infinite if nothing enters it."""
        rate = self.rate[self.entering(side)].sum()
        return float(self.shard[~side].sum() / rate) if rate else np.inf

    def tightest(self) -> tuple[float, np.ndarray]:
        """The cut that needs longest, with its time, by Newton's method on that time."""
        rate_in = np.bincount(self.head, self.rate, len(self.shard))[self.sinks]
        side = np.arange(len(self.shard)) == self.sinks[np.argmin(rate_in)]
        side[self.sender[side[: len(self.sender)]]] = True
        longest_s = self.seconds(side)
        while longest_s < np.inf:
            sides = self.short_cuts(longest_s)
            times = [self.seconds(candidate) for candidate in sides]
            if max(times, default=0) <= longest_s:
                break
            longest_s, side = max(times), sides[np.argmax(times)]
        return longest_s, side

    def near_cuts(self, longer_than_s: float) -> np.ndarray:
        """Cuts that need longer than this. One can hide another, so those found are widened."""
        graph, found = self, []
        for _ in range(PEELING_ROUNDS):
            sides = graph.short_cuts(longer_than_s)
            found.append(sides)
            if not len(sides):
                break
            rate = graph.rate.copy()
            for side in sides:
                rate[graph.entering(side)] = self.shard.sum() / longer_than_s
            graph = replace(graph, rate=np.maximum(rate, graph.rate))
        return np.concatenate(found)


def bound_cut(workload: Workload) -> np.ndarray:
    """The certificate: for each node, whether it is on the sending side of the tightest cut."""
    network = Network.of(workload)
    network = replace(network, relays=np.ones_like(network.relays))
    if workload.moves_nothing:
        return np.arange(network.node_count) == workload.hosts[0]
    seconds, side = FlowGraph.physical(network).tightest()
    if seconds == np.inf:
        inside = side[: network.host_count]
        origin, receiver = np.argmax(network.in_job & ~inside), np.argmax(network.in_job & inside)
        raise network.unreachable(int(origin), int(receiver))
    return ~side
