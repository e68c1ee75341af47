"""Solves many groups of a job as one flow, and makes a file for each."""

from __future__ import annotations

import time
from dataclasses import replace

import numpy as np
from msgspec import structs

from timeweave.control.planning.conditions import FALLBACK_RATIO, ROUGH_RATIO, SHARE_GAIN
from timeweave.control.state.demands import workload_of
from timeweave.control.state.records import Basis
from timeweave.control.workers import tasks
from timeweave.control.workers.problems import cluster_topology, workload_for
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import decode_schedule, encode_schedule
from timeweave.model.share import Amounts, Share, share_of
from timeweave.model.workload import Workload
from timeweave.parallel import each_of
from timeweave.plan.forest.groups import GroupCall, plan_groups
from timeweave.plan.options import Options


def solve_together(task: tasks.Together, may_fork: bool) -> tasks.Drafts:
    options = Options(deadline=time.monotonic() + task.budget_s, streamed=True, mends=task.mends)
    first = task.calls[0]
    shared = shared_by(task.topology, task.slowdown, task.basis, first)
    calls = {number: _call(call, shared) for number, call in enumerate(task.calls)}
    moving = [number for number, call in calls.items() if not call.workload.moves_nothing]
    kept = {kind: np.frombuffer(load) for kind, load in task.kept.items()}
    found, ratio = plan_groups([calls[number] for number in moving], kept, options, task.shunned)

    cut_short = options.cut_short.is_set()
    fallback = not task.budget_s or (cut_short and ratio > FALLBACK_RATIO)
    asked = workload_of(first.demand, cluster_topology(task.topology, task.slowdown), first.matrix)
    makers = {moving[place]: make for place, make in found.items()}

    def file_of(number: int) -> bytes | None:
        if number not in makers:
            return None
        schedule = makers[number]()
        if task.second_look and _is_like(calls[number].previous, schedule):
            return b""
        return encode_schedule(replace(_in_cluster(schedule, asked), fallback=fallback))

    files = each_of(file_of, list(calls), may_fork)
    rough = (cut_short and ratio > ROUGH_RATIO) or (task.mends and ratio > FALLBACK_RATIO)
    return tasks.Drafts(files, ratio, rough)


def shared_by(topology: bytes, slowdown: float, basis: Basis, call: tasks.Call) -> Workload:
    """One call's workload, of which only the links, the relays and their limits matter."""
    free = structs.replace(call.demand, message_cost_s=0.0, varying=False)
    return workload_for(tasks.Problem(topology, slowdown, basis, free, call.matrix))


def workload_on(shared: Workload, call: tasks.Call) -> Workload:
    unlimited = structs.replace(call.demand, avoid_links=(), no_relay=())
    own = workload_of(unlimited, shared.topology, call.matrix)
    own = replace(
        own,
        varying=own.varying or shared.varying,
        avoid_links=shared.avoid_links,
        no_relay=shared.no_relay,
        message_cost_s=max(own.message_cost_s, shared.message_cost_s),
    )
    vars(own)["rate"] = shared.rate  # or each of hundreds would make its own copy
    return own


def _call(call: tasks.Call, shared: Workload) -> GroupCall:
    rooms = np.array(call.rooms or [0] * len(call.demand.hosts), np.int64)
    previous = decode_schedule(call.previous) if call.previous else None
    return GroupCall(workload_on(shared, call), call.kind, rooms, previous, call.copies)


def _in_cluster(schedule: Schedule, asked: Workload) -> Schedule:
    """As a share of the cluster's own topology, with only the limits that its job has set."""
    whole, avoided = asked.topology, list(asked.avoid_links)
    share = share_of(schedule, whole)
    rate = share.rate
    rate[avoided] = whole.rate[avoided]  # agents take a link with no rate to be merely closed
    workload = replace(
        schedule.workload,
        topology=Share.of(whole, Amounts.of(rate), share.rooms),
        avoid_links=asked.avoid_links,
        no_relay=asked.no_relay,
    )
    return replace(schedule, workload=workload)


def _is_like(before: Schedule | None, after: Schedule) -> bool:
    """Whether the same links carry the same bytes in about the same time, on no larger shares."""
    if before is None or before.fallback or not isinstance(before.workload.topology, Share):
        return False
    shorter, longer = sorted((before.last_end_ps, after.last_end_ps))
    fits = (before.workload.rate <= SHARE_GAIN * after.workload.rate).all()
    is_alike = fits and longer <= SHARE_GAIN * shorter
    return bool(is_alike) and np.allclose(before.link_bytes, after.link_bytes)
