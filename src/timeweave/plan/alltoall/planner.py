"""The all-to-all planner's stages, in order: flow, paths, epochs, times."""

from __future__ import annotations

from dataclasses import replace
from functools import cache, partial
from math import ceil
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.limits import MAX_REPEATS, MAX_SENDS, MAX_TIME_PS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.flow import best_flow, fewest_relays_flow, quick_flow
from timeweave.plan.alltoall.grid import Packer
from timeweave.plan.alltoall.packing import ADVICE, Packing, repeated, subdivided
from timeweave.plan.alltoall.paths import choose_paths
from timeweave.plan.alltoall.timing import Sends, time_epochs
from timeweave.plan.alltoall.traffic import BUFFER_USE, Traffic
from timeweave.plan.build import deliveries
from timeweave.plan.options import Options
from timeweave.plan.periodic import cost_s, may_repeat, repeat

CLOSE_ENOUGH, UNEVEN = 3e-3, 1e-2  # gaps
VISITS_PER_GAP = 2e10  # x the gap squared: the work after which no other number of epochs is tried
FINE_GRAIN, FEW_SENDS = 6, 100_000  # finer chunks pack better, where there are few enough
MOST_EPOCHS = 2048  # in one round; relays that need more get the same round again and again
MOST_CRAMPED_EPOCHS = 2**14  # a chunk that finds a relay full searches them all
ROUND_SENDS, ROUND_DEPTHS = (
    200_000,
    40,
)  # a round is cut to the first, if it keeps so many epochs a hop
MOST_PACKED_SENDS, MOST_PACKED_DEPTH = 2_000_000, 40  # where a pipeline would do
STEADY_FROM_HOSTS = 128  # for agents; to pack so many into epochs takes half of the solve
# About what the stages take for each pair even in a hurry. A deadline leaves them that long.
PATHS_S, PACKING_S, TIMING_S = 5e-7, 8e-7, 7e-7


class _Timed(NamedTuple):
    traffic: Traffic
    packing: Packing
    sends: Sends
    finish_s: float
    visits: float
    rounds: int = 1
    period_ps: int = 0

    @property
    def gap(self) -> float:
        """What the epochs add to the static time, as a share of it."""
        return (self.finish_s - self.traffic.last_latency_s) / self.traffic.time_s - 1


def plan_all_to_all(workload: Workload, options: Options) -> Schedule:
    """Under a deadline, a stage gets half of the time to spare, and passes on what it leaves."""
    pairs = deliveries(workload)
    allowed = options.leaving(pairs * (PATHS_S + PACKING_S + TIMING_S), share=0.5)
    flow, certificate = best_flow(workload, allowed)
    traffic = None
    try:
        allowed = options.leaving(pairs * (PACKING_S + TIMING_S), share=0.5)
        traffic = Traffic(workload, choose_paths(workload, flow, allowed))
        if steady := _steadily(traffic, certificate, options):
            return steady
        in_a_period = cache(partial(_in_a_period, traffic, certificate, "priced flow", options))
        if (options.streamed or _is_unwieldy(traffic)) and (looped := in_a_period()):
            return looped
        find = _search_epochs if options.epochs is None else _fit_epochs
        timed = find(traffic, options.leaving(pairs * TIMING_S))
    except InputError:  # too few chunks or epochs for these relays: do with as few as can be
        if traffic and (looped := in_a_period()):
            return looped
        paths = choose_paths(workload, fewest_relays_flow(workload, options), options, whole=True)
        timed = _expand(Traffic(workload, paths), options.epochs, options)
    schedule = _schedule(timed, certificate, "priced flow")
    if timed.gap > UNEVEN and traffic and (looped := in_a_period()):
        schedule = min(schedule, looped, key=cost_s)
    return replace(schedule, epochs=options.epochs or schedule.epochs)


def quick_all_to_all(workload: Workload, streamed: bool = False) -> Schedule:
    """The same stages with no prices, and with hardly any search."""
    flow, certificate = quick_flow(workload)
    hurried = Options(deadline=-np.inf, streamed=streamed)
    traffic = Traffic(workload, choose_paths(workload, flow, hurried))
    looped = _in_a_period(traffic, certificate, "short paths", hurried)
    if looped and (streamed or _sends(traffic) > ROUND_SENDS or _is_unwieldy(traffic)):
        return looped
    return _schedule(_expand(traffic, None, hurried), certificate, "short paths")


def _steadily(traffic: Traffic, certificate: np.ndarray, options: Options) -> Schedule | None:
    """Every path at one pace from start to end, which is how agents run any that has no relay."""
    workload = traffic.workload
    suits = options.streamed and len(workload.hosts) >= STEADY_FROM_HOSTS
    if not suits or traffic.depth.max() > 1 or options.chunks or options.epochs:
        return None
    untimed = _untimed(traffic, certificate, "priced flow")
    messages_s = np.bincount(untimed.chunk_origin).max() * workload.message_cost_s
    busy_s = untimed.link_bytes / np.where(workload.rate > 0, workload.rate, np.inf)
    if (end_ps := ceil(max(busy_s.max(), messages_s) * PS_PER_S)) > MAX_TIME_PS / 2:
        return None
    streams = workload.as_streams()
    return replace(untimed, workload=streams, send_end_ps=untimed.send_start_ps + end_ps)


def _untimed(traffic: Traffic, certificate: np.ndarray, method: str) -> Schedule:
    """Each path as one chunk."""
    paths, legs = traffic.paths, traffic.legs
    zeros = np.zeros(len(legs.route), np.int64)
    packing = Packing(1, np.arange(len(paths.size)), paths.size, legs.offsets, zeros, 1, zeros)
    untimed = Sends(legs.route, *[zeros] * 6)
    return _schedule(_Timed(traffic, packing, untimed, 0, 0), certificate, method)


def _in_a_period(
    traffic: Traffic, certificate: np.ndarray, method: str, options: Options
) -> Schedule | None:
    """Each path as one chunk, sent a piece in every period. Only relays gain by that."""
    if traffic.depth.max() == 1 or not may_repeat(traffic.workload, options):
        return None
    return repeat(_untimed(traffic, certificate, method), options)


def _is_unwieldy(traffic: Traffic) -> bool:
    """Whether a grid would take too long to pack, or be no easier to export than a pipeline."""
    if traffic.depth.max() == 1:
        return False
    sends = _sends(traffic)
    deep = traffic.depth.max() > MOST_PACKED_DEPTH
    return deep or sends > MAX_SENDS or sends / _rounds(traffic) > MOST_PACKED_SENDS


def _fit_epochs(traffic: Traffic, options: Options) -> _Timed:
    """The grid that was asked for. Where its epochs hold too few chunks to come out even, sends
    span several of them, which is the same as packing fewer."""
    assert options.epochs is not None
    best = _expand(traffic, options.epochs, options)
    if best.gap > UNEVEN and traffic.usual_epochs < options.epochs and not options.expired():
        coarse = _search_epochs(traffic, replace(options, epochs=None))
        if coarse.packing.epochs <= options.epochs and coarse.finish_s < best.finish_s:
            return coarse
    return best


def _search_epochs(traffic: Traffic, options: Options) -> _Timed:
    """More epochs fill the pipe through relays sooner; fewer lose less to latency and messages."""
    best = _expand(traffic, None, options)
    more = best.finish_s / traffic.time_s - 1 < 2 * (best.packing.peak - 1)
    visits, may_turn = best.visits, True
    while best.rounds == 1 and not options.expired():
        gap = best.gap
        if gap < CLOSE_ENOUGH or visits > VISITS_PER_GAP * min(gap, 0.03) ** 2:
            break
        # What the pipe loses falls as 1 / epochs.
        factor = np.clip(gap / 0.015, 2, 4) if more else 0.5
        epochs = max(min(ceil(best.packing.epochs * factor), MOST_EPOCHS), traffic.fewest_epochs)
        trial = best
        if epochs != best.packing.epochs and epochs <= MOST_EPOCHS:
            few = (traffic.pieces(epochs, FINE_GRAIN) * traffic.depth).sum() < FEW_SENDS
            trial = _expand(traffic, epochs, options, FINE_GRAIN if more and few else 1)
            visits += trial.visits
        if trial.finish_s < best.finish_s - gap * traffic.time_s / 10:
            best = trial
        elif not may_turn:
            break
        else:
            more = not more
        may_turn = False
    return best


def _expand(traffic: Traffic, epochs: int | None, options: Options, grain: int = 1) -> _Timed:
    """Pack and time the traffic, in more epochs than those given if the buffers need them."""
    if options.epochs is not None and options.epochs < traffic.depth.max():
        raise InputError(
            f"a chunk takes {traffic.depth.max()} sends in a row to reach its target, "
            f"so it needs at least that many epochs, not {options.epochs}"
        )
    part, rounds = traffic, _rounds(traffic) if epochs is None and options.chunks is None else 1
    if rounds > MAX_REPEATS:
        raise InputError(f"the schedule would repeat {rounds:,} times: {ADVICE}")
    if rounds > 1:
        share = -(-traffic.paths.size // rounds)
        part = Traffic(traffic.workload, traffic.paths._replace(size=share))
    epochs, visits = epochs or part.usual_epochs, 0.0
    cramped = InputError(f"the relays' buffers are too small for only {epochs} epochs")
    most_use = BUFFER_USE if epochs > MOST_CRAMPED_EPOCHS else 1
    if options.epochs is not None and part.buffer_use(epochs) > most_use:
        raise cramped
    while True:
        packer = Packer(part, epochs, options, grain)
        packing = packer.pack()
        visits += packer.visits
        if packing is not None:
            break
        if options.epochs is not None:
            raise cramped
        epochs = ceil(epochs * 1.5)
    if options.chunks is not None:
        packing = subdivided(packing, traffic.paths.pair, options.chunks)
    sends = time_epochs(part, packing)
    finish_ps = (sends.end_ps + traffic.legs.route_latency_ps[sends.route]).max()
    period_ps = 0
    if rounds > 1:
        packing = repeated(packing, traffic.paths.size, rounds)
        period_ps = int(
            max(sends.end_ps.max(), sends.start_ps.max() + part.workload.message_cost_ps)
        )
    time_s = (int(finish_ps) + (rounds - 1) * period_ps) / PS_PER_S
    if time_s > MAX_TIME_PS / PS_PER_S / 2:
        raise InputError(f"this all-to-all would take {time_s:.3g} s, too long for a schedule")
    return _Timed(traffic, packing, sends, time_s, visits, rounds, period_ps)


def _sends(traffic: Traffic) -> float:
    """About how many a grid needs."""
    return float((traffic.pieces(traffic.usual_epochs, 1) * traffic.depth).sum(dtype=float))


def _rounds(traffic: Traffic) -> int:
    """Where buffers need too many epochs, a part of every path is packed, and that is repeated."""
    epochs = traffic.usual_epochs
    if epochs <= MOST_EPOCHS:
        return 1
    longest = epochs // (ROUND_DEPTHS * int(traffic.depth.max()))
    return max(ceil(epochs / MOST_EPOCHS), min(ceil(_sends(traffic) / ROUND_SENDS), longest))


def _schedule(timed: _Timed, certificate: np.ndarray, method: str) -> Schedule:
    """A pair's chunks are numbered, and cut from its stream, in the order that they leave."""
    traffic, packing, sends = timed[:3]
    pair = traffic.paths.pair[packing.path]
    order = np.argsort(pair * packing.epochs + packing.epoch[packing.offsets[:-1]], kind="stable")
    pair, size = pair[order], packing.size[order]
    before = np.cumsum(size) - size
    stream_start = np.maximum.accumulate(np.where(np.diff(pair, prepend=-1) != 0, before, 0))
    target, origin = np.divmod(pair, len(traffic.workload.in_job))
    number = np.empty_like(order)
    number[order] = np.arange(len(order))
    return Schedule(
        workload=traffic.workload,
        chunk_origin=origin,
        chunk_target=target,
        chunk_offset=before - stream_start,
        chunk_bytes=size,
        route_offsets=traffic.legs.route_offsets,
        route_links=traffic.legs.route_links.astype(np.int64),
        send_chunk=np.repeat(number, np.diff(packing.offsets)),
        send_route=sends.route,
        send_start_ps=sends.start_ps,
        send_end_ps=sends.end_ps,
        certificate=certificate,
        method=method,
        epochs=packing.epochs,
        repeats=timed.rounds,
        period_ps=timed.period_ps,
    )
