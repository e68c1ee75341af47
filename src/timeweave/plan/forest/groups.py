"""Some groups of a running job, beside those that keep their schedules.

`plan` has all calls end together. A program makes each kind of call when it likes, so here a call's
share of a link is its part of the bytes that the calls of its own kind put there.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.workload import Workload
from timeweave.plan.forest import tuning
from timeweave.plan.forest.cuts import tightest_cut
from timeweave.plan.forest.planner import Flow, agents_flow, thread_pool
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
    # By call, what makes its schedule, which is not yet verified. One that needs a relay has none.
    makers: dict[int, Callable[[], Schedule]]
    ratio: float  # of the fullest link's time, with the kept bytes, to the least that is possible

    @property
    def schedules(self) -> dict[int, Schedule]:
        return {number: make() for number, make in self.makers.items()}


def plan_groups(
    calls: Sequence[GroupCall],
    kept: Mapping[int, np.ndarray],
    options: Options,
    shunned: Sequence[int] = (),
) -> Planned:
    """`kept` has, by kind, the bytes that the job's other calls put on each link.

    The `shunned` hosts relay for no group that they are outside.
    """
    left = dict(enumerate(calls))
    with thread_pool() as threads:
        while left:
            try:
                makers, ratio = _plan(list(left.values()), kept, shunned, options, threads)
            except NeedsRelay as error:
                options.say(f"{len(error.calls)} groups will be solved alone, since {error}")
                left = {n: left[n] for place, n in enumerate(left) if place not in error.calls}
            else:
                return Planned(dict(zip(left, makers, strict=True)), ratio)
    return Planned({}, 1.0)


def _plan(
    groups: Sequence[GroupCall],
    kept: Mapping[int, np.ndarray],
    shunned: Sequence[int],
    options: Options,
    threads: Executor,
) -> tuple[list[Callable[[], Schedule]], float]:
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
    # A repair is judged by the cuts alone. Trying certificates would take as long as its search.
    proof = Proof(
        workloads, Options(deadline=0) if options.mends else options, copies, load, threads
    )
    guests = np.ones(len(shared.in_job), bool)
    guests[list(shunned)] = False
    while True:
        flow = agents_flow(calls, guests, proof, options, threads)
        whole_s = flow.time_s()
        if any(over := [_overfills(sends, whole_s) for sends in flow.sends]):
            flow = Flow.of([_fitted(sends, whole_s) for sends in flow.sends], load)
            whole_s = flow.time_s()
            over = [_overfills(sends, whole_s) for sends in flow.sends]
        if not any(over):
            break
        straight = (_holds_no_sums(call) for call, it in zip(calls, over, strict=True) if it)
        if guests.any() and any(straight):
            options.say("no host outside a group relays for it, for want of relay buffers")
            guests[:] = False
            continue
        options.say(f"{sum(over)} groups send their sums straight, for want of relay buffers")
        calls = [call.sent_straight() if it else call for call, it in zip(calls, over, strict=True)]
    loads = {kind: kept.get(kind, nothing).copy() for kind in numbers}
    for group, sends in zip(groups, flow.sends, strict=True):
        loads[group.kind][sends.load.at] += sends.load.values * group.copies
    makers: list[Callable[[], Schedule]] = [
        partial(_on_its_share, sends, loads[group.kind], group, whole_s, proof.parts)
        for group, sends in zip(groups, flow.sends, strict=True)
    ]
    return makers, whole_s / proof.aim_s


def _usable(previous: Schedule | None, shared: Workload) -> Schedule | None:
    is_alike = previous and previous.workload.topology.wiring == shared.topology.wiring
    return previous if is_alike else None


def _without_cramped_relays(call: GroupCall) -> Workload:
    workload = call.workload
    least = workload.experts.least_buffer_bytes if workload.experts else 0
    least = max(least, workload.collective == "reduce-scatter")
    if not (cramped := np.array(workload.hosts)[call.rooms < least].tolist()):
        return workload
    return replace(workload, no_relay=tuple(sorted({*workload.no_relay, *cramped})))


def _offered(sends: Sends) -> np.ndarray:
    """For each host, the room that a call may fill. The pump bounds what guests hold."""
    workload, rooms = sends.workload, sends.workload.topology.relay_buffer.copy()
    if workload.collective == "reduce-scatter" or workload.experts:
        rooms[list(workload.hosts)] = sends.call.rooms
    return rooms


def _overfills(sends: Sends, time_s: float) -> bool:
    holds = sends.has_guests or (sends.later and sends.workload.collective == "reduce-scatter")
    held = sends.schedule(time_s).workload.topology.relay_buffer if holds else 0
    return bool(holds and (held > _offered(sends)).any())


def _holds_no_sums(call: Call) -> bool:
    return call.workload.collective != "reduce-scatter" or not call.passes_on.any()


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
    call, (links, own) = sends.workload, sends.load
    topology, hosts = call.topology, np.array(call.hosts)
    rates = Amounts(links, topology.rate[links] * (own * group.copies / load[links]))
    time_s = float((own / rates.values).max())
    while time_s < whole_s and _overfills(sends, time_s):
        time_s = min(tuning.ROOM_SLOWING * time_s, whole_s)
    schedule = sends.schedule(time_s)
    holds = schedule.workload.topology.relay_buffer > 0
    if call.collective == "reduce-scatter" or call.experts:
        holds[hosts] = holds[hosts].any() or len(set(call.domains)) < len(hosts)
    rooms = Amounts(taken := np.flatnonzero(holds), _offered(sends)[taken])
    workload = replace(schedule.workload, topology=Share.of(topology, rates, rooms))
    certificate = tightest_cut([workload], parts).certificate(workload)
    return replace(schedule, workload=replace(workload), certificate=certificate)
