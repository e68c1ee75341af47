"""Checks on the arguments of a dispatch and of a combine."""

from __future__ import annotations

import operator
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from xxhash import xxh3_64_hexdigest

from timeweave.client.buffers.arguments import dtype_name, per_rank
from timeweave.client.experts.library import native
from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.experts import MAX_EXPERTS, MAX_TOP_K
from timeweave.model.routing import MAX_RANKS, MAX_TOKENS, TARGET

MAX_ALIGNMENT = 1 << 16

Arrays = list[np.ndarray]


@dataclass(frozen=True, eq=False)
class Placement:
    """Which rank has each expert."""

    size: int
    ranks: np.ndarray  # of each expert, and last `size`, which an id of -1 finds

    @cached_property
    def count(self) -> int:
        return len(self.ranks) - 1

    @cached_property
    def name(self) -> str:
        return f"{self.count} experts (placement {xxh3_64_hexdigest(self.ranks.data)[:8]})"

    @cached_property
    def id_type(self) -> np.dtype:
        return np.min_scalar_type(-self.count)

    def experts_of(self, rank: int) -> np.ndarray:
        return np.flatnonzero(self.ranks == rank)


def read_placement(num_experts: Any, placement: Any, size: int) -> Placement:
    if size > MAX_RANKS:
        raise InputError(f"the group has {size:,} ranks, and the limit is {MAX_RANKS:,}")
    if placement is None:
        require(num_experts is not None, "give num_experts, or a placement")
        return _in_blocks(_read_count(num_experts), size)
    table = np.asarray(placement)
    require(table.ndim == 1 and table.dtype.kind in "iu", "placement must list each expert's rank")
    count = _read_count(len(table) if num_experts is None else num_experts)
    require(len(table) == count, f"placement lists {len(table)} experts, not {count}")
    for expert in np.flatnonzero((table < 0) | (table >= size))[:1]:
        raise InputError(
            f"placement puts expert {expert} on rank {table[expert]}, "
            f"but the group's ranks are 0 to {size - 1}"
        )
    return Placement(size, np.append(table, size).astype(TARGET))


def _read_count(value: Any) -> int:
    try:
        count = operator.index(value)
    except TypeError:
        raise InputError(f"num_experts is {value!r}, not an integer") from None
    if not 0 < count <= MAX_EXPERTS:
        raise InputError(f"num_experts is {count}, not from 1 to {MAX_EXPERTS:,}")
    return count


def read_alignment(value: Any) -> int:
    try:
        alignment = operator.index(value)
    except TypeError:
        raise InputError(f"expert_alignment is {value!r}, not an integer") from None
    problem = f"expert_alignment is {alignment}, not from 1 to {MAX_ALIGNMENT:,}"
    require(0 < alignment <= MAX_ALIGNMENT, problem)
    return alignment


@lru_cache(16)
def _in_blocks(count: int, size: int) -> Placement:
    require(not count % size, f"{count} experts do not split among {size} ranks: give a placement")
    ranks = np.arange(count + 1) // (count // size)
    return Placement(size, ranks.astype(TARGET))


def read_rows(name: str, value: Any, ranks: int, lengths: Sequence[int] = ()) -> list[np.ndarray]:
    """A matrix for each of the process's ranks, all of one type and width."""
    is_plain = type(value) is np.ndarray and ranks == 1 and value.ndim == 2 and value.shape[1]
    if is_plain and (not lengths or len(value) == lengths[0]) and dtype_name(value.dtype):
        return [value]
    arrays = per_rank(name, value, ranks)
    first = arrays[0]
    dtype_name(first.dtype)
    for array in arrays:
        if array.ndim != 2 or not array.shape[1]:
            raise InputError(f"{name} has the shape {array.shape}, not rows x width")
        if (array.shape[1], array.dtype) != (first.shape[1], first.dtype):
            raise InputError(f"{name} mixes rows of {describe(first)} and of {describe(array)}")
    for array, length in zip(arrays, lengths, strict=False):
        if len(array) != length:
            raise InputError(f"{name} has {len(array)} rows, where {length} are expected")
    return arrays


def read_ids(value: Any, lengths: Sequence[int], table: Placement) -> tuple[Arrays, Arrays]:
    """Also the rank of each."""
    arrays, targets = read_rows("expert_ids", value, len(lengths), lengths), []
    dtype, top_k = arrays[0].dtype, arrays[0].shape[1]
    if dtype.kind not in "iu":
        raise InputError(f"expert_ids must be integers, not {dtype}")
    require(dtype.isnative, "expert_ids must be in this machine's byte order")
    if top_k > MAX_TOP_K:
        raise InputError(f"a token chooses {top_k} experts, and the limit is {MAX_TOP_K}")
    for ids in arrays:
        if len(ids) > MAX_TOKENS:
            raise InputError(f"the limit is {MAX_TOKENS:,} tokens in all")
        targets.append(np.empty(ids.shape, TARGET))
        if not native.find_targets(ids, dtype.kind == "i", table.ranks, targets[-1]):
            token, choice = np.argwhere((ids < -1) | (ids >= table.count))[0]
            raise InputError(
                f"expert_ids[{token}, {choice}] is {ids[token, choice]}, "
                f"but the experts are 0 to {table.count - 1}, and -1 is none"
            )
    return arrays, targets


def read_factors(value: Any, results: list[np.ndarray]) -> list[np.ndarray]:
    arrays = per_rank("weights", value, len(results))
    require(results[0].dtype.kind not in "iu", f"results of {results[0].dtype} cannot be weighted")
    for array, rows in zip(arrays, results, strict=True):
        if array.shape != (len(rows),):
            raise InputError(
                f"weights has the shape {array.shape}, not one for each of {len(rows)} rows"
            )
        require(np.can_cast(array.dtype, np.float64), f"weights must be real, not {array.dtype}")
    return arrays


def describe(rows: np.ndarray) -> str:
    return f"{rows.shape[1]} {dtype_name(rows.dtype)}"
