"""How long a job's schedules keep its fullest link busy, beside what the links themselves allow."""

from __future__ import annotations

import time
from contextlib import suppress

import numpy as np

from timeweave.control.workers import tasks
from timeweave.control.workers.facts import prices_of
from timeweave.control.workers.together import shared_by, workload_on
from timeweave.errors import InputError
from timeweave.model.schedule_file import decode_schedule
from timeweave.model.workload_checks import check_workload
from timeweave.plan.forest.planner import free_flow, thread_pool
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.strands import Call
from timeweave.plan.options import Options

PROVING_S = 5.0  # after which the best certificate so far is taken
CLOSE = 1.005  # a bound that is this near the time is not worth improving
DOUBTED = 1.05  # and one that is this far from it is worth a search
MOST_CERTIFICATES = 4  # of schedules that were solved alone; those of the largest are tried


def appraise(task: tasks.Appraise) -> tasks.Appraisal:
    options = Options(deadline=time.monotonic() + PROVING_S)
    shared = check_workload(shared_by(task.topology, task.slowdown, task.basis, task.calls[0]))
    load, certificates = np.frombuffer(task.load).copy(), []
    for call in (call for call in task.calls if call.previous):
        schedule = decode_schedule(call.previous)
        load += (own := schedule.link_bytes * call.copies)
        certificates.append((own.sum(), prices_of(schedule) * (shared.rate > 0) * 1.0))
    if load[shared.rate == 0].any():  # its schedules wait for a link, and have no time
        return tasks.Appraisal(0.0, 0.0)
    busy_s = load / np.where(shared.rate > 0, shared.rate, np.inf)
    calls = (Call(workload_on(shared, call), call.copies) for call in task.calls)
    if not (moving := [it for it in calls if not it.workload.moves_nothing]) or not busy_s.any():
        return tasks.Appraisal(0.0, 0.0)
    proof = Proof([it.workload for it in moving], options, [it.copies for it in moving])
    certificates.sort(key=lambda found: -found[0])
    enough_s = busy_s.max() / CLOSE
    proof.try_each((price for _, price in certificates[:MOST_CERTIFICATES]), enough_s)
    proof.try_fills(busy_s / busy_s.max(), enough_s)
    if busy_s.max() > DOUBTED * proof.bound_s and len(moving) > 1:
        _search_for_prices(moving, proof, options)
    return tasks.Appraisal(float(busy_s.max()), proof.bound_s)


def _search_for_prices(calls: list[Call], proof: Proof, options: Options) -> None:
    """The prices of the best flow, with any relays, find a limit that is no cut round a rack."""
    if not options.expired() and not any(it.workload.experts for it in calls):
        with suppress(InputError), thread_pool() as threads:
            free_flow(calls, proof, options, threads)
