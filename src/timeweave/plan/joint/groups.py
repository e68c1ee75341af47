"""Joint paths for some groups of a running job, beside those that keep their schedules.

`plan` has all calls end together. A program makes each kind of call when it likes, so here a call's
share of a link is its part of the bytes that the calls of its own kind put there.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.workload import Workload
from timeweave.plan.joint import tuning
from timeweave.plan.joint.cuts import divisions, tightest_cut
from timeweave.plan.joint.planner import Running, held_by, route_jointly
from timeweave.plan.joint.rules import with_rules
from timeweave.plan.joint.timing import Sends
from timeweave.plan.joint.ways import NeedsRelay
from timeweave.plan.options import Options


class GroupCall(NamedTuple):
    workload: Workload
    kind: int  # the calls of one kind are in flight together
    rooms: np.ndarray  # the relay buffer that it may fill on each of its hosts
    previous: Schedule | None = None


class Planned(NamedTuple):
    schedules: dict[int, Schedule]  # not yet verified, by call; none for one that needs a relay
    ratio: float  # of the fullest link's time, with the whole job's bytes, to the tightest cut's


def plan_groups(
    calls: Sequence[GroupCall], kept: Mapping[int, np.ndarray], options: Options
) -> Planned:
    """`kept` has, by kind, the bytes that the job's other calls put on each link."""
    left = dict(enumerate(calls))
    while left:
        try:
            schedules, ratio = _plan(list(left.values()), kept, options)
        except NeedsRelay as error:
            ends = error.lacking
            left = {n: it for n, it in left.items() if not it.workload.in_job[ends].all(0).any()}
        else:
            return Planned(dict(zip(left, schedules, strict=True)), ratio)
    return Planned({}, 1.0)


def _plan(
    calls: Sequence[GroupCall], kept: Mapping[int, np.ndarray], options: Options
) -> tuple[list[Schedule], float]:
    shared = calls[0].workload
    parts, nothing = divisions(shared), np.zeros(len(shared.rate))
    previous, rooms = [call.previous for call in calls], [call.rooms for call in calls]
    running = Running(sum(kept.values(), nothing), previous, rooms)
    workloads = with_rules(list(map(_without_cramped_relays, calls)), parts, running.load)
    routed = route_jointly(workloads, running, options)
    loads = {kind: kept.get(kind, nothing).copy() for kind in {call.kind for call in calls}}
    for call, sends in zip(calls, routed.calls, strict=True):
        loads[call.kind][sends.load.at] += sends.load.values
    whole_s = float(routed.busy_s.max())
    schedules = [
        _on_its_share(sends, loads[call.kind], call.rooms, whole_s, parts)
        for call, sends in zip(calls, routed.calls, strict=True)
    ]
    return schedules, whole_s / routed.aim_s


def _without_cramped_relays(call: GroupCall) -> Workload:
    workload = call.workload
    least = workload.experts.least_buffer_bytes if workload.experts else 0
    least = max(least, workload.collective == "reduce-scatter")
    cramped = np.array(workload.hosts)[call.rooms < least].tolist()
    return replace(workload, no_relay=tuple(sorted({*workload.no_relay, *cramped})))


def _on_its_share(
    sends: Sends, load: np.ndarray, room: np.ndarray, whole_s: float, parts: Sequence[np.ndarray]
) -> Schedule:
    """`load` is its kind's bytes on each link, and `room` its own part of its hosts' buffers.

    The faster it runs, the more pieces wait at its envoys. They are known to fit in `whole_s`.
    """
    call, (links, own) = sends.workload, sends.load
    topology, hosts = call.topology, np.array(call.hosts)
    rates = Amounts(links, topology.rate[links] * own / load[links])
    schedule = sends.schedule(time_s := float((own / rates.values).max()))
    while time_s < whole_s and (held_by(schedule) > room).any():
        schedule = sends.schedule(time_s := min(tuning.ROOM_SLOWING * time_s, whole_s))
    holds = held_by(schedule).any() or len(set(call.domains)) < len(hosts)
    taken = np.argsort(hosts)[: len(hosts) * holds]
    rooms = Amounts(hosts[taken], room[taken])
    workload = replace(schedule.workload, topology=Share.of(topology, rates, rooms))
    certificate = tightest_cut([workload], parts).certificate(workload)
    return replace(schedule, workload=replace(workload), certificate=certificate)
