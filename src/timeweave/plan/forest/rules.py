"""Rules for the tokens of many groups at once. A domain is a group's hosts in one rack or pod."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from timeweave.model.experts import Rule
from timeweave.model.workload import Workload
from timeweave.plan.forest.cuts import crossing_bytes, cut_times_s, divisions


def with_rules(
    workloads: Sequence[Workload], copies: Sequence[int], load: np.ndarray
) -> list[Workload]:
    """Each that has experts gets the division that is fastest for it, if all make the same one."""
    best = {number: it for number, it in enumerate(workloads) if it.experts and not it.rule}
    if not best:
        return list(workloads)
    from timeweave.plan.experts.domains import named_by_first  # they load the all-to-all's planner
    from timeweave.plan.experts.rule import LEAST_GAIN, RELAY_MESSAGES

    best_s, parts = dict.fromkeys(best, np.inf), divisions(workloads[0])
    for division in parts:
        ruled = [
            replace(it, rule=Rule(named_by_first(it, division[list(it.hosts)])))
            for it in best.values()
        ]
        host_s = _host_times_s(ruled, [copies[number] for number in best], parts, load)
        for number, each in zip(best_s, ruled, strict=True):
            time_s = host_s[list(each.hosts)].max()
            time_s += RELAY_MESSAGES * each.message_cost_s * (division is not parts[0])
            if time_s * LEAST_GAIN < best_s[number]:
                best[number], best_s[number] = each, time_s
    return [best.get(number, each) for number, each in enumerate(workloads)]


def _host_times_s(
    ruled: Sequence[Workload], copies: Sequence[int], parts: Sequence[np.ndarray], load: np.ndarray
) -> np.ndarray:
    """For each node, the time of the tightest cut around it."""
    times_s = (
        cut_times_s(ruled[0], part, crossing_bytes(ruled, copies, part), load).max(axis=0)[part]
        for part in parts
    )
    return np.max(list(times_s), axis=0)
