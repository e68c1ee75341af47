"""Planning as the rest of the system sees it: a workload in, a verified schedule out.

A planner is imported only when it runs, since loading compiled code is much of a short plan's time.
"""

from __future__ import annotations

import time
import warnings
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from timeweave.errors import InputError, InvalidSchedule
from timeweave.model.limits import MAX_GATHER_SENDS, MAX_SENDS, MAX_TIME_PS
from timeweave.model.schedule import USUAL_SUMS_BYTES, Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import ROUTES_AT_ONCE, deliveries, empty_schedule
from timeweave.plan.frames import worthwhile_pieces
from timeweave.plan.memory import require_memory
from timeweave.plan.nearby import is_small, plan_nearby
from timeweave.plan.options import Options
from timeweave.plan.periodic import may_repeat, repeat
from timeweave.plan.periodic.weights import reweighted
from timeweave.verify import Verdict, verify
from timeweave.verify.bound import distances, flight_bound, lower_bound, transfer_bound

NO_OPTIONS = Options()
CROWDED_PENALTY = 1.05  # how much faster a schedule with more than ROUTES_AT_ONCE must be
CPU_WEIGHT = 0.03  # of a host's time on messages, so that a near tie goes to fewer sends
TIGHT = 1.002  # a ratio that is not worth improving
# List scheduling runs on a workload of up to this many deliveries whose ratio is above this,
LIST_SCHEDULED = ((1_300, TIGHT), (5_000, 1.025))
# and up to this many if latency and the cost of messages come to this share of the bound.
MAX_SMALL_DELIVERIES, SMALL_SHARE = 270_000, 0.05
MAX_DIRECT_DELIVERIES = 2048**2  # between the two limits, only the textbook shapes are tried
GOOD_JOINT_PATHS = 1.1  # a ratio
MANY_LINKS = 512  # usable ones, from which an all-to-all's fallback takes joint paths
MAX_RETIMED_SENDS = 150_000
MOST_SENDS_A_DELIVERY = 16
LATENCY_SHARE = 0.25  # of the bound; above it, which path is shortest matters as much as load
WORTH_A_PERIOD = 1.03  # a ratio
LEAN_PENALTY = 1.01  # how much slower a schedule may be that holds fewer partial sums
LEAN_SHARE = 1 / 16  # of a large reduce-scatter: less room would take too many chunks
LONGEST_S = MAX_TIME_PS / 2 / PS_PER_S  # beyond it, list scheduling's picoseconds could overflow
LONG_ROUTE_LINKS = 8  # routes are counted only if such long ones would pass the limit
CLOSING_S_PER_SEND = 6e-7  # about what verifying and writing take; it matters only to a deadline
EXACT_HEADROOM = 1.4  # the exact solver's grid spans this times the best finish so far


class PlannerBug(RuntimeWarning):
    """A planner made a schedule that the verifier rejected. It was thrown away."""


class Contest:
    """The best verified schedule so far."""

    def __init__(self, workload: Workload, options: Options) -> None:
        self.workload, self.options = workload, options
        self.crowded_penalty = CROWDED_PENALTY
        self.best: tuple[Schedule, Verdict] | None = None
        self.failure: InputError | InvalidSchedule | None = None

    @property
    def finish_s(self) -> float:
        return self.best[1].finish_s if self.best else np.inf

    def enter(self, planner: Callable[[], Schedule | None]) -> None:
        if self.best and self.options.expired():
            return
        try:
            schedule = planner()
            if schedule is None:
                return
            self.options.progress("verifying", 1.0)
            verdict = verify(schedule)
        except InputError as refusal:  # another method may still manage
            self.options.say(f"a method was refused: {refusal}")
            self.failure = self.failure or refusal
        except InvalidSchedule as damage:
            self.failure = self.failure or damage
            warnings.warn(f"a candidate schedule was invalid: {damage}", PlannerBug, stacklevel=2)
        else:
            if self.best is None or self._score(verdict) < self._score(self.best[1]):
                self.best = schedule, verdict

    def winner(self) -> tuple[Schedule, Verdict]:
        if self.best is None:
            raise self.failure or InputError("no method found a schedule for this workload")
        return self.best

    def _score(self, verdict: Verdict) -> float:
        crowded = verdict.routes_at_once_per_port > ROUTES_AT_ONCE
        cpu_s = self.workload.message_cost_s * verdict.sends / len(self.workload.hosts)
        return verdict.finish_s * (self.crowded_penalty if crowded else 1) + CPU_WEIGHT * cpu_s


def plan(workload: Workload, options: Options = NO_OPTIONS) -> tuple[Schedule, Verdict]:
    """The fastest verified schedule of the methods that suit this workload.

    The result depends only on the arguments, unless `options.deadline` cuts the search short.
    """
    if workload.moves_nothing:
        schedule = empty_schedule(workload)
        return schedule, verify(schedule)
    require_memory(workload.collective, count_sends(workload, options))
    if workload.stream_cost_s:  # it is that of a schedule for agents
        workload = replace(workload, message_cost_s=workload.send_cost_s, stream_cost_s=0.0)
        options = replace(options, streamed=True)
    workload = ruled(workload, options)
    options = options.leaving(CLOSING_S_PER_SEND * deliveries(workload) * (options.chunks or 1))
    if wide := _if_wide(workload, options):
        return wide, verify(wide)
    if not is_small(workload):
        return _hold_contest(workload, options)
    schedule = plan_nearby(workload, options, lambda *near: _hold_contest(*near)[0], certificate)
    return schedule, verify(schedule)


def _hold_contest(workload: Workload, options: Options) -> tuple[Schedule, Verdict]:
    contest = Contest(workload, options)
    contest.enter(lambda: _on_grid(workload, options))
    if options.epochs is None and _suits_list_scheduling(workload, contest):
        _enter_list_scheduling(workload, contest)
    if contest.best and _suits_a_period(*contest.best, options):
        trees = contest.best[0]
        contest.enter(lambda: repeat(reweighted(trees, options), options))
    if options.exact:
        _enter_exact(workload, contest)
    if contest.best is None and options.chunks is None and options.epochs is None:
        contest.enter(lambda: plan_quickly(workload, options.streamed))
    if options.streamed and workload.collective == "reduce-scatter":
        return _leaner(*contest.winner(), options)
    return contest.winner()


def _leaner(best: Schedule, verdict: Verdict, options: Options) -> tuple[Schedule, Verdict]:
    """A flood fills whatever room it has, and an agent's memory should not follow its buffer."""
    workload, topology = best.workload, best.workload.topology
    room = max(USUAL_SUMS_BYTES, int(LEAN_SHARE * workload.demand.sum()))
    if verdict.relay_peak_bytes <= room or options.expired():
        return best, verdict
    hosts = tuple(
        msgspec.structs.replace(host, relay_buffer_bytes=min(host.relay_buffer_bytes, room))
        for host in topology.hosts
    )
    cramped = replace(workload, topology=replace(topology, hosts=hosts))
    lean = Contest(workload, options)
    lean.enter(lambda: replace(_hold_contest(cramped, options)[0], workload=workload))
    return lean.winner() if lean.finish_s <= LEAN_PENALTY * verdict.finish_s else (best, verdict)


def ruled(workload: Workload, options: Options) -> Workload:
    """The workload, with a rule for its tokens if it has experts."""
    if not workload.experts or workload.rule or workload.moves_nothing:
        return workload
    from timeweave.plan.experts import with_rule

    return with_rule(workload, options.leaving(0, share=0.5))


def plan_fallback(workload: Workload, streamed: bool = False) -> tuple[Schedule, Verdict]:
    """A verified schedule that takes little time to plan, labelled as a fallback.

    `streamed` is as in `Options`.
    """
    if workload.moves_nothing:
        return plan(workload)
    contest = Contest(workload, NO_OPTIONS)
    contest.enter(lambda: plan_quickly(workload, streamed))
    hurried = Options(deadline=time.monotonic(), streamed=streamed)
    schedule, verdict = contest.best or plan(workload, hurried)
    return replace(schedule, fallback=True), verdict


def plan_on_grid(workload: Workload, options: Options) -> Schedule:
    """The scalable planner's schedule, not yet verified."""
    return _if_wide(workload, options) or plan_nearby(workload, options, _on_grid, certificate)


def _if_wide(workload: Workload, options: Options, or_large: bool = False) -> Schedule | None:
    """Joint paths for agents' all-to-all of very many hosts, if switches alone join those.

    With `or_large`, many links are enough: there, paths that are drawn blindly collide.
    """
    if not options.streamed or options.chunks or options.epochs:
        return None
    from timeweave.plan.forest.cutting import is_wide
    from timeweave.plan.forest.whole import plan_alone

    topology = workload.topology
    cables = np.maximum(topology.tail, topology.head) < len(topology.hosts)
    is_large = workload.collective == "all-to-all" and np.count_nonzero(workload.rate) >= MANY_LINKS
    if not (is_wide(workload) or (or_large and is_large)) or workload.rate[cables].any():
        return None
    try:
        return plan_alone(workload, options)
    except InputError as refusal:
        options.say(f"joint paths were refused, so a slower method follows: {refusal}")
        return None


def _on_grid(workload: Workload, options: Options) -> Schedule:
    if workload.collective == "all-to-all":
        from timeweave.plan.alltoall import plan_all_to_all

        return plan_all_to_all(workload, options)
    from timeweave.plan.gather import plan_gather

    return plan_gather(workload, options)


def certificate(workload: Workload, options: Options = NO_OPTIONS) -> np.ndarray:
    """Link prices or a cut, from which the verifier derives a lower bound."""
    if workload.collective == "all-to-all":
        from timeweave.plan.alltoall import bound_prices

        return bound_prices(workload, options)
    from timeweave.plan.gather.planner import cut_in_time

    return cut_in_time(workload, options)


def bound_s(workload: Workload) -> float:
    """Seconds that no schedule for this workload can beat."""
    if workload.moves_nothing:
        return 0.0
    if workload.experts:  # its bytes depend on the rule, so only its tokens bound it
        from timeweave.plan.experts import tokens_bound_s

        return tokens_bound_s(workload)
    return lower_bound(workload, certificate(workload))


def plan_quickly(workload: Workload, streamed: bool = False) -> Schedule:
    """The fallback schedule, not yet verified."""
    at_once = Options(deadline=-np.inf, streamed=streamed)
    schedule = _if_wide(workload, at_once, or_large=True) or plan_nearby(
        workload, at_once, _quickly, certificate, hurried=True
    )
    return replace(schedule, fallback=True)


def _quickly(workload: Workload, options: Options) -> Schedule:
    if workload.collective == "all-to-all":
        from timeweave.plan.alltoall import quick_all_to_all

        return quick_all_to_all(workload, options.streamed)
    from timeweave.plan.gather import quick_gather

    return quick_gather(workload, options.streamed)


def count_sends(workload: Workload, options: Options = NO_OPTIONS) -> int:
    """The fewest that its plan has. Raises InputError, and quickly, if that is past a limit."""
    sends = deliveries(workload)
    most = MAX_SENDS if workload.collective == "all-to-all" else MAX_GATHER_SENDS
    if options.chunks and sends <= most:
        sends, most = sends * min(options.chunks, int(workload.traffic.max())), MAX_SENDS
    if sends > most:
        raise InputError(f"this plan needs {sends:,} sends, and the limit is {most:,}")
    if workload.collective == "all-to-all" and deliveries(workload) * LONG_ROUTE_LINKS > MAX_SENDS:
        links = _direct_route_links(workload)
        if links > MAX_SENDS:  # found out now, not after many minutes
            raise InputError(
                f"this plan's routes need {links:,} links in all, and the limit is {MAX_SENDS:,}"
            )
    return sends


def _direct_route_links(workload: Workload) -> int:
    """The links of the shortest route, summed over the pairs that talk and have one."""
    direct = replace(workload, no_relay=tuple(range(len(workload.in_job))))
    batches = distances(direct, np.ones(len(workload.rate)), np.array(workload.hosts))
    links = 0
    for sources, hops in batches:
        own = hops[list(workload.hosts)]
        talks = workload.matrix is None or workload.traffic[workload.position[sources]].T > 0
        links += int(own.sum(where=talks & (own < np.inf)))
    return links


def _suits_a_period(best: Schedule, verdict: Verdict, options: Options) -> bool:
    """Whether an all-gather's or a reduce-scatter's trees might do better as a pipeline.

    Not for agents: they forward whole frames, which fill a deep tree too slowly. Nor for a short
    step, whose pieces would cost more than they gain.
    """
    workload = best.workload
    fits = workload.collective != "all-to-all" and may_repeat(workload, options)
    fits &= worthwhile_pieces(workload, replace(options, streamed=True), verdict.bound_s) > 1
    return fits and not options.streamed and best.repeats == 1 and verdict.ratio > WORTH_A_PERIOD


def _suits_list_scheduling(workload: Workload, contest: Contest) -> bool:
    count = deliveries(workload) * (contest.options.chunks or 1)
    if contest.best is None:
        return count <= MAX_SMALL_DELIVERIES
    if workload.varying:  # it fits each route to the exact counts
        return False
    verdict = contest.best[1]
    if contest.best[0].method == "joint paths" and verdict.ratio <= GOOD_JOINT_PATHS:
        return False  # on so many links, it would search for many seconds to gain little
    streams = contest.options.streamed and workload.collective == "all-to-all"
    if streams and flight_bound(workload) < LATENCY_SHARE * verdict.bound_s:
        return False  # agents keep only its paths, and spread each over the whole step
    receivers = 1 if workload.collective == "all-to-all" else len(workload.hosts)
    if verdict.sends > MOST_SENDS_A_DELIVERY * verdict.chunks * receivers:
        return False  # its searches would cross hundreds of relays for every chunk
    if count > MAX_SMALL_DELIVERIES:
        affordable = count <= MAX_DIRECT_DELIVERIES and contest.options.chunks is None
        gathers = workload.collective != "all-to-all"  # an all-to-all's grid is direct already
        return (
            affordable and gathers and verdict.ratio > 1.25 and _is_brief(workload, verdict.bound_s)
        )
    if any(count <= most and verdict.ratio > ratio for most, ratio in LIST_SCHEDULED):
        return True
    return verdict.ratio > TIGHT and _is_brief(workload, verdict.bound_s)


def _is_brief(workload: Workload, bound: float) -> bool:
    """Whether a few hops' latency and the cost of the messages matter beside the bytes."""
    cost_s = workload.message_cost_s * deliveries(workload) / len(workload.hosts)
    return 4 * flight_bound(workload) + cost_s > SMALL_SHARE * bound


def _enter_list_scheduling(workload: Workload, contest: Contest) -> None:
    from timeweave.plan.small.planner import SmallPlanner, retime

    options, gridded = contest.options, contest.best
    proof = gridded[0].certificate if gridded else certificate(workload, options)
    bound = gridded[1].bound_s if gridded else lower_bound(workload, proof)
    if bound > LONGEST_S:
        return  # the grid's planner has said that it takes too long
    if gridded and gridded[1].sends <= MAX_RETIMED_SENDS:
        contest.enter(lambda: retime(gridded[0], options, bound))
    small = _is_brief(workload, bound)
    # Close to the time for the bytes plus one latency, only the textbook shapes are worth a look.
    tight_s = TIGHT * transfer_bound(workload, proof) + flight_bound(workload)
    split = contest.finish_s > tight_s
    if small:  # they cannot flood a queue, so they may all go at once if that is faster
        contest.crowded_penalty = 1.0
    planner = partial(SmallPlanner, workload, options, proof, bound, may_crowd=small)
    to_beat_s = min(contest.finish_s, LONGEST_S)
    if deliveries(workload) > MAX_SMALL_DELIVERIES:
        contest.enter(lambda: planner().in_rounds(to_beat_s))
    elif small or split:
        contest.enter(lambda: planner().search(to_beat_s, split))


def _enter_exact(workload: Workload, contest: Contest) -> None:
    from timeweave.plan.exact import solve_exactly
    from timeweave.plan.small.planner import retime

    options, (schedule, verdict) = contest.options, contest.winner()
    options.progress("integer program", 0.0)
    horizon_s = verdict.finish_s * EXACT_HEADROOM
    if solution := solve_exactly(workload, options, horizon_s, schedule.certificate):
        contest.options = replace(options, deadline=None)  # what it found by the limit still counts
        contest.enter(lambda: solution.schedule)
        if options.epochs is None:
            contest.enter(lambda: retime(solution.schedule, options, verdict.bound_s))
