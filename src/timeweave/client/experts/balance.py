"""Gives busy experts replicas, so that every rank gets about as many tokens.

Each rank has the same number of *slots*, and each slot holds a copy of one expert. A dispatch knows
only slots: they are its experts. Nothing here is random, so ranks with equal loads agree.
"""

from __future__ import annotations

import heapq
from dataclasses import dataclass
from functools import cached_property
from numbers import Integral

import numpy as np
from numpy.typing import ArrayLike

from timeweave.model.documents import require

MAX_SLOTS = 1 << 16


@dataclass(frozen=True, eq=False)
class ExpertLayout:
    """Which expert each slot holds. Pass `num_slots` to a dispatch as its `num_experts`."""

    experts: np.ndarray  # ranks x slots a rank

    def __post_init__(self) -> None:
        experts = np.array(self.experts)
        is_table = (
            experts.ndim == 2 and 0 < experts.size <= MAX_SLOTS and experts.dtype.kind in "iu"
        )
        require(
            is_table, f"a layout is a table of up to {MAX_SLOTS:,} ids, with a row for each rank"
        )
        held = np.unique(experts)
        require(np.array_equal(held, range(len(held))), "every expert, from 0 on, needs a slot")
        object.__setattr__(self, "experts", experts.astype(np.int64))
        self.experts.flags.writeable = False

    @property
    def num_slots(self) -> int:
        return self.experts.size

    @cached_property
    def replicas(self) -> np.ndarray:
        """How many slots each expert has."""
        return np.bincount(self.experts.ravel())

    def spread(self, expert_ids: ArrayLike, rank: int) -> np.ndarray:
        """The slots for this rank's choices of experts. An id of -1 stays.

        An expert's replicas take its tokens in turn, and each rank begins with another replica.
        """
        ids, count = np.asarray(expert_ids), len(self.replicas)
        require(ids.dtype.kind in "iu", f"expert_ids must be integers, not {ids.dtype}")
        is_known = not ids.size or (ids.min() >= -1 and ids.max() < count)
        require(is_known, f"expert_ids must be from -1 to {count - 1}")
        slots = ids.astype(np.int64).ravel()
        chosen = np.flatnonzero(slots >= 0)
        chosen = chosen[np.argsort(slots[chosen].astype(np.uint16), kind="stable")]
        experts = slots[chosen]
        turns = np.arange(len(chosen)) + rank
        slots[chosen] = self._slots[self._firsts[experts] + turns % self.replicas[experts]]
        return slots.reshape(ids.shape)

    def sources(self, old: ExpertLayout) -> np.ndarray:
        """For each slot, the slot of `old` to copy it from: on the same rank, if that has one."""
        is_alike = (len(old.experts), len(old.replicas)) == (len(self.experts), len(self.replicas))
        require(is_alike, "the two layouts must have the same numbers of ranks and of experts")
        sources = old.spread(self.experts, 0)
        for rank, (wanted, held) in enumerate(zip(self.experts, old.experts, strict=True)):
            own = {expert: rank * len(held) + at for at, expert in enumerate(held.tolist())}
            sources[rank] = list(map(own.get, wanted.tolist(), sources[rank]))
        return sources

    def imbalance(self, loads: ArrayLike) -> float:
        """The busiest rank's load, over the mean."""
        counts = _read_loads(loads)
        require(len(counts) == len(self.replicas), f"there are {len(self.replicas)} experts")
        by_rank = (counts / self.replicas)[self.experts].sum(axis=1)
        return float(by_rank.max() / by_rank.mean()) if by_rank.any() else 1.0

    @cached_property
    def _slots(self) -> np.ndarray:
        """By expert. `_firsts` says where each expert's slots begin."""
        return np.argsort(self.experts, axis=None, kind="stable")

    @cached_property
    def _firsts(self) -> np.ndarray:
        return self.replicas.cumsum() - self.replicas


def balance_experts(loads: ArrayLike, ranks: int, slots_per_rank: int) -> ExpertLayout:
    """A layout for experts that get so many tokens each. Every rank must pass the same `loads`.

    The slots beyond one for each expert go to the busiest. Raises InputError if there are too few.
    """
    counts = _read_loads(loads)
    for name, value in ("ranks", ranks), ("slots_per_rank", slots_per_rank):
        require(isinstance(value, Integral) and value > 0, f"{name} must be a positive integer")
    slots = int(ranks) * int(slots_per_rank)
    require(slots <= MAX_SLOTS, f"the limit is {MAX_SLOTS:,} slots")
    require(len(counts) <= slots, f"{len(counts)} experts do not fit in {slots} slots")
    require(slots_per_rank <= len(counts), "a rank has more slots than there are experts")
    replicas = _replicas(counts.tolist(), slots, ranks)
    return ExpertLayout(_packed(counts / replicas, replicas, ranks, slots_per_rank))


def _read_loads(loads: ArrayLike) -> np.ndarray:
    counts = np.asarray(loads)
    is_list = counts.ndim == 1 and counts.size and counts.dtype.kind in "iuf"
    is_sound = is_list and np.isfinite(counts).all() and counts.min() >= 0
    require(is_sound, "loads must have one number for each expert, finite and not negative")
    return counts.astype(np.float64)


def _replicas(loads: list[float], slots: int, most: int) -> np.ndarray:
    """Each further slot goes to the expert whose replicas have the most load."""
    replicas = np.ones(len(loads), np.int64)
    busiest = sorted((-load, 1, expert) for expert, load in enumerate(loads))
    for _ in range(slots - len(loads)):
        _, count, expert = heapq.heappop(busiest)
        replicas[expert] = count = count + 1
        if count < most:
            heapq.heappush(busiest, (-loads[expert] / count, count, expert))
    return replicas


def _packed(loads: np.ndarray, replicas: np.ndarray, ranks: int, width: int) -> np.ndarray:
    """Busiest first, an expert's replicas go to different ranks: those with the least so far."""
    table = np.empty((ranks, width), np.int64)
    totals, used = np.zeros(ranks), np.zeros(ranks, np.int64)
    for expert in np.argsort(-loads, kind="stable").tolist():
        left = replicas[expert]
        while left:  # twice only if too few ranks still have room
            roomy = np.flatnonzero(used < width)
            chosen = roomy[np.lexsort((used[roomy], totals[roomy]))[:left]]
            table[chosen, used[chosen]] = expert
            used[chosen] += 1
            totals[chosen] += loads[expert]
            left -= len(chosen)
    return np.sort(table, axis=1)
