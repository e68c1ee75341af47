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
from timeweave.plan.joint.planner import Running, route_jointly
from timeweave.plan.joint.rules import with_rules
from timeweave.plan.joint.timing import Sends
from timeweave.plan.joint.ways import NeedsRelay
from timeweave.plan.options import Options


class GroupCall(NamedTuple):
    workload: Workload
    kind: int  # the calls of one kind are in flight together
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
    running = Running(sum(kept.values(), nothing), [call.previous for call in calls])
    workloads = with_rules([call.workload for call in calls], parts, running.load)
    routed = route_jointly(workloads, running, options)
    loads = {kind: kept.get(kind, nothing).copy() for kind in {call.kind for call in calls}}
    seats = {kind: np.zeros(len(shared.topology.hosts), np.int64) for kind in loads}
    spare = {kind: shared.topology.relay_buffer.copy() for kind in loads}
    for call, sends, slowest in zip(calls, routed.calls, routed.schedules, strict=True):
        loads[call.kind][sends.load.at] += sends.load.values
        seats[call.kind][list(call.workload.hosts)] += 1
        spare[call.kind] -= _room_of(slowest)
    whole_s, schedules = float(routed.busy_s.max()), []
    for call, sends, slowest in zip(calls, routed.calls, routed.schedules, strict=True):
        room = _room_of(slowest) + spare[call.kind] // seats[call.kind].clip(min=1)
        schedules.append(_on_its_share(sends, loads[call.kind], room, whole_s, parts))
    return schedules, whole_s / routed.aim_s


def _room_of(schedule: Schedule) -> np.ndarray:
    return schedule.workload.topology.relay_buffer


def _on_its_share(
    sends: Sends, load: np.ndarray, room: np.ndarray, whole_s: float, parts: Sequence[np.ndarray]
) -> Schedule:
    """`load` is its kind's bytes on each link, and `room` its own part of each relay buffer.

    The faster it runs, the more pieces wait at its envoys. They are known to fit in `whole_s`.
    """
    topology, (links, own) = sends.workload.topology, sends.load
    rates = Amounts(links, topology.rate[links] * own / load[links])
    schedule = sends.schedule(time_s := float((own / rates.values).max()))
    while time_s < whole_s and (_room_of(schedule) > room).any():
        schedule = sends.schedule(time_s := min(tuning.ROOM_SLOWING * time_s, whole_s))
    hosts = np.sort(sends.workload.hosts)
    rooms = Amounts(hosts, room[hosts])
    workload = replace(schedule.workload, topology=Share.of(topology, rates, rooms))
    certificate = tightest_cut([workload], parts).certificate(workload)
    return replace(schedule, workload=replace(workload), certificate=certificate)
