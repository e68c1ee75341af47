"""Run every check on a schedule."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np

from timeweave.machine import cores
from timeweave.model.schedule import Schedule
from timeweave.model.share import Share
from timeweave.model.topology import PS_PER_S
from timeweave.verify.bound import lower_bound
from timeweave.verify.capacity import RATE_SLACK, check_capacity, check_streams
from timeweave.verify.columns import checked_columns, insist
from timeweave.verify.delivery import check_delivery
from timeweave.verify.experts import check_pairs, check_rule, expected_bound
from timeweave.verify.period import check_period, folded, held_by_folding
from timeweave.verify.routes import check_routes
from timeweave.verify.shares import check_shares
from timeweave.verify.tiling import check_tiling
from timeweave.verify.windows import cut_into_windows

THREADED_SENDS = 20_000  # for fewer, starting threads takes longer than they save

T = TypeVar("T")


class _AtOnce(Executor):
    def submit(self, function: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        future: Future[T] = Future()
        try:
            future.set_result(function(*arguments, **named))
        except Exception as error:
            future.set_exception(error)
        return future


@dataclass(frozen=True)
class Verdict:
    finish_s: float = 0.0  # when the last chunk arrives
    bound_s: float = 0.0
    ratio: float = 1.0
    chunks: int = 0
    sends: int = 0
    relayed_sends: int = 0
    routes_at_once_per_port: int = 0
    relay_peak_bytes: int = 0
    repeats: int = 1  # of each of the sends


def verify(schedule: Schedule) -> Verdict:
    """Raise `InvalidSchedule`, naming the first rule that is broken, unless all of them hold."""
    check_rule(schedule.workload)
    schedule = checked_columns(schedule)
    check_period(schedule)
    workload, sends = schedule.workload, len(schedule.send_chunk)
    if isinstance(share := workload.topology, Share):
        check_shares(share.whole, share.whole.rate, workload.rate, share.relay_buffer)
    if workload.moves_nothing:
        insist(not sends, "there are sends but nothing to move")
        check_tiling(schedule)
        check_routes(schedule)
        return Verdict(chunks=len(schedule.chunk_bytes))

    # Results are read in a fixed order, so the same damage always gives the same message.
    with ThreadPoolExecutor(min(8, cores())) if sends > THREADED_SENDS else _AtOnce() as pool:
        tiling = pool.submit(check_tiling, schedule)
        swept = folded(schedule) if schedule.repeats > 1 else schedule
        windows = pool.submit(cut_into_windows, swept, workload.message_cost_ps)
        bound = pool.submit(lower_bound, workload, schedule.certificate)
        ends = check_routes(schedule)
        try:
            effects, finish_ps, relayed = check_delivery(schedule, ends, pool)
        finally:
            tiling.result()  # a wrong chunk explains a wrong tree, so it is reported instead
        waiting = np.zeros(len(workload.in_job), np.int64)
        if schedule.repeats > 1:
            waiting, effects = held_by_folding(schedule, ends, effects), np.tile(effects, 2)
            finish_ps += (schedule.repeats - 1) * schedule.period_ps
        held, routes = check_capacity(swept, ends, effects, waiting, windows.result(), pool)
        finish_s, bound_s = finish_ps / PS_PER_S, bound.result()
    check_streams(schedule, finish_s)
    insist(bound_s > 0, "the certificate proves no bound above zero")
    insist(bound_s <= finish_s * (1 + RATE_SLACK), "the schedule finishes before its lower bound")
    if workload.experts:  # another rule could send other bytes, so only tokens bound it
        check_pairs(schedule)
        bound_s = expected_bound(workload)
    chunks = len(schedule.chunk_bytes)
    return Verdict(
        finish_s,
        bound_s,
        finish_s / bound_s,
        chunks,
        sends,
        relayed,
        routes,
        held,
        schedule.repeats,
    )
