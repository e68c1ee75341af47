"""A workload's hosts with another collective, and at each size of a range."""

from __future__ import annotations

from dataclasses import replace
from typing import cast, get_args

from timeweave.bench.mixes import WIDEST_ELEMENT_BYTES, scaled_mix, whole_job
from timeweave.bench.payload import scaled
from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.mix import Mix
from timeweave.model.units import parse_size
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_checks import check_workload

COLLECTIVES = (*get_args(Collective), "all-reduce")


def with_collective(loaded: Workload | Mix, name: str) -> Workload:
    """An all-reduce is given as its first half, a reduce-scatter."""
    if isinstance(loaded, Mix) or loaded.experts:
        raise InputError("--collective: the workload has groups or experts, which state their own")
    if name == loaded.collective:
        return loaded
    require(loaded.matrix is None, "--collective: the workload's matrix suits only an all-to-all")
    collective = cast(Collective, "reduce-scatter" if name == "all-reduce" else name)
    return check_workload(replace(loaded, collective=collective, varying=False))


def at_sizes(
    loaded: Workload | Mix, text: str | None, factor: int
) -> list[tuple[Workload, Mix | None]]:
    """`text` is a size, or `LEAST..MOST`. Each mix comes with the workload that stands for it."""
    sizes = _sizes(text, factor, _unit(loaded)) if text else []
    if isinstance(loaded, Mix):
        mixes = [scaled_mix(loaded, size) for size in sizes] or [loaded]
        return [(whole_job(mix), mix) for mix in mixes]
    return [(scaled(loaded, size), None) for size in sizes] or [(loaded, None)]


def _unit(loaded: Workload | Mix) -> int:
    """The sizes of a range are rounded down to whole elements for each rank, or to whole tokens."""
    if isinstance(loaded, Mix) or loaded.matrix is not None:
        return 1
    if loaded.experts:
        return loaded.experts.token_bytes
    return sum(loaded.ranks) * WIDEST_ELEMENT_BYTES


def _sizes(text: str, factor: int, unit: int) -> list[int]:
    first, is_range, last = text.partition("..")
    if not is_range:
        return [parse_size(text)]
    size, most = parse_size(first), parse_size(last)
    require(0 < size <= most, f"--size: {text!r} must run from above 0 up to a size no smaller")
    sizes = []
    while size <= most:
        sizes.append(size - size % unit)
        size *= factor
    require(sizes[-1], f"--size: {text!r} has no size of at least {unit} bytes, the least here")
    return [size for size in dict.fromkeys(sizes) if size]
