"""Schedules for calls that run together.

Each is verified alone, on its share of every link and relay buffer. If the shares add up to no more
than the whole, they cannot get in each other's way.
"""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.model.mix import MixSchedule
from timeweave.model.workload import Workload
from timeweave.verify.columns import insist
from timeweave.verify.joint_bound import joint_bound
from timeweave.verify.verdict import Verdict, verify

SHARE_SLACK = 1e-8  # for rounding; with a schedule's own slack it stays under a millionth


@dataclass(frozen=True)
class MixVerdict:
    finish_s: float  # of the last call
    bound_s: float
    ratio: float
    sends: int
    groups: dict[str, Verdict]  # each on its own share


def verify_mix(plan: MixSchedule) -> MixVerdict:
    mix, verdicts = plan.mix, {}
    topology = mix.topology
    rate, room = np.zeros(len(mix.rate)), np.zeros(len(topology.hosts), object)
    for call, schedule in zip(mix.calls, plan.schedules, strict=True):
        workload = replace(schedule.workload)  # a copy, so that no array of every link is kept
        try:
            insist(call.name not in verdicts, "the name is used twice")
            _check_same_call(workload, call.workload)
            verdicts[call.name] = verify(replace(schedule, workload=workload))
        except InvalidSchedule as error:
            raise InvalidSchedule(f"{call.name}: {error}") from None
        if not call.workload.moves_nothing:
            rate += workload.rate
            room += workload.topology.relay_buffer.astype(object)
    if (over := rate > mix.rate * (1 + SHARE_SLACK)).any():
        raise InvalidSchedule(
            f"the shares of link {topology.link_name(int(over.argmax()))} exceed its rate"
        )
    if (over := room > topology.relay_buffer).any():
        raise InvalidSchedule(
            f"the shares of {topology.names[over.argmax()]} exceed its relay buffer"
        )
    finish_s = max(verdict.finish_s for verdict in verdicts.values())
    bound_s = joint_bound(mix.workloads, plan.price)
    insist(bound_s > 0 or not mix.workloads, "the certificate proves no bound above zero")
    insist(bound_s <= finish_s * (1 + 1e-6), "the calls finish before their lower bound")
    sends = sum(verdict.sends for verdict in verdicts.values())
    return MixVerdict(finish_s, bound_s, finish_s / bound_s if bound_s else 1.0, sends, verdicts)


def _check_same_call(planned: Workload, asked: Workload) -> None:
    insist(
        planned.topology.wiring == asked.topology.wiring
        and np.array_equal(planned.topology.latency_ps, asked.topology.latency_ps),
        "its schedule is for other wiring or latencies",
    )
    insist(
        (planned.collective, planned.hosts, planned.ranks)
        == (asked.collective, asked.hosts, asked.ranks)
        and planned.experts == asked.experts
        and (asked.experts is not None or np.array_equal(planned.traffic, asked.traffic)),
        "its schedule is for another call",
    )
    insist(set(planned.no_relay) >= set(asked.no_relay), "its schedule may use a forbidden relay")
