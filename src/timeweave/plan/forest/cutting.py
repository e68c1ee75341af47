"""How finely a call's streams may be cut, in bytes and in time."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.model.workload import WIDE_HOSTS, Workload
from timeweave.plan.forest import tuning
from timeweave.plan.options import Options


class Cutting(NamedTuple):
    repeats: int  # of its period, if some host passes its bytes on
    grains: int  # of a stream, at most. A strand has a whole number of them


def is_wide(workload: Workload) -> bool:
    """Whether it is an all-to-all in which one route is enough for each pair."""
    is_even = workload.collective == "all-to-all" and workload.matrix is None
    return is_even and not workload.experts and len(workload.hosts) > WIDE_HOSTS


def repeats_of(workload: Workload, options: Options, is_free: bool) -> int:
    """Of its period, if hosts pass its bytes on. With `is_free`, a piece may be a few bytes."""
    sizes = workload.traffic[workload.traffic > 0]
    if is_free:
        return _free_repeats(sizes)
    if options.chunks or options.epochs or (workload.message_cost_s and not options.streamed):
        return 1
    most = tuning.AGENTS_REPEATS if options.streamed else tuning.SHALLOW_REPEATS
    in_turn_bytes = sizes.min()
    if options.streamed and workload.collective == "all-gather":
        # All of a chunk's pieces are one edge to agents, and other shards fill the pipeline too.
        in_turn_bytes = max(in_turn_bytes, sizes.min() * len(sizes) // tuning.FRAMES_A_PERIOD)
    return int(np.clip(in_turn_bytes // _piece_bytes(workload), 1, most))


def cutting_of(
    workload: Workload,
    options: Options,
    repeats: int,
    is_free: bool,
    thin_rate: float,
    aim_s: float,
) -> Cutting:
    """`thin_rate` is that of a thin link, and `aim_s` is about how long the call will take."""
    if options.chunks or is_free:
        return Cutting(repeats, options.chunks or tuning.MOST_GRAINS)
    sizes, grains = (
        workload.traffic[workload.traffic > 0],
        1 if is_wide(workload) else tuning.PAIR_GRAINS,
    )
    if workload.collective != "all-to-all":
        grains = int(np.clip(tuning.TREE_GRAINS // len(sizes), tuning.LEAST_GRAINS, grains))
    if repeats > 1 and options.streamed:
        frames = sizes.min() // (repeats * _piece_bytes(workload))
        grains = min(grains, int(np.clip(frames, *tuning.AGENTS_GRAINS)))
    return Cutting(
        repeats, min(grains, _affordable_grains(workload, sizes, thin_rate * aim_s, aim_s))
    )


def _free_repeats(sizes: np.ndarray) -> int:
    """A tree loses a period for each later hop, and a stream up to a byte in each period."""
    even = int(np.gcd.reduce(np.append(sizes, tuning.REPEATS)))
    while even > 1 and even * tuning.LEAST_PIECE_BYTES > sizes.mean():
        even //= 2
    return max(even, min(int(np.sqrt(tuning.FIRST_HOPS * sizes.mean())), tuning.REPEATS))


def _piece_bytes(workload: Workload) -> float:
    if not workload.message_cost_s:
        return tuning.PIECE_BYTES[0]
    topology = workload.topology
    port_rate = np.bincount(topology.tail, workload.rate, len(topology.hosts))[list(workload.hosts)]
    message_bytes = np.median(port_rate) * workload.message_cost_s
    return float(np.clip(message_bytes, *tuning.PIECE_BYTES))


def _affordable_grains(
    workload: Workload, sizes: np.ndarray, thin_bytes: float, aim_s: float
) -> int:
    """Each grain of a stream may be a message, but too few cannot fill the links.

    The two losses are equal at the number chosen.
    """
    if not workload.message_cost_s:
        return tuning.MOST_GRAINS
    hosts = len(workload.hosts)
    links = sizes.sum() / (hosts if workload.collective == "all-to-all" else 1) / thin_bytes
    grains = np.sqrt(links * aim_s / workload.message_cost_s) / (hosts - 1)
    if workload.collective == "all-to-all" and grains >= tuning.SPREAD_ROUTES:
        return tuning.MOST_GRAINS  # a pair's grains on one route are one message
    return int(np.clip(np.rint(grains), 1, tuning.MOST_GRAINS))


def offsets_at(
    grain: np.ndarray, size: np.ndarray, repeats: np.ndarray | int, grains: np.ndarray
) -> np.ndarray:
    """Where a grain starts in a stream of that size and that many grains.

    All grains but the last divide evenly into their repeats.
    """
    each, extra = np.divmod(-(-size // repeats), grains)
    return np.minimum((each * grain + extra * grain // grains) * repeats, size)
