"""The planner's processes: `python -m timeweave.control.workers.worker`, which the pool starts.

Only workers load the solver, and only they touch the inside of a schedule, so a controller stays
small and responsive, and outlives any solve.
"""

from __future__ import annotations

import logging
import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np

from timeweave.control.planning.conditions import FALLBACK_RATIO
from timeweave.control.planning.sharing import buffer_shares
from timeweave.control.state.demands import demand_of
from timeweave.control.state.records import Basis, Demand, Facts, pack_by_link
from timeweave.control.workers import nursery, tasks
from timeweave.control.workers.appraisal import appraise
from timeweave.control.workers.facts import facts_of, joint_facts_of
from timeweave.control.workers.moving import link_numbers, moved, renumbered
from timeweave.control.workers.problems import cluster_topology, on_enough, workload_for
from timeweave.control.workers.rerouting import on_offered_routes
from timeweave.control.workers.together import solve_together
from timeweave.errors import InputError, InvalidSchedule
from timeweave.logs import set_up_logs
from timeweave.machine import cores
from timeweave.model.container import compress
from timeweave.model.documents import require
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import decode_schedule, encode_schedule, version_of
from timeweave.model.share import Share, share_of
from timeweave.model.topology import Topology
from timeweave.model.topology_file import decode_topology
from timeweave.model.workload import WIDE_HOSTS, Workload
from timeweave.model.workload_checks import check_workload
from timeweave.plan import api, warm
from timeweave.plan.forest.cutting import is_wide
from timeweave.plan.options import Options
from timeweave.protocol.cutter import DEAD_BYTES_PER_S, SliceCutter, listed_repeats
from timeweave.verify import Verdict, verify
from timeweave.verify.capacity import RATE_SLACK

log = logging.getLogger("timeweave.control.workers.worker")

PACKED_AHEAD_SENDS = 200_000
PACKING_THREADS = 3  # that compress many slices as fast as one thread cuts them


def solve(task: tasks.Solve) -> tasks.Verified:
    if task.idle:
        os.nice(10)
    deadline, problem = time.monotonic() + task.budget_s, task.problem
    ahead: dict[Schedule, Future[tuple[bytes, dict[str, bytes]]]] = {}

    def pack_ahead(draft: Schedule) -> Schedule:
        """A large one is encoded and cut while it is verified. It is used only if it passes."""
        if len(draft.send_chunk) > PACKED_AHEAD_SENDS and not problem.basis.no_relay:
            ahead[draft] = thread.submit(_packed, draft, task.cut)
        return draft

    with ThreadPoolExecutor(1) as thread:
        schedule, verdict = on_enough(problem, lambda it: _plan(it, task, deadline, pack_ahead))
        # It is judged by the buffers of its own share, even if it had to be given more.
        topology = cluster_topology(problem.topology, problem.slowdown)
        facts = facts_of(
            schedule, verdict, buffer_shares(topology, problem.basis.shares), problem.rooms
        )
        facts = msgspec.structs.replace(facts, outside_parts=problem.outside_parts)
    if problem.basis.no_relay:
        schedule = _unbarred(schedule, problem.demand)
    data, slices = ahead[schedule].result() if schedule in ahead else _packed(schedule, task.cut)
    return tasks.Verified(data, facts, slices)


def _packed(schedule: Schedule, cut: bool) -> tuple[bytes, dict[str, bytes]]:
    data = encode_schedule(schedule)
    return data, _slices(schedule, tasks.Cut(data, version_of(data))) if cut else {}


def vet(task: tasks.Vet) -> list[tasks.Verified]:
    """Each file is verified as it will be stored."""
    found, buffers, part = [], None, task.basis.factors * task.basis.shares
    for data, rooms, cut in zip(task.schedules, task.rooms, task.cut, strict=True):
        schedule = decode_schedule(data)
        share = schedule.workload.topology
        assert isinstance(share, Share)
        buffers = buffer_shares(share.whole, task.basis.shares) if buffers is None else buffers
        workload, own = schedule.workload, buffers.copy()
        if workload.collective == "reduce-scatter" or workload.experts:
            own[list(workload.hosts)] = rooms or 0
        _check_share(schedule, share.whole.rate * part, np.minimum(own, buffers))
        facts = joint_facts_of(schedule, verify(schedule), buffers, rooms)
        slices = _slices(schedule, tasks.Cut(data, version_of(data))) if cut else {}
        found.append(tasks.Verified(data, facts, slices))
    return found


def _check_share(schedule: Schedule, rate: np.ndarray, buffers: np.ndarray) -> None:
    """The verifier takes a file's share on trust, so that must be within what it was offered."""
    share = schedule.workload.topology
    if len(over := np.flatnonzero(share.relay_buffer > buffers)):
        raise InvalidSchedule(f"it takes more relay buffer on {share.names[over[0]]} than there is")
    too_fast = (share.rate > rate * (1 + RATE_SLACK)) & (schedule.link_bytes > 0)
    if len(over := np.flatnonzero(too_fast)):
        raise InvalidSchedule(f"it takes more of {share.link_name(over[0])} than there is")


def _unbarred(schedule: Schedule, demand: Demand) -> Schedule:
    """With only its job's own `no_relay`, as a drained member is agents' last resort."""
    workload, certificate = schedule.workload, schedule.certificate
    own = (host for host in workload.no_relay if workload.topology.names[host] in demand.no_relay)
    workload = replace(workload, no_relay=tuple(own))
    if workload.collective == "all-to-all" and not workload.moves_nothing:
        certificate = api.certificate(workload, Options(deadline=time.monotonic()))
    verify(schedule := replace(schedule, workload=workload, certificate=certificate))
    return schedule


def _plan(
    workload: Workload, task: tasks.Solve, deadline: float, drafted: Callable[[Schedule], Schedule]
) -> tuple[Schedule, Verdict]:
    api.count_sends(workload)
    if task.fallback:
        return api.plan_fallback(workload, streamed=True)
    known = workload.topology if is_wide(workload) else None  # only the old routes matter to it
    previous = decode_schedule(task.previous, known) if task.previous else None
    options = Options(deadline=deadline, previous=previous, streamed=True, thrifty=task.thrifty)
    workload = api.ruled(workload, options)
    contest = api.Contest(workload, options)
    if task.hasty and not workload.moves_nothing:
        contest.enter(lambda: drafted(api.plan_on_grid(workload, options)))
    schedule, verdict = contest.best or api.plan(workload, options)
    if options.cut_short.is_set() and _is_far_from_its_bound(schedule, verdict):
        schedule = replace(schedule, fallback=True)
    return schedule, verdict


def _is_far_from_its_bound(schedule: Schedule, verdict: Verdict) -> bool:
    """The bound leaves out what messages cost, which no search could win back."""
    least_s = verdict.bound_s + (len(schedule.workload.hosts) - 1) * schedule.workload.send_cost_s
    return verdict.finish_s > FALLBACK_RATIO * least_s


def check(task: tasks.Check) -> tasks.Checked:
    schedule, topology = decode_schedule(task.schedule), cluster_topology(task.topology)
    workload = schedule.workload
    require(
        workload.topology.wiring == topology.wiring,
        "the schedule was planned for other hosts, switches or links than this cluster's",
    )
    require(
        not _has_moved(link_numbers(workload.topology, topology)),
        "the schedule was planned for another order of this cluster's parallel cables",
    )
    require(
        _has_buffers(schedule, topology),
        "the schedule was planned for larger relay buffers than this cluster's",
    )
    facts = _verified_on(schedule, topology)
    # Links that were merely closed when it was planned are not its job's to avoid.
    avoided = (k for k in workload.avoid_links if workload.topology.rate[k] > DEAD_BYTES_PER_S)
    return tasks.Checked(facts, *demand_of(replace(workload, avoid_links=tuple(avoided))))


def carry(task: tasks.Carry) -> tasks.Carried:
    schedule, topology = decode_schedule(task.schedule), cluster_topology(task.topology)
    # A schedule has the rates that it was planned for, by which no cable would be known.
    before = decode_topology(task.pinned_on) if task.pinned_on else schedule.workload.topology
    since = map(decode_topology, task.since)
    numbers, count = link_numbers(before, *since, topology), len(topology.rate)
    whole = pack_by_link(np.ones(len(numbers)))
    then = task.basis or Basis("", whole, whole)
    in_place = before.wiring == topology.wiring and not _has_moved(numbers)
    in_place = in_place and bool((numbers[schedule.route_links] >= 0).all())
    # It may have been planned for links that had proved faster than the file says.
    lowered = renumbered(before.wire_rate, numbers, count, np.inf) > topology.wire_rate
    planned = renumbered(schedule.workload.topology.rate, numbers, count, 0.0) * ~lowered
    as_fast = topology.with_rates(np.maximum(topology.wire_rate, planned))
    if in_place and _has_buffers(schedule, topology):
        return tasks.Carried(b"", _verified_on(schedule, as_fast), then)
    schedule = on_offered_routes(moved(schedule, topology, numbers, task.avoid_links))
    facts = _verified_on(schedule, as_fast)
    factors = renumbered(then.factors, numbers, count, 1.0)
    basis = Basis("", pack_by_link(factors), pack_by_link(np.ones(count)))
    return tasks.Carried(encode_schedule(schedule), facts, basis)


def _has_moved(numbers: np.ndarray) -> bool:
    return bool(((numbers >= 0) & (numbers != np.arange(len(numbers)))).any())


def _has_buffers(schedule: Schedule, cluster: Topology) -> bool:
    """On the hosts that it reaches, whose agents would fill what the schedule says they have."""
    larger = np.flatnonzero(schedule.workload.topology.relay_buffer > cluster.relay_buffer)
    links = schedule.route_links[schedule.route_links < len(cluster.head)]
    return not len(larger) or not np.isin(larger, cluster.head[links.clip(0)]).any()


def _verified_on(schedule: Schedule, cluster: Topology) -> Facts:
    """A file carries its own topology, and could claim any rates; so the cluster's is put in."""
    try:
        verdict = verify(schedule)
        verify(replace(schedule, workload=replace(schedule.workload, topology=cluster)))
    except InvalidSchedule as error:
        raise InputError(f"the schedule is not valid on this cluster: {error}") from None
    listed_repeats(schedule)
    return facts_of(schedule, verdict, schedule.workload.topology.relay_buffer)


def _slices(schedule: Schedule, task: tasks.Cut) -> dict[str, bytes]:
    topology, cutter = schedule.workload.topology, SliceCutter(schedule, task.version)
    hosts = cutter.involved
    if task.host:
        hosts = [index for index, host in enumerate(topology.hosts) if host.name == task.host]
    shared, names = cutter.shared_bytes, [topology.names[it] for it in hosts]
    parts = (cutter.cut(it)[shared:] for it in hosts)
    with ThreadPoolExecutor(min(PACKING_THREADS, cores())) as threads:
        packed = (threads.map if len(hosts) >= WIDE_HOSTS else map)(compress, parts)
        slices = dict(zip(names, packed, strict=True))
    return slices | {tasks.SHARED: compress(cutter.cut(cutter.involved[0])[:shared])}


def prepare(task: tasks.Prepare) -> None:
    """A small solve fills the caches, and copies the pages that a fork shares until written."""
    topology = cluster_topology(task.topology, task.slowdown)
    hosts = tuple(host.name for host in topology.hosts[:2])
    whole = pack_by_link(np.ones(len(topology.rate)))
    demand = Demand("all-to-all", hosts, (1,) * len(hosts), 1024 * len(hosts))
    problem = tasks.Problem(task.topology, task.slowdown, Basis("", whole, whole), demand, b"")
    workload = check_workload(workload_for(problem))
    schedule, _ = api.plan(workload, Options(deadline=time.monotonic()))
    _slices(schedule, tasks.Cut(b"", ""))
    on_share = replace(schedule.workload, topology=share_of(schedule, topology))
    decode_schedule(encode_schedule(replace(schedule, workload=on_share)))


def perform(task: tasks.Task, may_fork: bool = False) -> object:
    """`may_fork` is as in `each_of`."""
    match task:
        case tasks.Solve():
            return solve(task)
        case tasks.Together():
            return solve_together(task, may_fork)
        case tasks.Vet():
            return vet(task)
        case tasks.Appraise():
            return appraise(task)
        case tasks.Check():
            return check(task)
        case tasks.Carry():
            return carry(task)
        case tasks.Cut():
            return _slices(decode_schedule(task.schedule), task)
        case tasks.Prepare():
            prepare(task)
            return None
        case tasks.Bound():
            return float(on_enough(task.problem, api.bound_s))


def _reply_to(request: bytes) -> tasks.Reply:
    try:
        answer = perform(msgspec.msgpack.decode(request, type=tasks.Task), may_fork=True)
        return tasks.Reply(msgspec.Raw(msgspec.msgpack.encode(answer)))
    except InputError as error:
        return tasks.Reply(error=str(error), bad_input=True)
    except Exception as error:
        log.exception("task failed")
        return tasks.Reply(error=f"{type(error).__name__}: {error}")


def main() -> None:
    set_up_logs(process="planner")
    nursery.serve(warm.warm_up, lambda request: msgspec.msgpack.encode(_reply_to(request)))


if __name__ == "__main__":
    main()
