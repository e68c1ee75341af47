"""Which envoys a search's first trees have."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from timeweave.model.topology import PS_PER_S, Topology
from timeweave.plan.forest import tuning
from timeweave.plan.forest.cuts import crossing_bytes, cut_times_s, tightest_cut, time_with_envoys_s
from timeweave.plan.forest.cutting import repeats_of
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.strands import Call
from timeweave.plan.options import Options


class Shape(NamedTuple):
    envoys: tuple[int, ...]  # the divisions in each of whose parts a shard has one, widest first
    most_hops: int
    has_deputies: bool = False
    is_free: bool = False  # any host may relay, and pieces may be of a few bytes
    least_s: float = 0.0  # about what the cuts need for such trees, if that is known
    guests: np.ndarray | None = (
        None  # without `is_free`: by host, whether it may relay for any call
    )

    @property
    def has_guests(self) -> bool:
        return self.is_free or self.guests is not None

    def hops_of(self, call: Call, parts: Sequence[np.ndarray]) -> int:
        """A call that has no use for envoys stays direct, and so loses no time to its pipeline."""
        hosts = list(call.workload.hosts)
        if self.is_free:
            return self.most_hops
        if call.workload.collective == "all-to-all":
            return 1 + (self.has_guests and not call.workload.experts)
        if self.has_deputies:
            return self.most_hops
        return 1 + sum(_splits(parts[level], hosts) for level in self.envoys)


def free_shape(calls: Sequence[Call], proof: Proof, options: Options) -> Shape:
    """Envoys in the racks and in the widest parts, unless their latency would matter."""
    if 2 * _hop_s(calls[0].workload.topology) < tuning.FLIGHT_PART * proof.aim_s:
        return Shape(thrifty_envoys(calls, proof), tuning.FIRST_HOPS, True, True)
    envoys, _ = _fastest_envoys(calls, proof, options, [0.0] * len(calls), 1.0)
    return Shape(envoys, tuning.FIRST_HOPS, True, True)


def shallow_shape(calls: Sequence[Call], proof: Proof, options: Options) -> Shape:
    """The fewest envoys that the cuts around racks and pods call for."""
    losses = [1 / repeats_of(call.workload, options, False) for call in calls]
    envoys, least_s = _fastest_envoys(calls, proof, options, losses, deeper_gain(options))
    return Shape(envoys, 1 + len(envoys), least_s=least_s)


def thrifty_envoys(calls: Sequence[Call], proof: Proof) -> tuple[int, ...]:
    levels = _useful_levels(calls, proof)
    return tuple(levels[:1] + levels[1:][-1:])


def slow_hosts(calls: Sequence[Call], shape: Shape, proof: Proof) -> np.ndarray:
    """For each host, whether it gets a deputy: its ports are too slow for trees of one hop."""
    workloads, own = [call.workload for call in calls], proof.parts[0]
    if not shape.has_deputies:
        return np.zeros(len(workloads[0].in_job), bool)
    crossing = crossing_bytes(workloads, [call.copies for call in calls], own, own)
    ports_s = cut_times_s(workloads[0], own, crossing, proof.load).max(axis=0)
    return ports_s[: len(workloads[0].in_job)] > tuning.SLOW * proof.aim_s


def deeper_gain(options: Options) -> float:
    """What a further hop must gain."""
    return tuning.AGENTS_DEEPER_GAIN if options.streamed else tuning.DEEPER_GAIN


def far_latency_ps(topology: Topology) -> float:
    """A link with more joins two sites."""
    return tuning.FAR * max(float(np.median(topology.latency_ps)), PS_PER_S / 1e6)


def _fastest_envoys(
    calls: Sequence[Call], proof: Proof, options: Options, losses: Sequence[float], gain: float
) -> tuple[tuple[int, ...], float]:
    """And their time. Each further hop of a tree loses a part `losses[call]` of its time."""
    workloads, topology = [call.workload for call in calls], calls[0].workload.topology
    levels, best_s, least_s = _useful_levels(calls, proof), np.inf, 0.0
    far = {it for it in levels if options.streamed and _joins_sites(topology, proof.parts[it])}
    chosen: tuple[int, ...] = ()
    for count in range(min(3, options.epochs or 3, len(levels) + 1) * bool(levels)):
        for envoys in combinations(levels, count):
            shape = Shape(envoys, 1 + count)
            weights = [
                call.copies * (1 + loss * (shape.hops_of(call, proof.parts) - 1))
                for call, loss in zip(calls, losses, strict=True)
            ]
            cuts_s = time_with_envoys_s(workloads, proof.parts, weights, proof.load, envoys)
            time_s = max(cuts_s, proof.aim_s) + count * _hop_s(topology)
            time_s /= gain * tuning.WORTH_SPARING if far.intersection(envoys) else 1
            if time_s * (gain if count > len(chosen) else 1) < best_s:
                chosen, best_s = envoys, time_s
                least_s = max(
                    cuts_s * (not count),
                    tightest_cut(workloads, proof.parts, weights, proof.load).time_s,
                )
    return chosen, least_s


def _useful_levels(calls: Sequence[Call], proof: Proof) -> list[int]:
    """The divisions that split some shard's hosts. The widest is first."""
    groups = [list(it.workload.hosts) for it in calls if it.workload.collective != "all-to-all"]
    levels = range(len(proof.parts) - 1, 0, -1)
    return [it for it in levels if any(_splits(proof.parts[it], hosts) for hosts in groups)]


def _splits(part: np.ndarray, hosts: list[int]) -> bool:
    """Whether it parts some of these hosts, and leaves some together."""
    return 1 < len(set(part[hosts].tolist())) < len(hosts)


def _joins_sites(topology: Topology, part: np.ndarray) -> bool:
    between = part[topology.tail] != part[topology.head]
    return bool((topology.latency_ps[between] > far_latency_ps(topology)).all())


def _hop_s(topology: Topology) -> float:
    """About the latency of one route."""
    return 3 * float(np.median(topology.latency_ps)) / PS_PER_S
