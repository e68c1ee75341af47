"""Turn a call into sends between its own hosts, before any route is chosen.

An all-to-all sends each stream straight to its target. A shard goes straight to every host, or else
first to one envoy in each rack, pod or site, which passes it on. A slow host may send its own shard
only once, to a deputy. A reduce-scatter's trees are the same, and run towards their roots.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from timeweave.model.workload import WIDE_HOSTS, Workload
from timeweave.plan.joint import tuning
from timeweave.plan.options import Options
from timeweave.plan.periodic import may_repeat


class Shape(NamedTuple):
    tiers: Sequence[np.ndarray]  # with envoys: each gives every node's domain; the widest first
    slow: np.ndarray  # for each node, whether it gets a deputy


@dataclass(frozen=True, eq=False)
class Trees:
    """A hop carries one whole stream over one pair. Hosts have the topology's numbers."""

    workload: Workload
    stream_origin: np.ndarray  # as a chunk's
    stream_target: np.ndarray
    stream_bytes: np.ndarray
    hop_stream: np.ndarray
    hop_pair: np.ndarray
    hop_stage: np.ndarray  # it needs only hops of earlier stages
    pair_source: np.ndarray
    pair_target: np.ndarray
    grains: int  # of each stream
    repeats: int
    branches: tuple[np.ndarray, np.ndarray] | None = None  # as from `_parents`, if it has shards

    @cached_property
    def stages(self) -> int:
        return int(self.hop_stage.max()) + 1

    @property
    def periods(self) -> int:
        """From the first piece's first stage to the last piece's last."""
        return self.repeats + self.stages - 1

    @cached_property
    def pair_bytes(self) -> np.ndarray:
        """With those that the pair could have sent while the pipeline fills and drains."""
        carried = np.bincount(self.hop_pair, self.stream_bytes[self.hop_stream])
        return carried * (self.periods / self.repeats)


def is_wide(workload: Workload) -> bool:
    """Whether it is an all-to-all in which one route is enough for each pair."""
    is_even = workload.collective == "all-to-all" and workload.matrix is None
    return is_even and not workload.experts and len(workload.hosts) > WIDE_HOSTS


def trees_of(workload: Workload, shape: Shape, port_rate: np.ndarray, options: Options) -> Trees:
    hosts, traffic = np.array(workload.hosts), workload.traffic
    if workload.collective == "all-to-all":
        talks = traffic.nonzero()
        ends, each = (hosts[talks[0]], hosts[talks[1]]), np.arange(len(talks[0]))
        grains = options.chunks or (1 if is_wide(workload) else tuning.GRAINS)
        return Trees(workload, *ends, traffic[talks], each, each, 0 * each, *ends, grains, 1)
    return trees_with(workload, _parents(workload, shape, port_rate[hosts]), port_rate, options)


def trees_with(
    workload: Workload,
    branches: tuple[np.ndarray, np.ndarray],
    port_rate: np.ndarray,
    options: Options,
) -> Trees:
    (parent, depth), hosts, traffic = branches, np.array(workload.hosts), workload.traffic
    count, summed = len(hosts), workload.collective == "reduce-scatter"
    root, outer = depth.nonzero()
    inner, depth = parent[root, outer], depth[root, outer]
    pairs, hop_pair = np.unique(inner * count + outer, return_inverse=True)
    near, far = hosts[pairs // count], hosts[pairs % count]
    nobody, repeats = np.full(count, -1), 1
    usual = int(np.clip(tuning.TREE_GRAINS // count, tuning.LEAST_GRAINS, tuning.GRAINS))
    if depth.max() > 1 and options.streamed and not (options.chunks or options.epochs):
        message_bytes = np.median(port_rate[hosts]) * workload.message_cost_s
        piece_bytes = np.clip(message_bytes, *tuning.AGENTS_PIECE_BYTES)
        repeats = int(np.clip(traffic.min() // piece_bytes, 1, tuning.AGENTS_REPEATS))
        frames = traffic.min() // (repeats * piece_bytes)
        usual = min(usual, int(np.clip(frames, *tuning.AGENTS_GRAINS))) if repeats > 1 else usual
    elif depth.max() > 1 and may_repeat(workload, options):
        repeats = int(np.clip(traffic.min() // tuning.SHARD_BYTES_A_REPEAT, 1, tuning.MOST_REPEATS))
    return Trees(
        workload,
        stream_origin=nobody if summed else hosts,
        stream_target=hosts if summed else nobody,
        stream_bytes=traffic,
        hop_stream=root,
        hop_pair=hop_pair,
        hop_stage=depth.max() - depth if summed else depth - 1,
        pair_source=far if summed else near,
        pair_target=near if summed else far,
        grains=options.chunks or usual,
        repeats=repeats,
        branches=branches,
    )


def may_pass_on(workload: Workload) -> np.ndarray:
    """By position."""
    hosts = list(workload.hosts)
    has_room = workload.topology.relay_buffer[hosts] > 0
    return workload.may_relay[hosts] & (has_room | (workload.collective == "all-gather"))


def _parents(
    workload: Workload, shape: Shape, port_rate: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """`[root, host]`, by position: the next host towards the root, and the hops to the root."""
    count, hosts, shard = len(workload.hosts), list(workload.hosts), workload.traffic
    parent = np.repeat(np.arange(count), count).reshape(count, count)
    depth = 1 - np.eye(count, dtype=np.int64)
    able = may_pass_on(workload)
    slow = shape.slow[hosts]
    able &= ~slow
    passed = shard * (count - 1.0)  # bytes that each host exchanges with its children
    for tier in (tier[hosts] for tier in shape.tiers):
        labels, sizes = np.unique(tier, return_counts=True)
        domains = [np.flatnonzero(tier == label) for label in labels[sizes > 1]]
        moves = [
            (root, members)
            for root in range(count)
            for members in domains
            # They still hang from one host outside their domain.
            if root not in members and able[members].any() and depth[root, members].var() == 0
        ]
        for root, members in moves:
            passed[parent[root, members[0]]] -= shard[root] * (len(members) - 1)
        for root, members in moves:
            more, above = shard[root] * (len(members) - 1), parent[root, members[0]]
            busy_s = np.where(able[members], (passed[members] + more) / port_rate[members], np.inf)
            envoy = members[busy_s.argmin()]
            parent[root, members], parent[root, envoy] = envoy, above
            depth[root, members] += members != envoy
            passed[envoy] += more
    for root in np.flatnonzero(slow).tolist():
        children = depth[root] == 1
        if children.sum() > 1 and (able & children).any():
            more = shard[root] * (children.sum() - 1)
            deputy = np.where(able & children, (passed + more) / port_rate, np.inf).argmin()
            below = np.arange(count) == deputy
            for _ in shape.tiers:
                below |= below[parent[root]]
            children[deputy], below[root] = False, True
            parent[root, children] = deputy
            depth[root] += ~below
            passed[deputy] += more
    return parent, depth
