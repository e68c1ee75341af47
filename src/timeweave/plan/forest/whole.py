"""All the calls of a job at once, so that they end together."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from timeweave.model.limits import MAX_REPEATS
from timeweave.model.schedule import Schedule
from timeweave.model.share import share_of
from timeweave.model.twins import twins_of
from timeweave.model.workload import Workload
from timeweave.plan.forest import tuning
from timeweave.plan.forest.closing import finished
from timeweave.plan.forest.cuts import divisions, tightest_cut
from timeweave.plan.forest.planner import Flow, free_flow, shallow_flow, thread_pool
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.rules import with_rules
from timeweave.plan.forest.strands import Call
from timeweave.plan.options import Options
from timeweave.plan.periodic import may_repeat


class JointPlan(NamedTuple):
    schedules: list[Schedule]  # each on its `Share`, and not yet verified. Twins have the same one
    price: np.ndarray


def plan_whole(workloads: Sequence[Workload], options: Options, is_free: bool = True) -> JointPlan:
    """The workloads share a topology and its usable links, and all move something.

    With `is_free`, any host may relay and a period's pieces may be tiny, unless the options or a
    message cost rule that out. Raises InputError if relays are needed that cannot be had.
    """
    distinct, copies, set_of = twins_of(workloads)
    ruled = _with_gateways(distinct, copies)
    calls = list(map(Call, ruled, copies))
    with thread_pool() as threads:
        proof, schedules = Proof(ruled, options, copies, threads=threads), []
        if is_free and may_repeat(ruled[0], options) and not options.streamed:
            schedules = _in_finer_pieces(free_flow(calls, proof, options, threads))
            if not schedules:
                options.say("the relay buffers are too small for deep trees; trying shallow ones")
        while not schedules:
            schedules = _timed(shallow_flow(calls, proof, options, threads))
            if any(over := _overfull(calls, schedules)):
                calls, schedules = _sent_straight(calls, over), []
    return JointPlan([schedules[number] for number in set_of], proof.price)


def plan_alone(workload: Workload, options: Options) -> Schedule:
    """One call on the whole topology with shallow trees, and its tightest cut as the certificate.

    Raises InputError if a pair of its hosts needs a relay.
    """
    if workload.collective != "all-to-all":
        (schedule,) = plan_whole([workload], options, is_free=False).schedules
    else:
        previous = options.previous
        is_alike = previous and previous.workload.topology.wiring == workload.topology.wiring
        call = Call(workload, previous=previous if is_alike else None)
        with thread_pool() as threads:
            flow = shallow_flow([call], Proof([workload], options), options, threads)
        schedule = flow.sends[0].schedule(flow.time_s())
    certificate = tightest_cut([workload], divisions(workload)).certificate(workload)
    whole = replace(schedule.workload, topology=workload.topology)
    return replace(schedule, workload=whole, certificate=certificate)


def _with_gateways(workloads: Sequence[Workload], copies: Sequence[int]) -> list[Workload]:
    """A host passes tokens on only if it has room for those of all its dispatches."""
    shared, wanted = workloads[0], np.zeros(len(workloads[0].in_job), np.int64)
    for each, count in zip(workloads, copies, strict=True):
        wanted[list(each.hosts)] += each.experts.least_buffer_bytes * count if each.experts else 0
    barred = ~shared.may_relay | (wanted > shared.topology.relay_buffer)
    no_relay = tuple(np.flatnonzero(barred).tolist())
    limited = [replace(each, no_relay=no_relay) if each.experts else each for each in workloads]
    ruled = with_rules(limited, copies, np.zeros(len(shared.rate)))
    return [replace(each, no_relay=shared.no_relay) if each.experts else each for each in ruled]


def _timed(flow: Flow) -> list[Schedule]:
    times_s = zip(flow.sends, _sending_times_s(flow).tolist(), strict=True)
    return [finished(sends.schedule(time_s)) for sends, time_s in times_s]


def _sending_times_s(flow: Flow) -> np.ndarray:
    """For each call. All end together, so one whose bytes are long in flight sends them faster."""
    flights_s = np.array([sends.flight_s for sends in flow.sends])
    leads_s, rate = flights_s.max() - flights_s, flow.sends[0].workload.rate
    links = np.concatenate([sends.load.at for sends in flow.sends])
    counts = [len(sends.load.at) for sends in flow.sends]
    busy_s = np.concatenate([it.load.values * it.call.copies for it in flow.sends]) / rate[links]
    fits_s = flow.time_s()  # for the call with the longest flight
    too_short_s = max(fits_s - leads_s.max(), 0.0)
    while fits_s - too_short_s > tuning.TIMING_ERROR * fits_s:
        time_s = (fits_s + too_short_s) / 2
        if np.bincount(links, busy_s / np.repeat(time_s + leads_s, counts)).max() <= 1:
            fits_s = time_s
        else:
            too_short_s = time_s
    return fits_s + leads_s


def _overfull(calls: Sequence[Call], schedules: Sequence[Schedule]) -> list[bool]:
    """For each, whether it holds bytes in a relay buffer that they overfill together."""
    buffers = calls[0].workload.topology.relay_buffer
    rooms = [share_of(each, each.workload.topology).rooms for each in schedules]
    held = np.zeros(len(buffers))
    for call, room in zip(calls, rooms, strict=True):
        held[room.at] += room.values * float(call.copies)
    return [bool((held[room.at] > buffers[room.at]).any()) for room in rooms]


def _in_finer_pieces(flow: Flow) -> list[Schedule]:
    """Calls that overfill a relay get smaller pieces. Empty if those cannot be small enough."""
    calls = [sends.call for sends in flow.sends]
    while any(over := _overfull(calls, schedules := _timed(flow))):
        pairs = list(zip(flow.sends, over, strict=True))
        if not any(it and sends.later for sends, it in pairs):
            return []
        for sends, is_over in pairs:
            most = min(sends.workload.traffic.max() // tuning.FINEST_PIECE_BYTES, MAX_REPEATS)
            if is_over and 2 * sends.repeats > most:
                return []
        finer = [sends.repeated(2 * sends.repeats) if it else sends for sends, it in pairs]
        flow = Flow.of(finer, 0 * flow.load)
    return schedules


def _sent_straight(calls: Sequence[Call], chosen: Sequence[bool]) -> list[Call]:
    return [call.sent_straight() if it else call for call, it in zip(calls, chosen, strict=True)]
