"""Some groups of a running job, beside those that keep their schedules.

`plan` has all calls end together. A program makes each kind of call when it likes, so here a call's
share of a link is its part of the bytes that the calls of its own kind put there.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.workload import Workload
from timeweave.plan.forest import tuning
from timeweave.plan.forest.cuts import tightest_cut
from timeweave.plan.forest.planner import Flow, shallow_flow, thread_pool
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.rules import with_rules
from timeweave.plan.forest.search import NeedsRelay
from timeweave.plan.forest.sends import Sends
from timeweave.plan.forest.strands import Call, Kind
from timeweave.plan.options import Options


class GroupCall(NamedTuple):
    workload: Workload
    kind: int  # the calls of one kind are in flight together
    rooms: np.ndarray  # the relay buffer that it may fill on each of its hosts
    previous: Schedule | None = None
    copies: int = 1  # the groups on these very hosts that make this call


class Planned(NamedTuple):
    schedules: dict[int, Schedule]  # not yet verified, by call; none for one that needs a relay
    ratio: float  # of the fullest link's time, with the kept bytes, to the least that is possible


def plan_groups(
    calls: Sequence[GroupCall], kept: Mapping[int, np.ndarray], options: Options
) -> Planned:
    """`kept` has, by kind, the bytes that the job's other calls put on each link."""
    left = dict(enumerate(calls))
    with thread_pool() as threads:
        while left:
            try:
                schedules, ratio = _plan(list(left.values()), kept, options, threads)
            except NeedsRelay as error:
                options.say(f"{len(error.calls)} groups will be solved alone, since {error}")
                left = {n: left[n] for place, n in enumerate(left) if place not in error.calls}
            else:
                return Planned(dict(zip(left, schedules, strict=True)), ratio)
    return Planned({}, 1.0)


def _plan(
    groups: Sequence[GroupCall], kept: Mapping[int, np.ndarray], options: Options, threads: Executor
) -> tuple[list[Schedule], float]:
    shared, copies = groups[0].workload, [group.copies for group in groups]
    nothing = np.zeros(len(shared.rate))
    load = sum(kept.values(), nothing)
    workloads = with_rules(list(map(_without_cramped_relays, groups)), copies, load)
    numbers = {group.kind for group in groups}
    kinds = {
        it: Kind(it, kept.get(it, nothing)) for it in numbers if len(numbers | kept.keys()) > 1
    }
    calls = [
        Call(workload, it.copies, it.rooms, _usable(it.previous, shared), kinds.get(it.kind))
        for workload, it in zip(workloads, groups, strict=True)
    ]
    proof = Proof(workloads, options, copies, load, threads)
    while True:
        flow = shallow_flow(calls, proof, options, threads)
        whole_s = flow.time_s()
        flow = Flow.of([_fitted(sends, whole_s) for sends in flow.sends], load)
        whole_s = flow.time_s()
        if not any(over := [_overfills(sends, whole_s) for sends in flow.sends]):
            break
        options.say(f"{sum(over)} groups send their sums straight, for want of relay buffers")
        calls = [call.sent_straight() if it else call for call, it in zip(calls, over, strict=True)]
    loads = {kind: kept.get(kind, nothing).copy() for kind in numbers}
    for group, sends in zip(groups, flow.sends, strict=True):
        loads[group.kind][sends.load.at] += sends.load.values * group.copies
    schedules = [
        _on_its_share(sends, loads[group.kind], group, whole_s, proof.parts)
        for group, sends in zip(groups, flow.sends, strict=True)
    ]
    return schedules, whole_s / proof.aim_s


def _usable(previous: Schedule | None, shared: Workload) -> Schedule | None:
    is_alike = previous and previous.workload.topology.wiring == shared.topology.wiring
    return previous if is_alike else None


def _without_cramped_relays(call: GroupCall) -> Workload:
    workload = call.workload
    least = workload.experts.least_buffer_bytes if workload.experts else 0
    least = max(least, workload.collective == "reduce-scatter")
    cramped = np.array(workload.hosts)[call.rooms < least].tolist()
    return replace(workload, no_relay=tuple(sorted({*workload.no_relay, *cramped})))


def _held_by(schedule: Schedule) -> np.ndarray:
    """The room that a schedule on its share needs on each of its own hosts."""
    return schedule.workload.topology.relay_buffer[list(schedule.workload.hosts)]


def _overfills(sends: Sends, time_s: float) -> bool:
    is_summed = sends.later and sends.workload.collective == "reduce-scatter"
    return bool(is_summed and (_held_by(sends.schedule(time_s)) > sends.call.rooms).any())


def _fitted(sends: Sends, time_s: float) -> Sends:
    """With smaller pieces if its sums overfill a relay, for as long as those are whole frames."""
    most = min(sends.size.mean() / tuning.PIECE_BYTES[0], tuning.CRAMPED_REPEATS)
    while 2 * sends.repeats <= most and _overfills(sends, time_s):
        sends = sends.repeated(2 * sends.repeats)
    return sends


def _on_its_share(
    sends: Sends, load: np.ndarray, group: GroupCall, whole_s: float, parts: Sequence[np.ndarray]
) -> Schedule:
    """`load` is its kind's bytes on each link. Its copies take turns, on one share.

    The faster it runs, the more pieces wait at its envoys. They are known to fit in `whole_s`.
    """
    call, (links, own), room = sends.workload, sends.load, group.rooms
    topology, hosts = call.topology, np.array(call.hosts)
    rates = Amounts(links, topology.rate[links] * (own * group.copies / load[links]))
    time_s = float((own / rates.values).max())
    while time_s < whole_s and _overfills(sends, time_s):
        time_s = min(tuning.ROOM_SLOWING * time_s, whole_s)
    schedule = sends.schedule(time_s)
    holds = _held_by(schedule).any() or len(set(call.domains)) < len(hosts)
    taken = np.argsort(hosts)[: len(hosts) * holds]
    rooms = Amounts(hosts[taken], room[taken])
    workload = replace(schedule.workload, topology=Share.of(topology, rates, rooms))
    certificate = tightest_cut([workload], parts).certificate(workload)
    return replace(schedule, workload=replace(workload), certificate=certificate)
