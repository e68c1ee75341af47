"""Have the calls of a mix take turns at each host, so that its sends start a message cost apart.

When a send has to wait, all that comes later in its call waits as long. So a call's events keep
their order and at least their distance, and no rate, buffer or delivery is the worse for it.
"""

from __future__ import annotations

import heapq
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.flat import count_repeated_sends, expanded
from timeweave.model.limits import MAX_TIMED_REPEATS
from timeweave.model.mix import MixSchedule
from timeweave.model.schedule import Schedule


def spaced(plan: MixSchedule) -> MixSchedule:
    cost_ps = max(call.workload.message_cost_ps for call in plan.mix.calls)
    if not cost_ps or len(plan.mix.workloads) < 2:
        return plan
    fits = count_repeated_sends(plan.schedules) <= MAX_TIMED_REPEATS
    return replace(plan, schedules=(_in_turns if fits else _periods_last)(plan.schedules, cost_ps))


def _periods_last(schedules: Sequence[Schedule], cost_ps: int) -> tuple[Schedule, ...]:
    """Calls with too many repeats to write out run one after another."""
    plain = {n: each for n, each in enumerate(schedules) if each.repeats == 1}
    if any(len(each.send_chunk) for each in plain.values()):
        plain = dict(zip(plain, _in_turns(list(plain.values()), cost_ps), strict=True))
    placed, free_ps = [], max((each.last_end_ps + cost_ps for each in plain.values()), default=0)
    for n, each in enumerate(schedules):
        if n in plain:
            placed.append(plain[n])
            continue
        start_ps, end_ps = np.array([each.send_start_ps, each.send_end_ps], np.int64) + free_ps
        placed.append(replace(each, send_start_ps=start_ps, send_end_ps=end_ps))
        free_ps = placed[-1].last_end_ps + cost_ps
    return tuple(placed)


def _in_turns(schedules: Sequence[Schedule], cost_ps: int) -> tuple[Schedule, ...]:
    calls = [(each, each.send_start_ps.argsort(kind="stable")) for each in map(expanded, schedules)]
    offsets = np.cumsum([0, *(len(order) for _, order in calls)])
    start_ps = np.concatenate([each.send_start_ps[order] for each, order in calls], dtype=np.int64)
    sender = np.concatenate([each.send_source[order] for each, order in calls], dtype=np.int64)
    delay_ps = _delays_ps(offsets, start_ps, sender, cost_ps)
    delays = zip(calls, np.split(delay_ps, offsets[1:-1]), strict=True)
    return tuple(_delayed(*call, own) for call, own in delays)


def _delayed(schedule: Schedule, order: np.ndarray, delay_ps: np.ndarray) -> Schedule:
    start_ps = schedule.send_start_ps.astype(np.int64)
    begun = np.searchsorted(start_ps[order], schedule.send_end_ps)
    end_ps = schedule.send_end_ps + np.maximum.accumulate(np.append(0, delay_ps))[begun]
    start_ps[order] += delay_ps
    return replace(schedule, send_start_ps=start_ps, send_end_ps=end_ps)


@kernel
def _delays_ps(
    offsets: np.ndarray, start_ps: np.ndarray, sender: np.ndarray, cost_ps: int
) -> np.ndarray:
    """The sends are listed by call, and then by their starts."""
    delay_ps, free_ps = np.zeros_like(start_ps), np.zeros(sender.max() + 1, np.int64)
    due = [
        (start_ps[offsets[call]], offsets[call], offsets[call + 1])
        for call in range(len(offsets) - 1)
        if offsets[call] < offsets[call + 1]
    ]
    heapq.heapify(due)
    while due:
        now_ps, send, stop = heapq.heappop(due)
        planned_ps, behind_ps = start_ps[send], 0
        while send < stop and start_ps[send] == planned_ps:
            begins_ps = max(now_ps, free_ps[sender[send]])
            free_ps[sender[send]], delay_ps[send] = begins_ps + cost_ps, begins_ps - planned_ps
            behind_ps = max(behind_ps, delay_ps[send])
            send += 1
        if send < stop:
            heapq.heappush(due, (start_ps[send] + behind_ps, send, stop))
    return delay_ps
