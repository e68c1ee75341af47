"""Rules for the tokens of many groups at once. A domain is a group's hosts in one rack or pod."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from timeweave.model.experts import Rule
from timeweave.model.workload import Workload
from timeweave.plan.joint.planner import cut_times_s


def with_rules(
    workloads: Sequence[Workload], parts: Sequence[np.ndarray], load: np.ndarray
) -> list[Workload]:
    """Each that has experts gets the division that is fastest for it, if all make the same one."""
    best = {number: it for number, it in enumerate(workloads) if it.experts and not it.rule}
    if not best:
        return list(workloads)
    from timeweave.plan.experts.domains import named_by_first  # they load the all-to-all's planner
    from timeweave.plan.experts.rule import LEAST_GAIN, RELAY_MESSAGES

    best_s = dict.fromkeys(best, np.inf)
    for division in parts:
        ruled = [
            replace(it, rule=Rule(named_by_first(it, division[list(it.hosts)])))
            for it in best.values()
        ]
        host_s = _host_times_s(workloads[0], ruled, parts, load)
        for number, each in zip(best_s, ruled, strict=True):
            time_s = host_s[list(each.hosts)].max()
            time_s += RELAY_MESSAGES * each.message_cost_s * (division is not parts[0])
            if time_s * LEAST_GAIN < best_s[number]:
                best[number], best_s[number] = each, time_s
    return [best.get(number, each) for number, each in enumerate(workloads)]


def _host_times_s(
    shared: Workload, ruled: Sequence[Workload], parts: Sequence[np.ndarray], load: np.ndarray
) -> np.ndarray:
    """For each node, the time of the tightest cut around it."""
    columns = [
        (np.repeat(it.hosts, len(it.hosts)), np.tile(it.hosts, len(it.hosts)), it.traffic.ravel())
        for it in ruled
    ]
    pairs = list(map(np.concatenate, zip(*columns, strict=True)))
    return np.max([cut_times_s(shared, pairs, part, load)[part] for part in parts], axis=0)
