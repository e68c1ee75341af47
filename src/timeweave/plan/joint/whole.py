"""All the calls of a job at once, with a certificate for their joint bound."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.limits import MAX_REPEATS
from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.workload import Workload
from timeweave.plan.build import finish_s
from timeweave.plan.joint.cuts import divisions
from timeweave.plan.joint.pipelines import Pipeline
from timeweave.plan.joint.planner import Running, busy_times_s, certified, route_jointly
from timeweave.plan.joint.proofs import Proof
from timeweave.plan.joint.refining import Refinery, ratios_for
from timeweave.plan.joint.rules import with_rules
from timeweave.plan.joint.trees import Shape, trees_of
from timeweave.plan.joint.ways import NeedsRelay
from timeweave.plan.options import Options
from timeweave.plan.periodic import may_repeat

REFINING_PART = 0.85  # of the time until a deadline; the rest is for a certificate


class JointPlan(NamedTuple):
    schedules: list[Schedule]  # each on its `Share`, and not yet verified
    price: np.ndarray


def plan_whole(workloads: Sequence[Workload], options: Options) -> JointPlan:
    """The workloads share a topology and its usable links, and all move something.

    Raises InputError if they are too wide, or need relays that no period can be fitted to.
    """
    found, buffers = _plan(_with_gateways(workloads), options), workloads[0].topology.relay_buffer
    if (sum(it.workload.topology.relay_buffer for it in found.schedules) > buffers).any():
        return _plan(workloads, options)  # the sums have left the gateways no room
    return found


def _with_gateways(workloads: Sequence[Workload]) -> list[Workload]:
    """A host passes tokens on only if it has room for those of all its dispatches."""
    shared, wanted = workloads[0], np.zeros(len(workloads[0].in_job), np.int64)
    for each in workloads:
        wanted[list(each.hosts)] += each.experts.least_buffer_bytes if each.experts else 0
    barred = ~shared.may_relay | (wanted > shared.topology.relay_buffer)
    no_relay = tuple(np.flatnonzero(barred).tolist())
    limited = [replace(each, no_relay=no_relay) if each.experts else each for each in workloads]
    ruled = with_rules(limited, divisions(shared), np.zeros(len(shared.rate)))
    return [replace(each, no_relay=shared.no_relay) if each.experts else each for each in ruled]


def _finished(schedule: Schedule) -> Schedule:
    """With its certificate, and with room for its gateways in its share."""
    workload, share = schedule.workload, schedule.workload.topology
    assert isinstance(share, Share)
    if workload.experts:
        room = share.relay_buffer
        room[workload.gateways] += workload.experts.least_buffer_bytes
        workload = replace(workload, topology=Share.of(share.whole, share.rates, Amounts.of(room)))
    return certified(replace(schedule, workload=workload))


def _plan(workloads: Sequence[Workload], options: Options) -> JointPlan:
    shared = workloads[0]
    proof, repeats = Proof(workloads, divisions(shared), options), may_repeat(shared, options)
    best: list[Schedule] = []
    try:
        routed = route_jointly(workloads, Running(np.zeros(len(shared.rate))), options)
    except NeedsRelay:
        if not repeats:
            raise
        nodes = np.ones(len(shared.topology.names))
        forest = [trees_of(each, Shape((), nodes < 0), nodes, options) for each in workloads]
    else:
        best, forest = routed.schedules, [call.trees for call in routed.calls]
        enough_s = routed.busy_s.max() / ratios_for(workloads)[0]
        proof.try_fills(routed.busy_s / routed.busy_s.max(), enough_s)
        if not repeats or proof.bound_s >= enough_s or options.expired():
            return JointPlan(list(map(_finished, best)), proof.price)
    try:
        for calls in Refinery(forest, best, proof, options.leaving(0, REFINING_PART)).rounds():
            found = filter(None, (best, _timed(calls, shared)))
            best = min(found, key=lambda schedules: max(map(finish_s, schedules)))
    except InputError:
        if not best:
            raise
    return JointPlan(list(map(_finished, best)), proof.price)


def _timed(calls: list[Pipeline], shared: Workload) -> list[Schedule]:
    """They end together. Those that overfill a relay get smaller pieces."""
    repeats = [call.best_repeats() for call in calls]
    while True:
        load = sum(map(Pipeline.load, calls, repeats), np.zeros(len(shared.rate)))
        time_s = float(busy_times_s(shared, load).max())
        schedules = [call.schedule(own, time_s) for call, own in zip(calls, repeats, strict=True)]
        held = sum(each.workload.topology.relay_buffer for each in schedules)
        over = np.append(held > shared.topology.relay_buffer, False)
        if not over.any():
            return schedules
        for number, call in enumerate(calls):
            if over[call.holder].any():
                repeats[number] *= 2
                fits = repeats[number] <= min(call.strands.stream_bytes.max() // 16, MAX_REPEATS)
                require(fits, "the relay buffers are too small for a period")
