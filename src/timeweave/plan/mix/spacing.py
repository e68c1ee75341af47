"""Have the calls of a mix take turns at each host, so that its sends start a message cost apart.

When a send has to wait, all that comes later in its call waits as long. So a call's events keep
their order and at least their distance, and no rate, buffer or delivery is the worse for it.
"""

from __future__ import annotations

import heapq
from dataclasses import replace

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.flat import expanded
from timeweave.model.mix import MixSchedule
from timeweave.model.schedule import Schedule


def spaced(plan: MixSchedule) -> MixSchedule:
    cost_ps = max(call.workload.message_cost_ps for call in plan.mix.calls)
    if not cost_ps or len(plan.mix.workloads) < 2:
        return plan
    calls = [
        (each, each.send_start_ps.argsort(kind="stable")) for each in map(expanded, plan.schedules)
    ]
    offsets = np.cumsum([0, *(len(order) for _, order in calls)])
    start_ps = np.concatenate([each.send_start_ps[order] for each, order in calls], dtype=np.int64)
    sender = np.concatenate([each.send_source[order] for each, order in calls], dtype=np.int64)
    delay_ps = _delays_ps(offsets, start_ps, sender, cost_ps)
    delays = zip(calls, np.split(delay_ps, offsets[1:-1]), strict=True)
    return replace(plan, schedules=tuple(_delayed(*call, own) for call, own in delays))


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
